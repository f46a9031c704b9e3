package dev.understudy.runtime.faults;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** Limits one direction of a link. Waiting connections take turns, as their packets would. */
final class BandwidthShaper {
  private static final int TURN_BYTES = 4096;
  private static final long TICK_NANOS = 500_000;

  /** How long an unused link saves up, which also lets it make up for a late tick. */
  private static final long BURST_NANOS = 5_000_000;

  private final Environment env;
  private final LongSupplier mbit;
  private final ArrayDeque<Pipe> waiting = new ArrayDeque<>();
  private double creditBytes;
  private long refilledNanos;
  private boolean tickDue;

  BandwidthShaper(Environment env, LongSupplier mbit) {
    this.env = env;
    this.mbit = mbit;
  }

  boolean tryPay(long bytes) {
    refill();
    if (!waiting.isEmpty() || creditBytes < bytes) {
      return false;
    }
    creditBytes -= bytes;
    return true;
  }

  void await(Pipe pipe) {
    waiting.add(pipe);
    if (!tickDue) {
      tickDue = true;
      env.schedule(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    refill();
    while (creditBytes > 0 && !waiting.isEmpty()) {
      Pipe next = waiting.remove();
      long granted = Math.min(TURN_BYTES, next.unpaidBytes());
      creditBytes -= granted;
      next.resume(granted);
    }
    tickDue = !waiting.isEmpty();
    if (tickDue) {
      env.schedule(TICK_NANOS, this::tick);
    }
  }

  private void refill() {
    double bytesPerNano = mbit.getAsLong() / 8000.0;
    long now = env.nanos();
    creditBytes =
        bytesPerNano == 0
            ? Double.POSITIVE_INFINITY
            : Math.min(
                BURST_NANOS * bytesPerNano, creditBytes + (now - refilledNanos) * bytesPerNano);
    refilledNanos = now;
  }
}
