package dev.understudy.state;

import dev.understudy.env.Environment;
import dev.understudy.env.SlicedWalk;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.NamedService;
import dev.understudy.service.Service;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.HeapConverter;
import dev.understudy.state.engine.Host;
import dev.understudy.state.ids.Modes;
import dev.understudy.state.machine.Position;
import dev.understudy.state.mail.BlockedKeys;
import dev.understudy.state.memory.MemoryEngine;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.streams.StreamEngine;
import dev.understudy.state.work.ProcessDamage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Opens a node's applied state, and ties its engine to the log and to full copies. */
public final class NodeStates implements NodeState {
  final NodeLog log;
  final Engine engine;

  final Copies copies;
  final Function<Snapshots, Copies> fetcher;
  final SpaceGauge space;
  final Environment env;
  final boolean usesStore;
  final HeapConverter converter;
  final long ownVersion;
  private final int idWindowMillis;
  private final long mostIdBytes;
  private final AtomicLong idBytes = new AtomicLong();
  final Map<Integer, PartitionHandle> partitions = new HashMap<>();
  final Modes modes = new Modes();
  private final EngineEvents events = new EngineEvents(this);
  final BlockedKeys blockedKeys;
  final Switchboard switchboard;
  final HeldBackPartitions holdbacks = new HeldBackPartitions();

  /** Null with the memory store. */
  private final @Nullable RegroupedStates regrouped;

  final List<Listener> listeners = new ArrayList<>(1);

  /** Whether this version of a store service is the one that wrote the first release's logs. */
  final boolean mayRunLoggedCalls;

  /**
   * Finds the durable states and makes them agree with the log, without loading any.
   *
   * @param store null to keep rows in memory
   */
  public static void open(
      Environment env,
      Switchboard switchboard,
      NodeLog log,
      Service service,
      StateSettings settings,
      @Nullable DiskStore store,
      BiFunction<Host, Engine, HeapConverter> converters,
      Observer observer,
      Consumer<NodeState> ready) {

    NodeStates states =
        new NodeStates(env, switchboard, log, service, settings, store, converters, observer);
    Consumer<TreeMap<Integer, Position>> opened =
        found -> {
          Runnable goOn =
              () -> {
                states.reconcile(found);
                states.engine.purgeWithin(log.ageNanos());
                env.atEndOfTurn(() -> ready.accept(states));
              };
          if (store == null) {
            states.joinClusterOfStates(goOn);
          } else {
            StoreChoice.claimDisk(
                env,
                !found.isEmpty() && log.partitions().isEmpty(),
                () -> states.joinClusterOfStates(goOn));
          }
        };
    StoreChoice.confirm(env, store != null, () -> states.engine.open(opened));
  }

  private NodeStates(
      Environment env,
      Switchboard switchboard,
      NodeLog log,
      Service service,
      StateSettings settings,
      @Nullable DiskStore store,
      BiFunction<Host, Engine, HeapConverter> converters,
      Observer observer) {
    this.env = env;
    this.log = log;
    this.switchboard = switchboard;
    usesStore = service.usesStore();
    ownVersion = NamedService.versionOf(service);
    mayRunLoggedCalls = settings.wasLoggedBy(ownVersion);
    idWindowMillis = settings.idWindowMillis();
    mostIdBytes = settings.idBytes();
    Host host = new Host(env, service, settings, observer, events);
    engine =
        store == null ? new MemoryEngine(host) : new StreamEngine(new RunEngine(host, store), log);

    regrouped =
        engine instanceof StreamEngine streams
            ? new RegroupedStates(this, streams, partitions)
            : null;
    ReplicaSizes census =
        new ReplicaSizes(new SlicedWalk(env), partitions, settings.ballastBytes());
    space = new SpaceGauge(env, log, engine, () -> census.sizes(copies()));
    converter = converters.apply(host, engine);
    blockedKeys = new BlockedKeys(settings.calls().backlogBytes(), space::isShort);
    fetcher = into -> Copies.ofParts(env, switchboard, into, settings.copy());
    copies =
        new Copies(
            env,
            switchboard,
            new StateTransfers(this),
            settings.copy(),
            settings.ballastBytes(),
            observer);
  }

  @Override
  public SpaceGauge space() {
    return space;
  }

  /** A directory that has lost its log would otherwise take them into any cluster. */
  private void joinClusterOfStates(Runnable then) {
    if (log.cluster() == 0 && events.clusterOfStates != 0) {
      log.join(events.clusterOfStates, log.epoch(), then);
    } else {
      then.run();
    }
  }

  private void reconcile(TreeMap<Integer, Position> found) {
    TreeSet<Integer> all = new TreeSet<>(found.keySet());
    all.addAll(log.partitions());

    List<Config> streams = regrouped == null ? List.of() : regrouped.onOpened(found.keySet());
    found.forEach(
        (number, position) -> partitions.put(number, new PartitionHandle(this, number, position)));
    for (int partition : all) {
      PartitionHandle handle = partitions.get(partition);
      if (handle == null) {
        boolean isHeld = regrouped != null && !regrouped.remnantsOf(partition).isEmpty();
        handle = new PartitionHandle(this, partition, isHeld ? null : Position.EMPTY);
        partitions.put(partition, handle);
      }
      if (handle.hasAnyState()) {
        FoundStates.reconcile(handle, this);
      }
    }
    if (regrouped != null && (!streams.isEmpty() || regrouped.held().findAny().isPresent())) {
      regrouped.onReconciled(streams);
    }
    all.forEach(engine::tellKnownDamage);
  }

  @Override
  public List<Integer> partitions() {
    return partitions.entrySet().stream()
        .filter(entry -> entry.getValue().exists())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  @Override
  public PartitionHandle partition(int partition) {
    PartitionHandle handle = partitions.get(partition);
    if (handle == null) {
      boolean isContested = regrouped != null && regrouped.isContested(partition);
      handle = new PartitionHandle(this, partition, isContested ? null : Position.EMPTY);
      partitions.put(partition, handle);
    }
    return handle;
  }

  @Override
  public boolean takesStreams() {
    return engine instanceof StreamEngine;
  }

  @Override
  public void onStream(int stream, PartitionRanges ofStream) {
    streams();
    Objects.requireNonNull(regrouped).onOwner(stream, ofStream);
  }

  @Override
  public Regrouper regrouper() {
    return regrouped == null ? Regrouper.NONE : regrouped;
  }

  boolean isStream(int number) {
    return engine instanceof StreamEngine streams && streams.partitionsOf(number) != null;
  }

  /** Erases the remnants of that number's partitions. */
  void evictFor(int number) {
    if (regrouped != null) {
      regrouped.evictFor(number);
    }
  }

  @Override
  public boolean isInStream(int partition) {
    return engine instanceof StreamEngine streams && streams.numberOf(partition) != partition;
  }

  @Override
  public PartitionCalls.InStream inStream(int partition) {
    int stream = streams().numberOf(partition);
    if (stream == partition) {
      throw new IllegalStateException("partition " + partition + " is in no stream here");
    }
    return new StreamPartition(partition(stream), partition);
  }

  private StreamEngine streams() {
    if (engine instanceof StreamEngine streams) {
      return streams;
    }
    throw new IllegalStateException(
        "streams need the disk store, and this node has the memory store");
  }

  @Override
  public void remove(int partition) {
    PartitionRanges ofStream =
        engine instanceof StreamEngine streams ? streams.partitionsOf(partition) : null;
    if (ofStream != null) {
      ofStream.stream().forEach(holdbacks::remove);
    }
    holdbacks.remove(partition);
    copies.cancel(partition);
    PartitionHandle handle = partitions.remove(partition);
    if (handle != null) {
      handle.end();
    }
    evictFor(partition);
  }

  @Override
  public void onSchema(byte[] enabledSchema) {
    events.onSchema(enabledSchema);
  }

  @Override
  public BlockedKeys blockedKeys() {
    return blockedKeys;
  }

  @Override
  public HeldBackPartitions holdbacks() {
    return holdbacks;
  }

  @Override
  public void onRegistered(
      int partitions, LongSupplier wallMillis, LongUnaryOperator undisputedMillis) {
    events.onRegistered(partitions, wallMillis, undisputedMillis);
  }

  @Override
  public int idWindowMillis() {
    return idWindowMillis;
  }

  @Override
  public long mostIdBytes() {
    return mostIdBytes;
  }

  @Override
  public long idBytes() {
    return idBytes.get();
  }

  @Override
  public boolean hasTooManyIds() {
    return idBytes.get() > mostIdBytes;
  }

  @Override
  public long queueNanos() {
    return engine.queueNanos();
  }

  @Override
  public boolean isSaturated() {
    return engine.isSaturated();
  }

  @Override
  public boolean isFailing() {
    return engine.isFailing();
  }

  @Override
  public long stalledNanos() {
    return engine.stalledNanos();
  }

  @Override
  public @Nullable ProcessDamage processDamage() {
    return engine.processDamage();
  }

  @Override
  public void observeWriteLatency(long nanos) {
    copies.observeWriteLatency(nanos);
  }

  @Override
  public List<CopyProgress> copies() {
    return copies.progress();
  }

  @Override
  public List<Integer> restoring() {
    BitSet closed = modes.where(mode -> mode.isClosed);
    List<Integer> numbers = new ArrayList<>();
    for (int next = closed.nextSetBit(0); next >= 0; next = closed.nextSetBit(next)) {
      int number = engine instanceof StreamEngine streams ? streams.numberOf(next) : next;
      PartitionRanges all = number == next ? null : streams().partitionsOf(number);
      if (all == null) {
        numbers.add(next);
        closed.clear(next);
        continue;
      } else if (all.runs().stream()
          .allMatch(run -> closed.nextClearBit(run.first()) >= run.first() + run.count())) {
        numbers.add(number);
      } else {
        all.stream().filter(closed::get).forEach(numbers::add);
      }
      all.runs().forEach(run -> closed.clear(run.first(), run.first() + run.count()));
      closed.clear(next);
    }
    Collections.sort(numbers);
    return numbers;
  }

  @Override
  public Modes modes() {
    return modes;
  }

  @Override
  public void checkReads(boolean on) {
    events.checksReads = on;
  }

  @Override
  public void checkReadsBesideOtherCode() {
    events.checksReadsBesideOtherCode = true;
  }

  @Override
  public void onRole(Role next) {
    events.role = next;
  }

  @Override
  public Role role() {
    return events.role;
  }

  @Override
  public long modeChanges() {
    return modes.changes();
  }

  @Override
  public long copiesReceived() {
    return copies.copiesReceived();
  }

  @Override
  public long bytesReceived() {
    return copies.bytesReceived();
  }

  @Override
  public void listen(Listener listener) {
    listeners.add(listener);
  }

  /** Any thread may tell. */
  void onIdsChanged(long bytes) {
    idBytes.addAndGet(bytes);
  }

  void onReady(int partition) {
    listeners.forEach(listener -> listener.onReady(partition));
  }
}
