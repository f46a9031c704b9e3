package dev.understudy.workload.load;

import dev.understudy.client.Outcome;
import dev.understudy.workload.report.Measurements;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/**
 * Measures the requests of all the clients on one loop. Histograms for each of a thousand clients
 * would cost more than their calls.
 */
public final class Meter {
  private final long timeoutNanos;
  private final AtomicLong ackedWrites = new AtomicLong();
  private final AtomicLong longestWriteNanos = new AtomicLong();
  private final SingleWriterRecorder recentWriteMicros = new SingleWriterRecorder(2);
  private Measurements measurements = new Measurements();
  private long windowStart = Long.MAX_VALUE;
  private long windowEnd = Long.MAX_VALUE;

  /** Takes the clients' time-out, or 0 if they have none. */
  Meter(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  /** Requests that are due in this window are measured, in place of any earlier window's. */
  void measure(long start, long end) {
    if (windowStart != Long.MAX_VALUE && windowStart != start) {
      measurements = new Measurements();
      longestWriteNanos.setOpaque(0);
    }
    windowStart = start;
    windowEnd = end;
  }

  void onOverload(long tookNanos, long now) {
    if (now >= windowStart) {
      measurements.onOverload(tookNanos);
    }
  }

  void onEnded(boolean write, Outcome outcome, long intended, long now) {
    if (write && intended != Long.MIN_VALUE) {
      recentWriteMicros.recordValue(Math.max(0, (now - intended) / 1000));
    }
    // Quick refusals would make the percentiles the better, the worse an overload is.
    boolean shed =
        outcome == Outcome.REFUSED && timeoutNanos > 0 && now - intended < timeoutNanos / 2;
    if (intended >= windowStart && intended < windowEnd && !shed) {
      measurements.onWait(write, intended - windowStart, now - intended, outcome == Outcome.OK);
      if (write && now - intended > longestWriteNanos.getPlain()) {
        longestWriteNanos.setOpaque(now - intended);
      }
    }
    switch (outcome) {
      case OK -> {
        ackedWrites.setOpaque(ackedWrites.getPlain() + (write ? 1 : 0));
        if (now >= windowStart && now < windowEnd) {
          measurements.onAnswerInWindow(write);
          if (timeoutNanos == 0 || now - timeoutNanos <= intended) {
            measurements.onTimely();
          }
        }
      }
      case REFUSED -> measurements.onRefused();
      case UNKNOWN -> measurements.onUnanswered();
    }
  }

  /** Adds what it has measured so far, and returns the sum. It is for the clients' loop. */
  public Measurements addTo(Measurements sum) {
    sum.add(measurements);
    return sum;
  }

  /** The waits of a round's writes that ended since the last call. Any thread may ask. */
  public Histogram takeRecentWriteMicros() {
    return recentWriteMicros.getIntervalHistogram();
  }

  /** In all phases so far. Any thread may ask. */
  public long ackedWrites() {
    return ackedWrites.getOpaque();
  }

  /** Among the measured writes that have ended. Any thread may ask. */
  public long longestWriteNanos() {
    return longestWriteNanos.getOpaque();
  }
}
