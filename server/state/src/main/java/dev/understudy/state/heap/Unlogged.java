package dev.understudy.state.heap;

import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The digests that no check has stated yet, and when to sample the state. A backup keeps them too,
 * as it may come to lead before they are stated.
 */
final class Unlogged {
  /** How long after a change a sample is taken. */
  private static final long WAIT_NANOS = 1_000_000_000;

  /** Samples save and digest at most 10 KB of a partition's state a second. */
  private static final long SAMPLE_NANOS_PER_BYTE = 100_000;

  private final ArrayDeque<Digest> digests = new ArrayDeque<>(0);
  private boolean hasUnsampledChanges;
  private long nextSampleNanos;

  private record Digest(long index, int value, List<Integer> orders) {}

  /** Has the state sampled in a while. */
  void onChange(long nanos) {
    if (!hasUnsampledChanges) {
      hasUnsampledChanges = true;
      nextSampleNanos = Math.max(nextSampleNanos, nanos + WAIT_NANOS);
    }
  }

  void onSample(int stateBytes, long nanos) {
    hasUnsampledChanges = false;
    nextSampleNanos = nanos + stateBytes * SAMPLE_NANOS_PER_BYTE;
  }

  /** Has the state sampled at once, although no write has changed it. */
  void wantSample() {
    hasUnsampledChanges = true;
    nextSampleNanos = 0;
  }

  void add(long index, int digest, List<Integer> orders) {
    while (!digests.isEmpty() && index - digests.element().index >= Ledger.MOST_LINES) {
      digests.remove();
    }
    digests.add(new Digest(index, digest, orders));
  }

  void onStated(Note.Check check) {
    while (!digests.isEmpty() && digests.element().index < check.endIndex()) {
      digests.remove();
    }
  }

  void clear() {
    digests.clear();
  }

  boolean isOwed() {
    return hasUnsampledChanges || !digests.isEmpty();
  }

  boolean isSampleDue(long nanos) {
    return hasUnsampledChanges && nanos >= nextSampleNanos;
  }

  /** An entry that has no digest gets a zero, which no replica looks at. */
  Note.@Nullable Check take(boolean samples) {
    if (digests.isEmpty() && !samples) {
      return null;
    }
    long firstIndex = digests.isEmpty() ? 0 : digests.element().index;
    List<Note.Orders> orders =
        digests.stream()
            .filter(digest -> !digest.orders.isEmpty())
            .map(digest -> new Note.Orders(digest.index, digest.orders))
            .toList();
    Encoder out = new Encoder(Integer.BYTES * digests.size());
    for (long index = firstIndex; !digests.isEmpty(); index++) {
      out.putInt(digests.element().index == index ? digests.remove().value : 0);
    }
    return new Note.Check(firstIndex, out.toBytes(), samples, orders);
  }
}
