package dev.understudy.state.machine;

import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;

/** The entry that a state has applied last. */
public record Position(long index, long term) {
  public static final Position EMPTY = new Position(0, 0);

  /** Whether a log has this entry, or has it as its base. */
  public boolean isIn(PartitionLog log) {
    return index >= log.baseIndex() && index <= log.lastIndex() && log.termAt(index) == term;
  }

  /**
   * Whether this entry, which was committed, is still in a primary's history. Before the log's
   * base, that is sure only if no term since has begun on less than all that was committed.
   */
  public boolean precedesEndOf(PartitionLog log, Config config) {
    if (index >= log.baseIndex()) {
      return isIn(log);
    }
    return index == 0
        || log.termAt(log.baseIndex()) == term
        || (config.forcedAt() <= term
            && !config.evidence().openings().mayExclude(new EntryId(term, index)));
  }
}
