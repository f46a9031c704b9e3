package dev.understudy.manager.decide;

import dev.understudy.manager.Policy;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.Health;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.wire.Levels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names learners: formers that are back at once, and full copies when they are due and admitted.
 */
final class Repairs {
  private static final long RETRY_NANOS = 2_000_000_000L;

  /**
   * About half a minute of copying. With more waiting for one node, others take the copies, so that
   * terabytes are made good at the pace of all their senders.
   */
  private static final long LONGEST_QUEUE_BYTES = 10_000_000_000L;

  private final PartitionFacts facts;
  private final Fleet fleet;
  private final CopySlots slots;
  private final Policy policy;

  Repairs(PartitionFacts facts, CopySlots slots, Policy policy) {
    this.facts = facts;
    this.fleet = facts.fleet;
    this.slots = slots;
    this.policy = policy;
  }

  void review(Draft draft) {
    slots.stopWaiting(draft.partition);
    boolean led = facts.isLed(draft);
    if (led && StandIns.isNeeded(draft)) {
      recallFormers(draft);
      return;
    }
    if (led) {
      giveUpStuckCopies(draft);
    }
    draft.learners.removeIf(
        learner -> learner.node() != draft.primary().node() && !isUsable(learner, draft));
    if (draft.learners.isEmpty() && draft.members().size() <= facts.replicas()) {
      draft.outgoing = NodeIds.NONE;
    }
    if (!led || !draft.isMember(draft.primary().node())) {
      return;
    }
    if (draft.completeMembers().size() < facts.replicas()) {
      recallFormers(draft);
      trimLearners(draft);
      replaceMissing(draft);
      return;
    }
    trimLearners(draft);
    List<Member> kept = draft.formers().isEmpty() ? List.of() : keepBetterPlacedFormers(draft);
    if (draft.formers().size() > kept.size()
        && draft.vouchers().isEmpty()
        && !PartitionFacts.any(draft.members(), each -> !facts.isSound(draft, each))
        && mayDropUnknownCopies(draft)) {
      draft.forgetFormers(kept);
    }
    if (draft.learners.isEmpty() && draft.members().size() == facts.replicas()) {
      drain(draft);
    }
  }

  /**
   * Has a former that is aside for being slow fed until the partition is whole, so that it can be
   * the second copy at once if another member fails. See journal/a-second-copy-at-hand.md.
   */
  void keepReserves(Draft draft) {
    if (facts.state.level() < Levels.FOURTH || draft.completeMembers().size() >= facts.replicas()) {
      return;
    }
    for (Member former : draft.formers()) {
      NodeView view = facts.view(former);
      if ((view.health() == Health.SLOW
              || (view.health() == Health.UP && fleet.overloadedMachines().isOnTrial(view)))
          && draft.isIntactFormer(former.node())
          && !draft.isHolder(former.node())
          && former.node() != draft.primary().node()
          && facts.isLed(draft)
          && !isTight(view, draft)
          && canFollow(view, draft)) {
        facts.agenda.reached("manager: a slow node is kept in reserve");
        draft.learners.add(Config.Learner.reserve(former));
      }
    }
  }

  /** Starts moving a whole partition's replica, if a copy can be admitted now. */
  void tryMove(Draft draft, int from, NodeView to) {
    if (facts.agenda.now() >= facts.mayLearnAtNanos(draft, to)
        && !SiblingLoops.isBesideABetterLoop(to.node(), draft)
        && startCopy(draft, to)) {
      draft.outgoing = from;
    }
  }

  /** Whether the copy of a missing replica is due and has no slot. */
  boolean anyWaiting() {
    return slots.anyWaitsWithFewerThan(facts.replicas());
  }

  /** A copy keeps trying while no other node could take its place. */
  private void giveUpStuckCopies(Draft draft) {
    for (int node : draft.config().holderIds()) {
      if (node != draft.primary().node()
          && facts.stuckCopies.isNews(draft, node)
          && ((draft.isMember(node) && !draft.learners.isEmpty())
              || chooseTarget(draft, holders(draft)) != NodeIds.NONE)) {
        facts.agenda.reached("manager: a copy that gets nowhere is given up");
        facts.stuckCopies.passOver(draft, node);
        draft.removeLearner(node);
      }
    }
  }

  private boolean isUsable(Config.Learner learner, Draft draft) {
    NodeView view = fleet.view(learner.node());
    return view.health() == Health.UP
        && view.life().disk() == learner.disk()
        && !SiblingLoops.isBesideABetterLoop(learner.node(), draft)
        && (!view.record().draining() || draft.isIntactFormer(learner.node()))
        && !facts.isCutFromPrimary(draft, learner.node())
        && mayLearnForSpace(view, draft);
  }

  /**
   * A nearly full member would keep the partition from growing, so it is the last resort. A second
   * machine for the log is worth even a full disk.
   */
  private boolean mayLearnForSpace(NodeView view, Draft draft) {
    if (!isTight(view, draft) || StandIns.isNeeded(draft)) {
      return true;
    }
    int[] others = Arrays.stream(holders(draft)).filter(node -> node != view.node()).toArray();
    DiskUse disk = diskOf(view);
    long missedBytes =
        draft.isIntactFormer(view.node()) ? facts.state.placement().missedBytes(view.node()) : 0;
    boolean hasRoom =
        disk != null && DiskUse.allowsLearning(disk.freeBytes() - missedBytes, disk.reserveBytes());
    boolean may =
        (hasRoom || hasMissedDeletes(view, draft, others))
            && others.length < facts.replicas()
            && chooseTarget(draft, others) == NodeIds.NONE;
    if (!may || !hasRoom) {
      facts.agenda.reviewAt(draft.partition, facts.agenda.now() + RETRY_NANOS);
    }
    return may;
  }

  /** Below the second level, its primary would send it all that it has missed instead of a copy. */
  private boolean hasMissedDeletes(NodeView view, Draft draft, int[] others) {
    return facts.state.level() >= Levels.SECOND
        && draft.isIntactFormer(view.node())
        && facts.state.placement().gainsRoomByCopies(view.node(), draft.partition, others);
  }

  /** Whether its disk is nearly full, or would be once it had caught up. */
  private boolean isTight(NodeView view, Draft draft) {
    DiskUse disk = diskOf(view);
    return (disk != null && disk.room() != Room.ENOUGH)
        || (draft.isIntactFormer(view.node()) && facts.state.placement().isOutgrown(view.node()));
  }

  private static @Nullable DiskUse diskOf(NodeView view) {
    return view.report() == null ? null : view.report().disk();
  }

  /** Members that have died together have no peer to report them, and look sound for a while. */
  private boolean mayDropUnknownCopies(Draft draft) {
    return !PartitionFacts.any(draft.formers(), Member::isLost)
        || !PartitionFacts.any(draft.members(), each -> !facts.confirm(each, draft));
  }

  private void recallFormers(Draft draft) {
    // A member that is still copying gives way to a former, which needs only the log's tail.
    int room =
        facts.replicas()
            - PartitionFacts.those(draft.staying(), each -> !draft.isFilling(each.node())).size();
    room -=
        PartitionFacts.those(
                draft.formers(), f -> draft.isIntactFormer(f.node()) && draft.isHolder(f.node()))
            .size();
    // The last to be dropped has missed the least.
    for (int i = draft.formers().size() - 1; i >= 0 && room > 0; i--) {
      Member former = draft.formers().get(i);
      NodeView view = facts.view(former);
      if (draft.isIntactFormer(former.node())
          && !draft.isHolder(former.node())
          && isReady(view, draft)
          && (StandIns.isNeeded(draft)
              ? !(fleet.overloadedMachines().isOnTrial(view) && StandIns.isNamed(draft))
              : facts.hasPassed(facts.returnsAtNanos(draft, view), draft))) {
        draft.learners.add(new Config.Learner(view.node(), former.disk(), sources(draft).get(0)));
        room--;
      }
    }
  }

  private boolean isReady(NodeView view, Draft draft) {
    return view.health() == Health.UP && canFollow(view, draft);
  }

  private boolean canFollow(NodeView view, Draft draft) {
    return !SiblingLoops.isBesideABetterLoop(view.node(), draft)
        && !facts.isOutOfReach(draft, view)
        && mayLearnForSpace(view, draft)
        && facts.hasPassed(facts.mayLearnAtNanos(draft, view), draft)
        && (fleet.isInTouch(view) || fleet.confirm(view, draft.partition));
  }

  /** Gives up copies that are no longer needed. A former's log tail is the cheaper way. */
  private void trimLearners(Draft draft) {
    boolean whole = draft.completeMembers().size() >= facts.replicas();
    int wanted = facts.replicas() + (draft.outgoing == NodeIds.NONE ? 0 : 1);
    for (int i = draft.learners.size() - 1; i >= 0 && holders(draft).length > wanted; i--) {
      if (whole || !draft.isIntactFormer(draft.learners.get(i).node())) {
        draft.learners.remove(i);
      }
    }
  }

  private void replaceMissing(Draft draft) {
    int missing = facts.replicas() - holders(draft).length;
    if (missing <= 0) {
      return;
    }
    long shortSinceNanos = facts.state.shortSinceNanos(draft.partition);
    for (Member former : List.copyOf(draft.formers())) {
      NodeView view = facts.view(former);
      if (draft.isHolder(view.node())
          || former.isLogKeeper()
          || view.record().draining()
          || (view.health() == Health.SLOW
              && facts.hasPassed(fleet.overloadedMachines().replacedAtNanos(view), draft))
          || ((view.health() == Health.UP || fleet.isHeard(view)) && isTight(view, draft))
          || SiblingLoops.isBesideABetterLoop(view.node(), draft)
          || missing == 0) {
        continue;
      }
      // Only a whole partition is drained, and a drain cannot wait as long as a zone may take.
      boolean patient =
          isAwaited(view, shortSinceNanos, draft)
              && !(PartitionFacts.any(draft.members(), each -> facts.view(each).record().draining())
                  && facts.hasPassed(shortSinceNanos + policy.copyDelayNanos(), draft));
      if (draft.isIntactFormer(former.node())) {
        missing -= patient || view.health() == Health.SLOW ? 1 : 0;
      } else if (!facts.state.placement().hasRoom(view.node(), draft.partition, holders(draft))) {
        facts.agenda.reached("manager: a node has no room for what it has lost");
      } else if (backlogAt(view.node()) > 0) {
        facts.agenda.reached("manager: others take what an emptied node has lost");
      } else if (isReady(view, draft)) {
        // Refilling the node that lost the data keeps the copyset, and so the number of peers.
        missing--;
        copyOrWait(draft, view);
      } else if (patient && view.health() == Health.UP) {
        missing--;
      }
    }
    if (missing > 0) {
      copyToAnyone(draft, holders(draft));
    }
  }

  private boolean isAwaited(NodeView former, long sinceNanos, Draft draft) {
    boolean cutOff = facts.cutPairs.areZonesCut(draft.primary().node(), former.node());
    return !fleet.hasVanished(former.node())
        && !facts.hasPassed(
            fleet.zoneOutages().copyDueNanos(former, cutOff, sinceNanos, policy.copyDelayNanos()),
            draft);
  }

  /**
   * Stand-ins can make a partition whole in fewer zones than it had. A former in a zone that it now
   * lacks is awaited like any other, and takes the place of a member that shares a zone.
   */
  private List<Member> keepBetterPlacedFormers(Draft draft) {
    List<Integer> zones = draft.members().stream().map(this::zoneOf).toList();
    List<Member> crowded =
        PartitionFacts.those(
            draft.members(),
            each ->
                each.node() != draft.primary().node()
                    && Collections.frequency(zones, zoneOf(each)) > 1);
    List<Member> awaited = new ArrayList<>();
    for (Member former : crowded.isEmpty() ? List.<Member>of() : draft.formers()) {
      NodeView view = facts.view(former);
      if (!draft.isIntactFormer(former.node())
          || view.record().draining()
          || zones.contains(zoneOf(former))) {
        continue;
      } else if (draft.learners.isEmpty()
          && zones.size() == facts.replicas()
          && isReady(view, draft)) {
        draft.learners.add(new Config.Learner(view.node(), former.disk(), sources(draft).get(0)));
        draft.outgoing = crowded.get(0).node();
      }
      if (draft.isLearner(former.node())
          || isAwaited(view, fleet.unchangedSinceNanos(view), draft)) {
        awaited.add(former);
      }
    }
    return awaited;
  }

  private int zoneOf(Member life) {
    return facts.view(life).record().rack().zone();
  }

  private void drain(Draft draft) {
    for (Member member : draft.members()) {
      if (facts.view(member).record().draining()) {
        int[] staying = Arrays.stream(holders(draft)).filter(n -> n != member.node()).toArray();
        if (copyToAnyone(draft, staying)) {
          draft.outgoing = member.node();
        }
        return;
      }
    }
  }

  private int chooseTarget(Draft draft, int[] staying) {
    long now = facts.agenda.now();
    return facts
        .state
        .placement()
        .chooseHolder(
            draft.partition,
            staying,
            node ->
                !draft.isHolder(node)
                    && !fleet.isMute(fleet.view(node))
                    && now >= facts.mayLearnAtNanos(draft, fleet.view(node)),
            this::backlogAt);
  }

  /** The copies that wait for a node, or 0 if they are worth waiting behind. */
  private int backlogAt(int node) {
    int ahead = slots.aheadAt(node);
    return ahead * facts.state.placement().usualBytes() > LONGEST_QUEUE_BYTES ? ahead : 0;
  }

  private boolean copyToAnyone(Draft draft, int[] staying) {
    int chosen = chooseTarget(draft, staying);
    if (chosen == NodeIds.NONE) {
      facts.agenda.reviewAt(draft.partition, facts.agenda.now() + RETRY_NANOS);
      return false;
    }
    return copyOrWait(draft, fleet.view(chosen));
  }

  private boolean copyOrWait(Draft draft, NodeView target) {
    boolean started = startCopy(draft, target);
    if (!started) {
      slots.await(draft.partition, draft.members().size(), sources(draft), target.node());
    }
    return started;
  }

  private boolean startCopy(Draft draft, NodeView target) {
    int source =
        holdsAnIdleSlot(draft)
            ? sources(draft).get(0)
            : slots.freeSource(sources(draft), target.node());
    if (source != NodeIds.NONE) {
      draft.learners.add(new Config.Learner(target.node(), target.life().disk(), source));
    }
    return source != NodeIds.NONE;
  }

  /** Stand-ins get their slots unasked. Those that have no room for a copy could keep them all. */
  private boolean holdsAnIdleSlot(Draft draft) {
    return draft.learners.isEmpty()
        && PartitionFacts.any(
            draft.members(),
            each -> draft.isFilling(each.node()) && isTight(facts.view(each), draft));
  }

  /** The backups where there are any, since the primary has more to do. */
  private List<Integer> sources(Draft draft) {
    List<Member> complete = draft.completeMembers();
    return PartitionFacts.prefer(
            complete.isEmpty() ? List.of(draft.primary()) : complete,
            each -> each.node() != draft.primary().node() && facts.view(each).health() == Health.UP)
        .stream()
        .map(Member::node)
        .toList();
  }

  /** Those that hold the partition, or are expected to. */
  private int[] holders(Draft draft) {
    int[] all = draft.config().holderIds();
    return draft.completeMembers().size() == draft.members().size()
        ? all
        : Arrays.stream(all)
            .filter(node -> !NodeIds.isLogKeeper(node))
            .filter(node -> !facts.stuckCopies.isFillingInVain(draft, node))
            .toArray();
  }
}
