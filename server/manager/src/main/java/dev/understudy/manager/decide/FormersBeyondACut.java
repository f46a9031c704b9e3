package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.health.Surveys;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * Moves a partition from a primary that reaches only a log keeper to a former that reaches a second
 * node. Otherwise its state would stay on one disk, and writes would end once that log is full.
 */
final class FormersBeyondACut {
  /** Enough to take over, wait out the leases and become a member, once it has the log. */
  private static final long TRY_NANOS = 5_000_000_000L;

  private static final long LOOK_NANOS = 1_000_000_000L;

  private final PartitionFacts facts;

  /**
   * By partition, when the try of each ends. Only a try shows whether the log keeper's entries go
   * on from a former's own, and writes wait for each.
   */
  private final Map<Integer, Map<Member, Long>> tried = new HashMap<>();

  FormersBeyondACut(PartitionFacts facts) {
    this.facts = facts;
  }

  /** Whether its primary is such a former, whose cut from the member it replaces is no news. */
  boolean isTrying(Draft draft) {
    Map<Member, Long> ends = tried.isEmpty() ? null : tried.get(draft.partition);
    Long endNanos = ends == null ? null : ends.get(draft.primary());
    if (ends == null || endNanos == null) {
      return false;
    }
    ReportMessage.Report report = facts.view(draft.primary()).report();
    if (report != null && report.fetching().contains(draft.partition)) {
      // What it has fetched shows that the logs join, and nobody writes to them meanwhile.
      endNanos = facts.agenda.now() + TRY_NANOS;
      ends.put(draft.primary(), endNanos);
    }
    if (facts.agenda.now() >= endNanos) {
      return false;
    }
    facts.agenda.reviewAt(draft.partition, Math.min(endNanos, facts.agenda.now() + LOOK_NANOS));
    return true;
  }

  /** For a partition whose primary is in office. */
  void review(Draft draft) {
    if (!draft.base.hasLogKeeper()) {
      tried.remove(draft.partition);
      return;
    } else if (draft.hasNewTerm() || !StandIns.isNeeded(draft) || !draft.dismissed.isEmpty()) {
      return;
    }
    for (int i = draft.formers().size() - 1; i >= 0; i--) {
      NodeView former = facts.view(draft.formers().get(i));
      if (mayTry(former, draft) && reachesASecondNode(former, draft)) {
        facts.agenda.reached("manager: a former beyond a cut is tried");
        tried
            .computeIfAbsent(draft.partition, absent -> new HashMap<>())
            .put(former.life(), facts.agenda.now() + TRY_NANOS);
        draft.appoint(former.life(), false);
        return;
      }
    }
  }

  /** One that counts as lost, or was still copying, may have a state all the same. */
  private boolean mayTry(NodeView former, Draft draft) {
    return PartitionFacts.any(draft.formers(), former.life()::sameDisk)
        && facts.isOutOfReach(draft, former)
        && !tried.getOrDefault(draft.partition, Map.of()).containsKey(former.life())
        && facts.mayLead(draft, former.node())
        && facts.confirm(former.life(), draft);
  }

  /** The primary must reach none, or it would soon have a stand-in itself. */
  private boolean reachesASecondNode(NodeView former, Draft draft) {
    facts.surveys.need(former, draft.partition);
    int primary = NodeIds.machine(draft.primary().node());
    var others =
        facts.fleet.views().stream()
            .filter(view -> view.health().isAlive() && NodeIds.machine(view.node()) != primary)
            .toList();
    return others.stream().allMatch(view -> facts.isOutOfReach(draft, view))
        && others.stream()
            .anyMatch(
                view -> facts.surveys.resultOf(former.node(), view) == Surveys.Result.REACHED);
  }
}
