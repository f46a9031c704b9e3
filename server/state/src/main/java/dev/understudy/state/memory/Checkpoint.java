package dev.understudy.state.memory;

import dev.understudy.state.machine.Position;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One snapshot of one partition, which is on the disk or on its way there. */
final class Checkpoint {
  final int partition;
  final Position position;

  /** Null until a pack's head lists it. Until then, its place belongs to whoever writes it. */
  @Nullable Pack pack;

  /** Its place in the head, or -1. It never moves, as a torn head could then have it nowhere. */
  int slot = -1;

  long offset;
  long bytes;

  /** Whether it is durable, and its partition's newest. */
  private boolean current;

  /** Whether the state has ended, so that no head may list it any more. */
  boolean erased;

  /** Whether it is to be written anew, as it may not load. */
  boolean isSpoilt;

  Checkpoint(int partition, Position position) {
    this.partition = partition;
    this.position = position;
  }

  boolean isCurrent() {
    return current;
  }

  void setCurrent(boolean now) {
    if (now != current) {
      Pack home = Objects.requireNonNull(pack);
      home.currents += now ? 1 : -1;
      home.currentBytes += now ? bytes : -bytes;
      current = now;
    }
  }
}
