package dev.understudy.raft;

/** One entry of the managers' log. */
record LogEntry(long term, Kind kind, byte[] bytes) {
  private static final long OVERHEAD_BYTES = 64;

  enum Kind {
    /** A leader's first entry. It voids the parts of any command left unfinished before it. */
    TERM_START,
    MEMBERSHIP,
    /** Part of a long command, which the next entry continues. */
    PART,
    /** A command, or the last part of one. */
    COMMAND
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
