package dev.understudy.node.balance;

import dev.understudy.node.link.Link;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage.Load;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.wire.Levels;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides when this node gives primaries away, and when it asks for more. It adds up the waiting
 * that its calls would have been spared at a peer. Once that reaches a price it sheds work, the
 * faster the more calls gain. While the sum is 0, it may ask for primaries. See
 * docs/balance-by-wait.md.
 */
public final class PrimaryBalancer {
  /** So many milliseconds for each call, times the milliseconds for which that has lasted. */
  private static final double PRICE = 12_000;

  /** One pause must not reach the price, however long it is. Three in a row do. */
  private static final double MOST_COUNTED_GAIN_MILLIS = 40;

  private static final double MOST_COUNTED_MILLIS = 100;

  /** What each millisecond without a gain takes off the sum. */
  private static final double FORGIVEN_MILLIS = 3;

  /** Beyond the price, so much more moves all the work that it leads. */
  private static final double PRICE_OF_ALL = 30_000;

  private static final double SMOOTHING_NANOS = 100e6;

  /** A pause that is over is no queue, so a longer wait counts only if it goes on. */
  private static final long MOST_SUDDEN_NANOS = 100_000_000L;

  /** A loop that is merely busy runs its ticks less late than this, on average. */
  private static final long LOSING_TIME_NANOS = 10_000_000L;

  /** Each step looks at all that the node leads. */
  private static final long STEP_NANOS = 50_000_000L;

  /** Where others do without this node, the writes that it leads are the only ones that wait. */
  private static final long LEFT_OUT_MICROS = 300_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final NodeParts parts;
  private final ReplicaHost host;
  private final Map<Integer, Receiver> peers = new LinkedHashMap<>();
  private final Gifts gifts;
  private final Invitations invitations = new Invitations();
  private long tickedNanos;
  private long steppedNanos;
  private long gainSinceNanos = NEVER;
  private double queueNanos;
  private double lateNanos;
  private double arrears;

  /** The share of its work that is due to go. It is negative after a step that gave more. */
  private double dueShare;

  public PrimaryBalancer(ReplicaHost host) {
    this.host = host;
    parts = host.parts;
    gifts = new Gifts(host, peers);
    tickedNanos = parts.env().nanos();
  }

  public void onTick() {
    long now = parts.env().nanos();
    long elapsedNanos = now - tickedNanos;
    tickedNanos = now;
    Load own = measure(elapsedNanos);
    if (parts.switchboard().level() < Levels.THIRD) {
      return;
    }
    host.links.announce(own);
    followPeers(elapsedNanos, now);
    gifts.onTick(own, lateNanos >= LOSING_TIME_NANOS || host.isMostlyLeftOut(), now);
    double gainMillis = gifts.bestGainMillis();
    gainSinceNanos = gainMillis <= 0 ? NEVER : Math.min(gainSinceNanos, now);
    count(gainMillis, Math.min(MOST_COUNTED_MILLIS, (double) elapsedNanos / 1e6));
    if (dueShare > 0 && now - steppedNanos >= STEP_NANOS) {
      shed(now);
    } else if (arrears == 0) {
      invitations.onCalm(own.primaries(), peers.values(), now);
    }
    for (Receiver peer : peers.values()) {
      int wanted = peer.link.takeInvitation();
      if (wanted > 0) {
        gifts.even(peer, wanted, now);
      }
    }
  }

  /** Syncs do not count, since a write waits for every member's, whoever leads. */
  private Load measure(long elapsedNanos) {
    long tickNanos = parts.timing().tickNanos();
    long latestNanos = Math.max(elapsedNanos - tickNanos, host.links.gauge.queueNanos());
    latestNanos = Math.min(latestNanos, (long) (2 * queueNanos) + MOST_SUDDEN_NANOS);
    double weight = (double) Math.min(elapsedNanos, 2 * tickNanos) / SMOOTHING_NANOS;
    queueNanos += Math.min(1, weight) * ((double) latestNanos - queueNanos);
    long tickLateNanos = Math.min(elapsedNanos - tickNanos, 2 * tickNanos);
    lateNanos += Math.min(1, weight) / 3 * ((double) tickLateNanos - lateNanos);
    return new Load(
        (long) (queueNanos / 1000) + (host.isMostlyLeftOut() ? LEFT_OUT_MICROS : 0),
        host.links.gauge.busyPercent(),
        host.primaries(),
        host.work.microsPerSecond());
  }

  /** The lag that all links share is this node's own. */
  private void followPeers(long elapsedNanos, long now) {
    peers.values().removeIf(peer -> !takesPrimaries(peer.link));
    long leastLagNanos = Long.MAX_VALUE;
    for (Link link : host.links.all()) {
      leastLagNanos = Math.min(leastLagNanos, link.isUp() ? link.lagNanos() : Long.MAX_VALUE);
    }
    for (Link link : host.links.all()) {
      Load told = link.load();
      if (told != null && takesPrimaries(link)) {
        long overdueNanos = link.lagNanos() - leastLagNanos - 2 * parts.timing().heartbeatNanos();
        peers
            .computeIfAbsent(link.peer(), unused -> new Receiver(link, told))
            .onTick(told, Math.max(0, overdueNanos), elapsedNanos, now);
      }
    }
  }

  private static boolean takesPrimaries(Link link) {
    return link.load() != null && link.isNeeded() && link.isWell() && !link.isSaturated();
  }

  private void count(double gainMillis, double millis) {
    if (gainMillis <= 0) {
      arrears = Math.max(0, arrears - FORGIVEN_MILLIS * millis);
      dueShare = arrears == 0 ? 0 : Math.min(0, dueShare);
      return;
    }
    arrears = Math.min(PRICE, arrears + Math.min(gainMillis, MOST_COUNTED_GAIN_MILLIS) * millis);
    if (arrears == PRICE) {
      dueShare = Math.min(1, dueShare + gainMillis * millis / PRICE_OF_ALL);
    }
  }

  private void shed(long now) {
    steppedNanos = now;
    double allMicros = (double) gifts.fullWorkMicros();
    long givenMicros = gifts.shed((long) (dueShare * allMicros), gainSinceNanos, now);
    dueShare = Math.min(0, dueShare - (double) givenMicros / allMicros);
    if (givenMicros > 0) {
      invitations.onShed(now);
    }
  }
}
