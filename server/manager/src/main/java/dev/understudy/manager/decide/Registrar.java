package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.KnownDisk;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.Versions;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Schemas;
import dev.understudy.service.schema.UpgradeRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Commits nodes' new boots together with what they have lost, and the schema that all can run. */
final class Registrar {
  private static final int MAX_PER_BATCH = 500;
  private static final int MAX_DRAFTS = 2_000;
  private static final long RECHECK_NANOS = 250_000_000L;

  /** What a process sent before it died may arrive for so long after its successor's words. */
  private static final long LAST_WORDS_NANOS = 1_000_000_000L;

  /** An earlier boot is kept only while a configuration names it. */
  private static final int RECENT_BOOTS = 16;

  private final PartitionFacts facts;
  private final ClusterState state;
  private final Fleet fleet;
  private final MassRestart massRestart;
  private final PartitionHolds holds;
  private final Planner.Replies replies;
  private final Map<Integer, Application> waiting = new LinkedHashMap<>();
  private boolean schemaInDoubt = true;

  private record Application(NodeLink link, ReportMessage.Register form, long sinceNanos) {}

  Registrar(
      PartitionFacts facts,
      MassRestart massRestart,
      PartitionHolds holds,
      Planner.Replies replies) {
    this.holds = holds;
    this.massRestart = massRestart;
    this.facts = facts;
    this.state = facts.state;
    this.fleet = facts.fleet;
    this.replies = replies;
  }

  void enqueue(NodeLink link, ReportMessage.Register form) {
    Application earlier = waiting.get(link.life().node());
    long sinceNanos =
        earlier != null && earlier.link().life().equals(link.life())
            ? earlier.sinceNanos()
            : facts.agenda.now();
    waiting.put(link.life().node(), new Application(link, form, sinceNanos));
    facts.agenda.wake();
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** Takes as many waiting registrations as a batch should hold. */
  void act(Round round) {
    int taken = 0;
    for (Iterator<Application> each = waiting.values().iterator(); each.hasNext(); ) {
      if (taken++ == MAX_PER_BATCH || round.drafts.size() > MAX_DRAFTS) {
        round.afterCommit.add(facts.agenda::wake);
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
      answer(link, form, round);
      return true;
    }
    if (form.replacedBoot() != (view == null ? 0 : view.life().boot())) {
      replies.invite(link);
      return true;
    }
    if (state.removed().wasRemoved(link.life(), form.again())) {
      reject(link, OperatorOrders.REMOVED, round);
      return true;
    }
    if (form.again() && view != null && !view.life().isLost()) {
      // Its successor could not tell this boot from an ended one.
      reject(link, "another process has taken its place as " + view.name(), round);
      return true;
    }
    int level = Math.max(state.level(), round.batch.level);
    String objection =
        link.levels().built() < level
            ? Levels.tooOld("it", link.levels().built(), level)
            : link.life().isLogKeeper() ? null : objectionTo(form.schema(), round);
    if (objection == null && view != null && mayStillRun(view)) {
      if (!fleet.wasHeardSince(view, application.sinceNanos() + LAST_WORDS_NANOS)) {
        fleet.probe(view);
        facts.agenda.after(RECHECK_NANOS, facts.agenda::wake);
        return false;
      }
      objection = view.name() + " is already running, at " + view.record().address();
    }
    if (objection == null && !form.takesStreams() && !link.life().isLogKeeper()) {
      objection = doWithoutStreams(round);
    }
    if (objection != null) {
      reject(link, objection, round);
      return true;
    }
    register(view, link.life(), form, round);
    if (view == null && !unknownCopies(link, form).isEmpty()) {
      // A configuration can name only a node that is committed.
      return false;
    }
    // In the same batch, or the news that has waited for the node would reach it first.
    answer(link, form, round);
    return true;
  }

  /**
   * A manager cannot know the nodes' store when it creates a cluster. Returns why it is too late.
   */
  private @Nullable String doWithoutStreams(Round round) {
    if (state.plan().streams() == 0 && !state.hasStreams()) {
      return null;
    } else if (state.isLaidOut() || state.isLayingOut() || round.batch.layout != null) {
      return "this cluster has streams, which need the disk store";
    }
    round.batch.plan = state.plan().withoutStreams().with(0);
    return null;
  }

  @Nullable String objectionTo(byte[] schema, Round round) {
    return UpgradeRules.objection(schema, withAllAdmitted(round));
  }

  /** It must come before a batch's registrations, which it may have to refuse. */
  void enableLevel(int level, Round round) {
    if (level > state.level()) {
      round.batch.level = level;
      facts.agenda.reached("manager: a feature level is enabled");
      facts.agenda.note(
          Event.Kind.LEVEL_ENABLED,
          NodeIds.NONE,
          "feature level " + level + " is enabled, and older builds are refused");
    }
  }

  /** A deposed leader, which may have missed the node's admission, cannot commit. */
  private static void reject(NodeLink link, String reason, Round round) {
    round.mustCommit = true;
    round.afterCommit.add(() -> link.send(new ReportMessage.Rejected(reason)));
  }

  /**
   * Of a held partition that cannot name it yet, the node is told nothing, and so keeps its copy.
   */
  private void answer(NodeLink link, ReportMessage.Register form, Round round) {
    Set<Integer> told = new TreeSet<>(state.numbersFor(form.held(), form.inStreams()));
    for (int partition : unknownCopies(link, form)) {
      if (holds.isHeld(partition)) {
        holds.parkCopy(partition, link.life());
        told.remove(partition);
      } else {
        round.draft(partition).keepCopyOf(link.life());
      }
    }
    round.afterCommit.add(() -> replies.onRegistered(link, List.copyOf(told)));
  }

  /**
   * A second process with a running node's number would otherwise wipe out that node's copies. The
   * same address proves nothing, since a host's name may have passed to another machine.
   */
  private boolean mayStillRun(NodeView view) {
    return fleet.link(view) != null && !fleet.isMute(view);
  }

  private void register(
      @Nullable NodeView view, Member life, ReportMessage.Register form, Round round) {
    // A log keeper runs no service.
    int schema = life.isLogKeeper() ? 0 : admitSchema(view, form.schema(), round);
    boolean draining = view != null && view.record().draining();
    NodeRecord record =
        new NodeRecord(
            life,
            form.rack(),
            form.address(),
            form.earlierBoots(),
            provenBoots(view, lastOnDisk(view, life), form),
            schema,
            Health.UP,
            draining,
            form.machine());
    Mark mark = new Mark(life, form.mark().position());
    if (view == null) {
      round.batch.nodes.add(record);
      round.batch.marks.add(mark);
      if (state.isLaidOut() && !life.isLogKeeper()) {
        String name = NodeIds.processName(life.node());
        facts.agenda.note(Event.Kind.NODE_JOINED, life.node(), name + " has joined");
      }
    } else {
      judgeDisk(view, record, form, round);
      holds.onRestarted(view.life(), round);
      if (view.health() == Health.DOWN) {
        fleet.startProbation(view);
      }
      if (!view.record().address().equals(form.address())) {
        // A new version carries a new address to the node's peers.
        for (int partition : view.entry().partitions()) {
          round.draft(partition).touched = true;
        }
      }
      SharedMachines.onRestarted(view.record(), form.machine(), fleet);
      // The reviews that this asks for may wait, and then serve all members that have restarted.
      fleet.update(view, record);
      fleet.witness(mark);
      massRestart.onReturn(view, round);
    }
  }

  /** Returns the number of the schema with which that node has started. */
  private int admitSchema(@Nullable NodeView view, byte[] schema, Round round) {
    noteIfUpgradeBegins(schema, round);
    byte[] former = view == null ? new byte[0] : knownSchemas(round).get(view.record().schema());
    int number = schemaNumber(schema, round);
    if (enabledSchema(round).length == 0) {
      round.batch.enabledSchema = schema;
    } else if (!Arrays.equals(enabledSchema(round), schema)) {
      round.afterCommit.add(this::reconsiderSchemaSoon);
    }
    enable(UpgradeRules.notingChange(withAllAdmitted(round), former, schema), round);
    return number;
  }

  /**
   * The copies that the node would delete, though they may be the last: their partitions are not
   * whole, or were rebuilt without a node that only the lost disks knew of.
   */
  private List<Integer> unknownCopies(NodeLink link, ReportMessage.Register form) {
    return state.numbersFor(form.held(), form.inStreams()).stream()
        .filter(each -> !state.config(each).nodes().contains(link.life().node()))
        .filter(each -> !facts.isWhole(state.config(each)))
        .toList();
  }

  private @Nullable KnownDisk lastOnDisk(@Nullable NodeView view, Member life) {
    return state
        .removed()
        .lastOnDisk(life, view == null ? null : new KnownDisk(view.record(), view.markPosition()));
  }

  /** A proof counts only if it is of the last boot that was registered (rule 2). */
  private List<Long> provenBoots(
      @Nullable NodeView view, @Nullable KnownDisk last, ReportMessage.Register form) {
    if (last == null || !form.provenBoots().contains(last.record().life().boot())) {
      return List.of();
    }
    List<Long> chain = new ArrayList<>(last.record().provenBoots());
    chain.add(last.record().life().boot());
    chain
        .subList(0, Math.max(0, chain.size() - RECENT_BOOTS))
        .removeIf(boot -> view == null || !isNamed(view, boot));
    return List.copyOf(chain);
  }

  private boolean isNamed(NodeView view, long boot) {
    for (int partition : view.entry().partitions()) {
      Member named = state.config(partition).member(view.node());
      if (named != null && named.boot() == boot) {
        return true;
      }
    }
    return false;
  }

  private void judgeDisk(NodeView view, NodeRecord now, ReportMessage.Register form, Round round) {
    Agenda agenda = facts.agenda;
    int node = view.node();
    KnownDisk last = lastOnDisk(view, now.life());
    boolean replaced = !view.life().sameDisk(now.life());
    if (replaced) {
      String which = last == null ? " restarted with another disk" : " has an earlier disk again";
      agenda.note(Event.Kind.DISK_REPLACED, node, view.name() + which);
      for (int partition : view.entry().partitions()) {
        boolean hasCopy = last != null && Collections.binarySearch(form.held(), partition) >= 0;
        holds.beforeLoss(partition, node, round).displace(now.life(), hasCopy);
      }
    }
    if (last == null) {
      return;
    } else if (form.behindProof()
        || BootHistory.isRolledBack(last.record(), last.markPosition(), now.earlierBoots())) {
      agenda.reached("manager: a registration shows a rolled-back disk");
      agenda.note(
          Event.Kind.DISK_ROLLED_BACK, node, view.name() + " restarted with less than it synced");
    } else if (form.lostUnknownPartitions()) {
      agenda.note(Event.Kind.DISK_DAMAGED, node, view.name() + " restarted with a damaged log");
    } else {
      if (replaced) {
        agenda.reached("manager: a replaced disk returns");
      }
      String how =
          now.provenBoots().isEmpty() ? " restarted, with no proof of its disk" : " restarted";
      agenda.note(Event.Kind.NODE_RESTARTED, node, view.name() + how);
      List<Integer> witnessed =
          form.showingTheirEnds().stream()
              .filter(each -> state.level() >= Levels.SECOND && state.hasConfig(each))
              .filter(each -> round.draft(each).isWitness(now.life()))
              .toList();
      onDamage(view, form.damaged(), round);
      witnessed.forEach(each -> round.draft(each).keepVoteOf(now.life()));

      return;
    }
    for (int partition : view.entry().partitions()) {
      holds.beforeLoss(partition, node, round).lose(node);
    }
  }

  void onDamage(NodeView view, List<Integer> partitions, Round round) {
    int lost = 0;
    for (int partition : partitions) {
      if (state.hasConfig(partition) && round.draft(partition).names(view.node())) {
        holds.beforeLoss(partition, view.node(), round).lose(view.node());
        lost += state.config(partition).partitionCount();
      }
    }
    if (lost > 0) {
      String reason = view.name() + " found its copies of " + lost + " partitions damaged";
      facts.agenda.note(Event.Kind.DISK_DAMAGED, view.node(), reason);
    }
  }

  /** Called when the nodes' schemas may have more in common than is enabled. */
  void reconsiderSchemaSoon() {
    schemaInDoubt = true;
    facts.agenda.wake();
  }

  /** Enables what every committed node can run. It must come before a batch's registrations. */
  void reconsiderSchema(Round round) {
    if (!schemaInDoubt) {
      return;
    }
    schemaInDoubt = false;
    List<byte[]> schemas = committedSchemas();
    if (schemas.stream().allMatch(schema -> Arrays.equals(schema, state.enabledSchema()))) {
      return;
    }
    // A leader of an earlier release may have kept no lineage.
    enable(withAllAdmitted(round), round);
    byte[] enabled = enabledSchema(round);
    if (enable(UpgradeRules.succeeding(Schemas.toEnable(schemas, enabled), enabled), round)) {
      facts.agenda.note(
          Event.Kind.SCHEMA_ENABLED,
          NodeIds.NONE,
          "every node can now run the service's new version");
    }
  }

  private List<byte[]> committedSchemas() {
    return state.entries().stream()
        .map(entry -> entry.record().schema())
        .distinct()
        .sorted()
        .map(state.schemas()::get)
        .toList();
  }

  /**
   * A term ends with its primary's process, so none so far has run code that is admitted later.
   * Code without a version has no lineage to note that in.
   */
  private void noteIfUpgradeBegins(byte[] arriving, Round round) {
    byte[] enabled = state.enabledSchema();
    if (enabled.length > 0
        && round.batch.enabledSchema.length == 0
        && Schema.decode(arriving).version() != Versions.UNNAMED
        && !UpgradeRules.isAllEnabled(arriving, enabled)
        && committedSchemas().stream().allMatch(each -> UpgradeRules.isAllEnabled(each, enabled))) {
      enable(UpgradeRules.beforeUpgrade(withAllAdmitted(round), state.version()), round);
    }
  }

  /** Takes over the lineage of a backup whose rows are about to be loaded. */
  void inherit(byte[] savedSchema, Round round) {
    enable(UpgradeRules.inheriting(enabledSchema(round), savedSchema), round);
  }

  /** Returns whether that is a change. */
  private boolean enable(byte[] schema, Round round) {
    boolean isNew = !Arrays.equals(schema, enabledSchema(round));
    if (isNew) {
      round.batch.enabledSchema = schema;
    }
    return isNew;
  }

  /** The enabled schema with its whole lineage, which earlier releases did not keep in it. */
  private byte[] withAllAdmitted(Round round) {
    return UpgradeRules.noting(enabledSchema(round), knownSchemas(round));
  }

  private byte[] enabledSchema(Round round) {
    return round.batch.enabledSchema.length > 0 ? round.batch.enabledSchema : state.enabledSchema();
  }

  /** All that a node has ever been admitted with. */
  private List<byte[]> knownSchemas(Round round) {
    List<byte[]> known = new ArrayList<>(state.schemas());
    known.addAll(round.batch.newSchemas);
    return known;
  }

  private int schemaNumber(byte[] schema, Round round) {
    List<byte[]> known = knownSchemas(round);
    for (int i = 0; i < known.size(); i++) {
      if (Arrays.equals(known.get(i), schema)) {
        return i;
      }
    }
    round.batch.newSchemas.add(schema);
    return known.size();
  }
}
