package dev.understudy.simulation.check;

import dev.understudy.protocol.Entry;
import java.util.Arrays;
import java.util.function.Function;

/** P3: a request id that is logged again gets its first result, or none. */
final class AppliedOnce {
  private static final long[] NONE = new long[2];

  /** For each partition, an open-addressed table of pairs: an id's digest and its result's. */
  private final long[][] tables;

  private final int[] sizes;
  private final Function<Entry, String> describe;
  private final Verdicts verdicts;

  AppliedOnce(int partitions, Function<Entry, String> describe, Verdicts verdicts) {
    tables = new long[partitions][];
    Arrays.fill(tables, NONE);
    sizes = new int[partitions];
    this.describe = describe;
    this.verdicts = verdicts;
  }

  /** An operator has accepted a loss of writes, whose retries may now be applied anew. */
  void forget(int partition) {
    tables[partition] = NONE;
    sizes[partition] = 0;
  }

  void onExecuted(int partition, Entry entry, long idDigest, int resultDigest) {
    if (remember(partition, idDigest, resultDigest) != resultDigest) {
      verdicts.broken(
          "P3",
          partition,
          "entry " + entry.index() + ", " + describe.apply(entry) + ", was applied twice");
    }
  }

  /** Gives the id's first result. */
  long remember(int partition, long idDigest, int resultDigest) {
    if (3 * (sizes[partition] + 1) > tables[partition].length) {
      tables[partition] = doubled(tables[partition]);
    }
    long[] table = tables[partition];
    int slot = slot(table, idDigest | 1);
    if (table[slot] == 0) {
      table[slot] = idDigest | 1;
      table[slot + 1] = resultDigest;
      sizes[partition]++;
    }
    return table[slot + 1];
  }

  private static long[] doubled(long[] table) {
    long[] larger = new long[Math.max(8, 2 * table.length)];
    for (int from = 0; from < table.length; from += 2) {
      if (table[from] != 0) {
        System.arraycopy(table, from, larger, slot(larger, table[from]), 2);
      }
    }
    return larger;
  }

  private static int slot(long[] table, long key) {
    int mask = table.length - 2;
    int slot = (int) key & mask;
    while (table[slot] != 0 && table[slot] != key) {
      slot = (slot + 2) & mask;
    }
    return slot;
  }
}
