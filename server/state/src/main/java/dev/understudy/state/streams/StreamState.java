package dev.understudy.state.streams;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Section;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.Stop;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.engine.StateEvents;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.file.StoredStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The states of a stream's partitions, as the one state that its replica sees. It hands each
 * section to its partition, and knows how far all of them are stored.
 */
public final class StreamState implements LiveState {
  private final RunEngine engine;
  private final StateEvents owner;
  private final StateEvents events = new PartitionEvents();
  private final Runnable onReady = this::onReady;
  private final int number;
  private final PartitionRanges partitions;

  // These are by a partition's place in the stream. One that was never used has no state.
  private final @Nullable RunState[] states;
  private final long[] terms;

  /** Those that have been given a section since the last checkpoint began. */
  private final BitSet changed = new BitSet();

  /** Those that have failed a read, by partition. */
  private final Map<Integer, RunState> troubled = new TreeMap<>();

  private Position applied;

  /** The last entry of which any partition may have a section. A replay has yet to get there. */
  private Position reached;

  /** What the store's next list will say. */
  private StoredStream listed;

  private Position durable;
  private long storedBytes;
  private @Nullable Checkpoint checkpoint;
  private boolean wantsAnotherCheckpoint;
  private boolean hasMisfit;
  private boolean closed;

  /** Takes over the states that the engine has of those partitions. */
  StreamState(RunEngine engine, StoredStream stored) {
    this.engine = engine;
    owner = engine.host.events();
    number = stored.number();
    partitions = stored.partitions();
    listed = stored;
    applied = stored.low();
    durable = stored.low();
    reached = stored.high();
    states = new RunState[partitions.size()];
    terms = new long[partitions.size()];
    partitions.stream().filter(engine::has).forEach(this::partition);
  }

  /** The state of one of its partitions, which is made if need be. */
  public RunState partition(int partition) {
    int place = partitions.indexOf(partition);
    RunState state = states[place];
    if (state == null) {
      state = engine.attach(partition, Position.EMPTY);
      state.reportTo(events);
      states[place] = state;
      terms[place] = state.stored().position().term();
      storedBytes += state.stored().bytes();
    }
    return state;
  }

  /** The same, or null if it was never used. */
  public @Nullable RunState partitionIfUsed(int partition) {
    return states[partitions.indexOf(partition)];
  }

  public long appliedTerm(int partition) {
    return terms[partitions.indexOf(partition)];
  }

  Stream<RunState> usedPartitions() {
    return Arrays.stream(states).filter(Objects::nonNull);
  }

  long storedBytes() {
    return storedBytes;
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

  @Override
  public boolean isBusy() {
    return hasMisfit
        || (!troubled.isEmpty() && troubled.values().stream().anyMatch(RunState::isPaused))
        || engine.isBusy(onReady);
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
    if (hasMisfit) {
      return;
    }
    Position position = new Position(entry.index(), entry.term());
    if (position.index() >= reached.index()) {
      reached = position;
    }
    for (Section section : entry.sections()) {
      if (!apply(section)) {
        onMisfit(entry, section);
        return;
      }
    }
    applied = position;
  }

  /** Says whether the section fits its partition. A replay passes over what that has stored. */
  private boolean apply(Section section) {
    int place = partitions.indexOf(section.partition());
    if (place < 0) {
      return false;
    }
    RunState state = partition(section.partition());
    Entries run = section.run();
    long next = state.appliedIndex() + 1;
    if (run.lastIndex() < next) {
      return run.term() <= terms[place];
    }
    // A memtable may be frozen in the middle of a section.
    long termBefore = run.firstIndex() == next ? section.termBefore() : run.term();
    if (run.firstIndex() > next || termBefore != terms[place]) {
      return false;
    }
    terms[place] = run.term();
    changed.set(place);
    state.apply(run.from(next));
    return true;
  }

  private void onMisfit(Entry entry, Section section) {
    hasMisfit = true;
    String reason =
        "entry %d does not go on from its state, at index %d of term %d"
            .formatted(entry.index(), section.run().firstIndex(), entry.term());
    engine.host.env().schedule(0, () -> events.onDamaged(section.partition(), reason));
  }

  @Override
  public void read(byte[] command, Answer answer) {
    throw new IllegalStateException("a call names stream " + number + ", and not a partition");
  }

  @Override
  public @Nullable Stop stop() {
    if (troubled.isEmpty()) {
      return null;
    }
    return troubled.values().stream()
        .map(StreamState::stopOf)
        .filter(Objects::nonNull)
        .max(Comparator.comparing(Stop::isWhole).thenComparing(Stop::extent))
        .orElse(null);
  }

  private static @Nullable Stop stopOf(RunState state) {
    Stop stop = state.stop();
    return stop == null
        ? null
        : new Stop(naming(state.partition, stop.reason()), stop.extent(), stop.hasFailedARead());
  }

  private static String naming(int partition, String reason) {
    return "in the stream's partition " + partition + ", " + reason;
  }

  @Override
  public boolean onResumed() {
    boolean hasResumed = false;
    for (RunState state : List.copyOf(troubled.values())) {
      hasResumed |= state.onResumed();
    }
    return hasResumed;
  }

  @Override
  public void awaitPeer() {
    troubled.values().forEach(RunState::awaitPeer);
  }

  @Override
  public void checkpoint() {
    if (applied.equals(durable)) {
      owner.onDurable(number, durable, 0);
    } else if (checkpoint != null) {
      wantsAnotherCheckpoint |= !applied.equals(checkpoint.position);
    } else {
      checkpoint = new Checkpoint();
      checkpoint.start();
    }
  }

  private void list(Position low, Runnable whenDurable) {
    listed = new StoredStream(number, partitions, low, reached);
    engine.catalog.list(listed, whenDurable);
  }

  @Override
  public void export(Consumer<Snapshots.@Nullable Export> then) {
    if (hasMisfit) {
      then.accept(null);
    } else {
      StreamExport.open(
          StoredStream.exactlyAt(number, partitions, applied),
          usedPartitions().filter(state -> state.appliedIndex() > 0).toList(),
          then);
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      usedPartitions().forEach(RunState::close);
    }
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
      List<RunState> unstored = new ArrayList<>();
      changed.stream().forEach(place -> unstored.add(Objects.requireNonNull(states[place])));
      changed.clear();
      unstored.forEach(state -> awaited.put(state.partition, state.appliedIndex()));
      if (unstored.isEmpty()) {
        list(position, this::end);
      }
      unstored.forEach(RunState::checkpoint);
    }

    void onDurable(int partition, long index, long bytes) {
      if (index >= awaited.getOrDefault(partition, Long.MAX_VALUE)) {
        awaited.remove(partition);
        costBytes += bytes;
        if (awaited.isEmpty()) {
          list(position, this::end);
        }
      }
    }

    private void end() {
      if (closed) {
        return;
      }
      checkpoint = null;
      durable = position;
      owner.onDurable(number, position, costBytes);
      if (wantsAnotherCheckpoint) {
        wantsAnotherCheckpoint = false;
        checkpoint();
      }
    }
  }

  /** The node hears of a partition under the number of its stream. */
  private final class PartitionEvents implements StateEvents {
    @Override
    public void onReady(int partition) {
      StreamState.this.onReady();
    }

    @Override
    public void onListed(long addedBytes, boolean hasAdvanced) {
      storedBytes += addedBytes;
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

    @Override
    public void onDamaged(int partition, String reason) {
      if (!closed) {
        owner.onDamaged(number, naming(partition, reason));
      }
    }

    @Override
    public void onPaused(int partition) {
      troubled.put(partition, partition(partition));
    }

    @Override
    public void onHealth(int partition, @Nullable Stop stop) {
      troubled.put(partition, partition(partition));
      troubled.values().removeIf(state -> state.stop() == null && !state.isPaused());
      owner.onHealth(number, stop());
    }
  }
}
