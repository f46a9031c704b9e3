package dev.understudy.state.machine;

import dev.understudy.log.PartitionLog;

/** The entry that a state has applied last. */
public record Position(long index, long term) {
  public static final Position EMPTY = new Position(0, 0);

  /** Whether a log has this entry, or has it as its base. */
  public boolean isIn(PartitionLog log) {
    return index >= log.baseIndex() && index <= log.lastIndex() && log.termAt(index) == term;
  }
}
