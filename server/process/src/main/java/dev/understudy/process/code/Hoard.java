package dev.understudy.process.code;

import dev.understudy.runtime.Heap;
import java.util.concurrent.locks.ReentrantLock;

/** Notices when it is the static fields of one loader's classes that are filling the heap. */
final class Hoard {
  /** From here on they are weighed, whenever the heap has grown by a step. */
  private static final double WATCHED_SHARE = 0.4;

  private static final double STEP_SHARE = 0.02;

  /** Below the share at which a node replaces its instances, which keep their classes. */
  private static final double HIGH_SHARE = 0.65;

  /** A large table that does not grow would only be made again. */
  private static final long GROWTH_BYTES = Runtime.getRuntime().maxMemory() / 10;

  private static final long LOOK_NANOS = 10_000_000;

  private final LeashedLoader loader;
  private final ReentrantLock weighing = new ReentrantLock();

  private volatile long nextLookNanos = System.nanoTime();
  private double weighedAtShare;
  private long leastBytes = Long.MAX_VALUE;

  Hoard(LeashedLoader loader) {
    this.loader = loader;
  }

  /** Cheap enough for every call, on any thread. */
  boolean isFillingTheHeap() {
    if (System.nanoTime() - nextLookNanos < 0 || loader.hasNativeCode() || !weighing.tryLock()) {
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
      long bytes = StaticFields.bytesIn(loader);
      leastBytes = Math.min(leastBytes, bytes);
      return share >= HIGH_SHARE && bytes - leastBytes >= GROWTH_BYTES;
    } finally {
      weighing.unlock();
    }
  }
}
