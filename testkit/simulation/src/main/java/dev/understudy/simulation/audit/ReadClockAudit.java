package dev.understudy.simulation.audit;

import dev.understudy.workload.history.Request;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.LongStream;

/** What the clock has shown to reads, on any node. */
public final class ReadClockAudit {
  private final NavigableSet<Shown> all =
      new ConcurrentSkipListSet<>(
          Comparator.comparing(Shown::key)
              .thenComparingLong(Shown::trueNanos)
              .thenComparingLong(Shown::millis));

  private record Shown(String key, long trueNanos, long millis) {}

  public void add(String key, long trueNanos, long millis) {
    all.add(new Shown(key, trueNanos, millis));
  }

  /** A read has no id, so these are the times of all of its key's that ran while it was open. */
  public LongStream of(Request read) {
    return all
        .subSet(
            new Shown(read.key(), read.startNanos(), Long.MIN_VALUE),
            new Shown(read.key(), read.endNanos(), Long.MAX_VALUE))
        .stream()
        .mapToLong(Shown::millis)
        .distinct();
  }
}
