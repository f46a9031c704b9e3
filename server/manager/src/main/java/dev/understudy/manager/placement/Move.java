package dev.understudy.manager.placement;

/** One step towards balance: {@code to} gets a copy, and {@code from} is then dropped. */
public record Move(int partition, int from, int to) {}
