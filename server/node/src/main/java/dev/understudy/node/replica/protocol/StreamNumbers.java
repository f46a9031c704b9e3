package dev.understudy.node.replica.protocol;

import dev.understudy.protocol.PartitionRanges;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;

/** Tells under which number a partition is replicated, of the streams that a node has heard of. */
final class StreamNumbers {
  private final Set<Integer> known = new HashSet<>();
  private final TreeMap<Integer, Span> byFirst = new TreeMap<>();

  // The same in arrays, since every request asks.
  private int[] firsts = {};
  private Span[] spans = {};

  private record Span(int count, int stream) {}

  /** Returns whether the stream is new here. */
  boolean learn(int stream, PartitionRanges partitions) {
    if (!known.add(stream)) {
      return false;
    }
    partitions.runs().forEach(run -> byFirst.put(run.first(), new Span(run.count(), stream)));
    firsts = byFirst.keySet().stream().mapToInt(Integer::intValue).toArray();
    spans = byFirst.values().toArray(new Span[0]);
    return true;
  }

  /** That of its stream, or else its own. */
  int numberOf(int partition) {
    int found = Arrays.binarySearch(firsts, partition);
    int at = found >= 0 ? found : -found - 2;
    return at >= 0 && partition - firsts[at] < spans[at].count ? spans[at].stream : partition;
  }
}
