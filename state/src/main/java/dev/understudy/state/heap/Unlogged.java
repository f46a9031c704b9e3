package dev.understudy.state.heap;

import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The digests that no check has stated yet, and when to log them. A backup keeps them too, as it
 * may come to lead before they are stated.
 */
final class Unlogged {
  /** For how long digests wait for a write to carry them. */
  private static final long WAIT_NANOS = 1_000_000_000;

  /** Samples save and digest at most 10 KB of a partition's state a second. */
  private static final long SAMPLE_NANOS_PER_BYTE = 100_000;

  private final ArrayDeque<Digest> digests = new ArrayDeque<>(0);
  private boolean hasUnsampledWrites;
  private long nextSampleNanos;

  private record Digest(long index, int value, long nanos) {}

  void onWrite(long index, int digest, long nanos) {
    if (!hasUnsampledWrites) {
      hasUnsampledWrites = true;
      nextSampleNanos = Math.max(nextSampleNanos, nanos + WAIT_NANOS);
    }
    add(new Digest(index, digest, nanos));
  }

  void onSample(long index, int digest, int stateBytes, long nanos) {
    hasUnsampledWrites = false;
    nextSampleNanos = nanos + stateBytes * SAMPLE_NANOS_PER_BYTE;
    add(new Digest(index, digest, nanos));
  }

  /** Has the state sampled soon, although no write has changed it. */
  void wantSample() {
    hasUnsampledWrites = true;
    nextSampleNanos = 0;
  }

  private void add(Digest digest) {
    while (!digests.isEmpty() && digest.index - digests.element().index >= Ledger.MOST_LINES) {
      digests.remove();
    }
    digests.add(digest);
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
    return hasUnsampledWrites || !digests.isEmpty();
  }

  Note.@Nullable Check takeIfDue(long nanos) {
    if (hasUnsampledWrites && nanos >= nextSampleNanos) {
      hasUnsampledWrites = false;
      return take(true);
    }
    return !digests.isEmpty() && nanos - digests.element().nanos >= WAIT_NANOS ? take(false) : null;
  }

  Note.@Nullable Check take() {
    return digests.isEmpty() ? null : take(false);
  }

  /** An entry that has no digest gets a zero, which no replica looks at. */
  private Note.Check take(boolean samples) {
    long firstIndex = digests.isEmpty() ? 0 : digests.element().index;
    Encoder out = new Encoder(Integer.BYTES * digests.size());
    for (long index = firstIndex; !digests.isEmpty(); index++) {
      out.putInt(digests.element().index == index ? digests.remove().value : 0);
    }
    return new Note.Check(firstIndex, out.toBytes(), samples);
  }
}
