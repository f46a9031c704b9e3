package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.health.Surveys;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.ReportMessage.Fetching;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves a partition from a primary that reaches only a log keeper to a former that reaches a second
 * node. Otherwise its state would stay on one disk, and writes would end once that log is full.
 */
final class FormersBeyondACut {
  /** Enough to take over, wait out the leases and become a member, once it has the log. */
  private static final long TRY_NANOS = 5_000_000_000L;

  private static final long LOOK_NANOS = 1_000_000_000L;

  /** Nobody is served during a try, and the way back must fit into P4's limit too. */
  private static final long LONGEST_TRY_NANOS = 10_000_000_000L;

  /** The last node serves for about this long between two tries. */
  private static final long PAUSE_NANOS = 5_000_000_000L;

  /** So long it serves after a try that came no nearer, and twice as long after the next such. */
  private static final long REST_NANOS = 120_000_000_000L;

  private static final int MOST_DOUBLINGS = 2;

  private final PartitionFacts facts;

  /**
   * By partition, the last try of each life. Only a try shows whether the log keeper's entries go
   * on from a former's own, and calls wait for each, so only one that was cut short is repeated.
   */
  private final Map<Integer, Map<Member, Try>> tried = new HashMap<>();

  private static final class Try {
    private final long limitNanos;
    private final int rests;

    /** What the try before it lacked at its end, unless a rest has added to that. */
    private final long entriesToBeat;

    private long neededUntilNanos;
    private long lackedEntries;

    Try(long nowNanos, @Nullable Try last) {
      limitNanos = nowNanos + LONGEST_TRY_NANOS;
      neededUntilNanos = nowNanos + TRY_NANOS;
      rests = last == null ? 0 : last.rests + (last.isFutile() ? 1 : 0);
      entriesToBeat = last == null || last.isFutile() ? Long.MAX_VALUE : last.lackedEntries;
    }

    /** Whether the writes of a pause have made up for all that it fetched. */
    boolean isFutile() {
      return isCutShort() && lackedEntries >= entriesToBeat;
    }

    long nextNanos() {
      return endNanos()
          + (isFutile() ? REST_NANOS << Math.min(rests, MOST_DOUBLINGS) : PAUSE_NANOS);
    }

    long endNanos() {
      return Math.min(neededUntilNanos, limitNanos);
    }

    /** What it has fetched stays in its log, so the next try goes on from there. */
    boolean isCutShort() {
      return neededUntilNanos > limitNanos;
    }
  }

  FormersBeyondACut(PartitionFacts facts) {
    this.facts = facts;
  }

  /** Whether its primary is such a former, whose cut from the member it replaces is no news. */
  boolean isTrying(Draft draft) {
    Try current = tried.isEmpty() ? null : triesOf(draft).get(draft.primary());
    long now = facts.agenda.now();
    if (current == null || now >= current.endNanos()) {
      return false;
    }
    ReportMessage.Report report = facts.view(draft.primary()).report();
    for (Fetching each : report == null ? List.<Fetching>of() : report.fetching()) {
      if (each.partition() == draft.partition) {
        current.neededUntilNanos = now + TRY_NANOS;
        current.lackedEntries = each.entries();
      }
    }
    facts.agenda.reviewAt(draft.partition, Math.min(current.endNanos(), now + LOOK_NANOS));
    return true;
  }

  private Map<Member, Try> triesOf(Draft draft) {
    return tried.getOrDefault(draft.partition, Map.of());
  }

  /** For a partition whose primary is in office. */
  void review(Draft draft) {
    if (!draft.base.hasLogKeeper()) {
      tried.remove(draft.partition);
      return;
    } else if (draft.hasNewTerm() || !StandIns.isNeeded(draft) || !draft.dismissed.isEmpty()) {
      return;
    }
    long dueNanos = triesOf(draft).values().stream().mapToLong(Try::nextNanos).max().orElse(0);
    if (!facts.hasPassed(dueNanos, draft)) {
      return;
    }
    for (int i = draft.formers().size() - 1; i >= 0; i--) {
      NodeView former = facts.view(draft.formers().get(i));
      if (mayTry(former, draft) && reachesASecondNode(former, draft)) {
        facts.agenda.reached("manager: a former beyond a cut is tried");
        tried
            .computeIfAbsent(draft.partition, absent -> new HashMap<>())
            .compute(former.life(), (life, last) -> new Try(facts.agenda.now(), last));
        draft.appoint(former.life(), false);
        return;
      }
    }
  }

  /** One that counts as lost, or was still copying, may have a state all the same. */
  private boolean mayTry(NodeView former, Draft draft) {
    Try last = triesOf(draft).get(former.life());
    return PartitionFacts.any(draft.formers(), former.life()::sameDisk)
        && facts.isOutOfReach(draft, former)
        && (last == null || last.isCutShort())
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
