package dev.understudy.state.streams;

import dev.understudy.env.Completion;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunImport;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.StoredStream;
import dev.understudy.state.work.ProcessDamage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The disk store, by the numbers that logs have. A stream's number stands for all its partitions,
 * and any other number for the partition alone. See journal/streams.md.
 */
public final class StreamEngine implements Engine {
  private final RunEngine runs;
  private final NodeLog logs;

  /**
   * Every stream that this boot has found or heard of, by number. Their partitions never change.
   */
  private final Map<Integer, PartitionRanges> known = new TreeMap<>();

  /** Those that have a state here, though it may be closed. */
  private final Map<Integer, StreamState> states = new TreeMap<>();

  public StreamEngine(RunEngine runs, NodeLog logs) {
    this.runs = runs;
    this.logs = logs;
  }

  public void onStream(int number, PartitionRanges partitions) {
    PartitionRanges before = known.putIfAbsent(number, partitions);
    if (before != null && !before.equals(partitions)) {
      throw new IllegalStateException(
          "stream %d has partitions %s here, and not %s".formatted(number, before, partitions));
    }
  }

  /** Null unless that is the number of a known stream. */
  public @Nullable PartitionRanges partitionsOf(int number) {
    return known.get(number);
  }

  /** The number of the known stream that has a partition, or -1. */
  public int streamOf(int partition) {
    for (Map.Entry<Integer, PartitionRanges> stream : known.entrySet()) {
      if (stream.getValue().contains(partition)) {
        return stream.getKey();
      }
    }
    return -1;
  }

  @Override
  public void open(Consumer<TreeMap<Integer, Position>> then) {
    runs.open(
        found -> {
          for (StoredStream stored : runs.catalog.streams()) {
            onStream(stored.number(), stored.partitions());
            states.put(stored.number(), new StreamState(runs, logs, stored));
            stored.partitions().stream().forEach(found::remove);
            found.put(stored.number(), stored.low());
          }
          then.accept(found);
        });
  }

  @Override
  public LiveState attach(int number, Position position) {
    PartitionRanges partitions = known.get(number);
    if (partitions == null) {
      return runs.attach(number, position);
    }
    return states.computeIfAbsent(
        number,
        none -> new StreamState(runs, logs, StoredStream.exactlyAt(number, partitions, position)));
  }

  @Override
  public @Nullable Position ahead(int number) {
    StreamState state = states.get(number);
    return state == null ? null : state.ahead();
  }

  @Override
  public void acceptAhead(int number) {
    StreamState state = states.get(number);
    if (state != null) {
      state.acceptAhead();
    }
  }

  @Override
  public Snapshots.Import startImport(int number, Position position, Consumer<LiveState> built) {
    PartitionRanges partitions = known.get(number);
    if (partitions == null) {
      return runs.startImport(number, position, built);
    }
    StoredStream stream = StoredStream.exactlyAt(number, partitions, position);
    return new RunImport(
        runs,
        new StreamBlocks(stream),
        (from, made, done) -> {
          runs.catalog.listCopy(from, stream, made);
          from.endOnceListed(() -> built.accept(install(from, stream, made)), done);
        });
  }

  private StreamState install(RunImport from, StoredStream stream, List<StoredRuns> copies) {
    StreamState old = states.get(stream.number());
    if (old == null) {
      copies.forEach(runs::adopt);
    } else {
      old.close();
      old.partitions.replace(stream.partitions(), copies);
    }
    runs.catalog.onCopyAdopted(from);
    StreamState state = new StreamState(runs, logs, stream);
    states.put(stream.number(), state);
    return state;
  }

  @Override
  public void tellKnownDamage(int number) {
    StreamState state = states.get(number);
    if (state == null) {
      runs.tellKnownDamage(number);
    } else {
      state.partitions.used().forEach(each -> runs.tellKnownDamage(each.partition));
    }
  }

  @Override
  public void erase(int number) {
    StreamState state = states.remove(number);
    if (state == null) {
      runs.erase(number);
    } else {
      state.close();
      state.partitions.replace(state.partitions.numbers, List.of());
      runs.catalog.unlistStream(number);
    }
  }

  @Override
  public long storedBytes(int number) {
    StreamState state = states.get(number);
    return state == null ? runs.storedBytes(number) : state.partitions.storedBytes;
  }

  @Override
  public void syncErasures(Completion done) {
    runs.syncErasures(done);
  }

  @Override
  public void giveBackSpace() {
    runs.giveBackSpace();
  }

  @Override
  public void purgeWithin(long ageNanos) {
    runs.purgeWithin(ageNanos);
  }

  @Override
  public boolean isSaturated() {
    return runs.isSaturated();
  }

  @Override
  public long queueNanos() {
    return runs.queueNanos();
  }

  @Override
  public boolean isFailing() {
    return runs.isFailing();
  }

  @Override
  public long stalledNanos() {
    return runs.stalledNanos();
  }

  @Override
  public @Nullable ProcessDamage ailment() {
    return runs.ailment();
  }
}
