package dev.understudy.node.balance;

import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage.Load;

/**
 * A peer, as one that could take primaries. It is judged by its worst of late, so neither a queue
 * that is short by chance nor the gap between two pauses makes it look well.
 */
final class Receiver {
  private static final double FADE_NANOS = 500e6;

  /** Callers that wait for their answers leave every peer idle while one node stalls. */
  private static final double LOAD_FADE_NANOS = 8e9;

  /** By then a peer's own figures show what it has been given. */
  private static final long SHOWN_NANOS = 400_000_000L;

  final Link link;
  private Load told;
  private double queueMicros;
  private double lateMicros;
  private double recentLoad;
  private boolean isStarved;
  private long givenNanos;
  private long givenWorkMicros;
  private int givenPrimaries;

  Receiver(Link link, Load told) {
    this.link = link;
    this.told = told;
  }

  /** A heartbeat that is overdue counts as a wait. */
  void onTick(Load latest, long overdueNanos, boolean isStarved, long elapsedNanos, long now) {
    this.isStarved = isStarved;
    told = latest;
    double kept = Math.exp(-(double) elapsedNanos / FADE_NANOS);
    lateMicros = Math.max(kept * lateMicros, (double) overdueNanos / 1000);
    queueMicros = Math.max(kept * queueMicros, (double) told.queueMicros());
    recentLoad *= Math.exp(-(double) elapsedNanos / LOAD_FADE_NANOS);
    recentLoad = Math.max(recentLoad, told.busyPercent() / 100.0);
    if (now - givenNanos >= SHOWN_NANOS) {
      givenWorkMicros = 0;
      givenPrimaries = 0;
    }
  }

  Load told() {
    return told;
  }

  /** Such a peer looks well only for as long as it leads little. */
  boolean isStarved() {
    return isStarved;
  }

  long lateMicros() {
    return (long) lateMicros;
  }

  int givenPrimaries() {
    return givenPrimaries;
  }

  /** Judges moves on top of those that it has just been given. */
  MoveRule ruleFrom(MoveRule.Giver giver) {
    Load expected =
        new Load(
            (long) Math.max(queueMicros, lateMicros),
            new MoveRule(giver, told, recentLoad, 0).busyPercentWith(givenWorkMicros),
            told.latestBusyPercent(),
            told.primaries() + givenPrimaries,
            told.workMicros() + givenWorkMicros);
    return new MoveRule(giver, expected, recentLoad, givenWorkMicros);
  }

  void onGiven(long workMicros, long now) {
    givenNanos = givenPrimaries++ == 0 ? now : givenNanos;
    givenWorkMicros += workMicros;
  }
}
