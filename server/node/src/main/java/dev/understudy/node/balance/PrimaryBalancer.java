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
  private static final double PRICE = 4_000;

  /** The backlog that one pause leaves must not reach the price at once. */
  private static final double MOST_COUNTED_GAIN_MILLIS = 40;

  /** A gain that chance could have made reaches the price once it has lasted for 20 s. */
  private static final double LEAST_COUNTED_GAIN_MILLIS = 0.2;

  /** While no writes come there is no hurry, and a scan of all keys may soon be over. */
  private static final double MOST_FOR_READS_MILLIS = 1;

  private static final long WRITES_NANOS = 100_000_000L;

  private static final double MOST_COUNTED_MILLIS = 100;

  /** What each millisecond without a gain takes off the sum. */
  private static final double FORGIVEN_MILLIS = 3;

  /**
   * A gain that has grown by 1 ms in each ms moves all work so many times a second. The growth of a
   * queue is the share of the work that is too much, and each handover adds to that at first.
   */
  private static final double PACE = 2.5;

  /** The same for the queue in its clients, in which each step takes longer to show. */
  private static final double HELD_PACE = 1.25;

  /** Handovers are cheapest while the queue is short. */
  private static final double LEAST_PACE = 0.2;

  private static final double LEAST_STARVED_PACE = 0.5;

  /** The time over which the gain has grown counts within these bounds. */
  private static final double LEAST_GROWTH_MILLIS = 75;

  private static final double MOST_GROWTH_MILLIS = 1000;

  private static final double SMOOTHING_NANOS = 100e6;

  /** A pause that is over is no queue, so a longer wait counts only if it goes on. */
  private static final long MOST_SUDDEN_NANOS = 100_000_000L;

  /** Each step looks at all that the node leads. */
  private static final long STEP_NANOS = 50_000_000L;

  /** A write passes its primary's loop so often, and only one pass is timed. */
  private static final int PASSES = 3;

  /** A queue that has not emptied for so long is more than a burst. */
  private static final long STANDING_NANOS = 100_000_000L;

  private static final long NEVER = Long.MAX_VALUE;

  private final NodeParts parts;
  private final ReplicaHost host;
  private final Map<Integer, Receiver> peers = new LinkedHashMap<>();
  private final Gifts gifts;
  private final Invitations invitations;
  private final StandingQueue standing = new StandingQueue(STANDING_NANOS);
  private final ClientQueue held = new ClientQueue();
  private final LostShare lost = new LostShare();
  private Load announced = new Load(0, 0, 0, -1, 0);
  private long tickedNanos;
  private long steppedNanos;
  private long troubledNanos;
  private long gainSinceNanos = NEVER;
  private double queueNanos;
  private int passes = 1;
  private double arrears;
  private boolean isShedding;

  /** The share of its work that is due to go. It is negative after a step that gave more. */
  private double dueShare;

  public PrimaryBalancer(ReplicaHost host) {
    this.host = host;
    parts = host.parts;
    gifts = new Gifts(host, peers);
    invitations = new Invitations(peers.values(), parts.log());
    tickedNanos = parts.env().nanos();
  }

  public void onTick() {
    long now = parts.env().nanos();
    long elapsedNanos = now - tickedNanos;
    tickedNanos = now;
    Load own = measure(elapsedNanos, now);
    if (parts.switchboard().level() < Levels.THIRD) {
      return;
    }
    if (own.primaries() < announced.primaries() && !gifts.hasLatelyGiven(now)) {
      invitations.onDeposed(now);
    }
    if (differs(own, announced)) {
      announced = own;
      host.links.announce(own);
    }
    if (parts.switchboard().level() >= Levels.FOURTH) {
      host.links.announceLost(lost.toldPercent());
    }
    followPeers(elapsedNanos, now);
    isShedding &= arrears > 0;
    long heldNanos = held.growth() > 0 ? held.nanos() : 0;
    gifts.onTick(own, standing.nanos() / 1000, heldNanos / 1000, isShedding, lost.isStarved(), now);
    double gainMillis = gifts.bestGainMillis();
    gainSinceNanos = gainMillis <= 0 ? NEVER : Math.min(gainSinceNanos, now);
    count(
        gainMillis,
        Math.min(MOST_COUNTED_MILLIS, (double) elapsedNanos / 1e6),
        host.work.waits.hasAWriteComeSince(now - elapsedNanos - WRITES_NANOS));
    if (dueShare > 0 && now - steppedNanos >= STEP_NANOS) {
      shed(now);
    } else if (arrears == 0 && lost.isUsual()) {
      invitations.onCalm(own.primaries(), gifts.usualWorkMicros(), now);
    }
    for (Receiver peer : peers.values()) {
      int wanted = peer.link.takeInvitation();
      if (wanted > 0) {
        gifts.even(peer, wanted, now);
      }
    }
  }

  /** Syncs do not count, since a write waits for every member's, whoever leads. */
  private Load measure(long elapsedNanos, long now) {
    long tickNanos = parts.timing().tickNanos();
    long lateNanos = Math.max(0, elapsedNanos - tickNanos);
    lost.onTick(
        lateNanos,
        elapsedNanos,
        queueNanos / 1000 >= MoveRule.SHORT_QUEUE_MICROS,
        host.links.all());
    long waitNanos =
        Math.max(
            lateNanos + host.work.waits.takeMeanNanos(host.primaries() > 0, now),
            host.links.gauge.backlogNanos());
    passes = host.links.gauge.isLoopRestless() ? PASSES : 1;
    standing.add(passes * (host.work.isDominated() ? lateNanos : waitNanos), now);
    long latestNanos = Math.min(waitNanos, (long) (2 * queueNanos) + MOST_SUDDEN_NANOS);
    double weight = (double) Math.min(elapsedNanos, 2 * tickNanos) / SMOOTHING_NANOS;
    queueNanos += Math.min(1, weight) * ((double) latestNanos - queueNanos);
    held.onTick(
        host.work.ages.takeMeanNanos(),
        queueNanos / 1000 >= MoveRule.SHORT_QUEUE_MICROS && !host.work.isDominated(),
        host.primaries(),
        now);
    return new Load(
        ((long) queueNanos + held.nanos()) / 1000,
        host.links.gauge.busyPercent(),
        host.links.gauge.latestBusyPercent(),
        host.primaries(),
        host.work.microsPerSecond());
  }

  /** Each peer pays a message for a new figure. */
  private static boolean differs(Load one, Load other) {
    return one.primaries() != other.primaries()
        || Math.abs(one.busyPercent() - other.busyPercent()) >= 3
        || Math.abs(one.latestBusyPercent() - other.latestBusyPercent()) >= 10
        || differ(one.queueMicros(), other.queueMicros())
        || differ(one.workMicros(), other.workMicros());
  }

  private static boolean differ(long micros, long otherMicros) {
    return Math.abs(micros - otherMicros) > 2000 + Math.max(micros, otherMicros) / 8;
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
            .onTick(
                told,
                Math.max(0, overdueNanos),
                lost.standsOut(link.lostPercent()),
                elapsedNanos,
                now);
      }
    }
  }

  private static boolean takesPrimaries(Link link) {
    return link.load() != null
        && link.isNeeded()
        && link.isWell()
        && !link.isLate()
        && !link.isSaturated();
  }

  private void count(double gainMillis, double millis, boolean writesCome) {
    troubledNanos = arrears == 0 ? tickedNanos : troubledNanos;
    if (gainMillis <= 0) {
      arrears = Math.max(0, arrears - FORGIVEN_MILLIS * millis);
      dueShare = arrears == 0 ? 0 : Math.min(0, dueShare);
      return;
    }
    // The passes make a handover as much dearer as they make it worth.
    double passesMillis =
        lost.isStarved() ? 0 : (double) standing.nanos() / 1e6 * (passes - 1) / passes;
    double netMillis = gainMillis - passesMillis;
    double countedMillis = Math.max(LEAST_COUNTED_GAIN_MILLIS, netMillis - lost.passingMillis());
    double mostMillis = writesCome ? MOST_COUNTED_GAIN_MILLIS : MOST_FOR_READS_MILLIS;
    arrears = Math.min(PRICE, arrears + Math.min(countedMillis, mostMillis) * millis);
    if (arrears == PRICE) {
      double grownMillis =
          Math.min(MOST_GROWTH_MILLIS, (double) (tickedNanos - troubledNanos) / 1e6);
      double growth = netMillis / Math.max(LEAST_GROWTH_MILLIS, grownMillis);
      double pace = held.nanos() > standing.nanos() / 2 ? HELD_PACE * held.growth() : PACE * growth;
      double leastPace = lost.isStarved() ? LEAST_STARVED_PACE : LEAST_PACE;
      dueShare = Math.min(1, dueShare + Math.max(leastPace, pace) * millis / 1000);
    }
  }

  private void shed(long now) {
    steppedNanos = now;
    double allMicros = (double) gifts.fullWorkMicros();
    long givenMicros = gifts.shed((long) (dueShare * allMicros), gainSinceNanos, now);
    dueShare = Math.min(0, dueShare - (double) givenMicros / allMicros);
    if (givenMicros > 0) {
      isShedding = true;
      invitations.onShed(gifts.usualWorkMicros(), now);
    }
  }
}
