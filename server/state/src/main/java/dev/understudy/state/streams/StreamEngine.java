package dev.understudy.state.streams;

import dev.understudy.env.Completion;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.PartitionOwners;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunImport;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.difference.DifferenceBlocks;
import dev.understudy.state.runs.file.Ancestor;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.StoredStream;
import dev.understudy.state.work.ProcessDamage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

  private final PartitionOwners owners = new PartitionOwners();

  /** By number, the sources of the streams that no durable list has yet. */
  private final Map<Integer, List<Source>> unlisted = new TreeMap<>();

  /** Whether a stream has begun from remnants, which a crash might make otherwise. */
  private boolean hasUnsavedStream;

  /**
   * A stream or lone partition that gives a new stream some of its partitions.
   *
   * @param through how far its log is to be applied to them, or null if it does not go on from them
   */
  public record Source(int number, @Nullable Position through) {}

  public StreamEngine(RunEngine runs, NodeLog logs) {
    this.runs = runs;
    this.logs = logs;
  }

  /** The list may know only some of them, if the stream has ended. */
  public void onStream(int number, PartitionRanges partitions) {
    PartitionRanges before = known.put(number, partitions);
    if (before != null
        && !before.equals(partitions)
        && !before.stream().allMatch(partitions::contains)) {
      throw new IllegalStateException(
          "stream %d has partitions %s here, and not %s".formatted(number, before, partitions));
    }
  }

  /** From now on those partitions go by that number, whichever states hold them. */
  public void onOwner(int number, PartitionRanges partitions) {
    owners.give(partitions, number);
  }

  /** The partitions that the state under that number holds, if it is a stream's. */
  public @Nullable PartitionRanges heldBy(int number) {
    StreamState state = states.get(number);
    return state == null ? null : state.partitions.numbers;
  }

  /** The streams whose states hold any of those partitions. */
  public List<Integer> holdersOf(PartitionRanges partitions) {
    return states.values().stream()
        .filter(state -> state.partitions.numbers.overlaps(partitions))
        .map(state -> state.number)
        .toList();
  }

  public Stream<PartitionRanges> held() {
    return states.values().stream().map(state -> state.partitions.numbers);
  }

  /**
   * The logs that have ended, and that the states here have yet to store, or from which a start
   * would have to begin them again.
   */
  public Stream<Integer> neededLogs() {
    return Stream.concat(
        states.values().stream().flatMap(state -> state.ancestors().stream()).map(Ancestor::number),
        unlisted.values().stream().flatMap(List::stream).map(Source::number));
  }

  /** Whether the logs are still here that the state under that number needs. */
  public boolean hasItsAncestors(int number) {
    StreamState state = states.get(number);
    return state == null
        || state.ancestors().stream().allMatch(each -> each.isIn(logs.partition(each.number())));
  }

  /** The state under a stream's number, which {@link #begin} and {@link #evict} may replace. */
  public @Nullable StreamState stateOf(int number) {
    return states.get(number);
  }

  /**
   * Gives a stream a state at its base, of the partitions that the sources hold. Nothing is copied
   * or flushed, and the store's next list has all of the change or none.
   */
  public StreamState begin(int number, Position base, List<Source> sources) {
    PartitionRanges partitions = Objects.requireNonNull(known.get(number));
    Set<Ancestor> lineage = new LinkedHashSet<>();
    Set<Ancestor> unapplied = new LinkedHashSet<>();
    Map<Integer, Long> terms = new HashMap<>();
    for (Source source : sources) {
      StreamState parent = states.get(source.number);
      Position through = source.through;
      if (parent == null) {
        RunState lone = runs.attach(source.number, Position.EMPTY);
        Position stored = lone.storedPosition();
        terms.put(
            source.number,
            through == null
                ? stored.term()
                : logs.partition(source.number).termAt(lone.appliedIndex()));
        if (through != null) {
          Ancestor own = new Ancestor(source.number, true, lone.durableIndex() + 1, through);
          lineage.add(own);
          unapplied.add(own.after(lone.appliedIndex()));
        }
      } else {
        terms.putAll(parent.partitions.appliedTerms(partitions));
        if (through != null) {
          lineage.addAll(parent.lineage(through));
          unapplied.addAll(parent.unapplied(through));
        }
        cede(parent, partitions);
      }
    }

    requireNoHolder(partitions);
    StoredStream row =
        new StoredStream(number, partitions, base, base, inOrder(lineage, partitions));
    StreamState child = new StreamState(runs, logs, row, terms, inOrder(unapplied, partitions));
    states.put(number, child);
    unlisted.put(number, sources);
    runs.catalog.list(row, () -> unlisted.remove(number, sources));
    return child;
  }

  /**
   * Parents may share some ancestors and not others. A later log of a partition ends in a later
   * term.
   */
  private static List<Ancestor> inOrder(Set<Ancestor> all, PartitionRanges partitions) {
    return all.stream()
        .filter(each -> !each.isEmpty() && (!each.isLone() || partitions.contains(each.number())))
        .sorted(Comparator.comparingLong(each -> each.through().term()))
        .toList();
  }

  /** The next {@link #syncErasures} also saves the streams that have begun. */
  public void saveStreamsWithErasures() {
    hasUnsavedStream = true;
  }

  /** Erases what that stream's state holds of those partitions. */
  public void evict(int number, PartitionRanges partitions) {
    StreamState holder = Objects.requireNonNull(states.get(number));
    holder.partitions.replace(partitions, List.of());
    cede(holder, partitions);
  }

  private void cede(StreamState holder, PartitionRanges partitions) {
    states.compute(holder.number, (unused, same) -> holder.without(partitions));
  }

  /** Null unless that is the number of a known stream. */
  public @Nullable PartitionRanges partitionsOf(int number) {
    return known.get(number);
  }

  /** The number of the stream that has a partition, or else its own. */
  public int numberOf(int partition) {
    return owners.numberOf(partition);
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
    if (!states.containsKey(number)) {
      requireNoHolder(partitions);
      states.put(
          number,
          new StreamState(runs, logs, StoredStream.exactlyAt(number, partitions, position)));
    }
    return states.get(number);
  }

  private void requireNoHolder(PartitionRanges partitions) {
    List<Integer> holders = holdersOf(partitions);
    if (!holders.isEmpty()) {
      throw new IllegalStateException(
          "the streams %s hold some of the partitions %s".formatted(holders, partitions));
    }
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
    return known.containsKey(number)
        ? startImport(number, position, List.of(), built)
        : runs.startImport(number, position, built);
  }

  /** The same for a difference, which lies on those partitions' runs. */
  public Snapshots.Import startImport(
      int number, Position position, List<RunState> under, Consumer<LiveState> built) {
    PartitionRanges partitions = known.get(number);
    if (partitions == null) {
      return runs.startImport(new DifferenceBlocks(runs, number, position, under), built);
    }
    StoredStream stream = StoredStream.exactlyAt(number, partitions, position);
    return new RunImport(
        runs,
        new DifferenceBlocks(runs, stream, under),
        (from, made, done) -> {
          runs.catalog.listCopy(from, stream, made);
          from.endOnceListed(() -> built.accept(install(from, stream, made)), done);
        });
  }

  private StreamState install(RunImport from, StoredStream stream, List<StoredRuns> copies) {
    StreamState old = states.get(stream.number());
    if (old == null) {
      requireNoHolder(stream.partitions());
      copies.forEach(runs::adopt);
    } else {
      copies.forEach(runs::keepWhatIsMissingIn);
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
    if (hasUnsavedStream) {
      runs.catalog.sync(
          failure -> {
            hasUnsavedStream = failure != null;
            done.onComplete(failure);
          });
    } else {
      runs.syncErasures(done);
    }
  }

  @Override
  public long owedBytes() {
    return runs.owedBytes();
  }

  @Override
  public void reserve(long bytes) {
    runs.reserve(bytes);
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
  public @Nullable ProcessDamage processDamage() {
    return runs.processDamage();
  }
}
