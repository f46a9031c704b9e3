package dev.understudy.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set of partitions that is not empty.
 *
 * @param runs ascending, and no two touch
 */
public record PartitionRanges(List<Run> runs) {
  /**
   * Partitions with consecutive numbers.
   *
   * @param before how many of the set come before them
   */
  public record Run(int first, int count, int before) {
    private long end() {
      return (long) first + count;
    }
  }

  public PartitionRanges {
    runs = Strides.of(runs);
    if (runs.isEmpty()) {
      throw new IllegalArgumentException("no set of partitions has the runs " + runs);
    }
  }

  public static PartitionRanges range(int first, int count) {
    return new PartitionRanges(List.of(new Run(first, count, 0)));
  }

  /** They may come in any order. */
  public static PartitionRanges of(int... partitions) {
    int[] sorted = Arrays.stream(partitions).sorted().distinct().toArray();
    List<Run> runs = new ArrayList<>();
    for (int start = 0, end = 1; end <= sorted.length; end++) {
      if (end == sorted.length || sorted[end] != sorted[end - 1] + 1) {
        runs.add(new Run(sorted[start], end - start, start));
        start = end;
      }
    }
    return new PartitionRanges(runs);
  }

  public int size() {
    return strides().partitions();
  }

  Strides strides() {
    return (Strides) runs;
  }

  public int first() {
    return runs.get(0).first;
  }

  public boolean contains(int partition) {
    return indexOf(partition) >= 0;
  }

  /** How many of the set come before that partition, or -1 if it is not in the set. */
  public int indexOf(int partition) {
    return strides().placeOf(partition);
  }

  /** The partition before which so many of the set come. */
  public int at(int index) {
    return strides().partitionAt(index);
  }

  public boolean overlaps(PartitionRanges other) {
    for (int mine = 0, its = 0; mine < runs.size() && its < other.runs.size(); ) {
      if (runs.get(mine).end() <= other.runs.get(its).first) {
        mine++;
      } else if (other.runs.get(its).end() <= runs.get(mine).first) {
        its++;
      } else {
        return true;
      }
    }
    return false;
  }

  /** Null if none of them passes. */
  public @Nullable PartitionRanges filter(IntPredicate test) {
    int[] passing = stream().filter(test).toArray();
    return passing.length == 0 ? null : of(passing);
  }

  /** Null if there are no sets. */
  public static @Nullable PartitionRanges union(Stream<PartitionRanges> sets) {
    int[] all = sets.flatMapToInt(PartitionRanges::stream).toArray();
    return all.length == 0 ? null : of(all);
  }

  /** In ascending order. */
  public IntStream stream() {
    return runs.stream().flatMapToInt(run -> IntStream.range(run.first, run.first + run.count));
  }

  /** As in {@code 0-99, 120}. */
  @Override
  public String toString() {
    return runs.stream()
        .map(run -> run.first + (run.count == 1 ? "" : "-" + (run.end() - 1)))
        .collect(Collectors.joining(", "));
  }
}
