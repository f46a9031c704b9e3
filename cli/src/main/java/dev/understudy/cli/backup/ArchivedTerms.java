package dev.understudy.cli.backup;

import dev.understudy.protocol.Entries;
import dev.understudy.state.machine.Position;
import java.util.Map;
import java.util.TreeMap;

/**
 * The terms of one partition's archived entries. After a forced recovery an index is used again, so
 * only its term tells whether a saved state and an archive are of one history.
 */
final class ArchivedTerms {
  private final TreeMap<Long, Long> termsByFirstIndex = new TreeMap<>();
  private Position last;

  /** The archive begins after that position. */
  ArchivedTerms(Position start) {
    termsByFirstIndex.put(start.index(), start.term());
    last = start;
  }

  void add(Entries run) {
    if (run.term() != last.term()) {
      termsByFirstIndex.put(run.firstIndex(), run.term());
    }
    last = new Position(run.lastIndex(), run.term());
  }

  Position last() {
    return last;
  }

  /** Whether the entries pass through a state, or end earlier in its own term. */
  boolean agreesWith(Position saved) {
    Map.Entry<Long, Long> term = termsByFirstIndex.floorEntry(saved.index());
    return term != null && term.getValue() == saved.term();
  }

  /** Whether no further entries could make it agree. */
  boolean contradicts(Position saved) {
    return !agreesWith(saved) && (last.index() >= saved.index() || last.term() > saved.term());
  }
}
