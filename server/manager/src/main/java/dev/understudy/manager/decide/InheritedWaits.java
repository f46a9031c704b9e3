package dev.understudy.manager.decide;

import dev.understudy.manager.link.NodeLink;
import dev.understudy.protocol.report.ReportMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * How long writes had waited at deposed primaries. A successor that began rule 1's wait anew would
 * go on alone too late for P4.
 */
final class InheritedWaits {
  /** The successor's own wait has long been over by then. */
  private static final long MEMORY_NANOS = 15_000_000_000L;

  private final PartitionFacts facts;
  private final Map<Integer, Wait> byPartition = new HashMap<>();

  private record Wait(ReportMessage.Waited told, long toldNanos) {}

  InheritedWaits(PartitionFacts facts) {
    this.facts = facts;
    facts.agenda.every(
        MEMORY_NANOS,
        () ->
            byPartition
                .values()
                .removeIf(wait -> facts.agenda.now() - wait.toldNanos > MEMORY_NANOS));
  }

  void onWaited(ReportMessage.Waited told) {
    byPartition.merge(
        told.partition(),
        new Wait(told, facts.agenda.now()),
        (known, news) -> told.term() > known.told.term() ? news : known);
  }

  /** Tells the primary, which alone knows whether anything has committed since. */
  void passOn(Draft draft) {
    Wait wait = byPartition.get(draft.partition);
    NodeLink link = facts.fleet.link(facts.view(draft.primary()));
    if (wait != null && link != null) {
      long nanos = wait.told.nanos() + facts.agenda.now() - wait.toldNanos;
      link.send(new ReportMessage.Waited(draft.partition, wait.told.term(), nanos));
    }
  }
}
