package dev.understudy.state.runs.file;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.DiskStore;
import dev.understudy.state.compression.Zstandard;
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
 * Groups in one stretch of a file: blocks, each followed by its checksum, with children before
 * their parents. The last two are the root and the request ids, or in a shared run the root again.
 * The root's tree has a row for each group, whose value is the root of that group's own tree.
 */
public final class Run {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  /** Long keys make a longer root, which is read through the cache like any other block. */
  private static final int KEPT_ROOT_BYTES = 1 << 10;

  public final RunFile file;
  public final long start;

  /** Of the blocks up to and with the root. */
  public final long treeBytes;

  public final int rootLength;
  public final int idsLength;
  public final Tally tally;
  public final Seal seal;

  /** A lone partition has every later change in the layers above. It is set before it is listed. */
  public long throughIndex;

  /** How much longer it would be without compression. It is set before it is listed. */
  public long savedBytes;

  /**
   * The last of its shard's flushes in this boot of which it has anything. That is for the loop.
   */
  public long flushNumber;

  /** Whether what it hides is to go now, whatever its hour. That is for the loop. */
  public boolean isOverdue;

  /** Whether a copy has failed to read it as a whole. That is for the loop. */
  public boolean isSuspect;

  /** Whether a merge has it. That is for the loop. */
  public boolean isMerging;

  /** Whether its state's {@link RunHealth} knows of a bad place in it. That is for the loop too. */
  public boolean isFlawed;

  /** The loop sets them, from the fourth level on. */
  public volatile List<BadPlace> badPlaces = List.of();

  /** Whether the system's cache has no room for its rows beside newer ones. Any thread may ask. */
  public volatile boolean isBeyondMemory;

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
   * @param hasDeletions whether it has any deletion or gap
   */
  public record Tally(
      long rows, long deletions, long coveredBytes, long sinceHour, boolean hasDeletions) {
    public static final Tally NONE = new Tally(0, 0, 0, Long.MAX_VALUE, false);

    public Tally plus(Piece piece) {
      Tally more = piece.run().tally;
      return new Tally(
          rows + piece.share(more.rows),
          deletions + piece.share(more.deletions),
          coveredBytes + piece.share(more.coveredBytes),
          Math.min(sinceHour, more.sinceHour),
          hasDeletions || more.hasDeletions);
    }
  }

  /**
   * What lets a run be moved to another file as it is.
   *
   * @param shift what is added to the offsets in its pointers
   * @param salt what is added to a block's offset for its checksum
   * @param checksum the CRC-32C of all its bytes. Runs of earlier releases have none, nor have
   *     copies of damaged ones.
   */
  public record Seal(long shift, long salt, long checksum) {
    public static final long NO_CHECKSUM = -1;

    /** That of a run in the file that it was written to. */
    public static Seal in(RunFile file, long checksum) {
      return new Seal(0, file.placeOf(0), checksum);
    }

    /** The run now begins so much later in its file. */
    public Seal movedBy(long bytes) {
      return new Seal(shift + bytes, salt - bytes, checksum);
    }
  }

  public Run(
      RunFile file,
      long start,
      long treeBytes,
      int rootLength,
      int idsLength,
      Tally tally,
      Seal seal) {
    this.file = file;
    this.start = start;
    this.treeBytes = treeBytes;
    this.rootLength = rootLength;
    this.idsLength = idsLength;
    this.tally = tally;
    this.seal = seal;
  }

  /** The same bytes, without the marks that a shard's merges and repairs have set. */
  public Run unmarked() {
    Run same = new Run(file, start, treeBytes, rootLength, idsLength, tally, seal);
    same.throughIndex = throughIndex;
    same.savedBytes = savedBytes;
    same.isOverdue = isOverdue;
    return same;
  }

  /**
   * What a receiver has if bytes of it were wrong or missing. Without a checksum of the whole, it
   * is never passed on as sound.
   */
  public Run asDamagedCopy() {
    Seal broken = new Seal(seal.shift, seal.salt, Seal.NO_CHECKSUM);
    Run copy = new Run(file, start, treeBytes, rootLength, idsLength, tally, broken);
    copy.throughIndex = throughIndex;
    copy.savedBytes = savedBytes;
    copy.badPlaces = badPlaces.stream().map(BadPlace::inACopy).toList();
    return copy;
  }

  public long bytes() {
    return treeBytes + idsLength;
  }

  public long end() {
    return start + bytes();
  }

  public Block root(BlockSource source) {
    Block known = root;
    if (known == null) {
      Block read = eitherRoot(source);
      if (rootLength > KEPT_ROOT_BYTES) {
        return read;
      }
      byte[] own = Arrays.copyOfRange(read.bytes(), read.start(), read.end());
      known = new Block(own, 0, own.length);
      root = known;
    }
    return known;
  }

  private Block eitherRoot(BlockSource source) {
    try {
      return storedRoot(source);
    } catch (BadRead first) {
      if (idsLength != rootLength + CHECKSUM_BYTES) {
        throw first;
      }
      try {
        // Request ids of that length would not pass for a block in the root's place.
        return checked(start + treeBytes - rootLength, ids(source), 0, rootLength);
      } catch (BadRead second) {
        throw first;
      }
    }
  }

  public Block storedRoot(BlockSource source) {
    return source.read(this, start + treeBytes - rootLength, rootLength, 0);
  }

  public byte[] ids(BlockSource source) {
    Block read = source.read(this, start + treeBytes, idsLength, 0);
    return Arrays.copyOfRange(read.bytes(), read.start(), read.end());
  }

  public Block child(Item pointer, BlockSource source) {
    return source.read(this, offsetOf(pointer), pointer.childLength, pointer.childPlainLength);
  }

  /** Whether the block from that offset is one of rows or groups, and so leads to no other. */
  public boolean isLeaf(long offset, Block block) {
    if (offset >= start + treeBytes - rootLength) {
      return false;
    }
    Item first = new Item();
    first.readLow(block.bytes(), block.startOf(0, block.count()));
    return first.kind != Item.CHILD;
  }

  /** Where in its file a child lies. */
  public long offsetOf(Item pointer) {
    return pointer.childOffset + seal.shift;
  }

  /** Whether a tree has an item for the key that follows the cut. That is then read. */
  public boolean find(Block top, KeyBound key, BlockSource source, Item into) {
    for (Block block = top; ; block = child(into, source)) {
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

  /** The same, but it leaves zeros for each sector that cannot be read. */
  public void fillWhatIsLeft(BlockingReads reads, long offset, byte[] into, int at, int length) {
    try {
      fill(reads, offset, into, at, length);
    } catch (BadRead somewhere) {
      int first = (int) (Parity.SECTOR_BYTES - offset % Parity.SECTOR_BYTES);
      if (length <= first) {
        Arrays.fill(into, at, at + length, (byte) 0);
        return;
      }
      for (int done = 0, count = first; done < length; done += count, count = Parity.SECTOR_BYTES) {
        fillWhatIsLeft(reads, offset + done, into, at + done, Math.min(count, length - done));
      }
    }
  }

  /** The failure that an earlier boot, or the source of a copy, has met there. */
  public BadRead failureAt(BadPlace place) {
    long offset = start + place.offset();
    return place.isDamage()
        ? damaged(offset, place.length())
        : unfilled(
            false,
            new IOException("%s cannot be read from byte %d on".formatted(file.name, offset)),
            offset,
            place.length());
  }

  private BadRead damaged(long offset, int length) {
    return new BadRead(
        this,
        offset,
        length,
        true,
        new IOException("the block at byte " + offset + " of " + file.name + " is damaged"),
        reads -> new StreamReader(reads).read(this, offset, length, 0));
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
    if (Arena.getInt(bytes, end) != Checksums.placed(bytes, at, end - at, seal.salt + offset)) {
      throw damaged(offset, length);
    }
    return new Block(bytes, at, end);
  }

  /** The block must have passed its checksum. */
  public Block decompressed(Block stored, byte[] into, int at, int plainLength) {
    try {
      int length = stored.end() - stored.start();
      Zstandard.decompress(stored.bytes(), stored.start(), length, into, at, plainLength);
      return new Block(into, at, at + plainLength);
    } catch (MalformedException wrong) {
      throw new DiskStore.Failure(
          true, new IOException(file.name + ": " + wrong.getMessage(), wrong));
    }
  }
}
