package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.service.Schemas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Commits nodes' new boots together with what they have lost, and the schema that all can run. */
final class Registrar {
  private static final int MAX_PER_BATCH = 500;
  private static final int MAX_DRAFTS = 2_000;
  private static final long RECHECK_NANOS = 250_000_000L;

  private final Standing standing;
  private final ClusterState state;
  private final Fleet fleet;
  private final Crowd crowd;
  private final Planner.Replies replies;
  private final Map<Integer, Application> waiting = new LinkedHashMap<>();
  private boolean schemaInDoubt = true;

  private record Application(NodeLink link, ReportMessage.Register form, long sinceNanos) {}

  Registrar(Standing standing, Crowd crowd, Planner.Replies replies) {
    this.crowd = crowd;
    this.standing = standing;
    this.state = standing.state;
    this.fleet = standing.fleet;
    this.replies = replies;
  }

  void enqueue(NodeLink link, ReportMessage.Register form) {
    waiting.put(link.life().node(), new Application(link, form, standing.agenda.now()));
    standing.agenda.wake();
  }

  /** Takes as many waiting registrations as a batch should hold. */
  void act(Round round) {
    int taken = 0;
    for (Iterator<Application> each = waiting.values().iterator(); each.hasNext(); ) {
      if (taken++ == MAX_PER_BATCH || round.drafts.size() > MAX_DRAFTS) {
        round.afterCommit.add(standing.agenda::wake);
        return;
      }
      if (settle(each.next(), round)) {
        each.remove();
      }
    }
  }

  /** Returns false if the application has to wait. */
  private boolean settle(Application application, Round round) {
    NodeLink link = application.link();
    ReportMessage.Register form = application.form();
    NodeView view = fleet.find(link.life().node());
    if (view != null && view.life().equals(link.life())) {
      round.afterCommit.add(() -> replies.onRegistered(link, form.held()));
      return true;
    }
    if (form.replacedBoot() != (view == null ? 0 : view.life().boot())) {
      replies.invite(link);
      return true;
    }
    String objection = Schemas.objection(form.schema(), enabledSchema(round));
    if (objection == null && view != null && mayBeImpostor(view, application)) {
      if (!fleet.wasHeardSince(view, application.sinceNanos())) {
        fleet.probe(view);
        standing.agenda.after(RECHECK_NANOS, standing.agenda::wake);
        return false;
      }
      objection = view.name() + " is already running, at " + view.record().address();
    }
    if (objection != null) {
      link.send(new ReportMessage.Rejected(objection));
      return true;
    }
    register(view, link.life(), form, round);
    round.afterCommit.add(() -> replies.onRegistered(link, form.held()));
    return true;
  }

  /** A second process with a running node's number would otherwise wipe out that node's copies. */
  private boolean mayBeImpostor(NodeView view, Application application) {
    return !view.record().address().equals(application.form().address())
        && fleet.link(view) != null
        && !fleet.isMute(view);
  }

  private void register(
      @Nullable NodeView view, Member life, ReportMessage.Register form, Round round) {
    int schema = schemaNumber(form.schema(), round);
    boolean draining = view != null && view.record().draining();
    NodeRecord record =
        new NodeRecord(
            life, form.rack(), form.address(), form.earlierBoots(), schema, Health.UP, draining);
    Mark mark = new Mark(life, form.mark().position());
    if (view == null) {
      round.batch.nodes.add(record);
      round.batch.marks.add(mark);
      if (state.isLaidOut()) {
        String name = NodeIds.processName(life.node());
        standing.agenda.note(Event.Kind.NODE_JOINED, life.node(), name + " has joined");
      }
    } else {
      judgeDisk(view, record, form, round);
      if (view.health() == Health.DOWN) {
        fleet.startProbation(view);
      }
      if (!view.record().address().equals(form.address())) {
        // A new version carries a new address to the node's peers.
        for (int partition : view.entry().partitions()) {
          round.draft(partition).touched = true;
        }
      }
      // The reviews that this asks for may wait, and then serve all members that have restarted.
      fleet.update(view, record);
      fleet.witness(mark);
      crowd.onReturn(view, round);
    }
    form.witnessed().forEach(witnessed -> weigh(witnessed, round));
    if (enabledSchema(round).length == 0) {
      round.batch.enabledSchema = form.schema();
    } else if (!Arrays.equals(enabledSchema(round), form.schema())) {
      round.afterCommit.add(this::reconsiderSchemaSoon);
    }
  }

  private void judgeDisk(NodeView view, NodeRecord now, ReportMessage.Register form, Round round) {
    Agenda agenda = standing.agenda;
    int node = view.node();
    if (!view.life().sameDisk(now.life())) {
      agenda.note(Event.Kind.DISK_REPLACED, node, view.name() + " restarted with another disk");
    } else if (BootHistory.isRolledBack(view.record(), view.markPosition(), now.earlierBoots())) {
      agenda.reached("manager: a registration shows a rolled-back disk");
      agenda.note(
          Event.Kind.DISK_ROLLED_BACK, node, view.name() + " restarted with less than it synced");
    } else if (form.lostUnknownPartitions()) {
      agenda.note(Event.Kind.DISK_DAMAGED, node, view.name() + " restarted with a damaged log");
    } else {
      agenda.note(Event.Kind.NODE_RESTARTED, node, view.name() + " restarted");
      onDamage(view, form.damaged(), round);
      doubtEmptyStandIns(view, form.held(), round);
      return;
    }
    for (int partition : view.entry().partitions()) {
      round.draft(partition).lose(node, life -> true);
    }
  }

  /**
   * A stand-in may have been idle until a moment before it crashed, so that no mark tells an old
   * image from its real disk. One that has no log for the partition has nothing to offer either
   * way. The same goes for an heir, which may be a dismissed stand-in.
   */
  private void doubtEmptyStandIns(NodeView view, List<Integer> held, Round round) {
    for (int partition : view.entry().partitions()) {
      if (Collections.binarySearch(held, partition) < 0) {
        Draft draft = round.draft(partition);
        if (draft.isStandIn(view.node()) || draft.heirs.contains(view.node())) {
          draft.lose(view.node(), life -> true);
        }
      }
    }
  }

  /**
   * Takes a running node's word that copies of its own no longer count. A former says that of a
   * sound copy too, once it has been told to start afresh because it missed too much.
   */
  void onUnusableCopies(NodeView view, List<Integer> partitions, Round round) {
    Map<Boolean, List<Integer>> byFormer =
        partitions.stream()
            .collect(Collectors.partitioningBy(each -> isFollowingFormer(view, each)));
    onDamage(view, byFormer.getOrDefault(false, List.of()), round);
    int replaced = lose(view, byFormer.getOrDefault(true, List.of()), round);
    if (replaced > 0) {
      String reason = view.name() + " needs full copies of " + replaced + " partitions";
      standing.agenda.note(Event.Kind.RECONFIGURED, NodeIds.NONE, reason);
    }
  }

  /** It may have been named a stand-in while its report was on the way. */
  private boolean isFollowingFormer(NodeView view, int partition) {
    if (!state.hasPartition(partition)) {
      return false;
    }
    Config config = state.config(partition);
    return Draft.on(view.node(), config.formers()) != null
        && config.primary().node() != view.node();
  }

  private void onDamage(NodeView view, List<Integer> partitions, Round round) {
    int lost = lose(view, partitions, round);
    if (lost > 0) {
      String reason = view.name() + " found its copies of " + lost + " partitions damaged";
      standing.agenda.note(Event.Kind.DISK_DAMAGED, view.node(), reason);
    }
  }

  /** Returns how many of the partitions name the node. */
  private int lose(NodeView view, List<Integer> partitions, Round round) {
    int lost = 0;
    for (int partition : partitions) {
      if (state.hasPartition(partition) && state.config(partition).nodes().contains(view.node())) {
        Draft draft = round.draft(partition);
        draft.lose(view.node(), life -> true);
        // The new version makes a proposal that is on its way to admit this copy fail.
        draft.touched = true;
        lost++;
      }
    }
    return lost;
  }

  /** Takes the marks in a report. A witness that includes its own has left none out. */
  void onTestimony(NodeView witness, List<Mark> marks, Round round) {
    for (Mark mark : marks) {
      weigh(mark, round);
      if (mark.member().equals(witness.life())) {
        standing.witnesses.onAnswer(witness);
      }
    }
  }

  /** Takes a mark from any witness. */
  void weigh(Mark mark, Round round) {
    fleet.witness(mark);
    NodeView view = fleet.find(mark.member().node());
    if (view == null || !BootHistory.contradicts(mark, view.record())) {
      return;
    }
    Predicate<Member> affected = life -> BootHistory.isAffected(life, mark, view.record());
    boolean news = false;
    for (int partition : view.entry().partitions()) {
      news |= round.draft(partition).lose(view.node(), affected);
    }
    if (news) {
      standing.agenda.reached("manager: a late witness shows a rolled-back disk");
      String reason = view.name() + " has less than a witness saw it sync";
      standing.agenda.note(Event.Kind.DISK_ROLLED_BACK, view.node(), reason);
    }
  }

  /** Called when the nodes' schemas may have more in common than is enabled. */
  void reconsiderSchemaSoon() {
    schemaInDoubt = true;
    standing.agenda.wake();
  }

  /** Enables what every committed node can run. It must come before a batch's registrations. */
  void reconsiderSchema(Round round) {
    if (!schemaInDoubt) {
      return;
    }
    schemaInDoubt = false;
    byte[] common =
        state.entries().stream()
            .map(entry -> entry.record().schema())
            .distinct()
            .sorted()
            .map(state.schemas()::get)
            .reduce(Schemas::common)
            .orElse(state.enabledSchema());
    if (!Arrays.equals(common, state.enabledSchema())) {
      round.batch.enabledSchema = common;
      standing.agenda.note(
          Event.Kind.SCHEMA_ENABLED,
          NodeIds.NONE,
          "every node can now run the service's new version");
    }
  }

  private byte[] enabledSchema(Round round) {
    return round.batch.enabledSchema.length > 0 ? round.batch.enabledSchema : state.enabledSchema();
  }

  private int schemaNumber(byte[] schema, Round round) {
    List<byte[]> known = new ArrayList<>(state.schemas());
    known.addAll(round.batch.newSchemas);
    for (int i = 0; i < known.size(); i++) {
      if (Arrays.equals(known.get(i), schema)) {
        return i;
      }
    }
    round.batch.newSchemas.add(schema);
    return known.size();
  }
}
