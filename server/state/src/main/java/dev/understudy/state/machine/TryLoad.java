package dev.understudy.state.machine;

/**
 * Has a standby's heap service load and check its state, as its first write would. The result is
 * empty unless that fails.
 */
public record TryLoad() implements SystemCommand {}
