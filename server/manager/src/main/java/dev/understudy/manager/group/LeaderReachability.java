package dev.understudy.manager.group;

import dev.understudy.env.Environment;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.raft.Raft;
import dev.understudy.raft.Seat;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/**
 * Moves the leadership to a manager that more nodes reach. A follower offers to lead when it hears
 * nodes that cannot reach the leader, and the leader accepts unless as many cannot reach that
 * follower. Nodes that wait for a decision outweigh all that do not, and among them, those that
 * reach a majority outweigh the rest, who would be out of reach after this leader.
 */
public final class LeaderReachability {
  private static final long WAITING_WEIGHT = 1 << 20;
  private static final long WAITING_WITH_MAJORITY_WEIGHT = WAITING_WEIGHT << 20;
  private static final long FIRST_PATIENCE_NANOS = 100_000_000L;
  private static final long HANDOVER_NANOS = 800_000_000L;
  private static final long OFFER_EVERY_NANOS = 400_000_000L;

  /** For so many syncs a handover stops all decisions, so a shorter outage is better sat out. */
  private static final int HANDOVER_SYNCS = 2;

  /** Patience doubles with each recent leader, so that a lossy link cannot keep moving it. */
  private static final int MAX_DOUBLINGS = 5;

  private static final long RECENT_NANOS = 60_000_000_000L;

  /** After an outage a node's connections come back one by one, as their dials are repeated. */
  private static final long REDIAL_NANOS = 2_500_000_000L;

  private final Environment env;
  private final Raft raft;
  private final int id;
  private final IntPredicate isDown;
  private final Map<Integer, Said> byNode = new TreeMap<>();
  private final ArrayDeque<Long> leaderChangesNanos = new ArrayDeque<>();
  private long leaderTerm;
  private boolean led;

  /** When this manager last lost or found a leader, and how long it had been without one then. */
  private long ledSinceNanos;

  private long unledNanos;
  private long handingOverUntilNanos;
  private boolean weighingDue;

  /** The first time is since when it has reached those managers, and whether it was down then. */
  private record Said(ReportMessage.Reach reach, long sinceNanos, boolean wasDown, long atNanos) {}

  /** The last argument says of a node whether the managers have given it up. */
  public LeaderReachability(Environment env, Raft raft, int id, IntPredicate isDown) {
    this.env = env;
    this.raft = raft;
    this.id = id;
    this.isDown = isDown;
    ledSinceNanos = env.nanos();
  }

  public void onGroupChanged() {
    if (led != (raft.leader() != null)) {
      led = !led;
      unledNanos = env.nanos() - ledSinceNanos;
      ledSinceNanos = env.nanos();
    }
    if (raft.leader() != null && raft.term() != leaderTerm) {
      leaderTerm = raft.term();
      leaderChangesNanos.add(env.nanos());
      if (leaderChangesNanos.size() > MAX_DOUBLINGS) {
        leaderChangesNanos.remove();
      }
      weighAfter(patienceNanos());
    }
  }

  public void onReach(int node, ReportMessage.Reach reach) {
    Said before = byNode.get(node);
    boolean same = before != null && before.reach.managers().equals(reach.managers());
    long now = env.nanos();
    byNode.put(
        node,
        before != null && same
            ? new Said(reach, before.sinceNanos, before.wasDown, now)
            : new Said(reach, now, isDown.test(node), now));
    Seat leader = raft.leader();
    if (leader != null && !reach.managers().contains(leader.id())) {
      weighAfter(patienceNanos());
    }
  }

  /** The weight is that of the nodes which reach the follower, and not this leader. */
  public void onOffer(int follower, long weight) {
    if (env.nanos() >= handingOverUntilNanos
        && weight > weightCutFrom(follower, (node, said) -> true)
        && raft.transferLeadership(follower)) {
      handingOverUntilNanos = env.nanos() + HANDOVER_NANOS;
      env.reached("manager: the leadership moves to where the nodes reach it");
      env.log(
          Environment.Level.WARN,
          "handing over to manager:" + follower + ", which hears nodes that cannot reach this one");
    }
  }

  private void weighAfter(long delayNanos) {
    if (!weighingDue && !byNode.isEmpty()) {
      weighingDue = true;
      env.schedule(delayNanos, this::weigh);
    }
  }

  private void weigh() {
    weighingDue = false;
    Seat leader = raft.leader();
    if (leader == null
        || leader.id() == id
        || weightCutFrom(leader.id(), (node, said) -> true) == 0) {
      return;
    }
    long weight = weightCutFrom(leader.id(), this::hasLasted);
    if (weight > 0) {
      raft.offerToLead(weight);
    }
    weighAfter(weight > 0 ? Math.max(OFFER_EVERY_NANOS, patienceNanos()) : FIRST_PATIENCE_NANOS);
  }

  /**
   * A node that was given up may be on its way back. A manager that was away with it has yet to
   * learn that, so it gives the connections as long to return as it was away itself.
   */
  private boolean hasLasted(int node, Said said) {
    long now = env.nanos();
    return now - said.sinceNanos >= patienceNanos()
        && now - ledSinceNanos >= Math.min(unledNanos, REDIAL_NANOS)
        && ((!isDown.test(node) && !said.wasDown)
            || now - Math.max(said.sinceNanos, ledSinceNanos) >= REDIAL_NANOS);
  }

  /** Of the counted nodes that reach this manager, and not that one. */
  private long weightCutFrom(int manager, BiPredicate<Integer, Said> counted) {
    long now = env.nanos();
    byNode.values().removeIf(said -> now - said.atNanos > said.reach.lapseNanos());
    return byNode.entrySet().stream()
        .filter(each -> counted.test(each.getKey(), each.getValue()))
        .map(Map.Entry::getValue)
        .filter(said -> !said.reach.managers().contains(manager))
        .mapToLong(said -> weightOf(said.reach))
        .sum();
  }

  private long weightOf(ReportMessage.Reach reach) {
    if (!reach.waiting()) {
      return 1;
    }
    return 2 * reach.managers().size() > raft.seats().size()
        ? WAITING_WITH_MAJORITY_WEIGHT
        : WAITING_WEIGHT;
  }

  private long patienceNanos() {
    long recent = leaderChangesNanos.stream().filter(at -> env.nanos() - at < RECENT_NANOS).count();
    return (FIRST_PATIENCE_NANOS << recent) + HANDOVER_SYNCS * raft.syncNanos();
  }
}
