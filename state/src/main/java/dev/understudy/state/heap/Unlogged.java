package dev.understudy.state.heap;

import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The digests that no check has stated yet, and when to sample the state. A backup keeps them too,
 * as it may come to lead before they are stated.
 */
final class Unlogged {
  /** How long after a change a sample is taken that no read waits for. */
  private static final long WAIT_NANOS = 1_000_000_000;

  /** Such samples save and digest at most 10 KB of a partition's state a second. */
  private static final long SAMPLE_NANOS_PER_BYTE = 100_000;

  /** For reads it is 10 MB a second, which leaves most of a worker to the calls. */
  private static final long READ_SAMPLE_NANOS_PER_BYTE = 100;

  private final ArrayDeque<Digest> digests = new ArrayDeque<>(0);
  private boolean hasUnsampledChanges;
  private long nextSampleNanos;
  private long nextReadSampleNanos;

  private record Digest(long index, int value) {}

  void onChange(long nanos) {
    if (!hasUnsampledChanges) {
      hasUnsampledChanges = true;
      nextSampleNanos = Math.max(nextSampleNanos, nanos + WAIT_NANOS);
    }
  }

  void onSample(int stateBytes, long nanos) {
    hasUnsampledChanges = false;
    nextSampleNanos = nanos + stateBytes * SAMPLE_NANOS_PER_BYTE;
    nextReadSampleNanos = nanos + stateBytes * READ_SAMPLE_NANOS_PER_BYTE;
  }

  /** Has the state sampled at once, although no write has changed it. */
  void wantSample() {
    hasUnsampledChanges = true;
    nextSampleNanos = 0;
  }

  void add(long index, int digest) {
    while (!digests.isEmpty() && index - digests.element().index >= Ledger.MOST_LINES) {
      digests.remove();
    }
    digests.add(new Digest(index, digest));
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

  long nanosUntilSample(boolean readWaits, long nanos) {
    if (readWaits) {
      return nextReadSampleNanos - nanos;
    }
    return hasUnsampledChanges ? nextSampleNanos - nanos : Long.MAX_VALUE;
  }

  /** An entry that has no digest gets a zero, which no replica looks at. */
  Note.@Nullable Check take(boolean samples) {
    if (digests.isEmpty() && !samples) {
      return null;
    }
    long firstIndex = digests.isEmpty() ? 0 : digests.element().index;
    Encoder out = new Encoder(Integer.BYTES * digests.size());
    for (long index = firstIndex; !digests.isEmpty(); index++) {
      out.putInt(digests.element().index == index ? digests.remove().value : 0);
    }
    return new Note.Check(firstIndex, out.toBytes(), samples);
  }
}
