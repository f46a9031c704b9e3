package dev.understudy.emulator;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** How often each rare branch ran. One that was offered but never taken counts 0. */
public final class Coverage {
  private final Map<String, long[]> counts = new HashMap<>();

  public void count(String branch, long times) {
    counts.computeIfAbsent(branch, name -> new long[1])[0] += times;
  }

  public void addAll(Coverage other) {
    other.counts.forEach((branch, count) -> count(branch, count[0]));
  }

  public TreeMap<String, Long> counts() {
    TreeMap<String, Long> sorted = new TreeMap<>();
    counts.forEach((branch, count) -> sorted.put(branch, count[0]));
    return sorted;
  }
}
