package dev.understudy.node.link;

import dev.understudy.protocol.wire.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Whether a link keeps losing segments. Most such losses cost only a round trip, so they show the
 * state of a link in the seconds between two of its stalls.
 */
final class PacketLoss {
  private static final long ASK_EVERY_NANOS = 100_000_000L;

  /** What is left of the count at each asking, so that it covers about three seconds. */
  private static final double KEPT = 0.97;

  private static final double LOSSY_COUNT = 2.5;
  private static final double CLEAN_COUNT = 1;
  private static final double MOST_COUNTED = 4;

  private long askedNanos;
  private long lost;

  /** Of the askings that found a loss. One outage counts little, however many segments it takes. */
  private double count;

  private boolean goesOn;

  void onTick(@Nullable Channel<PeerMessage> channel, long nowNanos) {
    if (nowNanos - askedNanos >= ASK_EVERY_NANOS) {
      askedNanos = nowNanos;
      long latest = channel == null ? 0 : channel.lostSegments();
      count = Math.min(MOST_COUNTED, KEPT * count + (latest > lost ? 1 : 0));
      lost = latest;
      goesOn = count >= (goesOn ? CLEAN_COUNT : LOSSY_COUNT);
    }
  }

  boolean goesOn() {
    return goesOn;
  }
}
