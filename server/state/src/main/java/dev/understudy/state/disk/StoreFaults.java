package dev.understudy.state.disk;

import dev.understudy.state.DiskStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * What is wrong with one disk's {@link EmulatedStore}. It outlives the processes that use it.
 *
 * <p>Damage behaves as in RocksDB. A read of a row in the bad block fails, until that row is
 * written again. The block stays, and once a compaction meets it the store takes no more writes.
 */
public final class StoreFaults {
  private static final int MOST_ROWS_IN_A_BLOCK = 8;
  private static final int NEVER = Integer.MAX_VALUE;

  private final LongConsumer blockWorker;

  /** The keys of the rows that cannot be read. */
  final TreeSet<byte[]> unreadable = new TreeSet<>(Arrays::compareUnsigned);

  private Runnable onFound = () -> {};
  private boolean foundByRead;
  private boolean foundByCompaction;
  private long accessNanos;
  private int blocksToDamage;
  private int flushesUntilFound = NEVER;

  /** Takes the way to make the work that is running on the worker last so many nanoseconds more. */
  public StoreFaults(LongConsumer blockWorker) {
    this.blockWorker = blockWorker;
  }

  /** Makes each read and write block for this long, as a cold disk or a compaction stall does. */
  public void slow(long nanos) {
    accessNanos = nanos;
  }

  /**
   * Damages a block. Which one is drawn when the store is next used and has rows.
   *
   * @param onFailure runs when a read first meets it, which costs one partition's copy, and when a
   *     compaction first does, which costs them all
   */
  public void damageABlock(Runnable onFailure) {
    onFound = onFailure;
    foundByRead = false;
    foundByCompaction = false;
    blocksToDamage++;
  }

  void onAccess(NavigableSet<byte[]> keys, RandomGenerator random) {
    if (accessNanos > 0) {
      blockWorker.accept(accessNanos);
    }
    for (; blocksToDamage > 0 && !keys.isEmpty(); blocksToDamage--) {
      List<byte[]> all = new ArrayList<>(keys);
      int first = random.nextInt(all.size());
      int end = Math.min(all.size(), first + 1 + random.nextInt(MOST_ROWS_IN_A_BLOCK));
      unreadable.addAll(all.subList(first, end));
      // Anything from the next flush to none within a run.
      flushesUntilFound = Math.min(flushesUntilFound, 1 + random.nextInt(1 << random.nextInt(10)));
    }
  }

  boolean isSlow() {
    return accessNanos > 0;
  }

  void onFlush() {
    if (flushesUntilFound > 0 && flushesUntilFound != NEVER) {
      flushesUntilFound--;
    }
  }

  boolean hasCompactionFailed() {
    return flushesUntilFound == 0;
  }

  /** The damaged files are gone, or read rightly again. */
  public void mendBlocks() {
    unreadable.clear();
    flushesUntilFound = NEVER;
  }

  DiskStore.Failure failedRead() {
    boolean isNews = !foundByRead;
    foundByRead = true;
    return badChecksum(isNews);
  }

  DiskStore.Failure failedCompaction() {
    boolean isNews = !foundByCompaction;
    foundByRead = true;
    foundByCompaction = true;
    return badChecksum(isNews);
  }

  private DiskStore.Failure badChecksum(boolean isNews) {
    if (isNews) {
      onFound.run();
    }
    return new DiskStore.Failure(true, new IOException("a block's checksum is wrong"));
  }
}
