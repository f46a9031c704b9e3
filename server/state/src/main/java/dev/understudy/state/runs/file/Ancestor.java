package dev.understudy.state.runs.file;

import dev.understudy.log.PartitionLog;
import dev.understudy.state.machine.Position;

/**
 * The entries of a log that has ended, which the stream that has its partitions now has yet to
 * store.
 *
 * @param isLone whether that is a partition's own log, which holds no sections
 */
public record Ancestor(int number, boolean isLone, long fromIndex, Position through) {
  /** Whether the log still has them all. */
  public boolean isIn(PartitionLog log) {
    return fromIndex > log.baseIndex() && through.isIn(log);
  }

  public Ancestor after(long index) {
    return new Ancestor(number, isLone, index + 1, through);
  }

  public boolean isEmpty() {
    return fromIndex > through.index();
  }
}
