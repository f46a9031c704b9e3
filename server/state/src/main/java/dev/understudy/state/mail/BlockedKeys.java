package dev.understudy.state.mail;

import dev.understudy.protocol.wire.Checksums;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys to which a loop sends nothing new for now, since their messages end up in a jam: a full
 * backlog that stands still, on a disk that is short of space. The same holds for all keys of a
 * partition for which the loop as a whole has too much waiting. Only the loop changes it.
 */
public final class BlockedKeys {
  private final long limitBytes;
  private final BooleanSupplier isShortOfSpace;

  /** Workers read it, so a change replaces it. */
  private volatile SortedMap<Long, Long> untilNanos = new TreeMap<>();

  private volatile Map<Integer, Backlog> fullTargets = Map.of();

  public BlockedKeys(long limitBytes, BooleanSupplier isShortOfSpace) {
    this.limitBytes = limitBytes;
    this.isShortOfSpace = isShortOfSpace;
  }

  public static int hashOf(byte[] key) {
    return Checksums.of(key, 0, key.length);
  }

  /** What may wait between two partitions. */
  public long limitBytes() {
    return limitBytes;
  }

  /** Takes the sums of the loop's backlogs, for the targets at which those are too large. */
  public void setFullTargets(Map<Integer, Backlog> sums) {
    fullTargets = sums;
  }

  public boolean hasFullTargets() {
    return !fullTargets.isEmpty();
  }

  public @Nullable Backlog fullBacklogFor(int target) {
    return fullTargets.get(target);
  }

  public boolean mayFormHere() {
    return isShortOfSpace.getAsBoolean();
  }

  public boolean isJam(Backlog own, long wallMillis) {
    return mayFormHere() && own.bytes() >= limitBytes && own.isStuckAt(wallMillis);
  }

  public boolean holdsAny() {
    return !untilNanos.isEmpty();
  }

  public void hold(int partition, List<Integer> keyHashes, long nanos) {
    SortedMap<Long, Long> next = new TreeMap<>(untilNanos);
    keyHashes.forEach(keyHash -> next.put(idOf(partition, keyHash), nanos));
    untilNanos = next;
  }

  /** 0 unless the key is held. */
  public long heldUntilNanos(int partition, int keyHash) {
    return untilNanos.getOrDefault(idOf(partition, keyHash), 0L);
  }

  public void expire(long nowNanos) {
    if (untilNanos.values().stream().anyMatch(nanos -> nanos <= nowNanos)) {
      SortedMap<Long, Long> next = new TreeMap<>(untilNanos);
      next.values().removeIf(nanos -> nanos <= nowNanos);
      untilNanos = next;
    }
  }

  private static long idOf(int partition, int keyHash) {
    return (long) partition << Integer.SIZE | Integer.toUnsignedLong(keyHash);
  }
}
