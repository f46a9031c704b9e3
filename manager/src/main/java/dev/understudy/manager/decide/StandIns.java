package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.health.Suspicions;
import dev.understudy.manager.state.Health;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that a partition with one member has a second disk for its writes, if there is one.
 */
final class StandIns {
  /** Long enough for a power loss that took the other nodes to have reached the last one too. */
  private static final long ALONE_AFTER_NANOS = 4_000_000_000L;

  private final Standing standing;
  private final Suspicions suspicions;
  private final Fleet fleet;

  /** When a partition whose heirs are current first found no node to stand in. */
  private final Map<Integer, Long> starvedNanos = new HashMap<>();

  StandIns(Standing standing, Suspicions suspicions) {
    this.standing = standing;
    this.suspicions = suspicions;
    this.fleet = standing.fleet;
  }

  void review(Draft draft) {
    Config.StandIn standIn = draft.standIn;
    if (draft.members.size() > 1 || standing.replicas() == 1) {
      if (standIn != null && !Draft.isLost(standIn.member())) {
        Member life = standIn.member();
        draft.learners.add(new Config.Learner(life.node(), life.disk(), draft.primary().node()));
      }
      draft.standIn = null;
      draft.heirs.clear();
      draft.alone = draft.members.size() == 1;
    } else if (standIn == null && draft.base.members().size() > 1 && !draft.forced) {
      name(draft, Config.Cover.FRESH);
    } else if (standing.isLed(draft) && (standIn == null || mustGo(standIn.member(), draft))) {
      name(draft, Config.Cover.PENDING);
    }
    noteHeirs(draft);
    if (draft.standIn == null && draft.awaitsStandIn() && mayGoOnAlone(draft)) {
      draft.alone = true;
      draft.heirsAreCurrent = false;
    }
    if (!draft.heirsAreCurrent && !starvedNanos.isEmpty()) {
      starvedNanos.remove(draft.partition);
    }
  }

  /** This gives up the heirs, so the last member must first show that it has outlived them. */
  private boolean mayGoOnAlone(Draft draft) {
    if (!allowsOneCopy() || !standing.isLed(draft)) {
      return false;
    }
    if (!draft.heirsAreCurrent
        || draft.heirs.stream().anyMatch(heir -> isLeaving(fleet.find(heir)))) {
      return true;
    }
    long since = starvedNanos.computeIfAbsent(draft.partition, unused -> standing.agenda.now());
    return standing.hasPassed(since + ALONE_AFTER_NANOS, draft)
        && standing.confirm(draft.primary(), draft);
  }

  private boolean allowsOneCopy() {
    return standing.state.plan().minCopies() == 1;
  }

  private static boolean isLeaving(@Nullable NodeView view) {
    return view != null && view.health() == Health.LEAVING;
  }

  /** Keeps track of who holds every committed write for as long as no stand-in is ready. */
  private static void noteHeirs(Draft draft) {
    Config before = draft.base;
    draft.heirs.removeIf(draft::isMember);
    if (!draft.awaitsStandIn()) {
      // Only a member serves, so an heir's takeover alone changes nothing.
      draft.heirsAreCurrent &= draft.standIn != null && !draft.isMember(draft.primary().node());
    } else if (!draft.heirsAreCurrent && !before.awaitsStandIn()) {
      List<Member> holders = new ArrayList<>(before.members());
      if (before.standIn() != null) {
        holders.add(before.standIn().member());
      }
      draft.heirs.clear();
      holders.stream()
          .map(Member::node)
          .filter(node -> draft.isIntactFormer(node) && !draft.disinherited.contains(node))
          .forEach(draft.heirs::add);
      draft.heirsAreCurrent = !draft.heirs.isEmpty();
    }
  }

  /** A stand-in may hold the only other copy of recent writes, so the member must be sound. */
  private boolean mustGo(Member standIn, Draft draft) {
    NodeView view = standing.view(standIn);
    Member last = draft.members.get(0);
    // An heir may be another loop of its stand-in's machine, which is then no second disk.
    boolean unusable =
        Draft.isLost(standIn)
            || NodeIds.machine(standIn.node()) == NodeIds.machine(last.node())
            || leavesFirst(view, draft)
            || standing.silence.isGone(view, draft.partition, draft.members)
            || standing.isCutFromPrimary(draft, view.node());
    return unusable && standing.confirm(last, draft) && standing.isTrusted(last, draft);
  }

  /**
   * When the last member is leaving too, as when a whole cluster stops, any second disk will do.
   */
  private boolean leavesFirst(NodeView view, Draft draft) {
    return isLeaving(view) && !isLeaving(standing.view(draft.members.get(0)));
  }

  private void name(Draft draft, Config.Cover cover) {
    NodeView chosen = choose(draft);
    if (chosen == null) {
      standing.agenda.reached("manager: no node can stand in");
      draft.dismissStandIn();
      fleet.starve(draft.partition);
    } else if (draft.standIn == null || !draft.standIn.member().equals(chosen.life())) {
      // One that was a member a moment ago has no more to offer than its own old log.
      boolean justDropped = draft.base.member(chosen.node()) != null;
      standing.agenda.reached("manager: a stand-in is named " + cover);
      draft.dismissStandIn();
      draft.standIn = new Config.StandIn(chosen.life(), justDropped ? Config.Cover.PENDING : cover);
      draft.alone = false;
      draft.removeLearner(chosen.node());
    }
  }

  /** A former that has missed too much would have to discard its state in order to stand in. */
  private static boolean mayHoldLastState(Draft draft, int node) {
    return draft.base.members().size() == 1
        && draft.isIntactFormer(node)
        && !(draft.heirsAreCurrent && draft.heirs.contains(node));
  }

  private @Nullable NodeView nearest(Draft draft, Predicate<NodeView> sound) {
    // A learner or former is already part of the way to being a member.
    for (int node : draft.config().nodes()) {
      if ((draft.isLearner(node) || draft.isIntactFormer(node)) && sound.test(fleet.view(node))) {
        return fleet.view(node);
      }
    }
    int[] last = {draft.members.get(0).node()};
    int placed = standing.state.placement().chooseHolder(last, n -> sound.test(fleet.view(n)));
    return placed == NodeIds.NONE ? null : fleet.view(placed);
  }

  private @Nullable NodeView choose(Draft draft) {
    int last = draft.members.get(0).node();
    Predicate<NodeView> possible =
        view ->
            NodeIds.machine(view.node()) != NodeIds.machine(last)
                && view.health().isAlive()
                && !leavesFirst(view, draft)
                && (!allowsOneCopy()
                    || standing.hasPassed(standing.mayFollowAtNanos(draft, view.node()), draft));
    Predicate<NodeView> sound =
        possible.and(
            view ->
                view.record().isAccepting()
                    && draft.base.member(view.node()) == null
                    && standing.agenda.now() >= standing.mayLearnAtNanos(draft, view)
                    && !fleet.isMute(view)
                    && !suspicions.isAccused(view));
    NodeView chosen = nearest(draft, sound.and(view -> !mayHoldLastState(draft, view.node())));
    chosen = chosen == null ? nearest(draft, sound) : chosen;
    if (chosen != null) {
      return chosen;
    }
    return fleet.views().stream()
        .filter(possible)
        .min(Comparator.comparing(view -> fleet.isMute(view) || suspicions.isAccused(view)))
        .orElse(null);
  }
}
