package dev.understudy.manager.decide;

import dev.understudy.manager.Policy;
import dev.understudy.manager.health.NodeView;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;

/**
 * Starts the handovers that primaries ask for, since calls would wait less elsewhere. A primary
 * could release its term unasked, but would then serve nothing for as long as no manager leads.
 */
final class AskedHandovers {

  private final PartitionFacts facts;
  private final PartitionHolds holds;
  private final Handovers handovers;
  private final Regroupings regroupings;
  private final Policy policy;
  private final MoveNotes notes;

  AskedHandovers(
      PartitionFacts facts,
      PartitionHolds holds,
      Handovers handovers,
      Regroupings regroupings,
      Policy policy) {
    this.regroupings = regroupings;
    this.facts = facts;
    this.holds = holds;
    this.handovers = handovers;
    this.policy = policy;
    notes = new MoveNotes(facts.agenda);
  }

  void start(Member asking, ReportMessage.HandOver request, Round round) {
    NodeView to = facts.fleet.find(request.successor());
    boolean evensCountsInVain = request.waitMillis() == 0 && regroupings.areUnderWay();
    if (!policy.rebalance() || evensCountsInVain || to == null || !takesPrimaries(to)) {
      return;
    }
    int started = 0;
    for (int partition : request.partitions()) {
      if (isFree(partition, asking, round)
          && handovers.tryStart(round.draft(partition), to.node())) {
        started++;
      }
    }
    if (request.waitMillis() > 0) {
      facts.fleet.overloadedMachines().onShed(facts.view(asking));
    }
    if (started > 0) {
      boolean sheds = request.waitMillis() > 0;
      facts.state.placement().setHasShed(sheds ? asking.node() : to.node(), sheds);
      notes.add(facts.view(asking), to, started, request.waitMillis());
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
