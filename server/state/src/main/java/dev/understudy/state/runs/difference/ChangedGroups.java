package dev.understudy.state.runs.difference;

import dev.understudy.state.runs.memtable.Memtable;

/**
 * A filter of the groups that a worker has changed since some moment. The first flush above a
 * {@link Floor} has older changes too, and this keeps most of them out of a difference. Any thread
 * may use it: no two groups share a flag's byte unless they share the flag.
 */
public final class ChangedGroups {
  /** On average, each changed group then lets up to so many bytes of unchanged ones through. */
  private static final int MEMTABLE_BYTES_PER_FLAG = 256;

  private static final int LEAST_FLAGS = 4096;

  private final boolean[] flags;
  private final long seed;

  /** Takes the seed and the room of the worker's memtables. */
  public ChangedGroups(long seed, long roomBytes) {
    this.seed = seed;
    flags = new boolean[(int) Math.max(LEAST_FLAGS, roomBytes / MEMTABLE_BYTES_PER_FLAG)];
  }

  /** Takes the group's {@link Memtable#hashOf hash}. */
  public void add(int partition, int hash) {
    flags[placeOf(partition, hash)] = true;
  }

  boolean mayHave(int partition, byte[] groupKey) {
    return flags[placeOf(partition, Memtable.hashOf(groupKey, seed))];
  }

  private int placeOf(int partition, int hash) {
    return Integer.remainderUnsigned(hash + partition, flags.length);
  }
}
