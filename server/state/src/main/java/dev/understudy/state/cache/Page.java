package dev.understudy.state.cache;

import dev.understudy.state.rows.Words;
import java.nio.ByteBuffer;

/**
 * A view of a block that says what is known of one range of a group's keys. The range starts with
 * the first entry. Each entry speaks of its own key, and of the gap up to the next entry.
 *
 * <p>A head and the group's name are followed by sorted slots. Values, and keys that do not fit in
 * a slot, fill the block from its end.
 */
final class Page {
  /** The key has a row. With neither this nor {@link #ABSENT}, only the store can tell. */
  static final int ROW = 1;

  static final int ABSENT = 2;

  /** No row lies between this key and the next entry's. The key itself is then known too. */
  static final int GAP_IS_EMPTY = 4;

  /** The store has yet to be told. */
  static final int DIRTY = 8;

  /** A dirty row that the store lacks, so that deleting it takes no tombstone. */
  static final int FRESH = 16;

  static final int ALIGNMENT = 16;
  static final int LINE_BYTES = 64;
  static final byte[] NO_VALUE = {};

  private static final int SUMMARY_BYTES = 128;

  private static final int SIZE = 0;
  private static final int OWNER = 4;
  private static final int HASH = 8;
  private static final int COUNT = 12;
  private static final int DATA_START = 16;
  private static final int GARBAGE = 20;
  private static final int BLIND_DELETES = 24;
  private static final int NAME_LENGTH = 28;
  private static final int CREDIT = 30;
  private static final int IS_DIRTY = 31;
  private static final int NAME = 32;

  /** The key's prefix, then its data's offset over the flags, then the value's and key's length. */
  private static final int SLOT_BYTES = 16;

  private static final int PLACE = 8;
  private static final int LENGTHS = 12;
  private static final int FLAG_BITS = 8;
  private static final int KEY_LENGTH_BITS = 4;

  /** As a key's length: the data starts with the real length and the whole key. */
  private static final int LONG_KEY = Long.BYTES + 1;

  final int address;
  private final ByteBuffer memory;
  private final int base;
  private final int slots;

  Page(ByteBuffer memory, int base, int address) {
    this.memory = memory;
    this.base = base;
    this.address = address;
    slots = base + headBytes(memory.getChar(base + NAME_LENGTH));
  }

  /** Makes an empty page in a block. */
  static Page format(Arena.Block block, int owner, int hash, byte[] name) {
    ByteBuffer memory = block.memory();
    int base = block.base();
    memory.putInt(base + SIZE, block.size()).putInt(base + OWNER, owner).putInt(base + HASH, hash);
    memory.putInt(base + COUNT, 0).putInt(base + DATA_START, block.size());
    memory.putInt(base + GARBAGE, 0).putLong(base + BLIND_DELETES, 0);
    memory.putChar(base + NAME_LENGTH, (char) name.length);
    for (int at = 0; at < name.length; at += Long.BYTES) {
      memory.putLong(base + NAME + at, Words.from(name, at));
    }
    return new Page(memory, base, block.address());
  }

  static int headBytes(int nameLength) {
    return NAME + ((nameLength + Long.BYTES - 1) & -Long.BYTES);
  }

  static int entryBytes(int keyLength, int valueLength) {
    return SLOT_BYTES + keyBytes(keyLength) + valueLength;
  }

  private static int keyBytes(int keyLength) {
    return keyLength < LONG_KEY ? 0 : Integer.BYTES + keyLength;
  }

  int size() {
    return memory.getInt(base + SIZE);
  }

  /** 0 once the block is free. */
  int owner() {
    return memory.getInt(base + OWNER);
  }

  void disown() {
    memory.putInt(base + OWNER, 0);
  }

  int hash() {
    return memory.getInt(base + HASH);
  }

  int count() {
    return memory.getInt(base + COUNT);
  }

  /** For how many more rounds of the arena it deserves its room. */
  int credit() {
    return memory.get(base + CREDIT);
  }

  void setCredit(int credit) {
    memory.put(base + CREDIT, (byte) credit);
  }

  boolean isDirty() {
    return memory.get(base + IS_DIRTY) != 0;
  }

  void setDirty(boolean dirty) {
    memory.put(base + IS_DIRTY, (byte) (dirty ? 1 : 0));
  }

  /** Counts a tombstone that may be needless, and returns the total. */
  int countBlindDelete() {
    int total = memory.getInt(base + BLIND_DELETES) + 1;
    memory.putInt(base + BLIND_DELETES, total);
    return total;
  }

  byte[] name() {
    return bytesAt(base + NAME, memory.getChar(base + NAME_LENGTH));
  }

  boolean isNamed(byte[] name) {
    boolean same = memory.getChar(base + NAME_LENGTH) == name.length;
    for (int at = 0; same && at < name.length; at += Long.BYTES) {
      same = memory.getLong(base + NAME + at) == Words.from(name, at);
    }
    return same;
  }

  int headBytes() {
    return slots - base;
  }

  /** What the entries take. */
  int liveBytes() {
    return size() - headBytes() - freeBytes() - memory.getInt(base + GARBAGE);
  }

  int freeBytes() {
    return memory.getInt(base + DATA_START) - headBytes() - count() * SLOT_BYTES;
  }

  /** Reads the first row, which is often a summary, and the room that the next will take. */
  int warmEnds() {
    int start = base + memory.getInt(base + DATA_START);
    int sum = memory.get(Math.min(dataAt(Math.min(1, count() - 1)), memory.limit() - 1));
    for (int at = start - 1; at > Math.max(slots, start - 3 * LINE_BYTES); at -= LINE_BYTES) {
      sum += memory.get(at);
    }
    return sum;
  }

  /** The key's index, or the complement of where it would be inserted. */
  int find(Key key) {
    int low = 0;
    int high = count() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compare(middle, key);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  /** The flags that an entry has, or would start with, given what {@link #find} has said. */
  int flagsAt(int found) {
    return found >= 0 ? flags(found) : isGapEmpty(~found - 1) ? ABSENT | GAP_IS_EMPTY : 0;
  }

  /** Negative if the entry's key is lower. */
  int compare(int index, Key key) {
    int order = Long.compareUnsigned(memory.getLong(slot(index)), key.prefix());
    if (order != 0) {
      return order;
    }
    int length = keyLength(index);
    byte[] other = key.bytes();
    int shared = Math.min(length, other.length);
    int at = dataAt(index) + Integer.BYTES;
    int next = Long.BYTES;
    for (; order == 0 && next + Long.BYTES <= shared; next += Long.BYTES) {
      order = Long.compareUnsigned(memory.getLong(at + next), Words.from(other, next));
    }
    for (; order == 0 && next < shared; next++) {
      order = Byte.compareUnsigned(memory.get(at + next), other[next]);
    }
    return order != 0 ? order : length - other.length;
  }

  int flags(int index) {
    return memory.getInt(slot(index) + PLACE) & ((1 << FLAG_BITS) - 1);
  }

  boolean isGapEmpty(int index) {
    return (flags(index) & GAP_IS_EMPTY) != 0;
  }

  void setFlags(int index, int flags) {
    setPlace(index, dataAt(index), flags);
  }

  int keyLength(int index) {
    int length = shortKeyLength(index);
    return length < LONG_KEY ? length : memory.getInt(dataAt(index));
  }

  byte[] key(int index) {
    byte[] key = new byte[keyLength(index)];
    copyKey(index, key, 0);
    return key;
  }

  void copyKey(int index, byte[] target, int at) {
    int length = keyLength(index);
    if (length == Long.BYTES) {
      Words.set(target, at, memory.getLong(slot(index)));
    } else {
      memory.get(
          length < LONG_KEY ? slot(index) : dataAt(index) + Integer.BYTES, target, at, length);
    }
  }

  int valueLength(int index) {
    return memory.getInt(slot(index) + LENGTHS) >>> KEY_LENGTH_BITS;
  }

  byte[] value(int index) {
    return bytesAt(valueAt(index), valueLength(index));
  }

  void copyValue(int index, byte[] target) {
    memory.get(valueAt(index), target, 0, valueLength(index));
  }

  /** The free bytes that {@link #set} needs. */
  int bytesToSet(int found, Key key, int valueLength) {
    return found >= 0 && valueLength <= valueLength(found)
        ? 0
        : entryBytes(key.bytes().length, valueLength);
  }

  /** Replaces or inserts an entry, whose value is the start of the array. */
  void set(int found, Key key, int flags, byte[] value, int valueLength) {
    int index = found >= 0 ? found : ~found;
    int keyLength = key.bytes().length;
    int at;
    if (found >= 0 && valueLength <= valueLength(index)) {
      addGarbage(valueLength(index) - valueLength);
      at = dataAt(index);
    } else {
      if (found >= 0) {
        addGarbage(dataBytes(index));
      } else {
        moveSlots(index, index + 1);
        memory.putLong(slot(index), key.prefix());
      }
      at = takeData(keyBytes(keyLength) + valueLength);
      if (keyLength >= LONG_KEY) {
        memory.putInt(at, keyLength).put(at + Integer.BYTES, key.bytes());
      }
    }
    setPlace(index, at, flags);
    memory.putInt(
        slot(index) + LENGTHS, valueLength << KEY_LENGTH_BITS | Math.min(keyLength, LONG_KEY));
    if (valueLength > 0) {
      memory.put(at + keyBytes(keyLength), value, 0, valueLength);
    }
  }

  /** Removes the entries from one index up to another. */
  void remove(int from, int to) {
    for (int index = from; index < to; index++) {
      addGarbage(dataBytes(index));
    }
    moveSlots(to, from);
  }

  /** Adds a copy of another page's entry after the last. */
  void append(Page source, int index) {
    int last = count();
    int bytes = source.dataBytes(index);
    int at = takeData(bytes);
    memory.putInt(base + COUNT, last + 1);
    memory.putLong(slot(last), source.memory.getLong(source.slot(index)));
    memory.putInt(slot(last) + LENGTHS, source.memory.getInt(source.slot(index) + LENGTHS));
    setPlace(last, at, source.flags(index));
    if (bytes > 0) {
      memory.put(at, source.memory, source.dataAt(index), bytes);
    }
  }

  /** What those entries take. */
  int bytesOf(int from, int to) {
    int bytes = 0;
    for (int index = from; index < to; index++) {
      bytes += SLOT_BYTES + dataBytes(index);
    }
    return bytes;
  }

  /** Makes a page with this one's head and those of its entries. */
  Page copyTo(Arena.Block block, int from, int to) {
    ByteBuffer target = block.memory();
    int start = block.base();
    target.put(start, memory, base, headBytes()).putInt(start + SIZE, block.size());
    target.putInt(start + COUNT, 0).putInt(start + DATA_START, block.size());
    target.putInt(start + GARBAGE, 0);
    Page copy = new Page(target, start, block.address());
    for (int index = from; index < to; index++) {
      copy.append(this, index);
    }
    return copy;
  }

  /** Copies it as it is, to a block of its size. */
  Page cloneTo(Arena.Block block) {
    block.memory().put(block.base(), memory, base, size());
    return new Page(block.memory(), block.base(), block.address());
  }

  /** Turns the garbage into free room, by way of a buffer that is large enough. */
  void compact(ByteBuffer scratch) {
    Arena.Block own = new Arena.Block(memory, base, size(), address);
    cloneTo(new Arena.Block(scratch, 0, size(), 0)).copyTo(own, 0, count());
  }

  /** Drops the entries that say no more than the gap before them would. */
  void dropNeedless() {
    int kept = 1;
    for (int index = 1, count = count(); index < count; index++) {
      if (isNeedless(flags(index), isGapEmpty(kept - 1))) {
        addGarbage(dataBytes(index));
      } else {
        if (kept < index) {
          memory.putLong(slot(kept), memory.getLong(slot(index)));
          memory.putLong(slot(kept) + PLACE, memory.getLong(slot(index) + PLACE));
        }
        kept++;
      }
    }
    memory.putInt(base + COUNT, kept);
  }

  /** Beside unknown gaps, a lone absence is not worth its room. */
  static boolean isNeedless(int flags, boolean followsEmptyGap) {
    return (flags & (ROW | DIRTY)) == 0 && followsEmptyGap == ((flags & GAP_IS_EMPTY) != 0);
  }

  /** The index of the group's first row if that is small, as a summary of the rest is, or -1. */
  int summaryIndex() {
    int first = (flags(0) & ROW) != 0 ? 0 : 1;
    boolean isThere = keyLength(0) == 0 && first < count() && (flags(first) & ROW) != 0;
    return isThere && dataBytes(first) <= SUMMARY_BYTES ? first : -1;
  }

  /** Forgets all that the store can tell again, but for the row at an index, if that is not -1. */
  void keepOnlyChangesAnd(int spared) {
    for (int index = 0, count = count(); index < count; index++) {
      int flags = flags(index);
      setFlags(index, (flags & DIRTY) == 0 && index != spared ? 0 : flags & ~GAP_IS_EMPTY);
    }
    dropNeedless();
    if (flags(0) == 0) {
      set(0, new Key(key(0)), 0, NO_VALUE, 0);
    }
  }

  private int slot(int index) {
    return slots + index * SLOT_BYTES;
  }

  private int shortKeyLength(int index) {
    return memory.getInt(slot(index) + LENGTHS) & ((1 << KEY_LENGTH_BITS) - 1);
  }

  private int dataAt(int index) {
    return base + (memory.getInt(slot(index) + PLACE) >>> FLAG_BITS);
  }

  private int valueAt(int index) {
    return dataAt(index) + keyBytes(keyLength(index));
  }

  private int dataBytes(int index) {
    return keyBytes(keyLength(index)) + valueLength(index);
  }

  private void setPlace(int index, int dataAt, int flags) {
    memory.putInt(slot(index) + PLACE, (dataAt - base) << FLAG_BITS | flags);
  }

  private int takeData(int bytes) {
    int start = memory.getInt(base + DATA_START) - bytes;
    memory.putInt(base + DATA_START, start);
    return base + start;
  }

  private void addGarbage(int bytes) {
    memory.putInt(base + GARBAGE, memory.getInt(base + GARBAGE) + bytes);
  }

  /** Moves the slots from one index on, so that they start at another. */
  private void moveSlots(int from, int to) {
    int moved = count() - from;
    if (moved > 0) {
      memory.put(slot(to), memory, slot(from), moved * SLOT_BYTES);
    }
    memory.putInt(base + COUNT, to + moved);
  }

  private byte[] bytesAt(int at, int length) {
    byte[] bytes = new byte[length];
    memory.get(at, bytes);
    return bytes;
  }
}
