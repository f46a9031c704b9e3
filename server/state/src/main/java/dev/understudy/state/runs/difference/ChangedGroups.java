package dev.understudy.state.runs.difference;

import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.memtable.Memtable;

/**
 * A filter of the groups and rows that a worker has changed since some moment. The first flush
 * above a {@link Floor} has older changes too, and this keeps most of them out of a difference. Any
 * thread may use it: each flag has a byte of its own.
 */
public final class ChangedGroups {
  /** On average, each changed row then lets up to so many bytes of unchanged ones through. */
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

  /** Its group must be added too. */
  public void addRow(int partition, int hash, KeyBound row) {
    flags[placeOf(partition, hashOf(hash, row))] = true;
  }

  int hashOf(byte[] groupKey) {
    return Memtable.hashOf(groupKey, seed);
  }

  boolean mayHave(int partition, int hash) {
    return flags[placeOf(partition, hash)];
  }

  boolean mayHaveRow(int partition, int hash, KeyBound row) {
    return flags[placeOf(partition, hashOf(hash, row))];
  }

  private static int hashOf(int ofGroup, KeyBound row) {
    long hash = ofGroup;
    for (int at = row.at; at < row.at + row.length; at++) {
      hash = (hash + row.bytes[at] + 1) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> Integer.SIZE;
    }
    return (int) hash;
  }

  private int placeOf(int partition, int hash) {
    return Integer.remainderUnsigned(hash + partition, flags.length);
  }
}
