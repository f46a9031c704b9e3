package dev.understudy.service.events;

import dev.understudy.api.Cursor;
import java.util.ArrayList;
import java.util.List;

/**
 * A run of events from while the clocks were split. Cursors never go back, so they bear the earlier
 * time. Expiry and readers that start at a time allow for the later one.
 *
 * @param fromMillis the first one's date
 * @param throughMillis the last one's date
 * @param splitMillis by how much each may be later than its date
 * @param untilMillis a time by which all of them had been emitted
 */
record SplitClockEvents(long fromMillis, long throughMillis, long splitMillis, long untilMillis) {
  /** Older ones are merged, which only widens them. */
  private static final int MOST = 4;

  /** Those doubts and one about the newest event, which follows one of that date. */
  static List<SplitClockEvents> with(
      List<SplitClockEvents> doubts, long lastMillis, long dateMillis, long wallMillis) {
    List<SplitClockEvents> all = new ArrayList<>(doubts);
    all.add(new SplitClockEvents(dateMillis, dateMillis, wallMillis - dateMillis, wallMillis));
    boolean goesOn = isAbout(doubts, lastMillis);
    if (goesOn || all.size() > MOST) {
      int first = goesOn ? all.size() - 2 : 0;
      all.set(first, all.get(first).through(all.remove(first + 1)));
    }
    return all;
  }

  static boolean isAbout(List<SplitClockEvents> doubts, long lastMillis) {
    return !doubts.isEmpty() && doubts.get(doubts.size() - 1).throughMillis == lastMillis;
  }

  private SplitClockEvents through(SplitClockEvents next) {
    return new SplitClockEvents(
        fromMillis,
        next.throughMillis,
        Math.max(splitMillis, next.splitMillis),
        Math.max(untilMillis, next.untilMillis));
  }

  /** No event is from the future, so the time that wins shows up a fast clock. */
  static List<SplitClockEvents> asOf(List<SplitClockEvents> doubts, long wallMillis) {
    return doubts.isEmpty() ? doubts : doubts.stream().map(each -> each.asOf(wallMillis)).toList();
  }

  private SplitClockEvents asOf(long wallMillis) {
    return new SplitClockEvents(
        fromMillis, throughMillis, splitMillis, Math.min(untilMillis, wallMillis));
  }

  /** The latest time at which an event can have been emitted. */
  static long latestMillis(List<SplitClockEvents> doubts, Cursor event) {
    long millis = event.millis();
    for (SplitClockEvents each : doubts) {
      if (each.fromMillis <= millis && millis <= each.throughMillis) {
        return each.latestMillis(millis);
      }
    }
    return millis;
  }

  private long latestMillis(long dateMillis) {
    return Math.max(dateMillis, Math.min(untilMillis, dateMillis + splitMillis));
  }

  /** Where the events begin that may be from that time on. */
  static Cursor placeOf(List<SplitClockEvents> doubts, Cursor time) {
    for (SplitClockEvents each : doubts) {
      if (each.latestMillis(each.throughMillis) >= time.millis()) {
        long first = Math.max(each.fromMillis, time.millis() - each.splitMillis);
        return new Cursor(Math.min(first, time.millis()), 0);
      }
    }
    return time;
  }
}
