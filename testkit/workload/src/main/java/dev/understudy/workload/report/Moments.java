package dev.understudy.workload.report;

import dev.understudy.protocol.operations.Span;
import java.util.Map;
import java.util.TreeMap;

/** The longest wait of the writes that ended at each moment of the measured window. */
final class Moments {
  private static final int MILLIS_EACH = 10;

  /** A backlog is gone once no late write has ended for so long. */
  private static final int CALM_MILLIS = 200;

  /** Only those with a wait worth telling, since a load may have thousands of clients. */
  private final TreeMap<Long, Long> longestMillis = new TreeMap<>();

  private long latest = -1;
  private long latestMillis;

  void onEnded(long atNanos, long waitNanos) {
    long moment = atNanos / 1_000_000 / MILLIS_EACH * MILLIS_EACH;
    long millis = waitNanos / 1_000_000;
    if (millis >= MILLIS_EACH && (moment != latest || millis > latestMillis)) {
      latest = moment;
      latestMillis = millis;
      longestMillis.merge(moment, millis, Math::max);
    }
  }

  void add(Moments other) {
    other.longestMillis.forEach((moment, millis) -> longestMillis.merge(moment, millis, Math::max));
  }

  /** 0 if none was as long as 10 ms. */
  long longestMillis(long fromMillis, long untilMillis) {
    return longestMillis.subMap(fromMillis, untilMillis).values().stream().reduce(0L, Math::max);
  }

  /** When the late writes around the longest one had all ended, or the start if none was late. */
  long backlogGoneMillis(long fromMillis, long untilMillis) {
    long longest = longestMillis(fromMillis, untilMillis);
    long gone = fromMillis;
    boolean pastLongest = false;
    for (Map.Entry<Long, Long> each : longestMillis.subMap(fromMillis, untilMillis).entrySet()) {
      if (pastLongest && each.getKey() > gone + CALM_MILLIS) {
        break;
      }
      gone = each.getValue() >= Span.LATE_MILLIS ? each.getKey() + MILLIS_EACH : gone;
      pastLongest |= each.getValue() == longest;
    }
    return gone;
  }
}
