package dev.understudy.manager.decide;

import dev.understudy.manager.placement.Placement;

/** Tells the placement how fast replicas grow, so that a small disk gives some away in time. */
final class Growth {
  private static final long SAMPLE_NANOS = 3_000_000_000L;

  /** A copy, and the store's giving back the space of the replica that has left. */
  private static final double AHEAD_NANOS = 60e9;

  private long sampledNanos;
  private long sampledBytes;
  private double expectedBytes;
  private double lastBytesPerNano;

  void sample(Placement placement, long now) {
    if (now - sampledNanos < SAMPLE_NANOS) {
      return;
    }
    long bytes = placement.usualBytes();
    double bytesPerNano =
        sampledBytes == 0 ? 0 : (double) (bytes - sampledBytes) / (double) (now - sampledNanos);
    // Files that are being rewritten count twice for a moment, so one sample proves nothing.
    double seenBytes = AHEAD_NANOS * Math.min(bytesPerNano, lastBytesPerNano);
    expectedBytes =
        Math.max(seenBytes, expectedBytes * Math.exp((double) (sampledNanos - now) / AHEAD_NANOS));
    placement.expectGrowth((long) expectedBytes);
    sampledNanos = now;
    sampledBytes = bytes;
    lastBytesPerNano = bytesPerNano;
  }
}
