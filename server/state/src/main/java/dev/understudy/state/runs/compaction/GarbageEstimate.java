package dev.understudy.state.runs.compaction;

import dev.understudy.env.BlockingReads;
import dev.understudy.state.runs.block.Block;
import dev.understudy.state.runs.block.BlockSource;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.repair.BadRead;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out how much of each of a shard's pieces the newer ones hide. It looks at the rows that lie
 * at evenly spaced bytes, so a row counts by its size. It is not for the loop.
 */
public final class GarbageEstimate implements BlockSource {
  static final int SAMPLES = 32;

  /**
   * A directory's block is written only after the rows of the first group that has no room in it.
   */
  private static final int NEIGHBOURS = 2;

  final RunList runs;

  /** In the order of the pieces. */
  final long[] deadBytes;

  @Nullable BadRead failure;
  private final BlockingReads reads;

  /** The groups that need the block which is being read. */
  private KeyRange needing = KeyRange.ALL;

  private record Row(KeyBound group, KeyBound key) {}

  GarbageEstimate(RunList runs, BlockingReads reads) {
    this.runs = runs;
    this.reads = reads;
    deadBytes = new long[runs.pieces().size()];
  }

  GarbageEstimate make() {
    long stride = runs.bytes / SAMPLES;
    long at = stride / 2;
    try {
      int index = runs.tiers.get(0).pieces.size();
      for (int tier = 1; tier < runs.tiers.size(); tier++) {
        for (Piece piece : runs.tiers.get(tier).pieces) {
          Run run = piece.run();
          for (; at < run.treeBytes; at += stride) {
            needing = piece.range();
            Row row = rowUnder(run, run.root(this), null, run.start + at);
            if (row != null && piece.range().contains(row.group) && isHidden(row, tier)) {
              deadBytes[index] += stride;
            }
          }
          at -= run.treeBytes;
          index++;
        }
      }
    } catch (BadRead bad) {
      bad.groups = needing;
      failure = bad;
    }
    return this;
  }

  /** Without a group, the block is of the directory. */
  private @Nullable Row rowUnder(Run run, Block block, @Nullable KeyBound group, long offset) {
    Row found = null;
    for (int i = 0, tried = 0; i < block.count() && found == null && tried < NEIGHBOURS; i++) {
      Item item = itemOf(block, i);
      if (item.kind == Item.CHILD && endsAfter(run, item, offset)) {
        tried++;
        needing = group == null ? new KeyRange(item.low.copy(), item.high.copy()) : rangeOf(group);
        Block child = run.child(item, this);
        long into = offset - run.offsetOf(item);
        found =
            into >= 0
                ? rowIn(
                    child, group, (int) (into * (child.end() - child.start()) / item.childLength))
                : rowUnder(run, child, group, offset);
      } else if (item.kind == Item.ROW
          && group == null
          && reaches(run, Block.inside(item), offset)) {
        tried++;
        found = rowUnder(run, Block.inside(item), item.low, offset);
      }
    }
    return found;
  }

  private static boolean reaches(Run run, Block root, long offset) {
    return IntStream.range(0, root.count())
        .mapToObj(i -> itemOf(root, i))
        .anyMatch(item -> item.kind == Item.CHILD && endsAfter(run, item, offset));
  }

  private static boolean endsAfter(Run run, Item child, long offset) {
    return run.offsetOf(child) + child.childLength > offset;
  }

  private static @Nullable Row rowIn(Block block, @Nullable KeyBound group, int at) {
    int index = 0;
    while (index + 1 < block.count() && block.startOf(index + 1, block.count()) <= at) {
      index++;
    }
    Item item = itemOf(block, index);
    if (item.kind != Item.ROW) {
      return null;
    }
    return group == null ? rowIn(Block.inside(item), item.low, at) : new Row(group, item.low);
  }

  private static Item itemOf(Block block, int index) {
    Item item = new Item();
    item.read(block.bytes(), block.startOf(index, block.count()));
    return item;
  }

  private static KeyRange rangeOf(KeyBound group) {
    return new KeyRange(group.copy(), new KeyBound().set(group.copy(), true));
  }

  private boolean isHidden(Row row, int tier) {
    needing = rangeOf(row.group);
    return runs.tiers.subList(0, tier).stream()
        .map(newer -> newer.runAt(row.group))
        .anyMatch(newer -> newer != null && hides(newer, row));
  }

  private boolean hides(Run newer, Row row) {
    Item group = new Item();
    return newer.find(newer.root(this), row.group, this, group)
        && newer.find(Block.inside(group), row.key, this, new Item());
  }

  @Override
  public Block read(Run run, long offset, int length, int plainLength) {
    byte[] bytes = new byte[length];
    run.fill(reads, offset, bytes, 0, length);
    Block stored = run.checked(offset, bytes, 0, length);
    return plainLength == 0
        ? stored
        : run.decompressed(stored, new byte[plainLength], 0, plainLength);
  }
}
