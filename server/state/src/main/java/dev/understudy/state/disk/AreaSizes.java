package dev.understudy.state.disk;

import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What each area takes on the disk. It is measured beside the worker, while somebody asks. */
final class AreaSizes {
  private static final long FRESH_NANOS = 5_000_000_000L;

  /** Each measurement takes tens of microseconds, so thousands are made less often. */
  private static final long NANOS_AN_AREA = 5_000_000;

  private final Environment env;
  private final DiskStore store;
  private final Collection<DiskState> states;
  private Map<Integer, Long> bytes = Map.of();
  private long dueNanos;

  /** Takes a view of the engine's states. */
  AreaSizes(Environment env, DiskStore store, Collection<DiskState> states) {
    this.env = env;
    this.store = store;
    this.states = states;
  }

  /** 0 until it has been measured. */
  long of(int area) {
    if (env.nanos() >= dueNanos) {
      dueNanos = Long.MAX_VALUE;
      List<Integer> areas = states.stream().map(DiskState::area).toList();
      env.offloadRead(
          () -> measure(areas),
          found -> {
            bytes = found;
            dueNanos = env.nanos() + Math.max(FRESH_NANOS, NANOS_AN_AREA * areas.size());
          });
    }
    return bytes.getOrDefault(area, 0L);
  }

  private Map<Integer, Long> measure(List<Integer> areas) {
    long[] sizes = store.estimatedBytes(areas.stream().map(Keys::rowsOf).toList());
    Map<Integer, Long> found = new HashMap<>();
    for (int i = 0; i < sizes.length; i++) {
      found.put(areas.get(i), sizes[i]);
    }
    return found;
  }
}
