package dev.understudy.state.disk;

import dev.understudy.state.DiskStore;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of the disk engine: it decides when changed rows go from the cache to the store,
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
  private static final long AGED_NANOS = 10_000_000_000L;

  private final DiskStore store;
  private final long limitBytes;

  /** Oldest change first. */
  private final LinkedHashSet<StoredPartition> changed = new LinkedHashSet<>();

  private final LinkedHashSet<StoredPartition> unflushed = new LinkedHashSet<>();
  private final TreeSet<Integer> toErase = new TreeSet<>();
  private long dirtyBytes;
  private long erasures;
  private long nowNanos;
  private long appliedBytes;
  private long appliedBytesAtFlush;
  private long unflushedBytes;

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
    charge(partition, partition.dirtyBytes());
    if (partition.chargedBytes > PARTITION_LIMIT_BYTES && partition.isWorthWritingBack()) {
      writeBack(partition);
    }
  }

  /** Bounds the changed rows, and the part of the log that a restart has to replay. */
  Report afterBatch() {
    long agedBytes = 0;
    for (StoredPartition oldest = firstAtHand(changed);
        failure == null && oldest != null;
        oldest = firstAtHand(changed)) {
      boolean early = nowNanos - oldest.changedNanos > AGED_NANOS && oldest.isWorthWritingBack();
      boolean aged = appliedBytes - oldest.changedAt > (early ? limitBytes / 8 : limitBytes);
      if (dirtyBytes <= limitBytes && !(aged && agedBytes < AGED_BYTES_A_BATCH)) {
        break;
      }
      agedBytes += oldest.chargedBytes + oldest.idBytes() + 4096;
      writeBack(oldest);
    }
    boolean flushDue =
        (appliedBytes - appliedBytesAtFlush > limitBytes || unflushedBytes > limitBytes / 3)
            && !unflushed.isEmpty();
    return new Report(flushDue, failure != null && dirtyBytes > 2 * limitBytes, failure);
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
        unflushedBytes += partition.chargedBytes + partition.idBytes();
        partition.onWrittenBack();
        markUnchanged(partition);
        unflushed.add(partition);
      }
    }
    return partition.changedAt < 0 && partition.damage() == null;
  }

  /** Drops a partition's changes and cached rows. */
  void forget(StoredPartition partition) {
    markUnchanged(partition);
    partition.rows().forget();
    unflushed.remove(partition);
  }

  private void markUnchanged(StoredPartition partition) {
    changed.remove(partition);
    partition.changedAt = -1;
    charge(partition, 0);
  }

  void erase(int area) {
    erasures++;
    toErase.add(area);
    write(batch -> {});
  }

  /** How often states have been erased in this boot. */
  long erasures() {
    return erasures;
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
      return true;
    } catch (DiskStore.Failure e) {
      failure = e;
      return false;
    }
  }

  /** The positions that a flush begun after this will make durable. */
  Map<DiskState, Position> takeUnflushed() {
    Map<DiskState, Position> positions = new LinkedHashMap<>();
    unflushed.forEach(partition -> positions.put(partition.state, partition.written()));
    unflushed.clear();
    appliedBytesAtFlush = appliedBytes;
    unflushedBytes = 0;
    return positions;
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
    erasures++;
    store.startOver(kept);
    retry();
  }

  private void charge(StoredPartition partition, long bytes) {
    dirtyBytes += bytes - partition.chargedBytes;
    partition.chargedBytes = bytes;
  }
}
