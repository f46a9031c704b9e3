package dev.understudy.state.streams;

import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Section;
import dev.understudy.state.Donors;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.Stop;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.StateEvents;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.ShardedState;
import dev.understudy.state.runs.file.Ancestor;
import dev.understudy.state.runs.file.StoredStream;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The states of a stream's partitions, as the one state that its replica sees. It hands each
 * section to its partition, and knows how far all of them are stored.
 */
public final class StreamState implements ShardedState {
  /** A stream that is still being gathered will have been merged again by then. */
  private static final long STORE_INHERITED_NANOS = 5_000_000_000L;

  public final PartitionStates partitions;
  final RunEngine engine;
  final int number;
  final BehindPartitions behind;
  private final NodeLog logs;
  private final StateEvents owner;
  private final Runnable onReady = this::onReady;

  /** The partitions of which some rows cannot be read. They go on applying. */
  private final Set<Integer> flawed = new TreeSet<>();

  private Position applied;

  /** The last entry of which any partition may have a section. A replay has yet to get there. */
  private Position reached;

  /** What the store's next list will say. */
  private StoredStream listed;

  private Position durable;
  private @Nullable Checkpoint checkpoint;
  private boolean owesCheckpoint;
  private @Nullable PartitionRepair repair;
  private @Nullable Stop toldStop;
  private boolean closed;

  /** Their logs must stay, until a durable list says that the partitions have stored them. */
  private List<Ancestor> ancestors;

  /** Null once the partitions have been given what they lacked of the ancestors' entries. */
  private @Nullable AncestorReplay inheritance;

  private boolean hasBegunInheriting;

  /** Whether other streams have taken some of its partitions, and count on its log as it is. */
  private boolean isRemainder;

  StreamState(RunEngine engine, NodeLog logs, StoredStream stored) {
    this(engine, logs, stored, Map.of(), stored.ancestors());
  }

  /**
   * Takes partitions over as they are, with their memtables and their troubles.
   *
   * @param unapplied the entries of its ancestors that they may not have been given yet
   */
  StreamState(
      RunEngine engine,
      NodeLog logs,
      StoredStream stored,
      Map<Integer, Long> appliedTerms,
      List<Ancestor> unapplied) {
    this.engine = engine;
    this.logs = logs;
    owner = engine.host.events();
    number = stored.number();
    listed = stored;
    applied = stored.low();
    durable = stored.low();
    reached = stored.high();
    partitions =
        new PartitionStates(engine, stored.partitions(), new PartitionEvents(), appliedTerms);
    behind = new BehindPartitions(this);
    ancestors = stored.ancestors();
    inheritance =
        ancestors.isEmpty()
            ? null
            : new AncestorReplay(this, unapplied, this::inherit, this::onInherited);
    appliedTerms.keySet().stream().sorted().map(partitions::get).forEach(this::takeTroubleOver);
    // Those have come with bad places, from the store's list or in a copy.
    partitions
        .used()
        .filter(state -> !state.isClosed() && state.flaw() != null)
        .forEach(state -> flawed.add(state.partition));
  }

  private void takeTroubleOver(RunState state) {
    if (state.isClosed()) {
      behind.addDamaged(state.partition, "its state was damaged before it joined this stream");
    } else if (state.isPaused()) {
      behind.add(state.partition);
    }
    if (!state.isClosed() && state.stop() != null) {
      flawed.add(state.partition);
    }
    if (flawed.contains(state.partition) || behind.contains(state.partition)) {
      reviewHealth();
    }
  }

  private void inherit(Section section) {
    if (!behind.contains(section.partition())) {
      give(section);
    }
  }

  private void onInherited() {
    inheritance = null;
    engine.host.env().schedule(0, onReady);
    engine.host.env().schedule(STORE_INHERITED_NANOS, this::storeInherited);
  }

  private void storeInherited() {
    if (!closed) {
      checkpoint();
    }
  }

  /**
   * It begins at the first question, since nothing may be applied before the node has registered.
   */
  boolean isInheriting() {
    if (inheritance != null && !hasBegunInheriting) {
      hasBegunInheriting = true;
      inheritance.step();
    }
    return inheritance != null;
  }

  /**
   * The first entry that a partition lacks if it falls behind now. The base stands for the
   * ancestors.
   */
  long nextEntry() {
    return applied.index() + (inheritance == null ? 1 : 0);
  }

  List<Ancestor> ancestors() {
    return ancestors;
  }

  /**
   * What a stream that takes its partitions over must store, of this log through that entry. A
   * checkpoint counts only once its list is durable, since a crash brings back the one before.
   */
  List<Ancestor> lineage(Position through) {
    Ancestor own = new Ancestor(number, false, durable.index() + 1, through);
    return Stream.concat(ancestors.stream(), Stream.of(own)).toList();
  }

  /** Those of them that some partition may not have been given yet. */
  List<Ancestor> unapplied(Position through) {
    return isLevel()
        ? List.of(new Ancestor(number, false, applied.index() + 1, through))
        : lineage(through);
  }

  private boolean isLevel() {
    return inheritance == null && behind.isEmpty();
  }

  /**
   * Lets go of its partitions, whose states stay open.
   *
   * @return the state of those that no other stream is taking, or null if there are none
   */
  @Nullable StreamState without(PartitionRanges taken) {
    closed = true;
    PartitionRanges left = partitions.numbers.filter(each -> !taken.contains(each));
    if (left == null) {
      engine.catalog.unlistStream(number);
      return null;
    }
    StoredStream row = new StoredStream(number, left, durable, reached, ancestors);
    StreamState remainder =
        new StreamState(
            engine,
            logs,
            row,
            partitions.appliedTerms(left),
            isLevel() ? List.of() : row.ancestors());
    remainder.isRemainder = true;
    remainder.inheritance = isLevel() ? null : remainder.inheritance;
    remainder.applied = isLevel() ? applied : row.low();
    engine.catalog.list(row, () -> {});
    return remainder;
  }

  PartitionLog logOf(int ancestor) {
    return logs.partition(ancestor);
  }

  /** Those of which it has no sound state, and will have none without a copy. */
  public List<Integer> lostPartitions() {
    return troubled()
        .filter(partition -> Stream.ofNullable(stopOf(partition)).anyMatch(Stop::lasts))
        .distinct()
        .toList();
  }

  PartitionLog log() {
    return logs.partition(number);
  }

  @Override
  public RunEngine engine() {
    return engine;
  }

  @Override
  public List<Shard> shards() {
    return partitions.shards();
  }

  @Override
  public List<RunState> partitionStates() {
    return partitions.used().toList();
  }

  @Override
  public long appliedIndex() {
    return applied.index();
  }

  /** Null unless some partitions may be ahead of {@link #appliedIndex}. */
  @Nullable Position ahead() {
    return reached.index() > applied.index() ? reached : null;
  }

  /** Whatever partitions have beyond the applied entry is from now on part of the state there. */
  void acceptAhead() {
    reached = applied;
    list(listed.low(), () -> {});
  }

  /** Whether a partition lacks sections that the stream has applied. It then takes no calls. */
  public boolean lags(int partition) {
    return isInheriting() || behind.contains(partition);
  }

  @Override
  public boolean isBusy() {
    return isInheriting() || engine.isBusy(onReady);
  }

  @Override
  public boolean isBehind() {
    return engine.isBehind(onReady);
  }

  @Override
  public void apply(Entries run) {
    for (Entry entry : run.decode()) {
      apply(entry, null);
    }
  }

  @Override
  public void apply(Entry entry, @Nullable Answer answer) {
    Position position = new Position(entry.index(), entry.term());
    if (position.index() >= reached.index()) {
      reached = position;
    }
    partitions.expect(entry.sections());
    for (Section section : entry.sections()) {
      if (!partitions.numbers.contains(section.partition())) {
        throw new IllegalStateException(
            "stream %d has logged a section of partition %d"
                .formatted(number, section.partition()));
      } else if (!behind.passesOver(section)) {
        give(section);
      }
    }
    applied = position;
  }

  /** A section that does not fit shows that the partition's state is of another history. */
  void give(Section section) {
    if (!partitions.apply(section)) {
      RunState state = partitions.get(section.partition());
      state.onDamaged(
          "its entry %d of term %d does not go on from the state, which is at entry %d"
              .formatted(section.run().firstIndex(), section.run().term(), state.appliedIndex()));
    }
  }

  @Override
  public void read(byte[] command, Answer answer) {
    throw new IllegalStateException("a call names stream " + number + ", and not a partition");
  }

  @Override
  public @Nullable Stop stop() {
    if (inheritance != null && inheritance.stop != null) {
      return inheritance.stop;
    }
    Stop worst =
        flawed.isEmpty() && behind.isEmpty() ? null : worstOf(troubled().map(this::stopOf));
    return worst == null
        ? null
        : new Stop(
            worst.reason(),
            worst.extent(),
            worst.hasFailedARead(),
            (int) troubled().distinct().map(this::stopOf).filter(Stop::isWhole).count());
  }

  private Stream<Integer> troubled() {
    return Stream.concat(flawed.stream(), behind.partitions().stream());
  }

  /** As {@link #stop}, for one partition. */
  public @Nullable Stop stopOf(int partition) {
    RunState state = partitions.get(partition);
    Stop stop =
        worstOf(Stream.of(state.isClosed() ? null : state.stop(), behind.stopOf(partition)));
    return stop == null
        ? null
        : new Stop(
            "in the stream's partition " + partition + ", " + stop.reason(),
            stop.extent(),
            stop.hasFailedARead());
  }

  private static @Nullable Stop worstOf(Stream<@Nullable Stop> stops) {
    return stops
        .filter(Objects::nonNull)
        .max(Comparator.comparing(Stop::isWhole).thenComparing(Stop::extent))
        .orElse(null);
  }

  /** The node hears in a later turn, since it may be in the middle of applying. */
  void reviewHealth() {
    engine.host.env().schedule(0, this::tellHealth);
  }

  private void tellHealth() {
    Stop stop = stop();
    if (!closed && !Objects.equals(stop, toldStop)) {
      toldStop = stop;
      owner.onHealth(number, stop);
    }
  }

  void onCaughtUp() {
    reviewHealth();
    payCheckpoint();
    onReady();
  }

  @Override
  public boolean onResumed() {
    boolean hasResumed = false;
    for (int partition : List.copyOf(behind.partitions())) {
      hasResumed |= partitions.get(partition).onResumed();
    }
    return hasResumed;
  }

  @Override
  public void awaitPeer() {
    flawed.forEach(partition -> partitions.get(partition).awaitPeer());
  }

  /** The log must keep whatever a partition that is behind, or is being copied, will need. */
  @Override
  public void checkpoint() {
    if (isRemainder || (applied.equals(durable) && ancestors.isEmpty())) {
      owner.onDurable(number, durable, 0);
    } else if (checkpoint != null) {
      owesCheckpoint |= !applied.equals(checkpoint.position);
    } else if (!isLevel() || repair != null) {
      owesCheckpoint = true;
      owner.onDurable(number, durable, 0);
    } else {
      checkpoint = new Checkpoint();
      checkpoint.start();
    }
  }

  private void payCheckpoint() {
    if (owesCheckpoint) {
      owesCheckpoint = false;
      checkpoint();
    }
  }

  private void list(Position low, Runnable whenDurable) {
    list(low, listed.ancestors(), whenDurable);
  }

  private void list(Position low, List<Ancestor> unstored, Runnable whenDurable) {
    listed = new StoredStream(number, partitions.numbers, low, reached, unstored);
    engine.catalog.list(listed, whenDurable);
  }

  @Override
  public void export(Consumer<Snapshots.@Nullable Export> then) {
    export(partitions.numbers, then);
  }

  @Override
  public void exportAsItIs(Snapshots.Forgone forgone, Consumer<Snapshots.@Nullable Export> then) {
    if (isInheriting() || !behind.isEmpty()) {
      then.accept(null);
    } else {
      freeze(partitions.numbers, (state, frozen) -> state.exportAsItIs(forgone, frozen), then);
    }
  }

  @Override
  public void exportPart(byte[] part, Consumer<Snapshots.@Nullable Export> then) {
    PartitionRanges wanted = PartitionRepair.WANTED.fromBytes(part);
    if (ahead() == null && wanted.stream().allMatch(partitions.numbers::contains)) {
      export(wanted, then);
    } else {
      then.accept(null);
    }
  }

  private void export(PartitionRanges wanted, Consumer<Snapshots.@Nullable Export> then) {
    if (isInheriting() || troubled().anyMatch(wanted::contains)) {
      then.accept(null);
    } else {
      freeze(wanted, RunState::export, then);
    }
  }

  private void freeze(
      PartitionRanges wanted,
      BiConsumer<RunState, Consumer<Snapshots.@Nullable Export>> each,
      Consumer<Snapshots.@Nullable Export> then) {
    StreamExport.open(
        engine,
        StoredStream.exactlyAt(number, wanted, applied),
        partitions
            .used()
            .filter(state -> state.appliedIndex() > 0 && wanted.contains(state.partition))
            .toList(),
        each,
        then);
  }

  /** Rows are fetched under their partition's number, and come with its own position. */
  @Override
  public void mend(Donors donors, Function<Snapshots, Copies> fetcher) {
    for (int partition : flawed) {
      RunState state = partitions.get(partition);
      // One term has one history, whatever became of the others.
      Predicate<Position> isEarlierHere =
          position ->
              position.term() == partitions.appliedTerm(partition)
                  && position.index() <= state.appliedIndex();
      state.mend(new Donors(donors.addresses(), isEarlierHere, donors.isOfThisHistory()), fetcher);
    }
  }

  /** From now on a copy is to bring only the partitions that need one, if any do. */
  public void beginRepair() {
    int[] wanted = lostPartitions().stream().mapToInt(Integer::intValue).toArray();
    repair =
        wanted.length == 0 || inheritance != null
            ? null
            : new PartitionRepair(this, PartitionRanges.of(wanted));
  }

  /** Null unless that has begun. */
  public @Nullable PartitionRepair repair() {
    return repair;
  }

  public void endRepair() {
    repair = null;
    payCheckpoint();
  }

  /** Those partitions have new states, with their sections through that entry. */
  void onReplaced(PartitionRanges replaced, long entry) {
    list(listed.low(), () -> {});
    for (int partition : replaced.stream().toArray()) {
      flawed.remove(partition);
      behind.addCopied(partition, entry);
      if (checkpoint != null) {
        checkpoint.onStored(partition);
      }
    }
    behind.catchUp();
    endRepair();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      partitions.used().forEach(RunState::close);
    }
  }

  boolean isClosed() {
    return closed;
  }

  private void onReady() {
    if (!closed) {
      owner.onReady(number);
    }
  }

  /** Raises the low position to the entry that was applied last when it began. */
  private final class Checkpoint {
    private final Position position = applied;

    /** By partition, the index through which it has yet to be stored. */
    private final Map<Integer, Long> awaited = new HashMap<>();

    private long costBytes;

    void start() {
      List<RunState> unstored = partitions.takeChanged();
      unstored.forEach(state -> awaited.put(state.partition, state.appliedIndex()));
      if (unstored.isEmpty()) {
        list(position, List.of(), this::end);
      }
      unstored.forEach(RunState::checkpoint);
    }

    void onDurable(int partition, long index, long bytes) {
      if (index >= awaited.getOrDefault(partition, Long.MAX_VALUE)) {
        costBytes += bytes;
        onStored(partition);
      }
    }

    void onStored(int partition) {
      if (awaited.remove(partition) != null && awaited.isEmpty()) {
        list(position, List.of(), this::end);
      }
    }

    private void end() {
      if (!closed) {
        checkpoint = null;
        ancestors = List.of();
        durable = position;
        owner.onDurable(number, position, costBytes);
        payCheckpoint();
      }
    }
  }

  /** The node hears of a partition under the number of its stream. */
  private final class PartitionEvents implements StateEvents {
    @Override
    public void onReady(int partition) {
      behind.catchUp();
      StreamState.this.onReady();
    }

    @Override
    public void onListed(long addedBytes, boolean hasAdvanced) {
      partitions.storedBytes += addedBytes;
      if (hasAdvanced && !listed.high().equals(reached)) {
        list(listed.low(), () -> {});
      }
    }

    @Override
    public void onDurable(int partition, Position position, long costBytes) {
      if (checkpoint != null) {
        checkpoint.onDurable(partition, position.index(), costBytes);
      }
    }

    /** What it has stored stays until a copy replaces it. */
    @Override
    public void onDamaged(int partition, String reason) {
      behind.addDamaged(partition, reason);
      partitions.get(partition).close();
      reviewHealth();
    }

    @Override
    public void onPaused(int partition) {
      if (!partitions.get(partition).isClosed()) {
        behind.add(partition);
        reviewHealth();
      }
    }

    @Override
    public void onHealth(int partition, @Nullable Stop stop) {
      if (stop == null) {
        flawed.remove(partition);
      } else {
        flawed.add(partition);
      }
      reviewHealth();
    }
  }
}
