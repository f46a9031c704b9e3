package dev.understudy.runtime.disk;

import dev.understudy.env.Space;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Reads a directory's space on a thread of its own, since a hung disk may not answer. */
final class SpaceMeter {
  /** Terabytes are many files, whose listing may take one part in so many of the time. */
  private static final int PAUSES_PER_LISTING = 100;

  /** A listing is outdated once this share of the room has come or gone, as a divisor. */
  private static final int OUTDATING_SHARE = 16;

  private final Storage storage;
  private final ExecutorService thread;
  private final AtomicBoolean reading = new AtomicBoolean();
  private volatile @Nullable Space last;

  // These belong to the thread.
  private long usedBytes;
  private long freeWhenListed;
  private long listAtNanos = System.nanoTime();

  SpaceMeter(Storage storage, ExecutorService thread) {
    this.storage = storage;
    this.thread = thread;
  }

  /** See {@link dev.understudy.env.Disk#space}. */
  @Nullable Space space() {
    if (reading.compareAndSet(false, true)) {
      thread.execute(this::read);
    }
    return last;
  }

  void close() {
    reading.set(true);
    thread.shutdown();
  }

  private boolean hasChangedMuch(long freeBytes) {
    return Math.abs(freeBytes - freeWhenListed) > (usedBytes + freeWhenListed) / OUTDATING_SHARE;
  }

  private void read() {
    try {
      long startNanos = System.nanoTime();
      long freeBytes = storage.freeBytes();
      if (startNanos - listAtNanos >= 0 || hasChangedMuch(freeBytes)) {
        freeWhenListed = freeBytes;
        usedBytes = storage.usedBytes();
        listAtNanos = startNanos + PAUSES_PER_LISTING * (System.nanoTime() - startNanos);
      }
      last = freeBytes < 0 ? null : new Space(usedBytes, freeBytes);
    } catch (IOException failure) {
      // The log and the store speak for a failing disk.
      last = null;
    }
    reading.set(thread.isShutdown());
  }
}
