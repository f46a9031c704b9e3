package dev.understudy.state.runs.block;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The rows that calls have read lately, by group, so that the next call finds them in one place and
 * merges no layers. They share the ring of a {@link BlockCache}, and its lock. Only what was read
 * gets in, and every change must be told, so what it knows is never old.
 *
 * <p>A call may overflow its stack in here. A group that is left half changed counts as absent. See
 * journal/cost-of-a-write.md.
 */
public final class RowCache {
  /** What {@link #get} gives for a key of which it knows nothing. */
  public static final byte[] UNKNOWN = {};

  /** A group that outgrows this begins anew, so it comes to hold what is read of it now. */
  static final int MOST_BYTES = 16 << 10;

  /** As a divisor of what is used: the room for changes before a group must be copied. */
  private static final int SPARE_SHARE = 3;

  /** How much of a group's start a call mostly reads, which has its slots. */
  private static final int WARMED_BYTES = 448;

  private static final int LINE_BYTES = 64;

  private final BlockCache ring;
  private final ByteBuffer spareRoom =
      ByteBuffer.allocateDirect(MOST_BYTES).order(ByteOrder.nativeOrder());
  private final KnownRows spare = new KnownRows(spareRoom);
  private final KnownRows known = new KnownRows(spareRoom);
  private final Item item = new Item();
  private long owners;

  /** Whose rows are meant. */
  public interface Group {
    /** Shared by a partition's groups for as long as all their changes are told. It is above 0. */
    long owner();

    int hash();

    byte[] key();
  }

  /** Rows in the order of a scan, as far as they are known. */
  public static final class Stretch {
    /** Each key, followed by its value. */
    public final byte[][] rows;

    public int count;

    /** Whether the scan has no further rows. */
    public boolean reachesLimit;

    public Stretch(int mostRows) {
      rows = new byte[2 * mostRows][];
    }

    public boolean isFull() {
      return 2 * count == rows.length;
    }
  }

  RowCache(BlockCache ring) {
    this.ring = ring;
  }

  /** See {@link Group#owner}. */
  public long newOwner() {
    synchronized (ring) {
      return ++owners;
    }
  }

  /** The value, null if there is no such row, or {@link #UNKNOWN}. */
  public byte @Nullable [] get(Group group, KeyBound key) {
    synchronized (ring) {
      if (!openForReading(group)) {
        return UNKNOWN;
      }
      int slot = known.find(key);
      if (slot < 0) {
        return known.isJoined(~slot - 1) ? null : UNKNOWN;
      }
      return known.isRow(slot) ? known.value(slot) : null;
    }
  }

  /** Fills an empty stretch with the rows from one cut towards another. */
  public void scan(Group group, KeyBound start, KeyBound limit, boolean descending, Stretch into) {
    synchronized (ring) {
      if (!openForReading(group)) {
        return;
      }
      int step = descending ? -1 : 1;
      int slot = known.countBefore(start) - (descending ? 1 : 0);
      int end = known.countBefore(limit) - (descending ? 1 : 0);
      boolean isAtSlot = touches(slot, start);
      for (; isAtSlot || known.isJoined(descending ? slot : slot - 1); slot += step) {
        if ((end - slot) * step <= 0) {
          into.reachesLimit = true;
          return;
        } else if (known.isRow(slot)) {
          if (into.isFull()) {
            return;
          }
          into.rows[2 * into.count] = known.key(slot);
          into.rows[2 * into.count++ + 1] = known.value(slot);
        }
        isAtSlot = slot + step == end && touches(slot, limit);
      }
    }
  }

  /** Whether the cut lies directly at the key of that slot, which need not exist. */
  private boolean touches(int slot, KeyBound cut) {
    return slot >= 0 && slot < known.count() && known.compare(slot, cut) == 0;
  }

  /** Takes what the layers have for a key: that row, or none. */
  public void learn(Group group, KeyBound key, byte @Nullable [] value) {
    int length = value == null ? 0 : value.length;
    synchronized (ring) {
      if (beginLearning(group, KnownRows.SLOT_BYTES + key.length + length)) {
        int slot = known.find(key);
        if (slot < 0 && value != null) {
          known.insertRow(~slot, key, value, 0, length);
        } else if (slot < 0) {
          known.insert(~slot, key);
        }
        known.endChange();
      }
    }
  }

  /** Takes all rows between two cuts. Without a high one, there is no row beyond the low one. */
  public void learn(Group group, KeyBound low, @Nullable KeyBound high, FoundRows rows) {
    int boundBytes = 2 * KnownRows.SLOT_BYTES + low.length + (high == null ? 0 : high.length);
    synchronized (ring) {
      if (rows.isOverlong() || !beginLearning(group, boundBytes + rows.neededBytes())) {
        return;
      }
      for (int at = 0; rows.read(at, item); at = item.end) {
        int slot = known.find(item.low);
        if (slot < 0) {
          known.insertRow(~slot, item.low, item.bytes, item.bodyAt, item.end - item.bodyAt);
        }
      }
      int first = slotFor(low, !low.after, 0);
      int last = high == null ? known.count() : slotFor(high, high.after, -1);
      for (int slot = first; slot < last; slot++) {
        known.join(slot);
      }
      for (int slot = Math.min(last, known.count() - 1); slot >= first; slot--) {
        known.removeIfImplied(slot);
      }
      known.endChange();
    }
  }

  /** The outermost slot of a range at one of its ends, whose key may have been left out of it. */
  private int slotFor(KeyBound end, boolean wasScanned, int inwards) {
    int slot = known.find(end);
    if (slot < 0 && wasScanned) {
      known.insert(~slot, end);
    }
    return slot >= 0 ? slot : wasScanned ? ~slot : ~slot + inwards;
  }

  /** A row has been set to a part of an array, or deleted if there is none. */
  public void onChanged(Group group, KeyBound key, byte @Nullable [] value, int at, int length) {
    synchronized (ring) {
      int slot = open(group) < 0 ? ~0 : known.find(key);
      if (slot < 0 && (value == null || !known.isJoined(~slot - 1))) {
        return;
      }
      known.beginChange();
      if (value == null) {
        known.delete(slot);
      } else {
        set(group, slot, key, value, at, length);
      }
      known.endChange();
    }
  }

  private void set(Group group, int slot, KeyBound key, byte[] value, int at, int length) {
    if (slot >= 0 && known.isRow(slot) && known.valueLength(slot) == length) {
      known.overwrite(slot, value, at);
    } else if (makeRoom(group, KnownRows.SLOT_BYTES + key.length + length)) {
      if (slot < 0) {
        known.insertRow(~slot, key, value, at, length);
      } else {
        known.replace(slot, key, value, at, length);
      }
    } else {
      known.clear();
    }
  }

  /** Any of the group's rows may have changed. */
  public void forget(Group group) {
    synchronized (ring) {
      if (open(group) >= 0) {
        known.beginChange();
      }
    }
  }

  /**
   * Reads the first so many groups into the processor's cache, each given by its owner and hash. It
   * leaves -1 for the owner of each that is absent. The caller must keep the sum.
   */
  public int warm(long[] owners, int[] hashes, int count) {
    int sum = 0;
    synchronized (ring) {
      for (int i = 0; i < count; i++) {
        owners[i] = owners[i] == 0 ? -1 : ring.guess(fileOf(owners[i]), hashes[i]);
      }
      for (int i = 0; i < count; i++) {
        if (owners[i] >= 0) {
          sum += ring.touch(owners[i], WARMED_BYTES, LINE_BYTES);
        }
      }
    }
    return sum;
  }

  /** Leaves the group open for a change that adds so many bytes, unless those are too many. */
  private boolean beginLearning(Group group, int bytes) {
    int usedBytes = KnownRows.emptyBytes(group.key()) + bytes;
    if (usedBytes > MOST_BYTES) {
      return false;
    } else if (open(group) < 0) {
      spare.create(spareRoom, 0, roomFor(usedBytes), group.key());
      enterSpare(group);
    }
    known.beginChange();
    if (!makeRoom(group, bytes)) {
      known.clear();
      makeRoom(group, bytes);
    }
    return true;
  }

  /** The open group is being changed, and may move. Its slots keep their numbers. */
  private boolean makeRoom(Group group, int bytes) {
    if (known.freeBytes() >= bytes) {
      return true;
    }
    int usedBytes = known.usedBytes() + bytes;
    if (usedBytes > MOST_BYTES) {
      return false;
    }
    boolean stays = known.room() >= Math.min(MOST_BYTES, usedBytes + usedBytes / SPARE_SHARE / 2);
    spare.create(spareRoom, 0, stays ? known.room() : roomFor(usedBytes), group.key());
    known.copyTo(spare);
    if (stays) {
      known.copyFrom(spare);
    } else {
      enterSpare(group);
      known.beginChange();
    }
    return true;
  }

  private static int roomFor(int usedBytes) {
    return Math.min(MOST_BYTES, usedBytes + usedBytes / SPARE_SHARE + LINE_BYTES);
  }

  private boolean openForReading(Group group) {
    long address = open(group);
    if (address >= 0 && ring.isDueAgain(address)) {
      spare.create(spareRoom, 0, roomFor(known.usedBytes()), group.key());
      known.copyTo(spare);
      enterSpare(group);
    }
    return address >= 0;
  }

  /** Returns its address in the ring, or -1. */
  private long open(Group group) {
    long address = ring.find(fileOf(group.owner()), group.hash());
    return address >= 0 && openAt(address, group) ? address : -1;
  }

  private boolean openAt(long address, Group group) {
    return known.open(
        ring.chunkAt(address), ring.startOf(address), ring.lengthAt(address), group.key());
  }

  private void enterSpare(Group group) {
    openAt(ring.enter(fileOf(group.owner()), group.hash(), spareRoom, spare.room()), group);
  }

  /** No file, nor the notes, has such a number. */
  private static long fileOf(long owner) {
    return -1 - owner;
  }
}
