package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.health.Surveys;
import dev.understudy.manager.health.Suspicions;
import dev.understudy.manager.state.Health;
import dev.understudy.protocol.AloneWait;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a partition whose members would all be on one machine a learner on another (rule 1). The
 * primary proposes it once it has the state, or for its log alone if a write has waited too long
 * for that.
 */
final class StandIns {
  /** Shorter than a write waits, and longer than a machine that comes and goes stays away. */
  private static final long OUT_NANOS = 5_000_000_000L;

  /** The most that any penalty keeps a node from a partition which has no better one. */
  private static final long RETRY_NANOS = 2_000_000_000L;

  private static final int ROUNDS_PER_TRY = 5;

  private final PartitionFacts facts;
  private final Suspicions suspicions;
  private final InheritedWaits waits;
  private final Fleet fleet;

  private final LogKeepers logKeepers;

  StandIns(
      PartitionFacts facts, Suspicions suspicions, InheritedWaits waits, LogKeepers logKeepers) {
    this.logKeepers = logKeepers;
    this.facts = facts;
    this.suspicions = suspicions;
    this.waits = waits;
    this.fleet = facts.fleet;
  }

  /** Whether the partition lacks a second node's machine, so that any learner there is needed. */
  static boolean isNeeded(Draft draft) {
    return draft.solo != Config.Solo.PLANNED
        && !PartitionFacts.any(draft.staying(), each -> isElsewhere(each.node(), draft));
  }

  /** Whether some learner is on another machine than the primary. */
  static boolean isNamed(Draft draft) {
    return draft.learners.stream().anyMatch(learner -> isElsewhere(learner.node(), draft));
  }

  void review(Draft draft) {
    if (facts.replicas() == 1) {
      draft.solo = Config.Solo.PLANNED;
    }
    boolean wanted = facts.isLed(draft) && isNeeded(draft);
    if (wanted) {
      facts.surveys.need(facts.view(draft.primary()), draft.partition);
      draft.learners.removeIf(
          learner ->
              learner.node() != draft.primary().node()
                  && !NodeIds.isLogKeeper(learner.node())
                  && !isUsable(learner, draft));
      if (!isNamed(draft)) {
        name(draft);
      } else if (areAllNamed(draft, view -> hasFailed(view.node(), draft))) {
        nameUntried(draft, view -> true);
      } else if (areAllNamed(
          draft, view -> hasFailed(view.node(), draft) || facts.isMissed(draft, view))) {
        nameUntried(draft, view -> isPrompt(view, draft) || isLate(view, draft));
      } else if (areAllNamed(draft, fleet.overloadedMachines()::isOnTrial)) {
        replaceThoseOnTrial(draft);
      } else if (areAllNamed(draft, view -> isDoubtful(view, draft))) {
        nameUntried(draft, view -> isPrompt(view, draft));
      } else if (areAllNamed(draft, view -> cannotCopy(view, draft))) {
        nameUntried(draft, view -> !cannotCopy(view, draft));
      }
    }
    if (draft.solo == Config.Solo.FORBIDDEN || draft.solo == Config.Solo.OFFERED) {
      boolean mayGoAlone =
          wanted
              && facts.state.plan().minCopies() == 1
              && !PartitionFacts.any(draft.staying(), Member::isLogKeeper);
      draft.solo = mayGoAlone && isLastMachine(draft) ? Config.Solo.OFFERED : Config.Solo.FORBIDDEN;
      if (mayGoAlone) {
        waits.passOn(draft);
      }
    }
    logKeepers.review(draft);
  }

  /** A node that asks to register may be the second machine. The review offers again if not. */
  static void withdrawOffer(Draft draft) {
    if (draft.solo == Config.Solo.OFFERED) {
      draft.solo = Config.Solo.FORBIDDEN;
    }
  }

  /** A machine that the primary cannot reach counts as absent. */
  private boolean isLastMachine(Draft draft) {
    long absentAtNanos = 0;
    for (NodeView view : fleet.views()) {
      ReportMessage.Report report = view.report();
      if (!isElsewhere(view.node(), draft)
          || (report != null && report.diverged().contains(draft.partition))) {
        continue;
      }
      if (isCut(view, draft) || keepsItsLogApart(view, draft)) {
        continue;
      } else if (view.health().isAlive() && !leavesFirst(view, draft)) {
        return false;
      }
      absentAtNanos = Math.max(absentAtNanos, absentAtNanos(view, draft));
    }
    return absentAtNanos == 0 || facts.hasPassed(absentAtNanos, draft);
  }

  /** Such a former cannot catch up, and begins no new log before it has a copy (rule 7). */
  private boolean keepsItsLogApart(NodeView view, Draft draft) {
    return facts.state.level() >= Levels.THIRD
        && draft.base.countsOnLogOf(view.node())
        && hasFailed(view.node(), draft);
  }

  /** On slow disks the verdict itself comes late, so a silence counts from its start. */
  private long absentAtNanos(NodeView out, Draft draft) {
    ReportMessage.Report own = facts.view(draft.primary()).report();
    long hurriedNanos = out.changedNanos() + AloneWait.nanos(own == null ? 0 : own.syncNanos());
    ReportMessage.Report last = out.report();
    long silentNanos =
        last != null && last.diskStopped() ? 0 : fleet.silentSinceNanos(out) + OUT_NANOS;
    return Math.min(out.changedNanos() + OUT_NANOS, Math.max(hurriedNanos, silentNanos));
  }

  /** A connection that is in use may go on working where no new one can be made. */
  private boolean isCut(NodeView view, Draft draft) {
    return facts.isOutOfReach(draft, view)
        && (!draft.isHolder(view.node()) || suspicions.accuses(draft.primary().node(), view));
  }

  private boolean isUsable(Config.Learner learner, Draft draft) {
    NodeView view = fleet.view(learner.node());
    return view.life().disk() == learner.disk()
        && view.health().isAlive()
        && !fleet.isMute(view)
        && !leavesFirst(view, draft)
        && (!facts.isCutFromPrimary(draft, learner.node()) || isOnlyHope(view, draft));
  }

  /** Its link may be merely full, and dropping it would let no other machine try. */
  private boolean isOnlyHope(NodeView view, Draft draft) {
    return isCandidate(view, draft) && !facts.hasThirdMachine(draft, view);
  }

  private static boolean isElsewhere(int node, Draft draft) {
    return NodeIds.machine(node) != NodeIds.machine(draft.primary().node())
        && !NodeIds.isLogKeeper(node);
  }

  /** Any second disk will do if there is no other, or if the primary is leaving too. */
  private boolean leavesFirst(NodeView view, Draft draft) {
    return view.health() == Health.LEAVING
        && facts.view(draft.primary()).health() != Health.LEAVING
        && facts.hasThirdMachine(draft, view);
  }

  private void name(Draft draft) {
    NodeView chosen = choose(draft);
    if (chosen == null || hasFailed(chosen.node(), draft)) {
      chosen = retry(draft, chosen);
    }
    // Such a try would take the offer to go on alone away from a write that waits for it.
    if (chosen == null
        && (draft.solo == Config.Solo.TAKEN
            || draft.base.hasLogKeeper()
            || facts.state.plan().minCopies() > 1)) {
      chosen = retryOutOfReach(draft);
    }
    if (chosen == null) {
      facts.agenda.reached("manager: no node can stand in");
    } else {
      add(chosen, draft);
    }
  }

  /** The primary's patience with a learner that fails or crawls grows beyond P4's limit. */
  private void nameUntried(Draft draft, Predicate<NodeView> isPromising) {
    NodeView chosen = choose(draft);
    if (chosen != null && !hasFailed(chosen.node(), draft) && isPromising.test(chosen)) {
      add(chosen, draft);
    }
  }

  /** The primary may already have chosen such a learner, and would wait for it. */
  private void replaceThoseOnTrial(Draft draft) {
    nameUntried(draft, view -> !facts.isMissed(draft, view));
    if (!areAllNamed(draft, fleet.overloadedMachines()::isOnTrial)) {
      draft.learners.removeIf(
          each ->
              isElsewhere(each.node(), draft)
                  && fleet.overloadedMachines().isOnTrial(fleet.view(each.node())));
    }
  }

  private boolean areAllNamed(Draft draft, Predicate<NodeView> test) {
    return draft.learners.stream()
        .filter(each -> isElsewhere(each.node(), draft))
        .allMatch(each -> test.test(fleet.view(each.node())));
  }

  /** A former's answer may wait behind the entries that spare it a full copy. */
  private boolean isDoubtful(NodeView view, Draft draft) {
    return hasFailed(view.node(), draft)
        || facts.isMissed(draft, view)
        || (isLate(view, draft) && !draft.isIntactFormer(view.node()));
  }

  private boolean cannotCopy(NodeView view, Draft draft) {
    return facts.stuckCopies.isLikely(draft, view.node());
  }

  private boolean isLate(NodeView view, Draft draft) {
    return facts.surveyed(draft, view) == Surveys.Result.REACHED_LATE;
  }

  private boolean isPrompt(NodeView view, Draft draft) {
    return facts.surveyed(draft, view) == Surveys.Result.REACHED;
  }

  private void add(NodeView view, Draft draft) {
    facts.agenda.reached("manager: a stand-in is named");
    draft.learners.add(new Config.Learner(view.node(), view.life().disk(), draft.primary().node()));
  }

  private boolean hasFailed(int node, Draft draft) {
    return facts.failedToFollowNanos(draft, node) != 0;
  }

  /**
   * A penalty can outlast its cause, and only a try shows that. So those that have failed the
   * primary take turns, whatever their penalties.
   */
  private @Nullable NodeView retry(Draft draft, @Nullable NodeView unpenalized) {
    NodeView chosen = unpenalized;
    for (NodeView view : fleet.views()) {
      if (!isCandidate(view, draft)
          || facts.agenda.now() >= facts.mayFollowAtNanos(draft, view.node())
          || !facts.hasPassed(failedNanos(view, draft) + RETRY_NANOS, draft)) {
        continue;
      }
      if (draft.isHolder(view.node())) {
        facts.letFollow(draft, view.node());
        // A cut between zones is not lifted for one pair of nodes.
        if (facts.hasPassed(facts.mayFollowAtNanos(draft, view.node()), draft)) {
          facts.agenda.review(draft.partition);
        }
      } else if (chosen == null || failedNanos(view, draft) < failedNanos(chosen, draft)) {
        chosen = view;
      }
    }
    if (chosen != null) {
      facts.letFollow(draft, chosen.node());
    }
    return chosen;
  }

  /** A firewall may let only the other end dial, which it does once it is named. */
  private @Nullable NodeView retryOutOfReach(Draft draft) {
    int rounds = facts.surveys.rounds(draft.primary().node());
    if (rounds % ROUNDS_PER_TRY != 0) {
      return null;
    }
    List<NodeView> unreached =
        fleet.views().stream()
            .filter(view -> view.health() == Health.UP && !draft.isHolder(view.node()))
            .filter(view -> facts.isOutOfReach(draft, view))
            .toList();
    if (unreached.isEmpty()) {
      return null;
    }
    NodeView chosen = unreached.get(rounds / ROUNDS_PER_TRY % unreached.size());
    facts.letFollow(draft, chosen.node());
    return chosen;
  }

  private long failedNanos(NodeView view, Draft draft) {
    return facts.failedToFollowNanos(draft, view.node());
  }

  private boolean isCandidate(NodeView view, Draft draft) {
    return isElsewhere(view.node(), draft)
        && view.health().isAlive()
        && !leavesFirst(view, draft)
        && !facts.isOutOfReach(draft, view);
  }

  private @Nullable NodeView choose(Draft draft) {
    Predicate<NodeView> possible =
        view ->
            isCandidate(view, draft)
                && !draft.isHolder(view.node())
                && facts.hasPassed(
                    isOnlyHope(view, draft)
                        ? facts.mayFollowDespiteCutAtNanos(draft, view.node())
                        : facts.mayFollowAtNanos(draft, view.node()),
                    draft);
    Predicate<NodeView> sound =
        onceEach(
            possible.and(
                view ->
                    view.record().isAccepting()
                        && !fleet.overloadedMachines().isDoubted(view)
                        && facts.agenda.now() >= facts.mayLearnAtNanos(draft, view)
                        && !fleet.isMute(view)
                        && !suspicions.isAccused(view)));
    Predicate<NodeView> untried = sound.and(view -> !hasFailed(view.node(), draft));
    for (Predicate<NodeView> test :
        List.of(
            untried.and(view -> isPrompt(view, draft)),
            untried.and(view -> isLate(view, draft)),
            untried.and(view -> !facts.isMissed(draft, view)),
            sound)) {
      NodeView best = best(draft, onceEach(test));
      if (best != null) {
        return best;
      }
    }
    return fleet.views().stream()
        .filter(possible)
        .min(Comparator.comparing(view -> fleet.isMute(view) || suspicions.isAccused(view)))
        .orElse(null);
  }

  /** A search asks about a node many times, and across a cut thousands of partitions search. */
  private static Predicate<NodeView> onceEach(Predicate<NodeView> test) {
    Map<Integer, Boolean> answers = new HashMap<>();
    return view -> answers.computeIfAbsent(view.node(), node -> test.test(view));
  }

  private @Nullable NodeView best(Draft draft, Predicate<NodeView> test) {
    // A former is already part of the way to being a member, and the last to leave has missed
    // least.
    for (int i = draft.formers().size() - 1; i >= 0; i--) {
      NodeView former = facts.view(draft.formers().get(i));
      // A recovery calls them all lost, whatever they hold.
      if ((draft.isIntactFormer(former.node()) || draft.isRecovering()) && test.test(former)) {
        return former;
      }
    }
    if (fleet.views().stream().noneMatch(test)) {
      return null;
    }
    int[] staying = {draft.primary().node()};
    int placed =
        facts
            .state
            .placement()
            .chooseHolder(draft.partition, staying, node -> test.test(fleet.view(node)));
    return placed == NodeIds.NONE ? null : fleet.view(placed);
  }
}
