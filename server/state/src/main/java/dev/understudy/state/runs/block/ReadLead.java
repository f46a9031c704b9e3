package dev.understudy.state.runs.block;

/**
 * Says whether a worker's calls read enough rows for the {@link RowCache} to pay, since it must be
 * told of each one that they change. A call that runs aside may race with the worker, which only
 * spoils a guess. See journal/store-at-the-peak.md.
 */
public final class ReadLead {
  /** The cache breaks even at two or three. */
  private static final int READS_FOR_A_CHANGE = 4;

  /** The answer turns only at this lead of either side, as each turn loses what was cached. */
  private static final int MOST_ROWS = 1 << 14;

  private int lead = MOST_ROWS;
  private boolean pays = true;

  public boolean pays() {
    return pays;
  }

  public void onRead(int rows) {
    lead = Math.min(MOST_ROWS, lead + Math.min(MOST_ROWS, rows));
    pays |= lead == MOST_ROWS;
  }

  public void onChanged() {
    lead = Math.max(-MOST_ROWS, lead - READS_FOR_A_CHANGE);
    pays &= lead > -MOST_ROWS;
  }
}
