package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.PartitionNotes;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Regrouping;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import java.util.Objects;

/** Changes that come from outside the rules: from an operator, or from a forgotten past. */
final class Overrides {
  private Overrides() {}

  static void adopt(Config held, Round round, ClusterState state, Fleet fleet, Agenda agenda) {
    int partition = held.partition();
    if (!state.hasConfig(partition) || held.version() <= round.draft(partition).base.version()) {
      return;
    }
    if (held.members().isEmpty() || held.nodes().stream().anyMatch(n -> fleet.find(n) == null)) {
      String reason = state.nameOf(partition) + " has a forgotten version on unknown nodes";
      agenda.note(Event.Kind.ALARM, NodeIds.NONE, reason);
      return;
    }
    agenda.reached("manager: a forgotten configuration is adopted");
    agenda.note(
        Event.Kind.ALARM,
        NodeIds.NONE,
        "adopted a version of " + state.nameOf(partition) + " that the managers had forgotten");
    Draft draft = new Draft(held, PartitionNotes.none(partition));
    draft.touched = true;
    for (int node : held.nodes()) {
      Member life = fleet.view(node).life();
      if (!PartitionFacts.any(held.members(), life::sameDisk)
          && !PartitionFacts.any(held.formers(), life::sameDisk)) {
        draft.lose(node);
      }
    }
    round.drafts.put(partition, draft);
    round.raiseVersionFloor(held.version());
  }

  static void force(Round round, OperatorOrders.Restart restart, PartitionFacts facts) {
    if (!facts.state.hasConfig(restart.partition())) {
      return;
    }
    Draft draft = round.draft(restart.partition());
    Fleet fleet = facts.fleet;
    Member source = restart.source();
    EntryId kept =
        Objects.requireNonNullElse(
            restart.kept(), new EntryId(facts.state.version(), Regrouping.BASE_INDEX));
    NodeView view = fleet.find(source.node());
    if (draft.base.version() != restart.version()
        || draft.isChanged()
        || view == null
        || !view.life().equals(source)
        // A learner that was let go since it answered has deleted its copy.
        || (kept.index() > 0 && !draft.names(source.node()) && !restart.unnamed())) {
      return;
    }
    restart.others().stream()
        .filter(life -> !draft.names(life.node()) && fleet.find(life.node()) != null)
        .forEach(draft::keepCopyOf);
    facts.state.doubts().gapsAfter(draft.base).forEach(draft::addGap);
    draft.restartFrom(source, kept);
    if (restart.kept() == null) {
      facts.agenda.reached("manager: a recovery begins a stream from remnants");
      draft.heir = round.newStream();
    }
    // An earlier build would leave the note in place at its next recovery.
    if (facts.state.level() >= Levels.SECOND) {
      draft.noteKeptEntry();
    }
    if (!restart.logSource().equals(source)) {
      draft.takeLogOf(restart.logSource());
    }
    String reason =
        restart.by() + " restarted " + facts.state.nameOf(draft.partition) + " on " + view.name();
    facts.agenda.note(Event.Kind.PARTITION_FORCED, draft.partition, reason);
  }

  /** Declares an absent node's disk lost, as if it had been emptied (rule 2). */
  static void writeOff(NodeView view, Round round, PartitionHolds holds, Agenda agenda) {
    for (int partition : view.entry().partitions()) {
      Draft draft = holds.beforeLoss(partition, view.node(), round);
      draft.lose(view.node());
      draft.removeLearner(view.node());
    }
    agenda.note(Event.Kind.NODE_OPERATED, view.node(), "an operator wrote off " + view.name());
  }

  static void remove(NodeView view, Round round, Fleet fleet, Agenda agenda) {
    if (!view.record().draining() || !forget(view, round, fleet)) {
      return;
    }
    agenda.note(Event.Kind.NODE_OPERATED, view.node(), view.name() + " was removed");
    round.afterCommit.add(
        () -> {
          NodeLink link = fleet.link(view);
          if (link != null) {
            link.send(new ReportMessage.Rejected(OperatorOrders.REMOVED));
          }
        });
  }

  /** Forgets a node unless a partition names it, and returns whether it did. */
  static boolean forget(NodeView view, Round round, Fleet fleet) {
    if (fleet.find(view.node()) != view
        || view.entry().partitionCount() > 0
        || round.drafts.values().stream().anyMatch(draft -> draft.names(view.node()))) {
      return false;
    }
    fleet.remove(view);
    round.batch.removedNodes.add(view.node());
    return true;
  }
}
