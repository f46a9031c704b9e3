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
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that a partition with one member has a second disk for its writes, if there is one.
 */
final class StandIns {
  private final Standing standing;
  private final Suspicions suspicions;
  private final Fleet fleet;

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
  }

  /** Keeps track of who holds every committed write for as long as no stand-in is ready. */
  private static void noteHeirs(Draft draft) {
    Config before = draft.base;
    draft.heirs.removeIf(draft::isMember);
    if (!isAwaited(draft.standIn)) {
      // Only a member serves, so an heir's takeover alone changes nothing.
      draft.heirsAreCurrent &= draft.standIn != null && !draft.isMember(draft.primary().node());
    } else if (!draft.heirsAreCurrent && !isAwaited(before.standIn())) {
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

  private static boolean isAwaited(Config.@Nullable StandIn standIn) {
    return standIn != null && standIn.cover() != Config.Cover.READY;
  }

  /** A stand-in may hold the only other copy of recent writes, so the member must be sound. */
  private boolean mustGo(Member standIn, Draft draft) {
    NodeView view = standing.view(standIn);
    boolean unusable =
        Draft.isLost(standIn)
            || leavesFirst(view, draft)
            || standing.silence.isGone(view, draft.partition, draft.members)
            || standing.isCutFromPrimary(draft, view.node());
    Member last = draft.members.get(0);
    return unusable && standing.confirm(last, draft) && standing.isTrusted(last, draft);
  }

  /**
   * When the last member is leaving too, as when a whole cluster stops, any second disk will do.
   */
  private boolean leavesFirst(NodeView view, Draft draft) {
    return view.health() == Health.LEAVING
        && standing.view(draft.members.get(0)).health() != Health.LEAVING;
  }

  private void name(Draft draft, Config.Cover cover) {
    boolean mayBeAlone = standing.state.plan().minCopies() == 1;
    NodeView chosen = choose(draft, mayBeAlone);
    if (chosen == null) {
      standing.agenda.reached("manager: no node can stand in");
      draft.dismissStandIn();
      draft.alone = mayBeAlone;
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

  private @Nullable NodeView choose(Draft draft, boolean mayBeAlone) {
    int last = draft.members.get(0).node();
    Predicate<NodeView> possible =
        view ->
            NodeIds.machine(view.node()) != NodeIds.machine(last)
                && view.health().isAlive()
                && !leavesFirst(view, draft)
                && (!mayBeAlone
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
