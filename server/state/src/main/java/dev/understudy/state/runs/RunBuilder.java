package dev.understudy.state.runs;

import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns items in order into the bytes of a file of {@link Run}s.
 *
 * <p>A group's small first items and the pointer to its last block stay in its root. So a summary
 * row costs no read beyond finding the group, and the newest rows one.
 */
final class RunBuilder {
  /** A page of rows, and about what a disk reads anyway. */
  private static final int ROW_BLOCK_BYTES = 4000;

  /** Each lookup copies one of these from the cache. */
  private static final int GROUP_BLOCK_BYTES = 2000;

  /** Up to this size, items cost less than a pointer to them and a read. */
  private static final int INLINE_BYTES = 96;

  private static final int LEADING_BYTES = 256;

  private final RunFile file;
  private final Encoder out;
  private final Tree groups = new Tree(GROUP_BLOCK_BYTES);
  private final Tree rows = new Tree(ROW_BLOCK_BYTES);
  private final BlockBuilder root = new BlockBuilder();
  private final Item first = new Item();
  private final Item last = new Item();

  /** Where in the file the first byte of {@link #out} goes. */
  private long outAt;

  private long runStart;
  private long rowCount;
  private Stage stage = Stage.LEADING;

  /** Where a group's next item goes. */
  private enum Stage {
    LEADING,
    /**
     * Old rows' deletions get blocks of their own, so that the first block of rows spans little.
     */
    DELETIONS,
    REST
  }

  RunBuilder(RunFile file, Encoder out) {
    this.file = file;
    this.out = out;
    out.clear();
  }

  /** What has been made and not yet written. */
  Encoder output() {
    return out;
  }

  long outputOffset() {
    return outAt;
  }

  void onWritten() {
    outAt += out.length();
    out.clear();
  }

  /** Adds an encoded item to the present group. */
  void add(int kind, byte[] item, int from, int to) {
    BlockBuilder block = blockFor(kind, to - from);
    block.add(item, from, to);
  }

  void addRow(Cut key, byte[] value) {
    int size = Item.size(key.length, value.length);
    BlockBuilder block = blockFor(Item.ROW, size);
    int at = block.reserve(size);
    int bodyAt = Item.begin(block.bytes(), at, Item.ROW, key, value.length);
    System.arraycopy(value, 0, block.bytes(), bodyAt, value.length);
  }

  private BlockBuilder blockFor(int kind, int size) {
    rowCount += kind == Item.ROW ? 1 : 0;
    if (stage == Stage.LEADING) {
      if (size <= INLINE_BYTES && root.length() + size <= LEADING_BYTES) {
        return root;
      }
      stage = kind == Item.ROW ? Stage.REST : Stage.DELETIONS;
    } else if (stage == Stage.DELETIONS && kind == Item.ROW) {
      rows.close(0);
      stage = Stage.REST;
    }
    return rows.roomFor(0, size);
  }

  /** A group without items is left out. */
  void endGroup(Cut key) {
    if (stage != Stage.LEADING) {
      rows.finishInto(root);
      stage = Stage.LEADING;
    }
    if (root.count() > 0) {
      Block body = root.seal();
      int size = Item.size(key.length, body.end());
      BlockBuilder block = groups.roomFor(0, size);
      int at = block.reserve(size);
      int bodyAt = Item.begin(block.bytes(), at, Item.ROW, key, body.end());
      System.arraycopy(body.bytes(), 0, block.bytes(), bodyAt, body.end());
      root.clear();
    }
  }

  /** Another run may follow. */
  Run endRun(byte[] ids, long deletions, long coveredBytes, long sinceHour) {
    groups.finishInto(root);
    int rootLength = write(root.seal());
    root.clear();
    long treeBytes = position() - runStart;
    int idsLength = write(new Block(ids, 0, ids.length));
    Run.Tally tally = new Run.Tally(rowCount, deletions, coveredBytes, sinceHour);
    Run run = new Run(file, runStart, treeBytes, rootLength, idsLength, tally);
    runStart = position();
    rowCount = 0;
    return run;
  }

  /** Forgets the present run. What it has put in the file stays there unused. */
  void abandonRun() {
    root.clear();
    groups.levels.forEach(BlockBuilder::clear);
    rows.levels.forEach(BlockBuilder::clear);
    stage = Stage.LEADING;
    runStart = position();
    rowCount = 0;
  }

  private long position() {
    return outAt + out.length();
  }

  private int write(Block block) {
    int checksum = Checksums.placed(block.bytes(), 0, block.end(), file.placeOf(position()));
    out.putRaw(block.bytes(), 0, block.end()).putInt(checksum);
    return block.end() + Run.CHECKSUM_BYTES;
  }

  /** The blocks of a tree that are still open. A higher one has earlier keys. */
  private final class Tree {
    private final List<BlockBuilder> levels = new ArrayList<>();
    private final int blockBytes;

    Tree(int blockBytes) {
      this.blockBytes = blockBytes;
    }

    /** However long the keys, a block of pointers takes two, or the tree would never narrow. */
    BlockBuilder roomFor(int level, int size) {
      if (level == levels.size()) {
        levels.add(new BlockBuilder());
      }
      BlockBuilder block = levels.get(level);
      if (block.length() + size > blockBytes && block.count() > Math.min(level, 1)) {
        close(level);
      }
      return block;
    }

    void close(int level) {
      BlockBuilder block = levels.get(level);
      long below = block.bytesBelow + block.length();
      byte[] pointer = store(block);
      BlockBuilder parent = roomFor(level + 1, pointer.length);
      parent.add(pointer, 0, pointer.length);
      parent.bytesBelow += below;
    }

    void finishInto(BlockBuilder top) {
      for (int level = levels.size() - 1; level >= 0; level--) {
        BlockBuilder block = levels.get(level);
        if (block.length() <= INLINE_BYTES) {
          top.addAll(block);
          block.clear();
        } else {
          byte[] pointer = store(block);
          top.add(pointer, 0, pointer.length);
        }
      }
    }

    /** Writes a block, empties it and returns its pointer. */
    private byte[] store(BlockBuilder block) {
      long offset = position();
      int length = write(block.seal());
      first.readLow(block.bytes(), 0);
      last.read(block.bytes(), block.startOf(block.count() - 1));
      byte[] pointer = Item.child(first.low, last.high, offset, length, length + block.bytesBelow);
      block.clear();
      return pointer;
    }
  }
}
