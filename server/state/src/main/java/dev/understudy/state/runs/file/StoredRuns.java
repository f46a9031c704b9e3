package dev.understudy.state.runs.file;

import dev.understudy.state.DiskStore;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.block.Block;
import dev.understudy.state.runs.block.BlockSource;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.SharedKeys;
import java.io.IOException;
import java.util.function.IntPredicate;

/**
 * What files hold of one shard.
 *
 * @param isShared whether its runs have {@link SharedKeys}. If not, it has one partition at most.
 */
public record StoredRuns(Positions positions, boolean isShared, RunList runs) {
  public static final StoredRuns NOTHING_SHARED =
      new StoredRuns(Positions.NONE, true, RunList.EMPTY);

  /** Those of a lone partition. */
  public StoredRuns(int partition, Position position, RunList runs) {
    this(Positions.of(partition, position), false, runs);
  }

  /** Its lowest. */
  public int partition() {
    return positions.partitionAt(0);
  }

  /** Of that partition. */
  public Position position() {
    return positions.at(0);
  }

  public boolean isEmpty() {
    return positions.size() == 0;
  }

  /** What precedes the keys of a partition's groups in its runs. */
  public byte[] prefixOf(int partition) {
    return isShared ? SharedKeys.prefixOf(partition) : SharedKeys.NO_PREFIX;
  }

  /** Those that {@link #idsOf} may read. */
  public Run[] runsWithIdsOf(int partition) {
    return runs.covering(isShared ? SharedKeys.startOf(partition) : KeyRange.START);
  }

  /** The request ids of one of its partitions. It reads, so it is not for the loop. */
  public byte[] idsOf(int partition, BlockSource source) {
    if (!isShared) {
      Run newest = runs.withIds();
      return newest == null ? new byte[0] : newest.ids(source);
    }
    return sharedIdsOf(partition, runs, source).ids();
  }

  /** The newest that those runs have of a partition. It reads too. */
  public static SharedIds sharedIdsOf(int partition, RunList runs, BlockSource source) {
    KeyBound group = SharedKeys.startOf(partition);
    Item found = new Item();
    for (Run run : runs.covering(group)) {
      if (run.find(run.root(source), group, source, found)
          && run.find(Block.inside(found), KeyRange.START, source, found)) {
        return SharedIds.decode(found.value());
      }
    }
    throw new DiskStore.Failure(true, new IOException("no run has its request ids"));
  }

  /** The same without some partitions, whose ranges are cut out of its runs. */
  public StoredRuns without(IntPredicate gone) {
    Positions left = positions.without(gone);
    if (left.size() == positions.size()) {
      return this;
    } else if (left.size() == 0) {
      return new StoredRuns(left, isShared, RunList.EMPTY);
    }
    RunList cut = runs;
    for (int first = 0, end = 0; first < positions.size(); first = ++end) {
      while (end < positions.size() && gone.test(positions.partitionAt(end))) {
        end++;
      }
      cut = end > first ? cut.without(between(first - 1, end), this::estimatedBytes) : cut;
    }
    return new StoredRuns(left, true, cut);
  }

  /** A partition's range, up to those of its neighbours, so that no sliver stays between them. */
  public KeyRange around(int partition) {
    return isShared
        ? between(positions.countBelow(partition) - 1, positions.countBelow(partition + 1))
        : KeyRange.ALL;
  }

  private KeyRange between(int before, int after) {
    return new KeyRange(
        before < 0 ? KeyRange.START : SharedKeys.startOf(positions.partitionAt(before) + 1),
        after == positions.size()
            ? KeyRange.END
            : SharedKeys.startOf(positions.partitionAt(after)));
  }

  /** A {@link Tier.Ruler} for shared runs. Keys are spread by hash, so partitions are alike. */
  public long estimatedBytes(Piece piece, KeyRange part) {
    return piece.bytes() * partitionsIn(part) / Math.max(1, partitionsIn(piece.range()));
  }

  private int partitionsIn(KeyRange range) {
    int last = SharedKeys.partitionAt(range.to());
    boolean reachesIntoLast = range.to().compareTo(SharedKeys.startOf(last)) > 0;
    return positions.countBelow(reachesIntoLast ? last + 1 : last)
        - positions.countBelow(SharedKeys.partitionAt(range.from()));
  }
}
