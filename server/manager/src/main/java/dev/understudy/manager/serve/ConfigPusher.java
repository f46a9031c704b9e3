package dev.understudy.manager.serve;

import dev.understudy.manager.decide.Planner;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.index.NodeMap;
import dev.understudy.manager.index.PartitionList;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.Change;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends each node the committed changes that concern it. */
public final class ConfigPusher implements Planner.Replies {
  private static final int NODES_PER_TURN = 100;
  private static final int CONFIGS_PER_MESSAGE = 20_000;
  private static final long MAX_BACKLOG_BYTES = 16 << 20;

  /** A new leader introduces itself at 2,000 nodes a second, which leaves it time to decide. */
  private static final int GREETINGS_PER_TICK = 20;

  private static final long GREETING_TICK_NANOS = 10_000_000L;

  /** A node that waits for its turn gets the changes of several batches in one frame. */
  private static final long BACKLOG_PAUSE_NANOS = 100_000_000L;

  private static final long SILENT_DELAY_NANOS = 300_000_000L;
  private static final long LAYOUT_LENIENCE_NANOS = 1_000_000_000L;

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final long cluster;
  private final long raftTerm;
  private final LongSupplier wallMillis;
  private final Supplier<Charter> charter;
  private final NodeMap<Outbox> outboxes = new NodeMap<>();
  private final Set<Integer> queue = new LinkedHashSet<>();
  private boolean drainDue;
  private boolean spreadingLayout;
  private @Nullable Change lastChange;

  private static final class Outbox {
    long sentVersion;
    boolean used;
    @Nullable PartitionList changed;
  }

  public ConfigPusher(
      ClusterState state,
      Agenda agenda,
      Fleet fleet,
      long cluster,
      long raftTerm,
      Supplier<Charter> charter,
      LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
    this.charter = charter;
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
    this.cluster = cluster;
    this.raftTerm = raftTerm;
    for (NodeEntry entry : state.entriesWithLogKeepers()) {
      outbox(entry.record().node()).sentVersion = entry.lastChange();
    }
  }

  /** Greets the links that were open before this leadership, a few at a time. */
  public void introduce(List<NodeLink> links) {
    introduce(links.stream().filter(link -> registered(link) == null).toList().iterator(), false);
    introduce(links.stream().filter(link -> registered(link) != null).toList().iterator(), true);
  }

  /** Nothing waits for the greeting of a registered node, and its answers would slow a failover. */
  private void introduce(Iterator<NodeLink> links, boolean mayWait) {
    int limit = mayWait && agenda.isRushed() ? 1 : GREETINGS_PER_TICK;
    for (int i = 0; i < limit && links.hasNext(); i++) {
      introduce(links.next());
    }
    if (links.hasNext()) {
      agenda.after(GREETING_TICK_NANOS, () -> introduce(links, mayWait));
    }
  }

  /** Greets a node, unless it has heard from this leader. */
  public void introduce(NodeLink link) {
    if (link.isOpen() && !outbox(link.life().node()).used) {
      greet(link);
    }
  }

  /** Invites a new life, or tells a registered one where it should be. */
  public void greet(NodeLink link) {
    NodeView view = registered(link);
    if (!link.hasPingedSince(state.doubts().lastLeap())) {
      link.send(new ReportMessage.Summons(raftTerm));
    } else if (view == null) {
      invite(link);
    } else if (fleet.link(view) == link) {
      if (isAhead(view, link)) {
        resync(view, 0, List.of());
      } else {
        flush(view);
      }
    }
  }

  private @Nullable NodeView registered(NodeLink link) {
    NodeView view = fleet.find(link.life().node());
    return view != null && view.life().equals(link.life()) ? view : null;
  }

  /** Notes whether the node holds versions that this leader never issued. */
  public boolean isAhead(NodeView view, NodeLink link) {
    if (!outbox(view.node()).used && link.pingedVersion() > view.ackedVersion()) {
      fleet.setAhead(view, true);
    }
    return fleet.isAhead(view);
  }

  @Override
  public void invite(NodeLink link) {
    NodeView view = fleet.find(link.life().node());
    if (view == null && state.find(link.life().node()) != null) {
      // Its removal is being committed, and it must not join again as a stranger.
      return;
    }
    long boot = view == null ? 0 : view.life().boot();
    link.send(new ReportMessage.Invite(raftTerm, cluster, boot));
  }

  @Override
  public void onRegistered(NodeLink link, List<Integer> held) {
    NodeView view = registered(link);
    if (view != null) {
      fleet.onRegistered(view);
      resync(view, 0, held);
    }
  }

  /** Sends everything after a version; with 0, everything. */
  public void resync(NodeView view, long version, List<Integer> held) {
    PartitionList partitions =
        Objects.requireNonNullElseGet(outbox(view.node()).changed, PartitionList::new);
    held.forEach(partitions::add);
    for (int partition : view.entry().partitions()) {
      partitions.add(partition);
    }
    send(view, version, configsAfter(version, partitions));
  }

  private List<Config> configsAfter(long version, @Nullable PartitionList partitions) {
    List<Config> configs = new ArrayList<>();
    int[] numbers = partitions == null ? new int[0] : partitions.toArray();
    if (!Arrays.stream(numbers).allMatch(state::hasConfig)) {
      numbers =
          state.numbersFor(Arrays.stream(numbers).boxed().toList(), null).stream()
              .mapToInt(Integer::intValue)
              .toArray();
    }
    for (int number : numbers) {
      if (state.config(number).version() > version) {
        configs.add(state.config(number));
      }
    }
    return configs;
  }

  /** Tells a node what has become of those numbers, if they have ended. */
  public void tellOfEnded(NodeView view, List<Integer> numbers) {
    numbers.stream()
        .filter(each -> !state.hasConfig(each))
        .forEach(each -> noteChange(view.node(), each));
  }

  /** Repairs a missed delta, unless one is on its way. */
  public void onReport(NodeView view, long syncedVersion) {
    if (syncedVersion < view.entry().lastChange() && !view.owesAnswer()) {
      enqueue(view.node());
    }
  }

  /** Sends every node its first configurations. */
  public void spreadLayout() {
    spreadingLayout = true;
    fleet.views().forEach(view -> enqueue(view.node()));
  }

  public void onConfig(Config config, @Nullable Config before) {
    if (!state.isLaidOut()) {
      return;
    }
    lastChange = Change.of(config, before, lastChange);
    // The primary goes first, since writes wait for it.
    if (config.primary().node() != NodeIds.NONE) {
      noteChange(config.primary().node(), config.partition());
    }
    for (int node : lastChange.nodes()) {
      noteChange(node, config.partition());
    }
  }

  private void noteChange(int node, int partition) {
    Outbox outbox = outbox(node);
    PartitionList changed = outbox.changed;
    if (changed == null) {
      changed = new PartitionList();
      outbox.changed = changed;
      enqueueByUrgency(node);
    }
    changed.add(partition);
  }

  /** No write waits for a node that has gone silent, and its share is a third of a failover's. */
  public void enqueueByUrgency(int node) {
    NodeView view = fleet.find(node);
    if (view != null && !view.health().isAlive() && view.owesAnswer()) {
      agenda.after(SILENT_DELAY_NANOS, () -> enqueue(node));
    } else {
      enqueue(node);
    }
  }

  /** Tells a node of its last change, which it would otherwise take for a missed delta. */
  public void enqueue(int node) {
    queue.add(node);
    agenda.setUnsentPushes(queue.size());
    if (drainDue) {
      return;
    }
    drainDue = true;
    if (agenda.isRushed() && !agenda.hasBacklog()) {
      agenda.atEndOfTurn(this::drain);
    } else {
      drainLater();
    }
  }

  /**
   * Sends the node what waits for it, so that it knows of that before any question that follows.
   */
  void hurry(NodeView view) {
    if (outbox(view.node()).changed != null) {
      flush(view);
    }
  }

  private void drainLater() {
    agenda.after(agenda.hasBacklog() ? BACKLOG_PAUSE_NANOS : 0, this::drain);
  }

  private void drain() {
    drainDue = false;
    if (spreadingLayout) {
      // Nodes learn of each other at different times, and complain in the meantime.
      fleet.beLenientFor(LAYOUT_LENIENCE_NANOS);
    }
    for (int i = 0; i < NODES_PER_TURN && !queue.isEmpty(); i++) {
      int node = queue.iterator().next();
      queue.remove(node);
      NodeView view = fleet.find(node);
      if (view != null) {
        flush(view);
      }
    }
    if (queue.isEmpty()) {
      agenda.setUnsentPushes(0);
      spreadingLayout = false;
    } else {
      agenda.setUnsentPushes(queue.size());
      drainDue = true;
      drainLater();
    }
  }

  private void flush(NodeView view) {
    Outbox outbox = outbox(view.node());
    if (spreadingLayout) {
      resync(view, outbox.sentVersion, List.of());
    } else {
      send(view, outbox.sentVersion, configsAfter(0, outbox.changed));
    }
  }

  /** What cannot be sent is dropped. The node sees the gap in the next delta, and asks. */
  private void send(NodeView view, long fromVersion, List<Config> configs) {
    if (state.isLayingOut()) {
      // Nothing is told until all can be, but a node that has asked is owed a sign of life.
      NodeLink asking = fleet.link(view);
      if (asking != null) {
        asking.send(new ReportMessage.Probe(raftTerm));
      }
      return;
    }
    Outbox outbox = outbox(view.node());
    outbox.sentVersion = view.entry().lastChange();
    outbox.changed = null;
    queue.remove(view.node());
    fleet.expectAnswer(view);
    NodeLink link = fleet.link(view);
    // A later version would take the place of the one with which it accuses.
    if (link == null
        || !link.hasPingedSince(state.doubts().lastLeap())
        || state.hasForgotten(link.knownVersion())
        || link.backlogBytes() > MAX_BACKLOG_BYTES) {
      return;
    }
    outbox.used = true;
    boolean withSchema = fromVersion < state.schemaVersion();
    if (withSchema && state.isLaidOut() && state.schemas().size() > 1) {
      // New code writes rows as soon as it runs, so rebuilt managers must learn that it did.
      link.keepTold(charter.get());
    }
    for (int from = 0; from < configs.size(); from += CONFIGS_PER_MESSAGE) {
      int to = Math.min(configs.size(), from + CONFIGS_PER_MESSAGE);
      link.send(new ReportMessage.Configs(configs.subList(from, to)));
    }
    link.send(
        new ReportMessage.Synced(
            raftTerm,
            fromVersion,
            outbox.sentVersion,
            state.doubts().lastLeap(),
            fromVersion == 0,
            state.plan().partitions(),
            state.addresses(configs),
            withSchema ? state.enabledSchema() : new byte[0],
            fromVersion == 0 ? view.record().provenBoots() : List.of(),
            state.level(),
            state.role(),
            state.plan().minCopies(),
            wallMillis.getAsLong()));
  }

  private Outbox outbox(int node) {
    Outbox known = outboxes.get(node);
    return known == null ? outboxes.add(node, new Outbox()) : known;
  }
}
