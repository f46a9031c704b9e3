package dev.understudy.rocks;

import dev.understudy.state.DiskStore.Range;
import java.io.File;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Takes deleted rows off the disk, which RocksDB by itself does only as a side effect of further
 * writes. Large deleted ranges go at once, and all else in a sweep of the whole store.
 */
final class Sweeper implements AutoCloseable {
  /** Replicas leave in bursts, and one compaction then serves many. */
  private static final long TICK_MILLIS = 5000;

  private static final long SHORTEST_PERIOD_MILLIS = 60_000;

  /** The period grows with the store, so that sweeps write this much on average. */
  private static final long SWEPT_BYTES_A_MILLISECOND = 1000;

  /** Deleted ranges wait until they are one such share of what their compaction would read. */
  private static final int WORTHWHILE_SHARE = 32;

  /** Sweeps come so much sooner with less free than this, or than a tenth of the disk. */
  private static final int HURRY = 20;

  private static final long SHORT_BYTES = 512 << 20;
  private static final int MOST_RANGES = 4096;

  private final RocksDB db;
  private final long stepBytes;
  private final CompactRangeOptions toTheBottom =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setAllowWriteStall(true)
          .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Sweeper::newThread);

  /** Guarded by this object's lock. */
  private final List<Range> deleted = new ArrayList<>();

  private boolean hasNewRanges;

  /**
   * Starts its thread.
   *
   * @param stepBytes about what any compaction of a range reads, however small that is
   * @param earlier that of the database before it was opened again, whose work it takes over
   */
  Sweeper(RocksDB db, long stepBytes, @Nullable Sweeper earlier) {
    onDeleted(earlier == null ? List.of() : earlier.deleted);
    this.db = db;
    this.stepBytes = stepBytes;
    // The flag behind this is made at its first use, and must exist before another thread sets it.
    toTheBottom.setCanceled(false);
    var unused =
        thread.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private static Thread newThread(Runnable task) {
    Thread thread = new Thread(task, "store-sweeper");
    thread.setDaemon(true);
    return thread;
  }

  /** Beyond the limit, the oldest are left to the sweep. */
  synchronized void onDeleted(List<Range> ranges) {
    deleted.addAll(ranges);
    deleted.subList(0, Math.max(0, deleted.size() - MOST_RANGES)).clear();
    hasNewRanges |= !ranges.isEmpty();
  }

  private void tick() {
    List<LiveFileMetaData> tables = db.getLiveFilesMetaData();
    long storedBytes = tables.stream().mapToLong(LiveFileMetaData::size).sum();
    List<Range> ranges = takeWorthwhile(storedBytes);
    try {
      for (Range range : ranges) {
        compact(range.from(), range.to());
      }
      if (ranges.isEmpty() && isSweepDue(tables, storedBytes)) {
        compact(null, null);
      }
    } catch (RocksDBException failure) {
      // Damage and a full disk show at the next write, and the engine deals with them there.
      onDeleted(ranges);
    }
  }

  private void compact(byte @Nullable [] from, byte @Nullable [] to) throws RocksDBException {
    db.compactRange(db.getDefaultColumnFamily(), from, to, toTheBottom);
  }

  /** Gives the deleted ranges, joined with those near them, or none if they hold too little. */
  private List<Range> takeWorthwhile(long storedBytes) {
    List<Range> ranges;
    synchronized (this) {
      ranges = hasNewRanges ? List.copyOf(deleted) : List.of();
      hasNewRanges = false;
    }
    long deletedBytes = Arrays.stream(Sizes.inFiles(db, ranges)).sum();
    if (deletedBytes <= Math.min(storedBytes, stepBytes) / WORTHWHILE_SHARE) {
      return List.of();
    }
    synchronized (this) {
      deleted.removeAll(new HashSet<>(ranges));
    }
    List<Range> joined = new ArrayList<>();
    for (Range next :
        ranges.stream()
            .sorted(Comparator.comparing(Range::from, Arrays::compareUnsigned))
            .toList()) {
      Range last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
      if (last == null || bytesBetween(last.to(), next.from()) > stepBytes) {
        joined.add(next);
      } else if (Arrays.compareUnsigned(next.to(), last.to()) > 0) {
        joined.set(joined.size() - 1, new Range(last.from(), next.to()));
      }
    }
    return joined;
  }

  private long bytesBetween(byte[] from, byte[] to) {
    return Arrays.compareUnsigned(from, to) >= 0
        ? 0
        : Sizes.inFiles(db, List.of(new Range(from, to)))[0];
  }

  /** A sweep writes every table anew, so the oldest tells when the last was, across restarts. */
  private boolean isSweepDue(List<LiveFileMetaData> tables, long storedBytes) {
    int bottom = db.numberLevels() - 1;
    long periodMillis = SHORTEST_PERIOD_MILLIS + storedBytes / SWEPT_BYTES_A_MILLISECOND;
    long dueMillis = isShortOfSpace() ? periodMillis / HURRY : periodMillis;
    long nowMillis = System.currentTimeMillis();
    return tables.stream().anyMatch(table -> table.level() < bottom)
        && tables.stream()
            .min(Comparator.comparing(LiveFileMetaData::fileName, Sweeper::byNumber))
            .map(table -> new File(table.path(), table.fileName()).lastModified())
            .filter(millis -> millis > 0 && Math.abs(nowMillis - millis) > dueMillis)
            .isPresent();
  }

  private boolean isShortOfSpace() {
    File directory = new File(db.getName());
    return directory.getUsableSpace() < Math.max(SHORT_BYTES, directory.getTotalSpace() / 10);
  }

  private static int byNumber(String left, String right) {
    return left.length() != right.length() ? left.length() - right.length() : left.compareTo(right);
  }

  /** Returns once it no longer uses the database. */
  @Override
  public void close() {
    toTheBottom.setCanceled(true);
    thread.shutdown();
    try {
      thread.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException("a sweep is still running", interrupted);
    }
    toTheBottom.close();
  }
}
