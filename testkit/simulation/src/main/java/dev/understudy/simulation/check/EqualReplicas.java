package dev.understudy.simulation.check;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.NodeIds;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** P2: every replica applies the same entry at the same index, with the same result and rows. */
final class EqualReplicas {
  private static final long[] NONE = {};

  /** For each partition and index: the entry's digest in the high half, the result's in the low. */
  private final long[][] digests;

  private final Function<Entry, String> describe;
  private final Verdicts verdicts;

  EqualReplicas(int partitions, Function<Entry, String> describe, Verdicts verdicts) {
    digests = new long[partitions][];
    Arrays.fill(digests, NONE);
    this.describe = describe;
    this.verdicts = verdicts;
  }

  /** The entries from this index on have been given up. */
  void forgetFrom(int partition, long index) {
    digests[partition] = Arrays.copyOf(digests[partition], Math.toIntExact(index));
  }

  /** Whether some replica has applied a different entry at that index. */
  boolean knowsAnother(int partition, long index, int entryDigest) {
    long known = index < digests[partition].length ? digests[partition][(int) index] : 0;
    return known != 0 && known >> 32 != (entryDigest | 1);
  }

  /** Says whether this replica is the first to apply that index. */
  boolean onApplied(int node, int partition, Entry entry, int entryDigest, int resultDigest) {
    int index = Math.toIntExact(entry.index());
    if (index >= digests[partition].length) {
      digests[partition] = Arrays.copyOf(digests[partition], 2 * index + 2);
    }
    long digest = (long) (entryDigest | 1) << 32 | Integer.toUnsignedLong(resultDigest);
    long known = digests[partition][index];
    if (known == 0) {
      digests[partition][index] = digest;
    } else if (known != digest) {
      boolean sameEntry = known >> 32 == digest >> 32;
      verdicts.broken(
          sameEntry ? "divergence" : "P2",
          partition,
          "replicas first differ at entry %s, %s: %s %s"
              .formatted(
                  index,
                  describe.apply(entry),
                  NodeIds.processName(node),
                  sameEntry
                      ? "got another result"
                      : "applied it where another applied something else"));
    }
    return known == 0;
  }

  /** Each is compared with the log, which also shows a row that all of them have got wrong. */
  void onStateRead(int partition, SavedState state, List<Entry> history) {
    int index = Math.toIntExact(state.position.index());
    if (!state.follows(SavedState.EMPTY, history.subList(0, index))) {
      verdicts.broken(
          "divergence",
          partition,
          "a replica's rows at entry " + index + " are not what the log has made");
    }
  }
}
