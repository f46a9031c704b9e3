package dev.understudy.state.runs;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.wire.Checksums;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One layer of a partition, in one stretch of a file: blocks, each followed by its checksum, with
 * children before their parents. The last two are the root and the request ids. The root's tree has
 * a row for each group, whose value is the root of that group's own tree.
 */
final class Run {
  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** Long keys make a longer root, which is read through the cache like any other block. */
  private static final int KEPT_ROOT_BYTES = 1 << 10;

  final RunFile file;
  final long start;

  /** Of the blocks up to and with the root. */
  final long treeBytes;

  final int rootLength;
  final int idsLength;
  final Tally tally;

  /** The layers above it hold every change after this entry. It is set before it is listed. */
  long throughIndex;

  /** Whether a merge has it. That is for the loop. */
  boolean isMerging;

  /** Whether its state's {@link Health} knows of a bad place in it. That is for the loop too. */
  boolean isFlawed;

  /** Whether it is of no use to wait until that place is restored. Any thread may ask. */
  volatile boolean isBeyondMending;

  /** How much of it newer runs hide, by the last {@link Appraisal}. That is for the loop too. */
  long deadBytes;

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
  record Tally(long rows, long deletions, long coveredBytes, long sinceHour) {}

  Run(RunFile file, long start, long treeBytes, int rootLength, int idsLength, Tally tally) {
    this.file = file;
    this.start = start;
    this.treeBytes = treeBytes;
    this.rootLength = rootLength;
    this.idsLength = idsLength;
    this.tally = tally;
  }

  long bytes() {
    return treeBytes + idsLength;
  }

  static long bytesOf(List<Run> runs) {
    long bytes = 0;
    for (Run run : runs) {
      bytes += run.bytes();
    }
    return bytes;
  }

  /** About how much of it so many deletions hide, with gaps that cover so many bytes. */
  long hiddenBytes(long deletions, long coveredBytes) {
    return deletions * (treeBytes / Math.max(1, tally.rows())) + coveredBytes;
  }

  long end() {
    return start + bytes();
  }

  Block root(BlockSource source) {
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

  Block storedRoot(BlockSource source) {
    return source.read(this, start + treeBytes - rootLength, rootLength);
  }

  byte[] ids(BlockSource source) {
    Block read = source.read(this, start + treeBytes, idsLength);
    return Arrays.copyOfRange(read.bytes(), read.start(), read.end());
  }

  /** Whether a tree has an item for the key that follows the cut. That is then read. */
  boolean find(Block top, Cut key, BlockSource source, Item into) {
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

  private static boolean findIn(Block block, Cut key, Item into) {
    int index = block.floor(key, true, into);
    if (index >= 0) {
      into.read(block.bytes(), block.startOf(index, block.count()));
    }
    return index >= 0 && into.high.compareTo(key) > 0;
  }

  /** Reads bytes of its file, all of which must be there. */
  void fill(BlockingReads reads, long offset, byte[] into, int at, int length) {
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
  Block checked(long offset, byte[] bytes, int at, int length) {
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
