package dev.understudy.workload.load;

import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The intended times of an open loop: a Poisson process, whatever the answers do. */
final class Arrivals {
  static final double[] STEPS = java.util.Arrays.stream(System.getProperty("steps", "0").split(",")).mapToDouble(Double::parseDouble).toArray();
  static final long NO_MORE = Long.MAX_VALUE;
  private static final long DENSE_GAP_NANOS = 50_000;
  private static final long BATCH_NANOS = 500_000;

  final Supplier<String> operation;
  final IntSupplier user;
  private final RandomGenerator random;
  private final double meanGapNanos;
  private final long from;
  private final long until;
  private double elapsedNanos;
  private long next;

  Arrivals(
      RandomGenerator random,
      double perSecond,
      long from,
      long until,
      Supplier<String> operation,
      IntSupplier user) {
    this.random = random;
    this.meanGapNanos = 1e9 / perSecond;
    this.from = from;
    this.until = until;
    this.operation = operation;
    this.user = user;
    advance();
  }

  /** When the next request is due. */
  long next() {
    return next;
  }

  /** When to send it. A dense stream goes in batches, or each call would pay for a frame. */
  long nextSend(long now) {
    return meanGapNanos < DENSE_GAP_NANOS ? Math.max(next, now + BATCH_NANOS) : next;
  }

  void advance() {
    double f = 1; for (int i = 0; i + 1 < STEPS.length; i += 2) { f = elapsedNanos >= STEPS[i] * 1e9 ? STEPS[i + 1] : f; }
 elapsedNanos -= meanGapNanos / f * StrictMath.log(1 - random.nextDouble());
    next = elapsedNanos < until - from ? from + (long) elapsedNanos : NO_MORE;
  }
}
