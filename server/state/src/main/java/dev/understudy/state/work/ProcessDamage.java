package dev.understudy.state.work;

/**
 * Harm that a call has done to the process, and that only a restart mends.
 *
 * @param fatal whether the node should hand over its roles and exit
 */
public record ProcessDamage(String reason, boolean fatal) {}
