package dev.understudy.simulation.trace;

import dev.understudy.emulator.Machine;

/**
 * An event of the trace, and where it happened.
 *
 * @param partition -1 if there is none
 */
public record TracedEvent(Machine machine, int partition, Object event) {}
