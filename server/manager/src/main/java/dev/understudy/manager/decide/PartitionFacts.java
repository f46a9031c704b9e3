package dev.understudy.manager.decide;

import static dev.understudy.env.Nanos.SECOND;

import dev.understudy.manager.health.CutPairs;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.health.SilentNodes;
import dev.understudy.manager.health.Surveys;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.work.Agenda;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Holdback;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Stagger;
import dev.understudy.protocol.Standing;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The questions that every rule asks about a partition's nodes. */
final class PartitionFacts {
  static final long UNHEARD_RECHECK_NANOS = SECOND / 4;

  final ClusterState state;
  final Agenda agenda;
  final Fleet fleet;
  final CutPairs cutPairs;
  final Surveys surveys;
  final SilentNodes silentNodes;
  final FailedTakeovers failedTakeovers;
  final StuckCopies stuckCopies;
  private final Backoff following;

  PartitionFacts(
      ClusterState state,
      Agenda agenda,
      Fleet fleet,
      CutPairs cutPairs,
      Surveys surveys,
      SilentNodes silentNodes) {
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
    this.cutPairs = cutPairs;
    this.surveys = surveys;
    this.silentNodes = silentNodes;
    failedTakeovers = new FailedTakeovers(agenda, fleet);
    stuckCopies = new StuckCopies(agenda, fleet);
    following = new Backoff(agenda, SECOND / 10, 60 * SECOND);
  }

  NodeView view(Member member) {
    return fleet.view(member.node());
  }

  int replicas() {
    return state.plan().replicas();
  }

  /** Whether the node is still in that boot. */
  boolean isRunning(Member life) {
    return view(life).life().equals(life);
  }

  boolean isSure(Member member) {
    return view(member).record().standingOf(member) == Standing.SURE;
  }

  boolean takesConnections(Member life) {
    return !fleet.closedPorts().includes(life.node());
  }

  boolean isAlive(Member life) {
    return view(life).health().isAlive();
  }

  /** Members that die together look alive, so one must be heard, which would report the others. */
  boolean isWhole(Config config) {
    return config.completeMembers() >= replicas()
        && config.members().stream().allMatch(this::isAlive)
        && any(config.members(), each -> fleet.isHeard(view(each)));
  }

  /** Whether it is a member with the state, in its named boot, and alive. */
  boolean isSound(Draft draft, Member member) {
    return isRunning(member) && isAlive(member) && !draft.isFilling(member.node());
  }

  /** Whether a time has come. If not, the partition is reviewed then. */
  boolean hasPassed(long nanos, Draft draft) {
    if (agenda.now() >= nanos) {
      return true;
    }
    agenda.reviewAt(draft.partition, nanos);
    return false;
  }

  /** When a leaving node is due to give up its role in this partition. */
  long leavesAtNanos(Draft draft, NodeView view) {
    return view.changedNanos()
        + Stagger.LEAVE.delayNanos(draft.partition, view.entry().partitionCount());
  }

  /** Whether the node is leaving, but has other partitions to give up first. */
  boolean awaitsTurnToLeave(Draft draft, NodeView view) {
    return view.health() == Health.LEAVING && !hasPassed(leavesAtNanos(draft, view), draft);
  }

  /** When a former is due to be made a learner again, if no write waits for it. */
  long returnsAtNanos(Draft draft, NodeView view) {
    return Math.max(view.changedNanos(), mayLearnAtNanos(draft, view))
        + Stagger.RETURN.delayNanos(draft.partition, view.entry().partitionCount());
  }

  /** See {@link Fleet#confirm}. */
  boolean confirm(Member member, Draft draft) {
    return fleet.confirm(view(member), draft.partition);
  }

  /** Whether there are several, and each has restarted and is in touch. */
  boolean areAllBack(List<Member> members) {
    return members.size() > 1
        && !any(members, each -> isRunning(each) || !fleet.isInTouch(view(each)));
  }

  /** Whether the appointed life is not over. */
  boolean holdsOffice(Draft draft) {
    return draft.primary().node() != NodeIds.NONE && isRunning(draft.primary());
  }

  /** Whether the partition has a primary that can act on a change. */
  boolean isLed(Draft draft) {
    return holdsOffice(draft) && view(draft.primary()).health().isAlive();
  }

  boolean mayLead(Draft draft, int node) {
    return !NodeIds.isLogKeeper(node) && hasPassed(failedTakeovers.untilNanos(draft, node), draft);
  }

  /** False if the node has said that it has no code which can load some partition's state. */
  boolean canRun(Draft draft, int node) {
    ReportMessage.Report report = fleet.view(node).report();
    if (report != null) {
      for (Holdback each : report.holdbacks()) {
        if (!each.canRun() && state.numberOf(each.partition()) == draft.partition) {
          return false;
        }
      }
    }
    return true;
  }

  void onFailedToFollow(Draft draft, int node) {
    following.strike(Backoff.key(draft.partition, node));
  }

  /** The same as {@link #mayFollowAtNanos}, but for any cut. */
  long mayFollowDespiteCutAtNanos(Draft draft, int node) {
    long key = Backoff.key(draft.partition, node);
    long mendedNanos = cutPairs.mendedNanos(draft.primary().node(), node);
    return Math.min(
        following.untilNanos(key),
        mendedNanos > following.offendedNanos(key) ? mendedNanos : Long.MAX_VALUE);
  }

  /** When the node may next follow this partition's primary. */
  long mayFollowAtNanos(Draft draft, int node) {
    return Math.max(
        mayFollowDespiteCutAtNanos(draft, node), cutPairs.untilNanos(draft.primary().node(), node));
  }

  /** When the node was last seen to fail this partition's primary, or 0. */
  long failedToFollowNanos(Draft draft, int node) {
    return Math.max(
        following.offendedNanos(Backoff.key(draft.partition, node)),
        cutPairs.seenNanos(draft.primary().node(), node));
  }

  /** Ends whatever keeps the node from following this partition's primary. */
  void letFollow(Draft draft, int node) {
    following.lift(Backoff.key(draft.partition, node));
    cutPairs.lift(draft.primary().node(), node);
  }

  /** When the node may next be made a learner of this partition. */
  long mayLearnAtNanos(Draft draft, NodeView view) {
    if (state.doubts().isUnheard(view.node())) {
      return agenda.now() + UNHEARD_RECHECK_NANOS;
    }
    return Math.max(
        Math.max(mayFollowAtNanos(draft, view.node()), fleet.probationEndNanos(view)),
        stuckCopies.untilNanos(draft, view.node()));
  }

  /** Whether the node has been found not to follow, a moment ago. */
  boolean hasJustFailedToFollow(Draft draft, int node) {
    return following.isActive(Backoff.key(draft.partition, node));
  }

  boolean isCutFromPrimary(Draft draft, int node) {
    return cutPairs.isCut(draft.primary().node(), node);
  }

  /** What the partition's primary has lately found of that node's machine. */
  Surveys.Result surveyed(Draft draft, NodeView view) {
    return surveys.resultOf(draft.primary().node(), view);
  }

  boolean isMissed(Draft draft, NodeView view) {
    return surveyed(draft, view) == Surveys.Result.MISSED || isOutOfReach(draft, view);
  }

  boolean isOutOfReach(Draft draft, NodeView view) {
    return surveyed(draft, view) == Surveys.Result.OUT_OF_REACH;
  }

  /** Whether it is a log keeper on the primary's machine, and so no second disk. */
  boolean isLogKeeperBesidePrimary(int node, Draft draft) {
    return NodeIds.isLogKeeper(node)
        && SharedMachines.isBeside(
            fleet.view(node).record(),
            view(draft.primary()).record(),
            fleet.views().stream().map(NodeView::record).toList());
  }

  /** Whether any machine is alive besides that node's and the primary's. */
  boolean hasThirdMachine(Draft draft, NodeView other) {
    List<Integer> ends =
        List.of(NodeIds.machine(other.node()), NodeIds.machine(draft.primary().node()));
    return fleet.views().stream()
        .anyMatch(view -> view.health().isAlive() && !ends.contains(NodeIds.machine(view.node())));
  }

  /** The best of some candidates, of which there must be one. */
  Member choosePrimary(Draft draft, List<Member> candidates) {
    List<Member> best = prefer(candidates, each -> !fleet.isMute(view(each)));
    best = prefer(best, this::takesConnections);
    best = prefer(best, each -> !cutPairs.isDoubted(each.node(), draft.members()));
    best = prefer(best, each -> canRun(draft, each.node()));
    best = prefer(best, each -> !fleet.isStoreDoubted(view(each)));
    int[] nodes = new int[best.size()];
    for (int i = 0; i < nodes.length; i++) {
      nodes[i] = best.get(i).node();
    }
    draft.candidates = nodes;
    return fleet.view(state.placement().choosePrimary(nodes)).life();
  }

  /** Those that pass the test, or all if none does. */
  static List<Member> prefer(List<Member> lives, Predicate<Member> test) {
    List<Member> passing = those(lives, test);
    return passing.isEmpty() ? lives : passing;
  }

  static boolean any(List<Member> lives, Predicate<Member> test) {
    for (Member life : lives) {
      if (test.test(life)) {
        return true;
      }
    }
    return false;
  }

  static List<Member> those(List<Member> lives, Predicate<Member> test) {
    // A stream costs several times as much, and this runs a few times for every partition.
    List<Member> passing = new ArrayList<>(lives.size());
    for (Member life : lives) {
      if (test.test(life)) {
        passing.add(life);
      }
    }
    return passing;
  }
}
