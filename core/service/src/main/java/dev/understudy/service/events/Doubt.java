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
record Doubt(long fromMillis, long throughMillis, long splitMillis, long untilMillis) {
  /** Older ones are merged, which only widens them. */
  private static final int MOST = 4;

  /** Those doubts and one about the newest event, which follows one of that date. */
  static List<Doubt> with(List<Doubt> doubts, long lastMillis, long dateMillis, long wallMillis) {
    List<Doubt> all = new ArrayList<>(doubts);
    all.add(new Doubt(dateMillis, dateMillis, wallMillis - dateMillis, wallMillis));
    boolean goesOn = isAbout(doubts, lastMillis);
    if (goesOn || all.size() > MOST) {
      int first = goesOn ? all.size() - 2 : 0;
      all.set(first, all.get(first).through(all.remove(first + 1)));
    }
    return all;
  }

  static boolean isAbout(List<Doubt> doubts, long lastMillis) {
    return !doubts.isEmpty() && doubts.get(doubts.size() - 1).throughMillis == lastMillis;
  }

  private Doubt through(Doubt next) {
    return new Doubt(
        fromMillis,
        next.throughMillis,
        Math.max(splitMillis, next.splitMillis),
        Math.max(untilMillis, next.untilMillis));
  }

  /** No event is from the future, so the time that wins shows up a fast clock. */
  static List<Doubt> asOf(List<Doubt> doubts, long wallMillis) {
    return doubts.isEmpty() ? doubts : doubts.stream().map(each -> each.asOf(wallMillis)).toList();
  }

  private Doubt asOf(long wallMillis) {
    return new Doubt(fromMillis, throughMillis, splitMillis, Math.min(untilMillis, wallMillis));
  }

  /** The latest time at which an event can have been emitted. */
  static long latestMillis(List<Doubt> doubts, Cursor event) {
    long millis = event.millis();
    for (Doubt each : doubts) {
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
  static Cursor placeOf(List<Doubt> doubts, Cursor time) {
    for (Doubt each : doubts) {
      if (each.latestMillis(each.throughMillis) >= time.millis()) {
        long first = Math.max(each.fromMillis, time.millis() - each.splitMillis);
        return new Cursor(Math.min(first, time.millis()), 0);
      }
    }
    return time;
  }
}
