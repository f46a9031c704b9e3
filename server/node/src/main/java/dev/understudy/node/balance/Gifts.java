package dev.understudy.node.balance;

import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.node.link.PeerMessage.Load;
import dev.understudy.node.replica.protocol.Follower;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses which primaries go to which peers, and asks the managers for those handovers. */
final class Gifts {
  /** By then the managers have acted on a request, or have turned it down. */
  private static final long ASKED_NANOS = 1_000_000_000L;

  /** A peer whose code may be cold is first given so small a part of what this node leads. */
  private static final int FIRST_STEP_DIVISOR = 16;

  /** Later steps add this part of what the peer leads already. */
  private static final int GROWTH_DIVISOR = 4;

  /** No node feels the work of one that is no busier than this, however cold it is. */
  private static final int IDLE_PERCENT = 15;

  /** Each handover costs every member a configuration, whatever the partition's work. */
  private static final int MOST_AT_ONCE = 256;

  /** Moving a partition with so small a part of the mean work would shorten no queue. */
  private static final int SLIGHT_DIVISOR = 5;

  /** Less lateness is no reason to keep a partition. */
  private static final long SLIGHTLY_LATE_MICROS = 20_000;

  /** By then peers that were swamped at the same moment are never idle. */
  private static final long STUCK_NANOS = 1_500_000_000L;

  /** A queue that has grown so long in its clients has lasted too. */
  private static final long STUCK_HELD_MICROS = 150_000;

  private final ReplicaHost host;
  private final Map<Integer, Receiver> peers;
  private final Map<Integer, Long> askedNanos = new HashMap<>();
  private MoveRule.Giver giver =
      new MoveRule.Giver(new Load(0, 0, 0, 0, 0), 0, 0, 0, false, false, false);
  private long longSinceNanos;
  private long givenUntilNanos;

  Gifts(ReplicaHost host, Map<Integer, Receiver> peers) {
    this.host = host;
    this.peers = peers;
    longSinceNanos = host.parts.env().nanos();
  }

  void onTick(
      Load own,
      long standingMicros,
      long heldMicros,
      boolean isShedding,
      boolean isStarved,
      long now) {
    long sum = 0;
    for (Receiver peer : peers.values()) {
      sum += peer.told().workMicros();
    }
    longSinceNanos = own.queueMicros() < MoveRule.LONG_QUEUE_MICROS ? now : longSinceNanos;
    boolean isStuck = now - longSinceNanos >= STUCK_NANOS || heldMicros >= STUCK_HELD_MICROS;
    giver =
        new MoveRule.Giver(
            own,
            standingMicros,
            heldMicros,
            sum / Math.max(1, peers.size()),
            isStuck,
            isShedding,
            isStarved);
  }

  boolean hasLatelyGiven(long now) {
    return now < givenUntilNanos;
  }

  long usualWorkMicros() {
    return giver.usualWorkMicros();
  }

  /** What a share of 1 stands for. */
  long fullWorkMicros() {
    return giver.fullWorkMicros();
  }

  /** What calls would gain at the best peer. */
  double bestGainMillis() {
    double best = Double.NEGATIVE_INFINITY;
    for (Receiver peer : peers.values()) {
      best = Math.max(best, peer.ruleFrom(giver).gainMillis(0));
    }
    return best;
  }

  /**
   * Gives away about that much work, the costliest first. Returns how much it was.
   *
   * @param troubledNanos a peer must have answered since then. When all are swamped at once, each
   *     reads the others' figures late, and takes itself for the only one.
   */
  long shed(long wantedMicros, long troubledNanos, long now) {
    List<Primary> movable = movable(now);
    long meanMicros = giver.load().workMicros() / Math.max(1, giver.load().primaries());
    movable.removeIf(primary -> workOf(primary) <= meanMicros / SLIGHT_DIVISOR);
    movable.sort(Comparator.comparingLong(primary -> -workOf(primary)));
    Map<Receiver, List<Integer>> chosen = new LinkedHashMap<>();
    long givenMicros = 0;
    int count = 0;
    for (Primary primary : movable) {
      Receiver to = bestFor(primary, troubledNanos);
      if (to != null) {
        give(primary, to, chosen.computeIfAbsent(to, unused -> new ArrayList<>()), now);
        givenMicros += workOf(primary);
        if (givenMicros >= wantedMicros || ++count == MOST_AT_ONCE) {
          break;
        }
      }
    }
    chosen.forEach((to, partitions) -> ask(to, partitions, Math.max(1, giver.waitMicros() / 1000)));
    return givenMicros;
  }

  private @Nullable Receiver bestFor(Primary primary, long troubledNanos) {
    Receiver best = null;
    double most = 0;
    for (Follower follower : primary.followers) {
      Receiver peer = peers.get(follower.link.peer());
      if (peer != null
          && !peer.isStarved()
          && peer.link.answeredSince(troubledNanos)
          && couldLead(peer, primary)
          && peer.givenPrimaries()
              <= giver.load().primaries() / FIRST_STEP_DIVISOR + peer.told().primaries() / 2) {
        double gain = peer.ruleFrom(giver).gainMillis(workOf(primary));
        best = gain > most ? peer : best;
        most = Math.max(most, gain);
      }
    }
    return best;
  }

  /** Gives a peer that has asked for that many primaries a step towards them. */
  void even(Receiver to, int wanted, long now) {
    if (host.catchUps.isBehind(to.link)) {
      // Its time is needed for that, as writes have fewer copies meanwhile, or wait for it.
      return;
    } else if (to.link.isFarBehind()) {
      // Calls would wait for its syncs in the handover, and again when it is set aside for them.
      return;
    }
    int most =
        Math.min(
            Math.min(wanted, MOST_AT_ONCE), (giver.load().primaries() - to.told().primaries()) / 2);
    long leftMicros =
        giver.load().workMicros()
            / (giver.load().busyPercent() <= IDLE_PERCENT ? 1 : FIRST_STEP_DIVISOR);
    leftMicros = Math.max(leftMicros, to.told().workMicros() / GROWTH_DIVISOR);
    List<Integer> chosen = new ArrayList<>();
    for (Primary primary : movable(now)) {
      long work = workOf(primary);
      if (chosen.size() < most
          && (work <= leftMicros || chosen.isEmpty())
          && couldLead(to, primary)
          && to.ruleFrom(giver).mayEven(work)) {
        give(primary, to, chosen, now);
        leftMicros -= work;
      }
    }
    if (!chosen.isEmpty()) {
      ask(to, chosen, 0);
    }
  }

  private List<Primary> movable(long now) {
    askedNanos.values().removeIf(asked -> now - asked >= ASKED_NANOS);
    List<Primary> movable = new ArrayList<>();
    for (Replica replica : host.assignments.replicas()) {
      Primary primary = replica.primary();
      if (primary != null
          && primary.canCommit()
          && replica.config().successor() == NodeIds.NONE
          && !askedNanos.containsKey(replica.partition)
          && !hasALateMember(primary)) {
        movable.add(primary);
      }
    }
    return movable;
  }

  /** A handover waits for every member several times, and a commit only once. */
  private boolean hasALateMember(Primary primary) {
    for (Follower follower : primary.followers) {
      Receiver peer = peers.get(follower.link.peer());
      if (follower.isRequired()
          && peer != null
          && peer.lateMicros() > Math.max(SLIGHTLY_LATE_MICROS, giver.load().queueMicros())) {
        return true;
      }
    }
    return false;
  }

  private static boolean couldLead(Receiver peer, Primary primary) {
    for (Follower follower : primary.followers) {
      if (follower.link == peer.link) {
        return follower.role == Follower.Role.MEMBER && follower.fitness() == Fitness.WHOLE;
      }
    }
    return false;
  }

  private void give(Primary primary, Receiver to, List<Integer> partitions, long now) {
    partitions.add(primary.replica.partition);
    askedNanos.put(primary.replica.partition, now);
    givenUntilNanos = now + ASKED_NANOS;
    to.onGiven(workOf(primary), now);
  }

  private void ask(Receiver to, List<Integer> partitions, long waitMillis) {
    host.parts.env().reached("a primary asks for a handover");
    host.parts
        .managers()
        .passOn(new ReportMessage.HandOver(to.link.peer(), partitions, waitMillis));
  }

  private long workOf(Primary primary) {
    return host.work.microsPerSecond(primary);
  }
}
