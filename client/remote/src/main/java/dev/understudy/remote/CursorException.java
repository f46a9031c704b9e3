package dev.understudy.remote;

import dev.understudy.service.events.EventPage;

/**
 * Events cannot be followed from a cursor without a gap. Take a new cursor, read the state, and go
 * on from that cursor.
 */
public final class CursorException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isTooOld;

  CursorException(String cursor, EventPage.Verdict verdict) {
    super(cursor + " " + verdict.complaint);
    isTooOld = verdict == EventPage.Verdict.TOO_OLD;
  }

  /**
   * Whether events behind it have expired. Otherwise its own event is not in the history, so events
   * that were seen may have been undone.
   */
  public boolean isTooOld() {
    return isTooOld;
  }
}
