package dev.understudy.node.calls;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the most frequent keys in bounded memory, by the method of Misra and Gries. */
final class KeyTally {
  /** A key with more than one in so many of the samples is sure to be found. */
  private static final int MOST_KEYS = 64;

  private final Map<PlacedKey, Count> counts = new LinkedHashMap<>();
  private long total;

  record PlacedKey(int partition, String text) {}

  static final class Count {
    final PlacedKey key;

    /** The sum since it was last forgotten. */
    long weight;

    private int votes;

    private Count(PlacedKey key) {
      this.key = key;
    }
  }

  void add(PlacedKey key, int weight) {
    total += weight;
    Count count = counts.computeIfAbsent(key, Count::new);
    count.weight += weight;
    count.votes++;
    if (counts.size() > MOST_KEYS) {
      counts.values().removeIf(each -> --each.votes == 0);
    }
  }

  long total() {
    return total;
  }

  /** Starts afresh, and returns those with at least that part of the total, heaviest first. */
  List<Count> takeThoseWith(int oneIn) {
    List<Count> heavy =
        counts.values().stream()
            .filter(count -> count.weight * oneIn >= total)
            .sorted(Comparator.comparingLong(count -> -count.weight))
            .toList();
    counts.clear();
    total = 0;
    return heavy;
  }
}
