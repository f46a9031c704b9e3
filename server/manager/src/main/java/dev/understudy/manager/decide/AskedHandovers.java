package dev.understudy.manager.decide;

import dev.understudy.manager.Policy;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;

/**
 * Starts the handovers that primaries ask for, since calls would wait less elsewhere. A primary
 * could release its term unasked, but would then serve nothing for as long as no manager leads.
 */
final class AskedHandovers {
  /** A node may ask several times a second, and the history is short. */
  private static final long NOTE_GAP_NANOS = 10_000_000_000L;

  private final PartitionFacts facts;
  private final PartitionHolds holds;
  private final Handovers handovers;
  private final Policy policy;
  private final Backoff noted;

  AskedHandovers(PartitionFacts facts, PartitionHolds holds, Handovers handovers, Policy policy) {
    this.facts = facts;
    this.holds = holds;
    this.handovers = handovers;
    this.policy = policy;
    noted = new Backoff(facts.agenda, NOTE_GAP_NANOS, NOTE_GAP_NANOS);
  }

  /** Whether they take the place of the managers' own choices. */
  boolean areInUse() {
    return policy.balanceByWait() && facts.state.level() >= Levels.THIRD;
  }

  void start(Member asking, ReportMessage.HandOver request, Round round) {
    NodeView to = facts.fleet.find(request.successor());
    if (!policy.rebalance() || !areInUse() || to == null || !takesPrimaries(to)) {
      return;
    }
    boolean started = false;
    for (int partition : request.partitions()) {
      if (isFree(partition, asking, round)) {
        started |= handovers.tryStart(round.draft(partition), to.node());
      }
    }
    if (started && request.waitMillis() > 0 && !noted.isActive(asking.node())) {
      noted.strike(asking.node());
      String reason =
          "%s hands some of what it leads to %s, since its calls wait %d ms"
              .formatted(facts.view(asking).name(), to.name(), request.waitMillis());
      facts.agenda.note(Event.Kind.NODE_SATURATED, asking.node(), reason);
    }
  }

  private boolean takesPrimaries(NodeView view) {
    return view.record().isAccepting()
        && facts.takesConnections(view.life())
        && !facts.fleet.isStoreDoubted(view);
  }

  private boolean isFree(int partition, Member asking, Round round) {
    if (!facts.state.hasConfig(partition) || round.drafts.containsKey(partition)) {
      return false;
    }
    Config config = facts.state.config(partition);
    return config.primary().equals(asking)
        && config.members().contains(asking)
        && config.successor() == NodeIds.NONE
        && !holds.isHeld(partition);
  }
}
