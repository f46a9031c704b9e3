package dev.understudy.service.events;

import dev.understudy.api.Cursor;

/**
 * The cursor of a reader that began at the oldest event and has yet to get one. Unlike {@link
 * Cursor#OLDEST} it can become too old, since it has the time of that beginning as its serial. It
 * sorts before every event.
 */
public final class OldestCursor {
  private OldestCursor() {}

  public static Cursor at(long clusterMillis) {
    return new Cursor(0, Math.max(EventRows.START.serial(), clusterMillis));
  }

  static boolean isOne(Cursor cursor) {
    return cursor.millis() == 0 && cursor.isAfter(EventRows.START);
  }

  /** Whether a removed event is known to have been gone or overdue when the reader began. */
  static boolean cameTooLateFor(Cursor outset, Cursor event, EventRows.FeedHead head) {
    long beganMillis = outset.serial();
    return (head.removedMillis() != 0 && head.removedMillis() < beganMillis)
        || (head.keepSinceMillis() < beganMillis
            && SplitClockEvents.latestMillis(head.doubts(), event) + head.keepMillis()
                < beganMillis);
  }
}
