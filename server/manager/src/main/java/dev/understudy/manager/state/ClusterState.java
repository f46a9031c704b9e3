package dev.understudy.manager.state;

import dev.understudy.env.Address;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.index.NodeMap;
import dev.understudy.manager.placement.Placement;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.wire.Levels;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed state and its indexes. Followers keep all of it, so they can lead at once. */
public final class ClusterState {
  private static final int HISTORY_EVENTS = 5000;
  static final int INDEX_BITS = 40;

  private final Shortfalls shortfalls;
  private final RemovedNodes bygones = new RemovedNodes();
  private final Listener listener;
  final List<byte[]> schemas = new ArrayList<>();
  final TreeMap<Integer, NodeEntry> nodesInOrder = new TreeMap<>();
  private final TreeMap<Integer, NodeEntry> logKeepers = new TreeMap<>();
  private final NodeMap<NodeEntry> nodes = new NodeMap<>();
  final Map<Integer, PartitionNotes> notes = new TreeMap<>();

  private final List<Address> unseatedManagers = new ArrayList<>();
  private final List<Long> rebuildOrders = new ArrayList<>();
  private final Doubts doubts = new Doubts();
  private final ArrayDeque<Event> history = new ArrayDeque<>();

  /** By number. With streams, the places of the partitions stay empty. */
  private Config[] configs = {};

  private @Nullable ClusterPlan plan;
  private @Nullable Placement placement;
  private @Nullable FirstLayout layout;
  private @Nullable Change lastChange;
  private int placed;
  private byte[] enabledSchema = {};
  private long version;
  private long schemaVersion;
  private long reconfigurations;
  private int level = Levels.FIRST;
  private Role role = Role.UNKNOWN;

  /** Hears of changes as they are applied. */
  public interface Listener {
    Listener NONE =
        new Listener() {
          @Override
          public void onNode(NodeEntry entry, @Nullable NodeRecord before) {}

          @Override
          public void onConfig(Config config, @Nullable Config before) {}
        };

    /** The record before is null for a new node. */
    void onNode(NodeEntry entry, @Nullable NodeRecord before);

    /** The configuration before is null for the first, and in a snapshot. */
    void onConfig(Config config, @Nullable Config before);
  }

  public ClusterState(LongSupplier clock, Listener listener) {
    shortfalls = new Shortfalls(this, clock);
    this.listener = listener;
  }

  /** Applies a committed command. */
  public void apply(long raftTerm, long raftIndex, Outcomes batch) {
    if (batch.doubt != null && isLaidOut()) {
      List<Integer> witnesses = new ArrayList<>(nodesInOrder.keySet());
      // Any other log keeper may never run again.
      logKeepers.values().stream()
          .filter(entry -> entry.partitionCount() > 0)
          .forEach(entry -> witnesses.add(entry.record.node()));
      version = doubts.raise(batch.doubt, version, raftTerm, witnesses);
    }
    version =
        Math.max(raftTerm << INDEX_BITS | raftIndex, Math.max(version, batch.versionFloor) + 1);
    restore(batch);
  }

  /** Takes a chunk of a snapshot, whose configurations already have their versions. */
  public void restore(Outcomes batch) {
    if (batch.plan != null) {
      plan = batch.plan;
      configs = new Config[plan.firstNumber() + plan.configs()];
      shortfalls.setPartitions(configs.length);
    }
    level = Math.max(level, batch.level);
    schemas.addAll(batch.newSchemas);
    batch.nodes.forEach(this::putNode);
    if (batch.enabledSchema.length > 0) {
      enabledSchema = batch.enabledSchema;
      schemaVersion = version;
      nodesInOrder.values().forEach(entry -> entry.lastChange = version);
    }
    if (batch.role != null) {
      role = batch.role;
      nodesInOrder.values().forEach(entry -> entry.lastChange = version);
    }
    for (Mark mark : batch.marks) {
      NodeEntry entry = nodes.get(mark.member().node());
      if (entry != null && entry.record.life().equals(mark.member())) {
        entry.markPosition = Math.max(entry.markPosition, mark.position());
      }
    }
    if (batch.layout != null) {
      layOut(batch.layout);
    }
    if (!notes.isEmpty()) {
      batch.configs.forEach(config -> notes.remove(config.partition()));
    }
    batch.notes.forEach(note -> notes.put(note.partition(), note));
    batch.configs.forEach(config -> putConfig(stamped(config)));
    batch.removedNodes.forEach(this::removeNode);
    batch.replacedDisks.forEach(bygones::keep);
    unseatedManagers.addAll(batch.unseatedManagers);
    unseatedManagers.removeAll(batch.seatedManagers);
    rebuildOrders.addAll(batch.rebuildOrders);
    if (batch.savedDoubts != null) {
      doubts.restore(batch.savedDoubts);
    }
    batch.heard.forEach(doubts::onHeard);
    batch.endedUnheard.forEach(doubts::onEndedUnheard);
    if (batch.doubtsConfirmed) {
      doubts.confirm();
    }
    batch.events.forEach(this::record);
    if (batch.totals != null) {
      finishRestoring(batch.totals);
    }
  }

  Outcomes.Totals totals() {
    List<Long> lastChanges = entriesWithLogKeepers().stream().map(NodeEntry::lastChange).toList();
    return new Outcomes.Totals(version, schemaVersion, reconfigurations, placed, lastChanges);
  }

  private void finishRestoring(Outcomes.Totals totals) {
    version = totals.version();
    schemaVersion = totals.schemaVersion();
    reconfigurations = totals.reconfigurations();
    Iterator<Long> lastChanges = totals.lastChanges().iterator();
    entriesWithLogKeepers().forEach(entry -> entry.lastChange = lastChanges.next());
    placed = totals.placed();
    if (placed > 0) {
      buildPlacement();
    }
  }

  private void putNode(NodeRecord record) {
    NodeEntry entry = nodes.get(record.node());
    NodeRecord before = entry == null ? null : entry.record;
    if (entry == null) {
      entry = new NodeEntry(record);
      nodes.add(record.node(), entry);
      (record.life().isLogKeeper() ? logKeepers : nodesInOrder).put(record.node(), entry);
    }
    bygones.onRegistered(record.life());
    if (before != null && !before.life().sameDisk(record.life()) && !before.life().isLost()) {
      bygones.keep(new KnownDisk(before, entry.markPosition));
    }
    entry.record = record;
    if (before == null || !before.life().equals(record.life())) {
      entry.markPosition = 0;
    }
    entry.lastChange = version;
    if (placement != null && !record.life().isLogKeeper()) {
      placement.setNode(record.node(), record.rack(), record.use());
    }
    for (int partition : entry.partitions()) {
      shortfalls.classify(configs[partition]);
    }
    listener.onNode(entry, before);
  }

  /** See {@link Outcomes#unseatedManagers}. */
  public List<Address> unseatedManagers() {
    return List.copyOf(unseatedManagers);
  }

  /** See {@link Outcomes#rebuildOrders}. */
  public List<Long> rebuildOrders() {
    return List.copyOf(rebuildOrders);
  }

  public RemovedNodes bygones() {
    return bygones;
  }

  /** See {@link Shortfalls#unsettled}. */
  public int[] unsettled() {
    return shortfalls.unsettled();
  }

  public boolean isSettled(int partition) {
    return shortfalls.isSettled(partition);
  }

  /** Whether its members are up and no change is under way, though it may be short of one. */
  public boolean isAtRest(int partition) {
    return shortfalls.isAtRest(config(partition));
  }

  public int underReplicated() {
    return shortfalls.underReplicated();
  }

  /** See {@link Shortfalls#shortSinceNanos}. */
  public long shortSinceNanos(int partition) {
    return shortfalls.shortSinceNanos(partition);
  }

  public Doubts doubts() {
    return doubts;
  }

  /** Whether a node that knows of that version shows these managers to run on old images. */
  public boolean hasForgotten(long knownVersion) {
    return doubts.isForgotten(knownVersion, version);
  }

  private void removeNode(int node) {
    NodeEntry entry = entry(node);
    if (entry.partitionCount() > 0) {
      throw new IllegalStateException("node " + node + " was removed while partitions name it");
    }
    nodes.remove(node);
    nodesInOrder.remove(node);
    bygones.onRemoved(entry.record);
    doubts.onHeard(node);
    if (placement != null) {
      placement.setNode(node, entry.record.rack(), Placement.Use.DOWN);
    }
  }

  /**
   * The next step of the first placement. Steps are short, so that none costs a leader its office.
   * No node may register between the first and the last.
   */
  public Outcomes.LayoutStep nextLayoutStep() {
    return layout().stepFrom(placed);
  }

  private FirstLayout layout() {
    if (layout == null) {
      layout = new FirstLayout(this);
    }
    return layout;
  }

  private void layOut(Outcomes.LayoutStep step) {
    if (!step.equals(nextLayoutStep())) {
      throw new IllegalStateException("the log was written by a build with another placement");
    }
    if (placement == null) {
      buildPlacement();
    }
    for (int i = placed; i < placed + step.partitions(); i++) {
      putConfig(layout().config(plan().firstNumber() + i, version));
    }
    placed += step.partitions();
    if (isLaidOut()) {
      layout = null;
    }
  }

  private void buildPlacement() {
    placement =
        new Placement(
            plan().firstNumber(), plan().configs(), plan().replicas(), plan().copysetsPerNode());
    for (NodeEntry entry : nodesInOrder.values()) {
      placement.setNode(entry.record.node(), entry.record.rack(), entry.record.use());
    }
    placedConfigs().forEach(config -> place(config, notes(config.partition())));
  }

  /** A copy, in order of number. */
  public List<Config> placedConfigs() {
    int first = plan == null ? 0 : plan.firstNumber();
    return Arrays.asList(Arrays.copyOfRange(configs, first, first + placed));
  }

  /** How many partitions a configuration governs. */
  public static int partitionsIn(Config config) {
    return config.stream() == null ? 1 : config.partitions().size();
  }

  private Config stamped(Config draft) {
    if (draft.version() != Outcomes.THIS_VERSION) {
      return draft;
    }
    reconfigurations++;
    return new Config(
        draft.partition(),
        version,
        draft.term() == Outcomes.THIS_VERSION ? version : draft.term(),
        draft.primary(),
        draft.members(),
        draft.learners(),
        draft.formers(),
        draft.filling(),
        draft.dismissed(),
        draft.evidence(),
        draft.released(),
        draft.successor(),
        draft.solo(),
        draft.forcedAt() == Outcomes.THIS_VERSION ? version : draft.forcedAt(),
        draft.stream());
  }

  private void putConfig(Config config) {
    int partition = config.partition();
    Config before = configs[partition];
    configs[partition] = config;
    Change change = Change.of(config, before, lastChange);
    lastChange = change;
    for (int i = 0; i < change.nodes().length; i++) {
      NodeEntry entry = entry(change.nodes()[i]);
      entry.lastChange = version;
      entry.changes++;
      entry.heldPartitions += change.named[i] * partitionsIn(config);
      entry.lesserRoles += change.lesser[i];
      if (change.named[i] > 0) {
        entry.add(partition);
      } else if (change.named[i] < 0) {
        entry.remove(partition);
      }
    }
    if (before != null && before.primary().node() != NodeIds.NONE) {
      entry(before.primary().node()).primaries--;
      entry(before.primary().node()).ledPartitions -= partitionsIn(before);
    }
    if (config.primary().node() != NodeIds.NONE) {
      NodeEntry primary = entry(config.primary().node());
      primary.primaries++;
      primary.ledPartitions += partitionsIn(config);
      primary.lastAppointment = Math.max(primary.lastAppointment, config.term());
    }
    shortfalls.classify(config);
    if (placement != null) {
      place(config, notes(partition));
    }
    listener.onConfig(config, before);
  }

  private static boolean contains(int[] nodes, int node) {
    for (int each : nodes) {
      if (each == node) {
        return true;
      }
    }
    return false;
  }

  /** Tells the placement of a configuration, which on the leader may not be committed yet. */
  public void place(Config config, PartitionNotes note) {
    int[] holders = config.holderIds();
    if (contains(holders, note.outgoing()) || !logKeepers.isEmpty()) {
      holders =
          Arrays.stream(holders)
              .filter(node -> node != note.outgoing() && !NodeIds.isLogKeeper(node))
              .toArray();
    }
    int primary = config.successor() == NodeIds.NONE ? config.primary().node() : config.successor();
    placement()
        .setPartition(
            config.partition(), contains(holders, primary) ? primary : NodeIds.NONE, holders);
  }

  private void record(Event event) {
    long number = event.number() != 0 || history.isEmpty() ? 0 : history.getLast().number();
    history.add(
        new Event(
            Math.max(event.number(), number + 1),
            event.wallMillis(),
            event.kind(),
            event.subject(),
            event.other(),
            event.reason()));
    if (history.size() > HISTORY_EVENTS) {
      history.removeFirst();
    }
  }

  public boolean hasPlan() {
    return plan != null;
  }

  public ClusterPlan plan() {
    return Objects.requireNonNull(plan);
  }

  /** Whether every partition has a configuration. It is false halfway through a snapshot. */
  public boolean isLaidOut() {
    return placed > 0 && placed == plan().configs();
  }

  public boolean isLayingOut() {
    return placed > 0 && placed < plan().configs();
  }

  /** Whether that is the number of a stream, or of a partition that is in none. */
  public boolean hasConfig(int number) {
    return isLaidOut() && number >= plan().firstNumber() && number < configs.length;
  }

  public boolean hasPartition(int partition) {
    return isLaidOut() && partition >= 0 && partition < plan().partitions();
  }

  /** Names the number for an operator, who knows only of partitions. */
  public String nameOf(int number) {
    return hasConfig(number) ? nameOf(configs[number]) : "partition " + number;
  }

  public static String nameOf(Config config) {
    return config.stream() == null
        ? "partition " + config.partition()
        : "stream %d (partitions %s)".formatted(config.partition(), config.partitions());
  }

  /** The partition's own configuration, or its stream's. It also takes a stream's number. */
  public Config configOf(int partition) {
    return configs[plan().numberOf(partition)];
  }

  public Placement placement() {
    return Objects.requireNonNull(placement);
  }

  public Config config(int number) {
    return configs[number];
  }

  public boolean hasNotes(int partition) {
    return !notes.isEmpty() && notes.containsKey(partition);
  }

  public PartitionNotes notes(int partition) {
    PartitionNotes note = notes.isEmpty() ? null : notes.get(partition);
    return note == null ? PartitionNotes.none(partition) : note;
  }

  public @Nullable NodeEntry find(int node) {
    return nodes.get(node);
  }

  public boolean isDown(int node) {
    NodeEntry entry = find(node);
    return entry != null && entry.record().health() == Health.DOWN;
  }

  public NodeEntry entry(int node) {
    return Objects.requireNonNull(nodes.get(node));
  }

  /** The nodes, in order of id. A log keeper is found only by its id. */
  public Collection<NodeEntry> entries() {
    return nodesInOrder.values();
  }

  public List<NodeEntry> entriesWithLogKeepers() {
    return Stream.concat(entries().stream(), logKeepers.values().stream()).toList();
  }

  /** The addresses of all nodes that these configurations name. */
  public List<NodeAddress> addresses(List<Config> named) {
    Set<Integer> distinct = new TreeSet<>();
    for (int i = 0; i < named.size(); i++) {
      if (i == 0 || !named.get(i).hasNodesOf(named.get(i - 1))) {
        distinct.addAll(named.get(i).nodes());
      }
    }
    List<NodeAddress> addresses = new ArrayList<>(distinct.size());
    for (int node : distinct) {
      addresses.add(new NodeAddress(node, entry(node).record.address()));
    }
    return addresses;
  }

  public List<byte[]> schemas() {
    return Collections.unmodifiableList(schemas);
  }

  /** What every node can run; empty until a node has registered. */
  public byte[] enabledSchema() {
    return enabledSchema;
  }

  /** The enabled feature level. */
  public int level() {
    return level;
  }

  public Role role() {
    return role;
  }

  /** That of the latest batch. */
  public long version() {
    return version;
  }

  public long schemaVersion() {
    return schemaVersion;
  }

  public Charter charter() {
    List<Integer> ids = entries().stream().map(entry -> entry.record().node()).toList();
    return new Charter(
        plan().encode(),
        Charter.runsOf(ids),
        enabledSchema(),
        schemaVersion(),
        level() < Levels.SECOND ? List.of() : bygones.removals());
  }

  public long reconfigurations() {
    return reconfigurations;
  }

  /** Oldest first. */
  public List<Event> history() {
    return List.copyOf(history);
  }
}
