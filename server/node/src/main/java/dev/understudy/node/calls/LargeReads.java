package dev.understudy.node.calls;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Runs one connection's large reads only as fast as it carries their results. Otherwise those would
 * pile up ahead of the client's other answers, or be thrown away and read again.
 */
final class LargeReads {
  static final int LARGE_BYTES = 64 << 10;

  /** For results that are unsent, or expected of the reads that run. One more may pass it. */
  private static final long ROOM_BYTES = 3 << 20;

  private static final long MOST_WAITING_BYTES = 1 << 20;

  /** Reads that give no result for so many ticks wait for something else, and keep no room. */
  private static final int STALLED_TICKS = 3;

  private final LongSupplier unsentBytes;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
  private final Map<Integer, Running> running = new TreeMap<>();
  private int quietTicks;
  private long waitingBytes;
  private long expectedBytes;
  private boolean starting;

  private record Waiting(int partition, Deferred read) {}

  /** One partition's reads that have started. */
  private static final class Running {
    /** Those that wait until it is no longer stalled. */
    final ArrayDeque<Waiting> behind = new ArrayDeque<>(0);

    long bytes;
    boolean isStalled;
  }

  LargeReads(LongSupplier unsentBytes) {
    this.unsentBytes = unsentBytes;
  }

  /**
   * Takes a read with the size of its result. Returns false if too many wait. Otherwise {@link
   * #onEnded} must follow its start.
   */
  boolean offer(int partition, Deferred read) {
    Running own = running.get(partition);
    if (waitingBytes
        > (own != null && own.isStalled ? MOST_WAITING_BYTES / 2 : MOST_WAITING_BYTES)) {
      return false;
    }
    waiting.add(new Waiting(partition, read));
    waitingBytes += read.heldBytes();
    startThoseThatFit();
    return true;
  }

  void onEnded(int partition, int resultBytes) {
    Running own = Objects.requireNonNull(running.get(partition));
    if (own.isStalled) {
      own.isStalled = false;
      expectedBytes += own.bytes;
      while (!own.behind.isEmpty()) {
        waiting.addFirst(own.behind.removeLast());
      }
    }
    own.bytes -= resultBytes;
    expectedBytes -= resultBytes;
    if (own.bytes == 0) {
      running.remove(partition);
    }
    quietTicks = 0;
    startThoseThatFit();
  }

  void onTick() {
    if (++quietTicks >= STALLED_TICKS && expectedBytes > ROOM_BYTES) {
      running.values().forEach(each -> each.isStalled = true);
      expectedBytes = 0;
    }
    startThoseThatFit();
  }

  private void startThoseThatFit() {
    if (!starting) {
      starting = true;
      while (!waiting.isEmpty() && expectedBytes + unsentBytes.getAsLong() <= ROOM_BYTES) {
        startUnlessStalled(waiting.remove());
      }
      starting = false;
    }
  }

  private void startUnlessStalled(Waiting next) {
    Running own = running.computeIfAbsent(next.partition, absent -> new Running());
    if (own.isStalled) {
      own.behind.add(next);
      return;
    }
    quietTicks = 0;
    waitingBytes -= next.read.heldBytes();
    own.bytes += next.read.size();
    expectedBytes += next.read.size();
    next.read.start().run();
  }

  boolean anyWait() {
    return waitingBytes > 0;
  }

  /** Whether a result is far larger than what room was kept for, and finds no other. */
  boolean mustDrop(int resultBytes, int keptBytes) {
    return resultBytes > Math.max(LARGE_BYTES, 2 * keptBytes)
        && unsentBytes.getAsLong() > ROOM_BYTES;
  }

  void clear() {
    waiting.clear();
    running.values().forEach(each -> each.behind.clear());
    waitingBytes = 0;
  }
}
