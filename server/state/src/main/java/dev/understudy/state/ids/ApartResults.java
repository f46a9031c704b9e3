package dev.understudy.state.ids;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition's results that keep their own arrays, and stand in their {@link ClientRecord} as
 * dropped. A small heap has no gap for an array that holds several.
 */
final class ApartResults {
  static final int LEAST_BYTES = 512 << 10;

  private final Map<Id, byte[]> results = new LinkedHashMap<>();

  record Id(long client, long sequence, int appliedMillis) {}

  void add(Id id, byte[] result) {
    results.put(id, result);
  }

  byte @Nullable [] get(Id id) {
    return results.get(id);
  }

  long bytes() {
    return results.values().stream().mapToLong(result -> result.length).sum();
  }

  /** Returns the bytes that went. */
  long removeIf(Predicate<Id> goes) {
    long before = bytes();
    results.keySet().removeIf(goes);
    return before - bytes();
  }
}
