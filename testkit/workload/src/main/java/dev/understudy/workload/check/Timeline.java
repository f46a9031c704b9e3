package dev.understudy.workload.check;

import java.util.Comparator;
import java.util.stream.IntStream;

/** Answered requests, numbered by their start, with their order of ending. */
final class Timeline {
  /** The end of a request that may take effect at any later time, or never. */
  static final long OPEN = Long.MAX_VALUE;

  final long[] starts;
  final long[] ends;
  final int[] byEnd;

  /** The starts must be sorted. */
  Timeline(long[] starts, long[] ends) {
    this.starts = starts;
    this.ends = ends;
    byEnd =
        IntStream.range(0, ends.length)
            .boxed()
            .sorted(Comparator.comparingLong(i -> ends[i]))
            .mapToInt(i -> i)
            .toArray();
  }
}
