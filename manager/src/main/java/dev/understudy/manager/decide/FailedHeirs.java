package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage.Report;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the heirs that could not take over. With no primary no log grows, so another try is of
 * use only with another stand-in, after a restart of either, or once a copy has reached the heir.
 */
final class FailedHeirs {
  private static final long RECHECK_NANOS = 250_000_000L;

  private final Agenda agenda;
  private final Fleet fleet;
  private final Map<Integer, Map<Integer, Attempt>> byPartition = new HashMap<>();

  private static final class Attempt {
    final Member heir;
    final Member standIn;
    final long copiesReceived;

    /** The term in which it gave up, or 0. */
    long failedTerm;

    boolean mayGetCopy;

    Attempt(NodeView heir, Member standIn) {
      this.heir = heir.life();
      this.standIn = standIn;
      Report report = heir.report();
      copiesReceived = report == null ? 0 : report.copiesReceived();
    }
  }

  FailedHeirs(Agenda agenda, Fleet fleet) {
    this.agenda = agenda;
    this.fleet = fleet;
  }

  void onAppointed(Draft draft) {
    NodeView heir = fleet.view(draft.primary().node());
    Attempt attempt = new Attempt(heir, standInOf(draft));
    // The count of copies is the whole node's. A second try already waited for this partition's.
    attempt.mayGetCopy = failureOf(draft, heir) == null;
    byPartition
        .computeIfAbsent(draft.partition, unused -> new HashMap<>())
        .put(heir.node(), attempt);
  }

  /** The primary has given up, and may have been an heir. */
  void onYielded(Draft draft) {
    Attempt attempt = attemptOf(draft, draft.primary().node());
    if (attempt != null) {
      attempt.failedTerm = draft.base.term();
    }
  }

  void forget(Draft draft) {
    if (!byPartition.isEmpty()) {
      byPartition.remove(draft.partition);
    }
  }

  boolean wouldFailAgain(Draft draft, NodeView heir) {
    Attempt failure = failureOf(draft, heir);
    return failure != null && !mayHaveGotCopy(failure, heir.report(), draft.partition);
  }

  /** The last attempt, if it failed and was made by these boots of the heir and the stand-in. */
  private @Nullable Attempt failureOf(Draft draft, NodeView heir) {
    Attempt attempt = attemptOf(draft, heir.node());
    boolean failedAsIs =
        attempt != null
            && attempt.failedTerm != 0
            && attempt.heir.equals(heir.life())
            && attempt.standIn.equals(standInOf(draft));
    return failedAsIs ? attempt : null;
  }

  /** Only a leading primary starts a copy, so one that a later report omits will never come. */
  private boolean mayHaveGotCopy(Attempt attempt, @Nullable Report report, int partition) {
    if (!attempt.mayGetCopy) {
      return false;
    }
    if (report == null
        || report.syncedVersion() < attempt.failedTerm
        || report.copies().stream().anyMatch(copy -> copy.partition() == partition)) {
      agenda.reviewAt(partition, agenda.now() + RECHECK_NANOS);
      return false;
    }
    attempt.mayGetCopy = report.copiesReceived() > attempt.copiesReceived;
    return attempt.mayGetCopy;
  }

  private @Nullable Attempt attemptOf(Draft draft, int node) {
    return byPartition.getOrDefault(draft.partition, Map.of()).get(node);
  }

  private Member standInOf(Draft draft) {
    return fleet.view(Objects.requireNonNull(draft.standIn).member().node()).life();
  }
}
