package dev.understudy.state.machine;

/**
 * Has a standby's heap service load its state, as its first call would. The result is empty unless
 * that fails.
 */
public record TryLoad() implements SystemCommand {}
