package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.index.PartitionSet;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import java.util.Comparator;
import java.util.function.IntPredicate;

/**
 * Names a manager's machine as the stand-in of a partition that has no second node (rule 1), and
 * lets it delete that log once two nodes have the state (rule 7).
 */
public final class LogKeepers {
  /** How long one that has failed a primary stays away, whatever its penalty. */
  private static final long RETRY_NANOS = 2_000_000_000L;

  private final PartitionFacts facts;
  private final Fleet fleet;

  /** The partitions in which a write has come to wait. */
  private final PartitionSet asking = new PartitionSet();

  private int ofLeader = NodeIds.NONE;
  private IntPredicate isSeated = manager -> true;

  LogKeepers(PartitionFacts facts) {
    this.facts = facts;
    fleet = facts.fleet;
  }

  /** Whether every manager should start its own, to have it ready before a write has waited. */
  public static boolean maySoonBeNeeded(Config config, ClusterState state) {
    return (config.solo() == Config.Solo.OFFERED
            || (config.lastingMembers() < 2 && config.learners().isEmpty() && !config.alone()))
        && state.level() >= Levels.THIRD
        && state.plan().minCopies() == 1;
  }

  public static boolean isFull(NodeView keeper) {
    ReportMessage.Report report = keeper.report();
    DiskUse disk = report == null ? null : report.disk();
    return disk != null && disk.room() == Room.FULL;
  }

  /** Every decision waits for the leading manager's disk, so its own is the last choice. */
  public void spare(int leader) {
    ofLeader = NodeIds.logKeeperOf(leader);
  }

  /** A manager that has been removed may still run, but its disk is about to go. */
  public void onlyOf(IntPredicate seatedManagers) {
    isSeated = seatedManagers;
  }

  /** Whether writes wait because none of them can take the partition. */
  public boolean isAwaitedBy(Config config) {
    return config.solo() == Config.Solo.OFFERED && asking.contains(config.partition());
  }

  static boolean isNamed(Draft draft) {
    return draft.learners.stream().anyMatch(learner -> NodeIds.isLogKeeper(learner.node()));
  }

  void onAsked(Draft draft) {
    asking.set(draft.partition, true);
  }

  /** Comes after the partition has been offered one, or not. */
  void review(Draft draft) {
    boolean hasAsked = draft.solo == Config.Solo.OFFERED && asking.contains(draft.partition);
    asking.set(draft.partition, hasAsked);
    if (fleet.logKeepers().isEmpty()) {
      return;
    }
    boolean isWanted = hasAsked || needsAnother(draft);
    draft.learners.removeIf(
        learner -> NodeIds.isLogKeeper(learner.node()) && !(isWanted && isUsable(learner, draft)));
    if (isWanted && !isNamed(draft)) {
      name(draft);
    }
    if (PartitionFacts.any(draft.formers(), Member::isLogKeeper) && hasTwoCopies(draft)) {
      draft.forgetFormers(PartitionFacts.those(draft.formers(), each -> !each.isLogKeeper()));
    }
  }

  private boolean needsAnother(Draft draft) {
    return facts.isLed(draft)
        && StandIns.isNeeded(draft)
        && PartitionFacts.any(draft.members(), Member::isLogKeeper)
        && !PartitionFacts.any(draft.staying(), Member::isLogKeeper);
  }

  private boolean hasTwoCopies(Draft draft) {
    return facts.isLed(draft)
        && draft.vouchers().isEmpty()
        && Member.spanTwoMachines(
            PartitionFacts.those(
                draft.staying(), each -> facts.isSound(draft, each) && facts.confirm(each, draft)));
  }

  private boolean isUsable(Config.Learner learner, Draft draft) {
    NodeView keeper = fleet.view(learner.node());
    return keeper.life().disk() == learner.disk()
        && isCandidate(keeper, draft)
        && !facts.isCutFromPrimary(draft, keeper.node());
  }

  private boolean isCandidate(NodeView keeper, Draft draft) {
    return keeper.health() == Health.UP
        && !fleet.isMute(keeper)
        && !draft.isMember(keeper.node())
        && isSeated.test(NodeIds.managerOf(keeper.node()))
        && !facts.isLogKeeperBesidePrimary(keeper.node(), draft);
  }

  /** One that has held the partition must catch up first, so it comes after those that need not. */
  private void name(Draft draft) {
    NodeRecord primary = facts.view(draft.primary()).record();
    fleet.logKeepers().stream()
        .filter(keeper -> isCandidate(keeper, draft) && facts.confirm(keeper.life(), draft))
        .filter(keeper -> mayTry(keeper, draft))
        .min(
            Comparator.comparingLong((NodeView keeper) -> failedNanos(keeper, draft))
                .thenComparing(LogKeepers::isFull)
                .thenComparing(keeper -> draft.names(keeper.node()))
                .thenComparing(keeper -> SharedMachines.shareAKernel(keeper.record(), primary))
                .thenComparing(keeper -> keeper.record().rack().zone() == primary.rack().zone())
                .thenComparing(keeper -> keeper.node() == ofLeader)
                .thenComparingInt(NodeView::node))
        .ifPresent(
            keeper -> {
              facts.agenda.reached("manager: a log keeper is named");
              facts.letFollow(draft, keeper.node());
              draft.learners.add(
                  new Config.Learner(keeper.node(), keeper.life().disk(), draft.primary().node()));
            });
  }

  private boolean mayTry(NodeView keeper, Draft draft) {
    long failedNanos = failedNanos(keeper, draft);
    return failedNanos == 0 || facts.hasPassed(failedNanos + RETRY_NANOS, draft);
  }

  private long failedNanos(NodeView keeper, Draft draft) {
    return facts.failedToFollowNanos(draft, keeper.node());
  }
}
