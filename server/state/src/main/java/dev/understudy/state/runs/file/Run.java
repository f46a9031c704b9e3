package dev.understudy.state.runs.file;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.state.runs.block.Block;
import dev.understudy.state.runs.block.BlockSource;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyFilter;
import dev.understudy.state.runs.block.StreamReader;
import dev.understudy.state.runs.compaction.GarbageEstimate;
import dev.understudy.state.runs.memtable.Arena;
import dev.understudy.state.runs.repair.BadRead;
import dev.understudy.state.runs.repair.RunHealth;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One layer of a partition, in one stretch of a file: blocks, each followed by its checksum, with
 * children before their parents. The last two are the root and the request ids. The root's tree has
 * a row for each group, whose value is the root of that group's own tree.
 */
public final class Run {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  /** Long keys make a longer root, which is read through the cache like any other block. */
  private static final int KEPT_ROOT_BYTES = 1 << 10;

  public final RunFile file;
  public final long start;

  /** Of the blocks up to and with the root. */
  public final long treeBytes;

  final int rootLength;
  public final int idsLength;
  public final Tally tally;

  /** The layers above it hold every change after this entry. It is set before it is listed. */
  public long throughIndex;

  /** Whether a merge has it. That is for the loop. */
  public boolean isMerging;

  /** Whether its state's {@link RunHealth} knows of a bad place in it. That is for the loop too. */
  public boolean isFlawed;

  /** Whether it is of no use to wait until that place is restored. Any thread may ask. */
  public volatile boolean isBeyondMending;

  /**
   * How much of it newer runs hide, by the last {@link GarbageEstimate}. That is for the loop too.
   */
  public long deadBytes;

  /** A few pointers. Threads may race to read it, since a record's fields are final. */
  private @Nullable Block root;

  /**
   * What decides when runs are merged.
   *
   * @param deletions about how many rows of older runs it deletes one by one
   * @param coveredBytes about how much of older runs its gaps cover
   * @param sinceHour the hour since 1970 in which it was written, or for a run that lies on others,
   *     in which its oldest change was
   */
  public record Tally(long rows, long deletions, long coveredBytes, long sinceHour) {}

  public Run(RunFile file, long start, long treeBytes, int rootLength, int idsLength, Tally tally) {
    this.file = file;
    this.start = start;
    this.treeBytes = treeBytes;
    this.rootLength = rootLength;
    this.idsLength = idsLength;
    this.tally = tally;
  }

  public long bytes() {
    return treeBytes + idsLength;
  }

  public static long bytesOf(List<Run> runs) {
    long bytes = 0;
    for (Run run : runs) {
      bytes += run.bytes();
    }
    return bytes;
  }

  /** About how much of it so many deletions hide, with gaps that cover so many bytes. */
  public long hiddenBytes(long deletions, long coveredBytes) {
    return deletions * (treeBytes / Math.max(1, tally.rows())) + coveredBytes;
  }

  public long end() {
    return start + bytes();
  }

  public Block root(BlockSource source) {
    Block known = root;
    if (known == null) {
      Block read = storedRoot(source);
      if (rootLength > KEPT_ROOT_BYTES) {
        return read;
      }
      byte[] own = Arrays.copyOfRange(read.bytes(), read.start(), read.end());
      known = new Block(own, 0, own.length);
      root = known;
    }
    return known;
  }

  public Block storedRoot(BlockSource source) {
    return source.read(this, start + treeBytes - rootLength, rootLength);
  }

  public byte[] ids(BlockSource source) {
    Block read = source.read(this, start + treeBytes, idsLength);
    return Arrays.copyOfRange(read.bytes(), read.start(), read.end());
  }

  /** Whether a tree has an item for the key that follows the cut. That is then read. */
  public boolean find(Block top, KeyBound key, BlockSource source, Item into) {
    for (Block block = top; ; block = source.read(this, into.childOffset, into.childLength)) {
      if (!findIn(block, key, into)) {
        return false;
      } else if (into.kind != Item.CHILD) {
        return true;
      } else if (!KeyFilter.mayHold(into, key)) {
        return false;
      }
    }
  }

  private static boolean findIn(Block block, KeyBound key, Item into) {
    int index = block.floor(key, true, into);
    if (index >= 0) {
      into.read(block.bytes(), block.startOf(index, block.count()));
    }
    return index >= 0 && into.high.compareTo(key) > 0;
  }

  /** Reads bytes of its file, all of which must be there. */
  public void fill(BlockingReads reads, long offset, byte[] into, int at, int length) {
    try {
      if (!file.read(reads, offset, into, at, length)) {
        throw unfilled(
            true, new IOException(file.name + " is missing or cut short"), offset, length);
      }
    } catch (IOException failure) {
      String what =
          "%s cannot be read from byte %d on (%s)"
              .formatted(file.name, offset, failure.getMessage());
      throw unfilled(false, new IOException(what, failure), offset, length);
    }
  }

  private BadRead unfilled(boolean damage, IOException cause, long offset, int length) {
    return new BadRead(
        this,
        offset,
        length,
        damage,
        cause,
        reads -> fill(reads, offset, new byte[length], 0, length));
  }

  /** The block in bytes that were read from that offset. */
  public Block checked(long offset, byte[] bytes, int at, int length) {
    int end = at + length - CHECKSUM_BYTES;
    if (Arena.getInt(bytes, end) != Checksums.placed(bytes, at, end - at, file.placeOf(offset))) {
      throw new BadRead(
          this,
          offset,
          length,
          true,
          new IOException("the block at byte " + offset + " of " + file.name + " is damaged"),
          reads -> new StreamReader(reads).read(this, offset, length));
    }
    return new Block(bytes, at, end);
  }
}
