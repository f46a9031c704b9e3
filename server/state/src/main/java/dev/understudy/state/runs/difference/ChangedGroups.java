package dev.understudy.state.runs.difference;

import dev.understudy.state.runs.memtable.Memtable;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A filter of the groups that a worker has changed since some moment. The first flush above a
 * {@link Floor} has older changes too, and this keeps most of them out of a difference. It fills up
 * only once so much has changed that they hardly count. Any thread may use it.
 */
public final class ChangedGroups {
  private static final int WORDS = 1 << 15;

  private final AtomicLongArray words = new AtomicLongArray(WORDS);
  private final long seed;

  /** The seed is that of the worker's memtables. */
  public ChangedGroups(long seed) {
    this.seed = seed;
  }

  /** Takes the group's {@link Memtable#hashOf hash}. */
  public void add(int partition, int hash) {
    int bit = bitOf(partition, hash);
    if (!has(bit)) {
      words.accumulateAndGet(bit / Long.SIZE, 1L << bit, (old, added) -> old | added);
    }
  }

  boolean mayHave(int partition, byte[] groupKey) {
    return has(bitOf(partition, Memtable.hashOf(groupKey, seed)));
  }

  private boolean has(int bit) {
    return (words.get(bit / Long.SIZE) & 1L << bit) != 0;
  }

  private static int bitOf(int partition, int hash) {
    return (hash + partition) & (WORDS * Long.SIZE - 1);
  }
}
