package dev.understudy.state.runs.file;

import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.compression.Compressor;
import dev.understudy.state.compression.Zstandard;
import dev.understudy.state.runs.block.BlockBuilder;
import dev.understudy.state.runs.block.BlockCache;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyFilter;
import dev.understudy.state.runs.block.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Turns items in order into the bytes of a file of {@link Run}s.
 *
 * <p>A group's small first items and the pointer to its last block stay in its root. So a summary
 * row costs no read beyond finding the group, and the newest rows one.
 */
public final class RunBuilder {
  /** A page of rows, and about what a disk reads anyway. */
  private static final int ROW_BLOCK_BYTES = 4000;

  /** Compressed, this is about such a page, and shrinks by more than two of half the size. */
  private static final int COMPRESSED_BLOCK_BYTES = 8000;

  /** A group's last block is this full, so that one read brings a page of its newest rows. */
  private static final int LAST_BLOCK_BYTES = 5000;

  /** Each lookup copies one of these from the cache. */
  private static final int GROUP_BLOCK_BYTES = 2000;

  /** Up to this size, items cost less than a pointer to them and a read. */
  private static final int INLINE_BYTES = 96;

  /** The same in a run's root, which stays on the heap. */
  private static final int ROOT_BYTES = 400;

  private static final int LEADING_BYTES = 256;

  /**
   * The last deletions before a run's rows are often of recent rows. In one block with those of the
   * oldest, they would have every scan between the two read it.
   */
  private static final int INLINE_DELETIONS = 3;

  /** It may change between runs. */
  public Style style = Style.PLAIN_LOWEST;

  private final RunFile file;
  private final Encoder out;
  private final Tree groups = new Tree(GROUP_BLOCK_BYTES, 0, ROOT_BYTES);
  private final Tree rows = new Tree(ROW_BLOCK_BYTES, LAST_BLOCK_BYTES, INLINE_BYTES);
  private final BlockBuilder root = new BlockBuilder();
  private final Encoder groupBody = new Encoder(256);
  private final Encoder pointerBody = new Encoder(256);
  private final Item probe = new Item();
  private final Encoder plain = new Encoder(0);
  private final Compressor compressor = new Compressor();
  private final CRC32C runChecksum = new CRC32C();
  private final KeyBound lastGroup = new KeyBound();
  private @Nullable KeyBound firstGroup;
  private boolean hasDeletions;

  /** Where in the file the first byte of {@link #out} goes. */
  private long outAt;

  private long runStart;
  private long rowCount;
  private long savedBytes;
  private Stage stage = Stage.LEADING;

  /**
   * How a run is written.
   *
   * @param isLowest whether it lies on nothing. Large groups' rows then get no filters, as a get
   *     that reaches it mostly hits.
   * @param compresses whether blocks of rows are compressed. Those that lead to them never are.
   * @param cache gets the blocks that stay plain, as they are made
   */
  public record Style(boolean isLowest, boolean compresses, @Nullable BlockCache cache) {
    public static final Style PLAIN_LOWEST = new Style(true, false, null);
  }

  /** Where a group's next item goes. */
  private enum Stage {
    LEADING,
    /** Old rows' deletions get a tree of their own, so that that of the rows spans little. */
    DELETIONS,
    REST
  }

  public RunBuilder(RunFile file, Encoder out) {
    this.file = file;
    this.out = out;
    out.clear();
  }

  /** What has been made and not yet written. */
  public Encoder output() {
    return out;
  }

  public long outputOffset() {
    return outAt;
  }

  public void onWritten() {
    outAt += out.wholeLength();
    out.clear();
  }

  /** Adds an encoded item to the present group. A long one's array must not change. */
  public void add(int kind, byte[] item, int from, int to) {
    BlockBuilder block = blockFor(kind, to - from);
    if (from == 0 && to >= Encoder.SHARED_BYTES) {
      rows.addAlone(BlockBuilder.around(item, to));
    } else {
      block.add(item, from, to);
    }
  }

  public void addRow(KeyBound key, byte[] value, int valueAt, int valueLength) {
    BlockBuilder block = blockFor(Item.ROW, Item.size(key.length, valueLength));
    block.add(Item.ROW, key, value, valueAt, valueLength);
  }

  /** Adds the group of a partition's request ids to a shared run. */
  public void addIds(byte[] prefix, SharedIds ids, int level) {
    byte[] value = ids.encode(level);
    addRow(KeyRange.START, value, 0, value.length);
    endGroup(KeyBound.before(prefix));
  }

  private BlockBuilder blockFor(int kind, int size) {
    hasDeletions |= kind != Item.ROW;
    rowCount += kind == Item.ROW ? 1 : 0;
    if (stage == Stage.LEADING) {
      if (size <= INLINE_BYTES && root.length() + size <= LEADING_BYTES) {
        return root;
      }
      stage = kind == Item.ROW ? Stage.REST : Stage.DELETIONS;
    } else if (stage == Stage.DELETIONS && kind == Item.ROW) {
      rows.finishInto(root, INLINE_DELETIONS);
      stage = Stage.REST;
    }
    return rows.roomFor(0, size);
  }

  /** A group without items is left out. */
  public void endGroup(KeyBound key) {
    if (stage != Stage.LEADING) {
      rows.finishInto(root, 0);
      stage = Stage.LEADING;
    }
    if (root.count() > 0) {
      groupBody.clear();
      root.sealInto(groupBody, root.count());
      groups
          .roomFor(0, Item.size(key.length, groupBody.length()))
          .add(Item.ROW, key, groupBody.array(), 0, groupBody.length());
      root.clear();
      lastGroup.set(key, true);
      firstGroup = firstGroup == null ? key.copy() : firstGroup;
    }
  }

  /** From the present run's first group to its last, or null if it has none. */
  public @Nullable KeyRange groupsOfRun() {
    return firstGroup == null ? null : new KeyRange(firstGroup, lastGroup.copy());
  }

  public long runBytes() {
    return position() - runStart;
  }

  /** All of a shard's partitions need its root, so that is repeated in the place of the ids. */
  public Run endSharedRun(int level, long deletions, long coveredBytes, long sinceHour) {
    groups.finishInto(root, 0);
    Encoder again = new Encoder(0);
    if (level >= Levels.FOURTH) {
      root.sealInto(again, root.count());
      again.putInt(Checksums.placed(again, 0, file.placeOf(position())));
    }
    return endWith(again.toBytes(), deletions, coveredBytes, sinceHour);
  }

  /** Another run may follow. */
  public Run endRun(byte[] ids, long deletions, long coveredBytes, long sinceHour) {
    groups.finishInto(root, 0);
    return endWith(ids, deletions, coveredBytes, sinceHour);
  }

  private Run endWith(byte[] ids, long deletions, long coveredBytes, long sinceHour) {
    int rootLength = write(root, root.count());
    root.clear();
    long treeBytes = position() - runStart;
    int idsAt = out.length();
    out.putShared(ids, 0, ids.length);
    int idsLength = endBlock(idsAt, runStart + treeBytes);
    Run.Tally tally = new Run.Tally(rowCount, deletions, coveredBytes, sinceHour, hasDeletions);
    Run.Seal seal = Run.Seal.in(file, runChecksum.getValue());
    Run run = new Run(file, runStart, treeBytes, rootLength, idsLength, tally, seal);
    run.savedBytes = savedBytes;
    beginRun();
    return run;
  }

  /** Adds the next bytes of a run that another node has made. */
  public void addMoved(byte[] bytes, int at, int length) {
    out.putRaw(bytes, at, length);
    runChecksum.update(bytes, at, length);
  }

  /** Returns that node's run as it lies here, or null if other bytes than its own have come. */
  public @Nullable Run endMoved(Run sent) {
    boolean isSealed = sent.seal.checksum() != Run.Seal.NO_CHECKSUM || sent.badPlaces.isEmpty();
    if (runBytes() != sent.bytes()
        || (isSealed && runChecksum.getValue() != sent.seal.checksum())) {
      return null;
    }
    Run.Seal seal = sent.seal.movedBy(runStart - sent.start);
    Run run =
        new Run(file, runStart, sent.treeBytes, sent.rootLength, sent.idsLength, sent.tally, seal);
    run.throughIndex = sent.throughIndex;
    run.savedBytes = sent.savedBytes;
    run.badPlaces = sent.badPlaces;
    beginRun();
    return run;
  }

  /** Forgets the present run. What it has put in the file stays there unused. */
  public void abandonRun() {
    root.clear();
    groups.levels.forEach(BlockBuilder::clear);
    rows.levels.forEach(BlockBuilder::clear);
    stage = Stage.LEADING;
    beginRun();
  }

  private void beginRun() {
    runStart = position();
    rowCount = 0;
    hasDeletions = false;
    savedBytes = 0;
    firstGroup = null;
    lastGroup.set(KeyRange.START);
    runChecksum.reset();
  }

  /** The file's length, once all that has been made is written. */
  public long position() {
    return outAt + out.wholeLength();
  }

  private int write(BlockBuilder block, int items) {
    int start = out.length();
    long offset = position();
    block.sealInto(out, items);
    BlockCache cache = style.cache;
    if (cache != null && position() - offset == out.length() - start) {
      cache.put(file, offset, out.array(), start, out.length() - start);
    }
    return endBlock(start, offset);
  }

  /** As {@link #write}, but it writes nothing and returns 0 unless the block shrinks enough. */
  private int writeCompressed(BlockBuilder block, int items) {
    if (block.startOf(items) >= Encoder.SHARED_BYTES || compressor.passes(block.startOf(items))) {
      return 0;
    }
    plain.clear();
    block.sealInto(plain, items);
    int length = compressor.compress(plain.array(), 0, plain.length());
    if (length == 0) {
      return 0;
    }
    int start = out.length();
    long offset = position();
    out.putRaw(compressor.made(), 0, length);
    savedBytes += plain.length() - length;
    return endBlock(start, offset);
  }

  /**
   * Returns the length, with its checksum, of the block that began there in the output's own array
   * and in the file.
   */
  private int endBlock(int start, long offset) {
    out.putInt(Checksums.placed(out, start, file.placeOf(offset)));
    out.feed(runChecksum, start);
    return (int) (position() - offset);
  }

  /** The blocks of a tree that are still open. A higher one has earlier keys. */
  private final class Tree {
    private final List<BlockBuilder> levels = new ArrayList<>();
    private final int blockBytes;
    private final int lastBytes;
    private final int inlineBytes;

    Tree(int blockBytes, int lastBytes, int inlineBytes) {
      this.blockBytes = blockBytes;
      this.lastBytes = lastBytes;
      this.inlineBytes = inlineBytes;
      levels.add(new BlockBuilder());
    }

    /** However long the keys, a block of pointers takes two, or the tree would never narrow. */
    BlockBuilder roomFor(int level, int size) {
      if (level == levels.size()) {
        levels.add(new BlockBuilder());
      }
      BlockBuilder block = levels.get(level);
      while (level == 0 && block.length() + size > leafBytes() + lastBytes && block.count() > 0) {
        closeFirstLeaf(block);
      }
      if (level > 0 && block.length() + size > blockBytes && block.count() > 1) {
        close(level, block.count());
      }
      return block;
    }

    /** Writes a whole leaf, after {@link #roomFor} has closed those before it. */
    void addAlone(BlockBuilder leaf) {
      store(leaf, 0, leaf.count(), roomFor(1, 0));
    }

    private int leafBytes() {
      return compresses() && compressor.hasPaid() ? COMPRESSED_BLOCK_BYTES : blockBytes;
    }

    private boolean compresses() {
      return this == rows && style.compresses;
    }

    private void closeFirstLeaf(BlockBuilder leaves) {
      boolean fits = leaves.length() <= leafBytes();
      close(0, fits ? leaves.count() : Math.max(1, leaves.countBefore(leafBytes()) - 1));
    }

    private void close(int level, int items) {
      BlockBuilder parent = roomFor(level + 1, 0);
      store(levels.get(level), level, items, parent);
    }

    /** Up to so many last items go there themselves, if they are small. */
    void finishInto(BlockBuilder top, int lastItems) {
      BlockBuilder leaves = levels.get(0);
      if (lastBytes > 0 && leaves.length() > lastBytes && leaves.count() > 1) {
        close(0, Math.min(leaves.count() - 1, leaves.countBefore(leaves.length() - lastBytes)));
      }
      for (int level = levels.size() - 1; level >= 0; level--) {
        BlockBuilder block = levels.get(level);
        if (block.length() > inlineBytes) {
          int firstSmall = block.countBefore(block.length() - inlineBytes);
          store(
              block,
              level,
              Math.max(firstSmall, block.count() - (level == 0 ? lastItems : 0)),
              top);
        }
        top.addAll(block);
        block.clear();
      }
    }

    /** Writes a level's first items as a block, and gives the pointer to another. */
    private void store(BlockBuilder block, int level, int items, BlockBuilder parent) {
      long offset = position();
      int compressedLength = level == 0 && compresses() ? writeCompressed(block, items) : 0;
      int length = compressedLength > 0 ? compressedLength : write(block, items);
      long total = length + block.bytesBelow;
      probe.read(block.bytes(), block.startOf(items - 1));
      pointerBody.clear();
      Item.bodyUpTo(probe.high, pointerBody).putVar(offset);
      if (compressedLength > 0) {
        pointerBody.putVar(0).putVar(Zstandard.METHOD).putVar(length).putVar(plain.length());
      } else {
        pointerBody.putVar(length);
      }
      pointerBody.putVar(total);
      if (level == 0 && (this == groups || (!style.isLowest && parent != root))) {
        byte[] filter = KeyFilter.of(block, items, probe);
        pointerBody.putRaw(filter, 0, filter.length);
      }
      probe.readLow(block.bytes(), 0);
      parent.add(Item.CHILD, probe.low, pointerBody.array(), 0, pointerBody.length());
      probe.forgetBytes();
      parent.bytesBelow += total;
      block.dropFirst(items);
    }
  }
}
