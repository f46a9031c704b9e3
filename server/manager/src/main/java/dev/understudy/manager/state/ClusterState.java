package dev.understudy.manager.state;

import dev.understudy.env.Address;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.index.NodeMap;
import dev.understudy.manager.placement.Placement;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.wire.Levels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed state and its indexes. Followers keep all of it, so they can lead at once. */
public final class ClusterState {

  private static final int LEAST_SKIP = 2048;
  static final int INDEX_BITS = 40;

  private final Shortfalls shortfalls;
  private final RemovedNodes removed = new RemovedNodes();
  private final Listener listener;
  final List<byte[]> schemas = new ArrayList<>();
  final TreeMap<Integer, NodeEntry> nodesInOrder = new TreeMap<>();
  private final TreeMap<Integer, NodeEntry> logKeepers = new TreeMap<>();
  private final NodeMap<NodeEntry> nodes = new NodeMap<>();
  final Map<Integer, PartitionNotes> notes = new TreeMap<>();

  private final List<Address> unseatedManagers = new ArrayList<>();
  private final List<Long> rebuildOrders = new ArrayList<>();
  private final Doubts doubts = new Doubts();
  private final EventHistory history = new EventHistory();

  /** By number. The places of partitions in streams, and of streams that have ended, are empty. */
  private Config[] configs = {};

  /** By partition, the number of its stream, or 0. It is empty until there is a stream. */
  private int[] streamOf = {};

  /** The partitions of the streams that this manager has seen end, for nodes that ask late. */
  private final Map<Integer, PartitionRanges> ended = new HashMap<>();

  /** No stream has had this number or a higher one. It is 0 while there are only the plan's. */
  private int nextStream;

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
  private long backupMillis;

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
      nextStream = nextStream == 0 ? 0 : pastForgotten(nextStream, version);
    }
    version =
        Math.max(raftTerm << INDEX_BITS | raftIndex, Math.max(version, batch.versionFloor) + 1);
    restore(batch);
  }

  /** Skips the numbers that may have been given out and forgotten, by another step each time. */
  static int pastForgotten(int number, long version) {
    return number + LEAST_SKIP + (int) (version % (4 * LEAST_SKIP));
  }

  /** Takes a chunk of a snapshot, whose configurations already have their versions. */
  public void restore(Outcomes batch) {
    if (batch.plan != null) {
      plan = batch.plan;
      configs = new Config[plan.firstNumber() + plan.configs()];
      shortfalls.setPartitions(configs.length);
    }
    nextStream = Math.max(nextStream, batch.nextStream);
    level = Math.max(level, batch.level);
    backupMillis = batch.backupMillis == 0 ? backupMillis : batch.backupMillis;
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
    batch.replacedDisks.forEach(removed::keep);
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
    batch.events.forEach(history::add);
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
    removed.onRegistered(record.life());
    if (before != null && !before.life().sameDisk(record.life()) && !before.life().isLost()) {
      removed.keep(new KnownDisk(before, entry.markPosition));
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

  public RemovedNodes removed() {
    return removed;
  }

  /** See {@link Shortfalls#unsettled}. */
  public int[] unsettled() {
    return shortfalls.unsettled();
  }

  public boolean isSettled(int partition) {
    return shortfalls.isSettled(partition);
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
    removed.onRemoved(entry.record);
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
    placement = new Placement(configs.length, plan().replicas(), plan().copysetsPerNode());
    for (NodeEntry entry : nodesInOrder.values()) {
      placement.setNode(entry.record.node(), entry.record.rack(), entry.record.use());
    }
    placedConfigs().forEach(config -> place(config, notes(config.partition())));
  }

  /** A copy, in order of number. */
  public List<Config> placedConfigs() {
    return Arrays.stream(configs).filter(Objects::nonNull).toList();
  }

  private Config stamped(Config draft) {
    if (draft.version() != Outcomes.THIS_VERSION) {
      return draft;
    }
    reconfigurations++;
    Config.OfStream stream = draft.stream();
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
        stream != null && stream.born() == Outcomes.THIS_VERSION
            ? new Config.OfStream(stream.partitions(), version, stream.origin())
            : stream);
  }

  /** A new stream ends whatever had any of its partitions. Its siblings bring the others. */
  private void begin(Config config) {
    int number = config.partition();
    if (number >= configs.length) {
      configs = Arrays.copyOf(configs, number + (number - plan().partitions()) / 2 + 64);
      shortfalls.setPartitions(configs.length);
    }
    if (streamOf.length == 0) {
      streamOf = new int[plan().partitions()];
    }
    if (number >= nextStream()) {
      nextStream = number + 1;
    }
    for (int partition : config.partitions().stream().toArray()) {
      Config parent = configs[numberOf(partition)];
      if (parent != null) {
        end(parent);
      }
      streamOf[partition] = number;
    }
  }

  private void end(Config last) {
    int number = last.partition();
    configs[number] = null;
    notes.remove(number);
    if (last.stream() != null) {
      ended.put(number, last.partitions());
    }
    for (int node : last.nodeIds()) {
      NodeEntry entry = entry(node);
      entry.remove(number);
      entry.heldPartitions -= last.partitionCount();
      entry.lesserRoles -= last.isComplete(node) ? 0 : 1;
    }
    countPrimary(last, -1);
    shortfalls.forget(last);
    if (placement != null) {
      placement.remove(number);
    }
  }

  private void countPrimary(Config config, int sign) {
    if (config.primary().node() != NodeIds.NONE) {
      NodeEntry primary = entry(config.primary().node());
      primary.primaries += sign;
      primary.ledPartitions += sign * config.partitionCount();
      primary.lastAppointment = Math.max(primary.lastAppointment, config.term());
    }
  }

  private void putConfig(Config config) {
    int partition = config.partition();
    if (config.stream() != null && (partition >= configs.length || configs[partition] == null)) {
      begin(config);
    }
    Config before = configs[partition];
    configs[partition] = config;
    Change change = Change.of(config, before, lastChange);
    lastChange = change;
    for (int i = 0; i < change.nodes().length; i++) {
      NodeEntry entry = entry(change.nodes()[i]);
      entry.lastChange = version;
      entry.changes++;
      entry.heldPartitions += change.named[i] * config.partitionCount();
      entry.lesserRoles += change.lesser[i];
      if (change.named[i] > 0) {
        entry.add(partition);
      } else if (change.named[i] < 0) {
        entry.remove(partition);
      }
    }
    if (before != null) {
      countPrimary(before, -1);
    }
    countPrimary(config, 1);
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
    if (config.stream() != null) {
      // The first streams differ by a partition at most, and were laid out as equals.
      boolean isFirst = config.partition() < plan().firstNumber() + plan().streams();
      int weight = isFirst ? plan().partitions() / plan().streams() : config.partitionCount();
      placement().setWeight(config.partition(), weight);
    }
    placement()
        .setPartition(
            config.partition(), contains(holders, primary) ? primary : NodeIds.NONE, holders);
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

  /**
   * Whether that is the number of a stream that has not ended, or of a partition that is in none.
   */
  public boolean hasConfig(int number) {
    return isLaidOut() && number >= 0 && number < configs.length && configs[number] != null;
  }

  /** That of the configuration which governs the partition. Any other number is left as it is. */
  public int numberOf(int partition) {
    return partition >= 0 && partition < streamOf.length && streamOf[partition] != 0
        ? streamOf[partition]
        : partition;
  }

  /**
   * The numbers that now govern what a node holds, ascending.
   *
   * @param held numbers, which may have ended
   * @param partitions those of its streams, if it has named them
   */
  public List<Integer> numbersFor(Collection<Integer> held, @Nullable PartitionRanges partitions) {
    IntStream inStreams =
        Stream.concat(held.stream().map(ended::get), Stream.ofNullable(partitions))
            .filter(Objects::nonNull)
            .flatMapToInt(PartitionRanges::stream);
    return IntStream.concat(held.stream().mapToInt(Integer::intValue), inStreams)
        .map(this::numberOf)
        .filter(this::hasConfig)
        .distinct()
        .sorted()
        .boxed()
        .toList();
  }

  /** The lowest number that a new stream may get. */
  public int nextStream() {
    return Math.max(nextStream, plan().partitions() + plan().streams());
  }

  /** The same, or 0 if no regrouping has taken one, so that earlier releases can read the state. */
  public int nextStreamIfAny() {
    return nextStream;
  }

  /** Whether any partition is in a stream. */
  public boolean hasStreams() {
    return streamOf.length > 0;
  }

  public boolean hasPartition(int partition) {
    return isLaidOut() && partition >= 0 && partition < plan().partitions();
  }

  /** As {@link Config#name}. */
  public String nameOf(int number) {
    return hasConfig(number) ? configs[number].name() : "partition " + number;
  }

  /** The partition's own configuration, or its stream's. It also takes a stream's number. */
  public Config configOf(int partition) {
    return configs[numberOf(partition)];
  }

  /** What has become of that configuration. If it has ended, that of its first partition. */
  public Config latest(Config earlier) {
    return hasConfig(earlier.partition())
        ? config(earlier.partition())
        : configOf(earlier.partitions().first());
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

  /** The backup that ended last has every write from before this time. It is 0 if there is none. */
  public long backupMillis() {
    return backupMillis;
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
        level() < Levels.SECOND ? List.of() : removed.removals());
  }

  public long reconfigurations() {
    return reconfigurations;
  }

  /** Oldest first. */
  public List<Event> history() {
    return history.oldestFirst();
  }
}
