package dev.understudy.node.replica.protocol;

import dev.understudy.env.Environment;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets the replicas that are catching up apply for only so long before the loop takes a turn. Bytes
 * do not bound that time, since cold code is many times slower. A node whose turns took seconds
 * would be given up as silent, and its partitions copied elsewhere.
 */
final class ReplaySlices {
  private static final long SLICE_NANOS = 10_000_000;

  private static final long LASTING_NANOS = 250_000_000;

  private final Environment env;
  private final Set<Replica> waiting = new LinkedHashSet<>();
  private long spentNanos;
  private long waitingSinceNanos;
  private boolean isResuming;
  private boolean isRefillDue;

  ReplaySlices(Environment env) {
    this.env = env;
  }

  /** If not, the replica hears that it is ready in a later turn. */
  boolean hasTimeFor(Replica replica) {
    boolean has = spentNanos < SLICE_NANOS && (isResuming || waiting.isEmpty());
    if (!has) {
      waitingSinceNanos = waiting.isEmpty() && !isResuming ? env.nanos() : waitingSinceNanos;
      waiting.add(replica);
      refillSoon();
    }
    return has;
  }

  boolean holdsBack(Replica replica) {
    return !waiting.isEmpty() && waiting.contains(replica);
  }

  /** Whether the node has had no time to spare for a while, though its turns are short. */
  boolean isBehind() {
    return !waiting.isEmpty() && env.nanos() - waitingSinceNanos >= LASTING_NANOS;
  }

  void onSpent(long nanos) {
    spentNanos += nanos;
  }

  private void refillSoon() {
    if (!isRefillDue) {
      isRefillDue = true;
      env.schedule(0, this::refill);
    }
  }

  private void refill() {
    isRefillDue = false;
    spentNanos = 0;
    isResuming = true;
    while (spentNanos < SLICE_NANOS && !waiting.isEmpty()) {
      Replica next = waiting.iterator().next();
      waiting.remove(next);
      next.onReady();
    }
    isResuming = false;
    if (!waiting.isEmpty()) {
      refillSoon();
    }
  }
}
