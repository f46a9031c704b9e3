package dev.understudy.state.snapshot;

import dev.understudy.state.machine.Position;

/** A heap service's checkpoint from release 0.4 or earlier, which only the converter can read. */
public record HeapImage(Position position, byte[] ids, byte[] saved) {}
