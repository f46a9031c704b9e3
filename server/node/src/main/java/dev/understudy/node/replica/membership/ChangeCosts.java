package dev.understudy.node.replica.membership;

import dev.understudy.node.link.NodeClock;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.session.Managers;

/**
 * What changes of streams' members cost. A single pause is worth one only if the managers answer
 * sooner than it ends, and only within this node's share of their time: in a large fleet some node
 * always pauses, and they must have time left for failures.
 */
public final class ChangeCosts {
  private static final double LEAST_NANOS = 10e6;
  private static final double MOST_COUNTED_NANOS = 150e6;
  private static final double MEMORY_NANOS = 3e9;

  /** Many streams change together, and each must not outweigh all earlier times. */
  private static final double WEIGHT = 1.0 / 32;

  /** The whole fleet's changes for pauses take about a seventh of a leader's time. */
  private static final long NANOS_PER_CHANGE_AND_NODE = 2_000_000;

  private static final long LONGEST_REST_NANOS = 60_000_000_000L;

  /** All streams that one pause holds up are changed together, since a few would gain little. */
  private static final long EPISODE_NANOS = 200_000_000L;

  private final Managers managers;
  private final NodeClock clock;
  private double meanNanos;
  private long timedNanos;
  private long paidNanos = Long.MIN_VALUE;
  private long episodeEndNanos = Long.MIN_VALUE;

  public ChangeCosts(NodeParts parts) {
    managers = parts.managers();
    clock = parts.clock();
  }

  /** Whether this node's share allows changes for a single pause now. */
  public boolean areAffordable() {
    return clock.turnNanos() >= paidNanos || clock.turnNanos() < episodeEndNanos;
  }

  public void onAsked(int changes) {
    long now = clock.turnNanos();
    episodeEndNanos = now >= paidNanos ? now + EPISODE_NANOS : episodeEndNanos;
    long dueNanos = NANOS_PER_CHANGE_AND_NODE * changes * managers.fleetSize();
    paidNanos = Math.min(Math.max(paidNanos, now) + dueNanos, now + LONGEST_REST_NANOS);
  }

  /** How long the managers have lately taken for one. */
  public long nanos() {
    return (long) Math.max(LEAST_NANOS, fadedNanos());
  }

  void onAnswered(long askedNanos) {
    long tookNanos = clock.turnNanos() - Math.max(askedNanos, clock.runsSinceNanos());
    double before = fadedNanos();
    meanNanos = before + WEIGHT * (Math.min(MOST_COUNTED_NANOS, (double) tookNanos) - before);
    timedNanos = clock.turnNanos();
  }

  private double fadedNanos() {
    double ageNanos = (double) (clock.turnNanos() - timedNanos);
    return meanNanos == 0 ? 0 : meanNanos * MEMORY_NANOS / (MEMORY_NANOS + ageNanos);
  }
}
