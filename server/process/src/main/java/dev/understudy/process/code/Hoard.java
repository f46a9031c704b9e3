package dev.understudy.process.code;

import dev.understudy.runtime.Heap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantLock;

/** Notices when it is the static fields of one generation's classes that are filling the heap. */
final class Hoard {
  /** From here on they are weighed, whenever the heap has grown by a step. */
  private static final double WATCHED_SHARE = 0.4;

  private static final double STEP_SHARE = 0.02;

  /** Below the share at which a node replaces its instances, which keep their classes. */
  private static final double HIGH_SHARE = 0.65;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long GROWTH_BYTES = HEAP_BYTES / 10;

  private static final long LOOK_NANOS = 10_000_000;

  private final List<LeashedLoader> loaders = new CopyOnWriteArrayList<>();
  private final ReentrantLock weighing = new ReentrantLock();

  private volatile long nextLookNanos = System.nanoTime();
  private double weighedAtShare;
  private final Map<String, Long> lastBytes = new HashMap<>();
  private final Map<String, Long> leastBytes = new HashMap<>();

  void watch(LeashedLoader loader) {
    loaders.add(loader);
  }

  /** Cheap enough for every call, on any thread. */
  boolean isFillingTheHeap() {
    if (System.nanoTime() - nextLookNanos < 0 || !weighing.tryLock()) {
      return false;
    }
    try {
      nextLookNanos = System.nanoTime() + LOOK_NANOS;
      double share = Heap.longLivedShare();
      weighedAtShare = Math.min(weighedAtShare, share);
      if (share < WATCHED_SHARE || share < weighedAtShare + STEP_SHARE) {
        return false;
      }
      weighedAtShare = share;
      long grownBytes = 0;
      long fixedBytes = 0;
      for (Map.Entry<String, Long> field : bytesByField().entrySet()) {
        long bytes = field.getValue();
        Long before = lastBytes.put(field.getKey(), bytes);
        long least = leastBytes.merge(field.getKey(), bytes, Math::min);
        if (before != null && bytes > before) {
          grownBytes += bytes - least;
        } else {
          fixedBytes += bytes;
        }
      }
      // New classes make what has stopped growing a second time, before the old ones can go.
      return share >= HIGH_SHARE
          && grownBytes >= GROWTH_BYTES
          && fixedBytes < (1 - share) * HEAP_BYTES / 4;
    } catch (RuntimeException | Error ofTheServicesOwnCollection) {
      return false;
    } finally {
      weighing.unlock();
    }
  }

  private Map<String, Long> bytesByField() {
    Map<String, Long> all = new HashMap<>();
    for (LeashedLoader loader : loaders) {
      StaticFields.bytesIn(loader).forEach((field, bytes) -> all.merge(field, bytes, Long::sum));
    }
    return all;
  }
}
