package dev.understudy.state.machine;

/** Removes the first of the events whose time is over by then. Its result is empty. */
public record ExpireEvents(long nowMillis) implements SystemCommand {}
