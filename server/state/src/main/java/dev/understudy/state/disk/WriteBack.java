package dev.understudy.state.disk;

import dev.understudy.state.DiskStore;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of the disk engine: it decides when changed rows leave the heap for the store,
 * and outlasts a store that takes no writes.
 */
final class WriteBack {
  /** One partition's changes are written in one go, while all other partitions wait. */
  private static final long PARTITION_LIMIT_BYTES = 256 << 10;

  /** How much may be written after a batch only because it is old. */
  private static final long AGED_BYTES_A_BATCH = 256 << 10;

  /**
   * Changes gather so that a row is written once for many of them, which matters only near peak
   * load. Below it they go to the store after this long, and a restart has less to replay.
   */
  private static final long AGED_NANOS = 1_500_000_000L;

  private final DiskStore store;
  private final long limitBytes;

  /** Oldest change first. */
  private final LinkedHashSet<StoredPartition> changed = new LinkedHashSet<>();

  private final LinkedHashSet<StoredPartition> unflushed = new LinkedHashSet<>();
  private final TreeSet<Integer> toErase = new TreeSet<>();
  private final LinkedHashSet<StoredPartition> warm = new LinkedHashSet<>();
  private final WindowBudget windows;
  private long hotBytes;
  private long memoryBytes;

  /** Erasures are numbered from 1 in each boot. Starting over is one of every partition. */
  private long erasures;

  private final Map<Integer, Long> lastErasures = new HashMap<>();
  private long lastStartOver;
  private long writtenErasures;
  private long nowNanos;
  private long appliedBytes;
  private long appliedBytesAtFlush;

  /** Why the last write failed. No more are tried until {@link #retry}. */
  private DiskStore.@Nullable Failure failure;

  /**
   * How things stand after a batch.
   *
   * @param full whether changes have piled up because the store takes none
   */
  record Report(boolean flushDue, boolean full, DiskStore.@Nullable Failure failure) {}

  WriteBack(DiskStore store, long limitBytes) {
    this.store = store;
    this.limitBytes = limitBytes;
    windows = new WindowBudget(limitBytes);
  }

  void beforeBatch(long nanos) {
    nowNanos = nanos;
  }

  void onApplied(StoredPartition partition, int entryBytes) {
    if (partition.changedAt < 0) {
      partition.changedAt = appliedBytes;
      partition.changedNanos = nowNanos;
      changed.add(partition);
    }
    appliedBytes += entryBytes;
    windows.charge(partition);
    charge(partition, partition.memoryBytes());
    if (partition.chargedBytes > PARTITION_LIMIT_BYTES && partition.isWorthWritingBack()) {
      writeBack(partition);
    }
  }

  /** Keeps all hot rows within half the limit, by dropping one partition's after another. */
  void onCalled(StoredPartition partition) {
    windows.charge(partition);
    long bytes = partition.hotBytes();
    if (bytes != partition.chargedHotBytes) {
      warm.add(partition);
      hotBytes += bytes - partition.chargedHotBytes;
      partition.chargedHotBytes = bytes;
      while (hotBytes > limitBytes / 2 && firstAtHand(warm) != null) {
        cool(Objects.requireNonNull(firstAtHand(warm)));
      }
    }
  }

  /** Bounds the heap, and the part of the log that a restart has to replay. */
  Report afterBatch() {
    long agedBytes = 0;
    for (StoredPartition oldest = firstAtHand(changed);
        failure == null && oldest != null;
        oldest = firstAtHand(changed)) {
      boolean early = nowNanos - oldest.changedNanos > AGED_NANOS && oldest.isWorthWritingBack();
      boolean aged = appliedBytes - oldest.changedAt > (early ? limitBytes / 8 : 2 * limitBytes);
      if (memoryBytes <= limitBytes && !(aged && agedBytes < AGED_BYTES_A_BATCH)) {
        break;
      }
      agedBytes += oldest.chargedBytes + oldest.idBytes() + 4096;
      writeBack(oldest);
    }
    boolean flushDue = appliedBytes - appliedBytesAtFlush > limitBytes && !unflushed.isEmpty();
    return new Report(flushDue, failure != null && memoryBytes > 2 * limitBytes, failure);
  }

  private static @Nullable StoredPartition firstAtHand(LinkedHashSet<StoredPartition> partitions) {
    for (StoredPartition partition : partitions) {
      if (!partition.track.isAside()) {
        return partition;
      }
    }
    return null;
  }

  /** Returns whether the store now has all of the partition's changes. */
  boolean writeBack(StoredPartition partition) {
    if (partition.state.isClosed()) {
      // Its area may have been erased while this waited behind a slow call.
      forget(partition);
      return false;
    }
    if (partition.changedAt >= 0 && failure == null) {
      if (write(partition::addChangesTo)) {
        partition.onWrittenBack();
        markUnchanged(partition);
        unflushed.add(partition);
      } else {
        cool(partition);
      }
    }
    return partition.changedAt < 0 && partition.damage() == null;
  }

  /** Drops a partition's changes, hot rows and windows. */
  void forget(StoredPartition partition) {
    markUnchanged(partition);
    partition.dropChanges();
    unflushed.remove(partition);
    partition.rows().clearWindows();
    windows.charge(partition);
    cool(partition);
  }

  private void cool(StoredPartition partition) {
    if (warm.remove(partition)) {
      hotBytes -= partition.chargedHotBytes;
      partition.chargedHotBytes = 0;
      partition.clearHotRows();
    }
  }

  private void markUnchanged(StoredPartition partition) {
    changed.remove(partition);
    partition.changedAt = -1;
    charge(partition, 0);
  }

  void erase(int area) {
    lastErasures.put(Keys.partitionOf(area), ++erasures);
    toErase.add(area);
    write(batch -> {});
  }

  /** The number of the partition's last erasure, or 0. */
  long lastErasureOf(int partition) {
    return Math.max(lastStartOver, lastErasures.getOrDefault(partition, 0L));
  }

  /** Writes a batch, after any erasures that had failed. Returns whether it could. */
  boolean write(Consumer<DiskStore.Batch> changes) {
    if (failure != null) {
      return false;
    }
    try {
      store.write(
          batch -> {
            for (int area : toErase) {
              batch.delete(Keys.position(area));
              batch.delete(Keys.ids(area));
              batch.deleteRange(Keys.beforeRows(area), Keys.beforeRows(area + 1));
            }
            changes.accept(batch);
          });
      toErase.clear();
      writtenErasures = erasures;
      return true;
    } catch (DiskStore.Failure e) {
      failure = e;
      return false;
    }
  }

  /** The states' positions, and the number of the last erasure, that the store has taken. */
  record Written(Map<DiskState, Position> positions, long erasure) {}

  /** What a flush begun after this will make durable. */
  Written takeUnflushed() {
    Map<DiskState, Position> positions = new LinkedHashMap<>();
    unflushed.forEach(partition -> positions.put(partition.state, partition.written()));
    unflushed.clear();
    appliedBytesAtFlush = appliedBytes;
    return new Written(positions, writtenErasures);
  }

  /** Finds out whether the store takes writes again. */
  void retry() {
    failure = null;
    write(batch -> {});
  }

  /** The same, after mending the store if it has not recovered by itself. */
  void resume() {
    retry();
    if (failure != null && !failure.isDamage()) {
      try {
        store.resume();
        retry();
      } catch (DiskStore.Failure e) {
        failure = e;
      }
    }
  }

  /**
   * Replaces a damaged store with one that has each of those partitions whose rows can all be read.
   * The others are marked as damaged. Replicas take the same writes, so they all compact, and meet
   * their own bad blocks, at about the same time.
   */
  void startOver(List<StoredPartition> partitions) {
    List<DiskStore.Range> kept = new ArrayList<>();
    for (StoredPartition partition : partitions) {
      List<DiskStore.Range> ranges = Keys.rangesOf(partition.area);
      try {
        ranges.forEach(range -> store.scan(range.from(), range.to(), false, (key, value) -> true));
        kept.addAll(ranges);
      } catch (DiskStore.Failure unreadable) {
        partition.onFailure(unreadable);
      }
    }
    lastStartOver = ++erasures;
    store.startOver(kept);
    retry();
  }

  private void charge(StoredPartition partition, long bytes) {
    memoryBytes += bytes - partition.chargedBytes;
    partition.chargedBytes = bytes;
  }
}
