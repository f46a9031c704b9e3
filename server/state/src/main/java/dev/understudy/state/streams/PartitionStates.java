package dev.understudy.state.streams;

import dev.understudy.env.Warmer;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Section;
import dev.understudy.state.calls.StagedRuns;
import dev.understudy.state.engine.StateEvents;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.StoredRuns;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The states of one stream's partitions. One that was never used has none. */
public final class PartitionStates {
  final PartitionRanges numbers;
  long storedBytes;
  private final RunEngine engine;
  private final StateEvents events;

  // These are by a partition's place in the stream.
  private final @Nullable RunState[] states;
  private final long[] terms;
  private final @Nullable StagedRuns[] stages;
  private final int[] stagedPages;

  private final BitSet changed = new BitSet();
  private final Warmer warmer = new Warmer();

  /** Also those that have lost all of these partitions since. */
  private final Set<Shard> shards = new LinkedHashSet<>();

  /** The one that partitions join when they are first used. */
  private @Nullable Shard shard;

  /**
   * Takes over those that the engine has.
   *
   * @param appliedTerms by partition, of those that may have applied more than they have stored
   */
  PartitionStates(
      RunEngine engine,
      PartitionRanges numbers,
      StateEvents events,
      Map<Integer, Long> appliedTerms) {
    this.engine = engine;
    this.numbers = numbers;
    this.events = events;
    states = new RunState[numbers.size()];
    terms = new long[numbers.size()];
    stages = new StagedRuns[numbers.size()];
    stagedPages = new int[numbers.size()];
    numbers.stream().filter(engine::has).forEach(this::get);
    appliedTerms.forEach(
        (partition, term) -> {
          terms[numbers.indexOf(partition)] = term;
          changed.set(numbers.indexOf(partition));
        });
  }

  /** It is made if need be. */
  public RunState get(int partition) {
    int place = numbers.indexOf(partition);
    RunState state = states[place];
    if (state == null) {
      state = engine.attachBeside(partition, shard);
      shard = state.shard.isShared ? state.shard : shard;
      shards.add(state.shard);
      state.reportTo(events);
      states[place] = state;
      stages[place] = state.stagedRuns();
      terms[place] = state.storedPosition().term();
      storedBytes += state.storedBytes();
    }
    return state;
  }

  public @Nullable RunState ifUsed(int partition) {
    return states[numbers.indexOf(partition)];
  }

  public long appliedTerm(int partition) {
    return terms[numbers.indexOf(partition)];
  }

  /** For the stream that takes those partitions over. */
  Map<Integer, Long> appliedTerms(PartitionRanges of) {
    return used()
        .filter(state -> of.contains(state.partition))
        .collect(Collectors.toMap(state -> state.partition, state -> appliedTerm(state.partition)));
  }

  List<Shard> shards() {
    shards.removeIf(Shard::isClosed);
    return List.copyOf(shards);
  }

  Stream<RunState> used() {
    return Arrays.stream(states).filter(Objects::nonNull);
  }

  /** Has their cache misses overlap, where {@link #apply} would wait for each in turn. */
  void expect(List<Section> sections) {
    RunState[] visited = new RunState[sections.size()];
    int count = 0;
    for (Section section : sections) {
      int place = numbers.indexOf(section.partition());
      RunState state = place < 0 ? null : states[place];
      if (state != null
          && !Objects.requireNonNull(stages[place])
              .isFilledBy(stagedPages[place], section.partition())) {
        visited[count++] = state;
      }
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += visited[i].warm();
    }
    warmer.keep(sum);
  }

  /** Says whether the section fits its partition. A replay passes over what that has already. */
  boolean apply(Section section) {
    int place = numbers.indexOf(section.partition());
    int page = stagedPages[place];
    if (page != StagedRuns.NONE && Objects.requireNonNull(stages[place]).tryJoin(page, section)) {
      changed.set(place);
      return true;
    }
    RunState state = get(section.partition());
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
    stagedPages[place] = state.stagedPage();
    return true;
  }

  /** Those that have taken a section since the last call. */
  List<RunState> takeChanged() {
    List<RunState> taken =
        changed.stream().mapToObj(place -> Objects.requireNonNull(states[place])).toList();
    changed.clear();
    return taken;
  }

  /**
   * Erases the states of those partitions, and gives the engine the copies in their place. The
   * store's next list has all of that or none.
   */
  void replace(PartitionRanges replaced, List<StoredRuns> copies) {
    Positions positions =
        copies.stream().map(StoredRuns::positions).reduce(Positions.NONE, Positions::with);
    List<RunState> old = used().filter(each -> replaced.contains(each.partition)).toList();
    for (RunState state : old) {
      int place = numbers.indexOf(state.partition);
      storedBytes -= state.storedBytes();
      states[place] = null;
      terms[place] = 0;
      stagedPages[place] = StagedRuns.NONE;
      changed.clear(place);
    }
    engine.erase(old.stream().map(state -> state.partition).toList(), positions::positionOf);
    copies.forEach(engine::adopt);
  }
}
