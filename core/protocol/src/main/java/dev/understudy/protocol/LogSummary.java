package dev.understudy.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * The term of every position in a log, from its base to its end. The base is the last position that
 * is no longer held; it is always committed. An untouched log has the base (0, 0).
 *
 * @param runs the first starts at the base, and each other where the term changes
 */
public record LogSummary(List<Run> runs, long lastIndex) {
  /** Positions of one term. */
  public record Run(long firstIndex, long term) {}

  public LogSummary {
    if (runs.isEmpty()) {
      throw new IllegalArgumentException("a log always has a base");
    }
  }

  public long baseIndex() {
    return runs.get(0).firstIndex();
  }

  public long lastTerm() {
    return runs.get(runs.size() - 1).term();
  }

  /** The term at an index from the base through the last. */
  public long termAt(long index) {
    int run = runs.size() - 1;
    while (runs.get(run).firstIndex() > index) {
      run--;
    }
    return runs.get(run).term();
  }

  /** Whether the log has that entry, or has gone beyond it: all before its base is committed. */
  public boolean contains(EntryId entry) {
    return entry.index() < baseIndex()
        || (entry.index() <= lastIndex && termAt(entry.index()) == entry.term());
  }

  /** Follows this log back past its base, through any that match it, until it meets the goal. */
  public LogSummary tracedBackTo(LogSummary goal, List<LogSummary> bridges) {
    if (goal.commonIndex(this) < 0) {
      for (LogSummary bridge : bridges) {
        if (bridge.baseIndex() < baseIndex() && bridge.commonIndex(this) >= 0) {
          return extendedBackBy(bridge).tracedBackTo(goal, bridges);
        }
      }
    }
    return this;
  }

  /** This log as far back as another reaches, which must have a position in common with it. */
  public LogSummary extendedBackBy(LogSummary earlier) {
    List<Run> joined = new ArrayList<>();
    earlier.runs.stream().filter(run -> run.firstIndex() <= baseIndex()).forEach(joined::add);
    joined.addAll(runs.subList(1, runs.size()));
    return new LogSummary(joined, lastIndex);
  }

  /** Whether this log ends in a later term, or later in the same term. */
  public boolean isBetterThan(LogSummary other) {
    return other.endsBefore(new EntryId(lastTerm(), lastIndex));
  }

  public boolean endsBefore(EntryId entry) {
    return lastTerm() != entry.term() ? lastTerm() < entry.term() : lastIndex < entry.index();
  }

  /** The highest index at which both logs are known to agree, or -1 if there is none. */
  public long commonIndex(LogSummary other) {
    for (int mine = runs.size() - 1; mine >= 0; mine--) {
      for (int theirs = other.runs.size() - 1; theirs >= 0; theirs--) {
        Run left = runs.get(mine);
        Run right = other.runs.get(theirs);
        long end = Math.min(endOf(mine), other.endOf(theirs));
        if (left.term() == right.term() && end >= Math.max(left.firstIndex(), right.firstIndex())) {
          return end;
        }
      }
    }
    return -1;
  }

  /** The last index of the run with that number. */
  public long endOf(int run) {
    return run + 1 < runs.size() ? runs.get(run + 1).firstIndex() - 1 : lastIndex;
  }
}
