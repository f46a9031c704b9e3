package dev.understudy.state.machine;

/** Passes a heap state to the enabled version of the service's code, unless that has saved it. */
public record Upgrade() implements SystemCommand {}
