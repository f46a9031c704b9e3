package dev.understudy.node.link;

import dev.understudy.node.link.PeerMessage.Heartbeat;

/**
 * What is certain of a clock: by how much it is ahead of this node's monotonic one, at least and at
 * most. A slow link widens a reading, and never makes it wrong.
 *
 * @param isAgreed whether its node has found it to show the cluster's time
 * @param isCorrected whether its machine's wall clock shows something else
 * @param leadMicros by how much it is ahead of the time that its node goes by
 */
record ClockReading(
    long leastMicros, long mostMicros, boolean isAgreed, boolean isCorrected, long leadMicros) {
  /** A lead is told in whole milliseconds, by a node that knows its own clock to within one. */
  private static final long LEAD_ROUNDING_MICROS = 2000;

  /** Of a wall clock that showed that time at some moment between those two. */
  static ClockReading between(long wallMillis, long fromNanos, long toNanos) {
    return new ClockReading(
        1000 * wallMillis - toNanos / 1000 - 1,
        1000 * (wallMillis + 1) - fromNanos / 1000,
        false,
        false,
        0);
  }

  /** Of a peer, whose heartbeat echoes one of this node's. */
  static ClockReading of(Heartbeat beat, long receivedNanos) {
    PeerMessage.ClockNews news = beat.clock();
    long earliestNanos = Math.min(beat.echoNanos() + news.heldNanos(), receivedNanos);
    return between(beat.sentWallMillis(), earliestNanos, receivedNanos)
        .corrected(news.errorMillis(), news.isAgreed(), news.leadMillis());
  }

  ClockReading corrected(long errorMillis, boolean agreed, long leadMillis) {
    return new ClockReading(
        leastMicros - 1000 * errorMillis,
        mostMicros - 1000 * errorMillis,
        agreed,
        errorMillis != 0,
        1000 * leadMillis);
  }

  /** The time that its node goes by, which a drifting clock has left. */
  ClockReading keptTime() {
    return new ClockReading(
        leastMicros - leadMicros - LEAD_ROUNDING_MICROS,
        mostMicros - leadMicros,
        isAgreed,
        isCorrected,
        0);
  }

  /** The nearest offset that the clock may have. */
  long nearest(long micros) {
    return Math.max(leastMicros, Math.min(mostMicros, micros));
  }
}
