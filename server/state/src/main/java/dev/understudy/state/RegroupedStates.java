package dev.understudy.state;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Regrouping;
import dev.understudy.protocol.StoredConfig;
import dev.understudy.protocol.report.Remnant;
import dev.understudy.state.machine.Position;
import dev.understudy.state.streams.StreamEngine;
import dev.understudy.state.streams.StreamEngine.Source;
import dev.understudy.state.streams.StreamState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a node's handles in step with its store, as the partitions pass between streams. */
final class RegroupedStates implements Regrouper {
  private final NodeStates node;
  private final StreamEngine engine;
  private final NodeLog logs;
  private final Map<Integer, PartitionHandle> handles;

  RegroupedStates(NodeStates node, StreamEngine engine, Map<Integer, PartitionHandle> handles) {
    this.node = node;
    this.engine = engine;
    this.handles = handles;
    logs = node.log;
  }

  /** Reads the notes at a start, and returns the streams' configurations, oldest first. */
  List<Config> onOpened(Collection<Integer> found) {
    for (int number : found) {
      if (engine.heldBy(number) != null && !hasEnded(number)) {
        engine.onOwner(number, partitionsOf(number));
      }
    }
    List<Config> streams =
        logs.partitions().stream()
            .map(number -> logs.partition(number).note())
            .filter(StoredConfig::isOfStream)
            .map(note -> StoredConfig.fromBytes(note).config())
            .sorted(Comparator.comparingLong(Config::version))
            .toList();
    for (Config config : streams) {
      engine.onStream(config.partition(), config.partitions());
      if (!hasEnded(config.partition())) {
        engine.onOwner(config.partition(), config.partitions());
      }
    }
    return streams;
  }

  /** The log and the store's list are synced apart, so a crash may have left either one ahead. */
  void onReconciled(List<Config> streams) {
    // Of logs that each hold a whole history and have no rows yet, the youngest counts.
    List<Integer> numbers = new ArrayList<>(logs.partitions());
    Collections.reverse(numbers);
    for (int number : numbers) {
      if (!engine.hasItsAncestors(number)) {
        node.env.log(
            Environment.Level.WARN,
            "The state of stream " + number + " lacks the log of a parent, and needs a full copy.");
        node.partition(number).keepAsRemnant();
      } else if (hasEnded(number) && lacksRows(number) && !remnantsOf(number).isEmpty()) {
        node.partition(number).passOn(null);
      } else if (hasEnded(number)) {
        end(number);
      }
    }
    for (int number : numbers) {
      PartitionLog log = logs.partition(number);
      boolean isWholeHistory = log.baseIndex() == 0 && log.lastIndex() > 0;
      if (isWholeHistory && isClaimed(number) && (lacksRows(number) || !hasAnyState(number))) {
        // An erasure that made room for it may have been lost.
        node.partition(number).startEmpty();
      }
    }
    // Parents that had no rows hold their partitions only now, and an empty state would hide them.
    streams.stream()
        .map(Config::partition)
        .filter(number -> !remnantsOf(number).isEmpty())
        .forEach(this::dropIfBlank);
    streams.stream()
        .filter(config -> config.origin() != null)
        .filter(config -> baseOf(config).isIn(logs.partition(config.partition())))
        .sorted(Comparator.comparingLong(config -> Objects.requireNonNull(config.stream()).born()))
        .forEach(this::inherit);
  }

  private boolean lacksRows(int number) {
    return node.isStream(number) && engine.heldBy(number) == null;
  }

  private boolean hasEnded(int number) {
    return StoredConfig.hasEnded(logs.partition(number).note());
  }

  private boolean isClaimed(int number) {
    return logs.partition(number).note().length > 0 && !hasEnded(number);
  }

  private static Position baseOf(Config child) {
    return positionOf(Objects.requireNonNull(child.origin()).base());
  }

  private static Position positionOf(EntryId entry) {
    return new Position(entry.index(), entry.term());
  }

  private PartitionRanges partitionsOf(int number) {
    return Objects.requireNonNullElseGet(
        engine.partitionsOf(number), () -> PartitionRanges.range(number, 1));
  }

  void onOwner(int number, PartitionRanges partitions) {
    // Whoever asks about a number is told of an empty state, which would hide the remnants.
    partitions.stream().forEach(this::dropIfBlank);
    dropIfBlank(number);
    if (!partitions.contains(number)) {
      engine.onStream(number, partitions);
    }
    engine.onOwner(number, partitions);
    PartitionRanges held = engine.heldBy(number);
    if (held != null && !held.equals(partitions)) {
      node.partition(number).keepAsRemnant();
    }
  }

  private void dropIfBlank(int number) {
    PartitionHandle handle = handles.get(number);
    if (handle != null && handle.isBlank()) {
      handles.remove(number);
      handle.end();
    }
  }

  /** Whether an empty state under that number would take partitions from another. */
  boolean isContested(int number) {
    return engine.numberOf(number) != number || !remnantsOf(number).isEmpty();
  }

  @Override
  public List<Integer> remnantsOf(int number) {
    PartitionRanges partitions = partitionsOf(number);
    return Stream.concat(
            engine.holdersOf(partitions).stream()
                .filter(each -> each != number || isOwnRemnant(each)),
            partitions.stream().filter(each -> each != number && hasAnyState(each)).boxed())
        .toList();
  }

  private boolean isOwnRemnant(int number) {
    PartitionHandle handle = handles.get(number);
    return handle != null && handle.isRemnant();
  }

  private boolean hasAnyState(int number) {
    PartitionHandle handle = handles.get(number);
    return handle != null && handle.hasAnyState();
  }

  /** Makes room for a state under that number. */
  void evictFor(int number) {
    PartitionRanges partitions = partitionsOf(number);
    for (int holder : remnantsOf(number)) {
      engine.onOwner(number, partitions);
      if (holder == number || engine.heldBy(holder) == null) {
        node.partition(holder).end();
      } else {
        engine.evict(holder, partitions);
        node.partition(holder).passOn(engine.stateOf(holder));
        node.space.onErased();
      }
    }
  }

  @Override
  public void end(int number) {
    dropIfBlank(number);
    PartitionHandle handle = handles.get(number);
    if (handle != null) {
      handle.onEnded();
    }
  }

  @Override
  public void inherit(Config child) {
    int number = child.partition();
    Regrouping origin = Objects.requireNonNull(child.origin());
    PartitionHandle handle = node.partition(number);
    Position base = baseOf(child);
    if (handle.hasAnyState() || (handle.log().lastIndex() > 0 && !base.isIn(handle.log()))) {
      return;
    }
    boolean isRecovered = origin.parents().isEmpty();
    List<Source> sources = isRecovered ? remnantsFor(child) : parentsFor(child);
    // A stream that has ended may find at a start that its partitions have another state since.
    if (sources.isEmpty() || sources.stream().anyMatch(each -> isClaimed(each.number()))) {
      return;
    }
    node.env.reached(isRecovered ? "a stream begins from remnants" : "a stream inherits its state");
    for (int other : remnantsOf(number)) {
      if (engine.heldBy(other) == null
          && sources.stream().noneMatch(each -> each.number() == other)) {
        node.partition(other).end();
      }
    }
    StreamState begun = engine.begin(number, base, sources);
    sources.forEach(
        source -> node.partition(source.number()).passOn(engine.stateOf(source.number())));
    if (handle.log().lastIndex() == 0) {
      handle.log().reset(base.index(), base.term());
    }
    handle.begin(begun, base);
    if (isRecovered) {
      // How much of the remnants' logs is known to be committed would differ after a crash.
      engine.saveStreamsWithErasures();
      handle.finishErasing(() -> {});
    }
  }

  /** None, unless they hold every partition, and nothing of another history. */
  private List<Source> parentsFor(Config child) {
    Regrouping origin = Objects.requireNonNull(child.origin());
    List<Source> sources = new ArrayList<>();
    for (int holder : remnantsOf(child.partition())) {
      EntryId end = origin.endOf(holder);
      if (end == null || !node.partition(holder).leadsTo(positionOf(end))) {
        return List.of();
      }
      sources.add(new Source(holder, positionOf(end)));
    }
    return countHeld(sources, child.partitions()) == child.partitions().size()
        ? sources
        : List.of();
  }

  /** Only the node that was recovered from begins it, and only until its history has a floor. */
  private List<Source> remnantsFor(Config child) {
    Regrouping origin = Objects.requireNonNull(child.origin());
    return origin.primary().sameDisk(logs.self())
            && child.evidence().floor().equals(origin.base())
            && !hasEnded(child.partition())
        ? usableRemnants(child.partition())
        : List.of();
  }

  private List<Source> usableRemnants(int number) {
    return remnantsOf(number).stream()
        .filter(each -> engine.heldBy(each) != null || node.partition(each).mayBeInherited())
        .map(each -> new Source(each, node.partition(each).committedEnd()))
        .toList();
  }

  private int countHeld(List<Source> sources, PartitionRanges partitions) {
    return (int)
        sources.stream()
            .map(
                each ->
                    Objects.requireNonNullElseGet(
                        engine.heldBy(each.number()), () -> partitionsOf(each.number())))
            .flatMapToInt(PartitionRanges::stream)
            .filter(partitions::contains)
            .count();
  }

  @Override
  public @Nullable Remnant remnantOf(int number) {
    List<Source> sources = usableRemnants(number);
    long term = 0;
    long entries = 0;
    for (Source source : sources) {
      Position end =
          source.through() != null
              ? source.through()
              : node.partition(source.number()).lastStored();
      term = Math.max(term, end.term());
      entries += end.index();
    }
    return entries == 0
        ? null
        : new Remnant(countHeld(sources, partitionsOf(number)), term, entries);
  }

  @Override
  public boolean mayEnd(int number) {
    return node.partition(number).mayBeInherited();
  }

  @Override
  public IntPredicate neededLogs() {
    Set<Integer> ancestors = engine.neededLogs().collect(Collectors.toSet());
    return number -> ancestors.contains(number) || hasAnyState(number);
  }

  @Override
  public void forget(int number) {
    handles.remove(number);
  }

  @Override
  public Stream<PartitionRanges> held() {
    return engine.held();
  }

  @Override
  public long storedBytes(int number) {
    return engine.storedBytes(number);
  }

  @Override
  public List<Integer> lostPartitions(int number) {
    StreamState stream = engine.stateOf(number);
    if (stream != null) {
      return stream.lostPartitions();
    }
    return node.partition(number).stop() == null ? List.of() : List.of(number);
  }
}
