package dev.understudy.manager.health;

import dev.understudy.protocol.report.ReportMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Ends a cut's penalties once greetings get across where they did not. A link that has carried them
 * all along shows nothing by that, and its penalties run their course.
 */
final class CutHealing {
  /** A node that is surveying already does so more often, and is not asked as well. */
  private static final long PERIOD_NANOS = 2 * ReportMessage.Survey.ANSWER_NANOS;

  /** Longer than any penalty. */
  private static final long MEMORY_NANOS = 120_000_000_000L;

  private final Fleet fleet;
  private final CutPairs cutPairs;
  private final Map<Long, Watched> links = new TreeMap<>();

  private static final class Watched {
    final NodeView one;
    final NodeView other;
    long failedNanos;

    /** When a greeting was last missed, or 0 if it has been mended since. */
    long missedNanos;

    long mendedNanos;

    /** It doubles with each mend, so a link that comes and goes is still kept out. */
    long proofNanos = PERIOD_NANOS;

    Watched(NodeView one, NodeView other) {
      this.one = one;
      this.other = other;
    }
  }

  CutHealing(Fleet fleet, CutPairs cutPairs) {
    this.fleet = fleet;
    this.cutPairs = cutPairs;
  }

  void onFailed(NodeView one, NodeView other) {
    if (links.isEmpty()) {
      fleet.agenda.after(PERIOD_NANOS, this::survey);
    }
    links.computeIfAbsent(CutPairs.key(one.node(), other.node()), unused -> new Watched(one, other))
            .failedNanos =
        fleet.agenda.now();
  }

  /** When the link between the two was last found mended, or 0. */
  long mendedNanos(int one, int other) {
    Watched link = links.isEmpty() ? null : links.get(CutPairs.key(one, other));
    return link == null ? 0 : link.mendedNanos;
  }

  private void survey() {
    long now = fleet.agenda.now();
    links.values().removeIf(link -> now - link.failedNanos > MEMORY_NANOS);
    links.values().stream()
        .filter(link -> link.failedNanos > link.mendedNanos && areInTouch(link))
        .filter(link -> penaltiesEndNanos(link) > now + PERIOD_NANOS || link.missedNanos != 0)
        .filter(link -> now - link.one.surveyNanos >= PERIOD_NANOS)
        .collect(
            Collectors.groupingBy(
                link -> link.one,
                LinkedHashMap::new,
                Collectors.mapping(link -> link.other, Collectors.toList())))
        .forEach(fleet::survey);
    if (!links.isEmpty()) {
      fleet.agenda.after(PERIOD_NANOS, this::survey);
    }
  }

  private long penaltiesEndNanos(Watched link) {
    return Math.max(
        cutPairs.untilNanos(link.one.node(), link.other.node()),
        Math.max(fleet.probationEndNanos(link.one), fleet.probationEndNanos(link.other)));
  }

  private boolean areInTouch(Watched link) {
    return fleet.isInTouch(link.one) && fleet.isInTouch(link.other);
  }

  void onSurveyed(NodeView asked, ReportMessage.Surveyed answer) {
    long now = fleet.agenda.now();
    watched(asked, answer.missed()).forEach(link -> link.missedNanos = now);
    for (Watched link : watched(asked, answer.reached())) {
      if (link.missedNanos != 0 && now - link.missedNanos >= link.proofNanos) {
        mend(link);
      }
    }
  }

  private List<Watched> watched(NodeView asked, List<Integer> others) {
    return others.stream()
        .map(other -> links.get(CutPairs.key(asked.node(), other)))
        .filter(Objects::nonNull)
        .toList();
  }

  private void mend(Watched link) {
    fleet.agenda.reached("manager: a cut is found mended");
    link.missedNanos = 0;
    link.mendedNanos = fleet.agenda.now();
    link.proofNanos *= 2;
    cutPairs.lift(link.one.node(), link.other.node());
    for (NodeView end : List.of(link.one, link.other)) {
      // A node that has also restarted or fallen silent is not on probation for the cut alone.
      if (Math.max(end.registeredNanos, end.steadyNanos) < link.failedNanos) {
        fleet.endProbation(end);
      }
      fleet.agenda.reviewGradually(end.entry);
    }
    fleet.reviewStarved();
  }
}
