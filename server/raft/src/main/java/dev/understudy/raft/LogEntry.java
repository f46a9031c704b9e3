package dev.understudy.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One entry of the managers' log. */
record LogEntry(long term, Kind kind, byte[] bytes) {
  private static final long OVERHEAD_BYTES = 64;

  enum Kind {
    /** A leader's first entry, which voids the parts of any command left unfinished before it. */
    TERM_START,
    MEMBERSHIP,
    /** Part of a long command, which the next entry continues. */
    PART,
    /** A command, or the last part of one. */
    COMMAND
  }

  /** A command as entries that are no longer than a piece. */
  static List<LogEntry> cut(long term, byte[] command, int pieceBytes) {
    List<LogEntry> entries = new ArrayList<>();
    int from = 0;
    do {
      int to = from + Math.min(command.length - from, pieceBytes);
      Kind kind = to == command.length ? Kind.COMMAND : Kind.PART;
      entries.add(new LogEntry(term, kind, Arrays.copyOfRange(command, from, to)));
      from = to;
    } while (from < command.length);
    return entries;
  }

  /** Roughly the memory that it takes. */
  long weight() {
    return OVERHEAD_BYTES + bytes.length;
  }

  @Override
  public String toString() {
    return kind + "@" + term + "[" + bytes.length + "]";
  }
}
