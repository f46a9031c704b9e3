package dev.understudy.manager.placement;

/**
 * One step towards balance.
 *
 * @param copy true if {@code to} must get a copy and {@code from} is then dropped; false if both
 *     are members and only the primary role moves
 */
public record Move(int partition, int from, int to, boolean copy) {}
