package dev.understudy.state.machine;

/** Has a timer that this primary's version of the service cannot run come up again later. */
public record PutOff(Fire fire) implements SystemCommand {}
