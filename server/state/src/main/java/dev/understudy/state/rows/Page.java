package dev.understudy.state.rows;

import dev.understudy.api.Text;
import dev.understudy.service.rows.SystemGroups;
import java.util.Arrays;

/**
 * Sorted rows in two arrays, so that the collector sees at most three objects however many rows
 * there are.
 *
 * <p>One holds the group's name and then the rows, in no particular order. A removed row leaves a
 * hole. One hole is remembered and filled first, which lets a queue of rows turn in place like a
 * ring.
 *
 * <p>The other holds a slot for each row, in key order, which make way towards whichever end is
 * nearer. A slot has its key's {@link Words#prefix}, so a search seldom reads a row, and a key no
 * longer than that is stored nowhere else.
 */
final class Page {
  /** A page whose rows take more than this is split. */
  static final int SPLIT_BYTES = 32 << 10;

  /** A slot is two longs: the key's prefix, and the row's {@link #place}. */
  private static final int SLOT = 2;

  static final int MAX_ROWS = SPLIT_BYTES / (SLOT * Long.BYTES);

  private static final int OBJECT_BYTES = 88;
  private static final int LINE = 64;
  private static final byte[] NO_ROWS = {};

  /** Most groups stay tiny, so up to these sizes a page gets no spare room. */
  private static final int EXACT_BYTES = 384;

  private static final int EXACT_ROWS = 3;

  final int epoch;
  private final char nameLength;
  private long[] slots;

  /** An array or a slab, of which the page has a part. Its places are counted from the base. */
  private Object home = NO_ROWS;

  private int base;
  private int capacity;

  /** The slots in use, as positions in their array. */
  private char first;

  private char end;

  private int rowsEnd;
  private int rowBytes;
  private int holeStart;
  private int holeEnd;

  /** An empty page, with room for so many rows and bytes. */
  Page(byte[] name, int count, int bytes, int epoch, Slabs slabs) {
    this(name.length, new long[count * SLOT], epoch);
    slabs.house(this, nameLength + bytes);
    System.arraycopy(name, 0, rows(), base, nameLength);
  }

  private Page(int nameLength, long[] slots, int epoch) {
    this.nameLength = (char) nameLength;
    this.slots = slots;
    this.epoch = epoch;
    rowsEnd = nameLength;
  }

  void moveInto(Object arrayOrSlab, int from, int to) {
    home = arrayOrSlab;
    base = from;
    capacity = to - from;
  }

  private byte[] rows() {
    return home instanceof Slabs.Slab slab ? slab.bytes : (byte[]) home;
  }

  /** Ends this page, which no frozen view may hold. */
  void release(Slabs slabs) {
    slabs.release(home, base, base + capacity);
    moveInto(NO_ROWS, 0, 0);
  }

  /** What a key takes in its row. */
  static int keyRoom(int keyLength) {
    return keyLength > Long.BYTES ? keyLength : 0;
  }

  Page copy(int newEpoch, Slabs slabs) {
    Page copy = new Page(nameLength, slots.clone(), newEpoch);
    slabs.house(copy, capacity);
    System.arraycopy(rows(), base, copy.rows(), copy.base, rowsEnd);
    copy.first = first;
    copy.end = end;
    copy.rowsEnd = rowsEnd;
    copy.rowBytes = rowBytes;
    copy.holeStart = holeStart;
    copy.holeEnd = holeEnd;
    return copy;
  }

  int count() {
    return (end - first) >> 1;
  }

  int usedRoom() {
    return rowBytes + (end - first) * Long.BYTES;
  }

  int memoryBytes() {
    return OBJECT_BYTES + capacity + slots.length * Long.BYTES;
  }

  byte[] name() {
    return Arrays.copyOfRange(rows(), base, base + nameLength);
  }

  boolean isUnder(byte[] prefix) {
    return SystemGroups.isUnder(prefix, rows(), base, nameLength);
  }

  boolean isNamed(byte[] name) {
    return Arrays.equals(rows(), base, base + nameLength, name, 0, name.length);
  }

  /** Shorter names first, which is also the order of the disk store's keys. */
  /** The order of groups in every store: by length and name, and those of keys last, by hash. */
  int compareNames(Page other) {
    boolean isOfKey = SystemGroups.isOfKey(rows(), base, nameLength);
    int order =
        Boolean.compare(isOfKey, SystemGroups.isOfKey(other.rows(), other.base, other.nameLength));
    if (order == 0 && isOfKey) {
      order = compareStarts(other, SystemGroups.THROUGH_HASH_BYTES);
    }
    if (order == 0) {
      order = nameLength - other.nameLength;
    }
    return order == 0 ? compareStarts(other, nameLength) : order;
  }

  private int compareStarts(Page other, int bytes) {
    return Arrays.compareUnsigned(
        rows(), base, base + bytes, other.rows(), other.base, other.base + bytes);
  }

  byte[] key(int index) {
    long place = placeOf(index);
    int length = keyLength(place);
    if (length > Long.BYTES) {
      return Arrays.copyOfRange(rows(), keyStart(place), keyStart(place) + length);
    }
    byte[] word = new byte[Long.BYTES];
    Words.set(word, slots[first + index * SLOT]);
    return length == Long.BYTES ? word : Arrays.copyOf(word, length);
  }

  byte[] value(int index) {
    long place = placeOf(index);
    byte[] value = new byte[valueLength(place)];
    System.arraycopy(rows(), valueStart(place), value, 0, value.length);
    return value;
  }

  /** A short key is given in that array of eight bytes. */
  void giveTo(int index, RowSource.Taker taker, byte[] word) {
    long place = placeOf(index);
    int length = keyLength(place);
    if (length > Long.BYTES) {
      taker.row(rows(), keyStart(place), length, rows(), valueStart(place), valueLength(place));
    } else {
      Words.set(word, slots[first + index * SLOT]);
      taker.row(word, 0, length, rows(), valueStart(place), valueLength(place));
    }
  }

  /** Compares the key of a row with another key. */
  int compare(int index, byte[] key) {
    return compareAt(first + index * SLOT, Words.prefix(key), key);
  }

  private int compareAt(int slot, long prefix, byte[] key) {
    long own = slots[slot];
    if (own != prefix) {
      return own + Long.MIN_VALUE < prefix + Long.MIN_VALUE ? -1 : 1;
    }
    long place = slots[slot + 1];
    int length = keyLength(place);
    return length <= Long.BYTES || key.length <= Long.BYTES
        ? length - key.length
        : Arrays.compareUnsigned(
            rows(), keyStart(place), keyStart(place) + length, key, 0, key.length);
  }

  /**
   * The index of a key, or the complement of the index that it would get. It tries the first row,
   * the last and the second before it halves: summaries and queues live there, and each probe of a
   * cold page is a cache miss.
   */
  int find(long prefix, byte[] key) {
    int order = first == end ? 1 : compareAt(first, prefix, key);
    if (order >= 0) {
      return order == 0 ? 0 : ~0;
    }
    order = compareAt(end - SLOT, prefix, key);
    if (order <= 0) {
      return order == 0 ? count() - 1 : ~count();
    }
    order = compareAt(first + SLOT, prefix, key);
    if (order >= 0) {
      return order == 0 ? 1 : ~1;
    }
    return search(2, count() - 2, prefix, key);
  }

  private int search(int from, int through, long prefix, byte[] key) {
    int low = from;
    int high = through;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compareAt(first + middle * SLOT, prefix, key);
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

  /**
   * Reads the name, and the slots that {@link #find} tries first, into the processor's cache. Done
   * for many pages in a row, the misses overlap. The caller must keep the sum, or no read is made.
   */
  int warmSlots() {
    int name = nameLength == 0 ? 0 : rows()[base];
    long next = slots[Math.min(end + 1, slots.length - 1)];
    return name + (int) (slots[first] + slots[secondPlace()] + slots[end - SLOT] + next);
  }

  /**
   * The next step: the first row, and where a new one as long as the second will go if the page
   * grows, or turns. A store that missed the cache would hold up the write after it.
   */
  int warmRows() {
    int last = capacity - 1;
    if (last < 0) {
      return 0;
    }
    byte[] rows = rows();
    long summary = slots[first + 1];
    long second = slots[secondPlace()];
    int from = Math.min(last, holeEnd == 0 ? rowsEnd : row(second));
    int through = Math.min(last, from + valueLength(second));
    return rows[base + Math.min(last, row(summary))]
        + rows[base + Math.min(last, row(summary) + valueLength(summary))]
        + rows[base + from]
        + rows[base + Math.min(through, from + LINE)]
        + rows[base + Math.min(through, from + 2 * LINE)]
        + rows[base + Math.min(through, from + 3 * LINE)]
        + rows[base + through];
  }

  private int secondPlace() {
    return Math.min(first + SLOT, end - SLOT) + 1;
  }

  /** Sets a row's value if that needs no other room, and returns whether it did. */
  boolean overwrite(int index, Text value) {
    long place = placeOf(index);
    if (valueLength(place) != value.lengthInBytes()) {
      return false;
    }
    value.copyTo(rows(), valueStart(place));
    return true;
  }

  void insert(int index, long prefix, byte[] key, Text value, Slabs slabs) {
    int keyRoom = keyRoom(key.length);
    int row = allocate(keyRoom + value.lengthInBytes(), slabs);
    if (keyRoom > 0) {
      System.arraycopy(key, 0, rows(), base + row, keyRoom);
    }
    value.copyTo(rows(), base + row + keyRoom);
    int slot = openSlot(index);
    slots[slot] = prefix;
    slots[slot + 1] = place(row, key.length, value.lengthInBytes());
  }

  private int allocate(int length, Slabs slabs) {
    if (holeEnd - holeStart >= length) {
      rowBytes += length;
      holeStart += length;
      return holeStart - length;
    }
    if (capacity - rowsEnd < length) {
      if (home instanceof byte[] own && capacity - nameLength - rowBytes > length + rowBytes / 4) {
        // A new array would live long enough for the collector to copy it. This one does not.
        packRows(Arrays.copyOf(own, rowsEnd), 0);
      } else {
        repack(length + spareFor(rowBytes + length), slabs);
      }
    }
    rowBytes += length;
    rowsEnd += length;
    return rowsEnd - length;
  }

  private int openSlot(int index) {
    if (index < count() / 2 && first > 0) {
      moveSlots(first, first + index * SLOT, -SLOT);
      first = (char) (first - SLOT);
      return first + index * SLOT;
    }
    if (end == slots.length) {
      // Moving them back to the start must make room for a while.
      moveSlotsTo(first > count() / 4 ? slots : newSlots(count() + 1));
    }
    int slot = first + index * SLOT;
    if (slot < end) {
      moveSlots(slot, end, SLOT);
    }
    end = (char) (end + SLOT);
    return slot;
  }

  private static long[] newSlots(int count) {
    return new long[(count <= EXACT_ROWS ? count : count + count / 2) * SLOT];
  }

  private void moveSlotsTo(long[] target) {
    System.arraycopy(slots, first, target, 0, end - first);
    slots = target;
    end = (char) (end - first);
    first = 0;
  }

  private void moveSlots(int from, int to, int distance) {
    if (to - from == SLOT) {
      slots[from + distance] = slots[from];
      slots[from + distance + 1] = slots[from + 1];
    } else if (to > from) {
      System.arraycopy(slots, from, slots, from + distance, to - from);
    }
  }

  void remove(int index) {
    int slot = first + index * SLOT;
    int row = row(slots[slot + 1]);
    int length = rowLength(slots[slot + 1]);
    if (index < count() / 2) {
      moveSlots(first, slot, SLOT);
      first = (char) (first + SLOT);
    } else {
      moveSlots(slot + SLOT, end, -SLOT);
      end = (char) (end - SLOT);
    }
    rowBytes -= length;
    if (row == holeEnd) {
      holeEnd += length;
    } else if (length > holeEnd - holeStart) {
      holeStart = row;
      holeEnd = row + length;
    }
  }

  void shrinkIfSparse(Slabs slabs) {
    // Without slabs the rows are a cache, which fills again, and the collector copies each new
    // array.
    int slack = slabs == Slabs.NONE ? 16 : 4;
    if (memoryBytes() - OBJECT_BYTES - nameLength > slack * usedRoom() + EXACT_BYTES) {
      repack(spareFor(rowBytes), slabs);
      moveSlotsTo(newSlots(count()));
    }
  }

  private static int spareFor(int used) {
    return used <= EXACT_BYTES ? 0 : Math.min(used / 2, SPLIT_BYTES / 4);
  }

  /** Moves the rows to new room with no holes, and that much to spare. */
  private void repack(int spare, Slabs slabs) {
    Object oldHome = home;
    byte[] old = rows();
    int oldBase = base;
    int oldCapacity = capacity;
    slabs.house(this, nameLength + rowBytes + spare);
    packRows(old, oldBase);
    slabs.release(oldHome, oldBase, oldBase + oldCapacity);
  }

  /** Fills this page's room with the rows from where they have been, leaving no holes. */
  private void packRows(byte[] old, int oldBase) {
    // The first row belongs in the name's cache line.
    if (rowsEnd == nameLength + rowBytes && (first == end || row(placeOf(0)) == nameLength)) {
      System.arraycopy(old, oldBase, rows(), base, rowsEnd);
    } else {
      System.arraycopy(old, oldBase, rows(), base, nameLength);
      rowsEnd = nameLength;
      for (int slot = first; slot < end; slot += SLOT) {
        slots[slot + 1] = copyRow(old, oldBase, slots[slot + 1]);
      }
    }
    holeStart = 0;
    holeEnd = 0;
  }

  /** Copies a row to the end of this page's, and returns its new place. */
  private long copyRow(byte[] source, int sourceBase, long place) {
    System.arraycopy(source, sourceBase + row(place), rows(), base + rowsEnd, rowLength(place));
    long moved = place(rowsEnd, keyLength(place), valueLength(place));
    rowsEnd += rowLength(place);
    return moved;
  }

  /** A new page with the rows from one index up to another. */
  Page slice(int from, int to, Slabs slabs) {
    int bytes = 0;
    for (int index = from; index < to; index++) {
      bytes += rowLength(placeOf(index));
    }
    Page slice = new Page(name(), to - from, bytes, epoch, slabs);
    slice.append(this, from, to);
    return slice;
  }

  /** A new page with the rows of two neighbours. */
  static Page join(Page lower, Page upper, int epoch, Slabs slabs) {
    int count = lower.count() + upper.count();
    Page joined = new Page(lower.name(), count, lower.rowBytes + upper.rowBytes, epoch, slabs);
    joined.append(lower, 0, lower.count());
    joined.append(upper, 0, upper.count());
    return joined;
  }

  private void append(Page source, int from, int to) {
    for (int index = from; index < to; index++) {
      slots[end++] = source.slots[source.first + index * SLOT];
      slots[end++] = copyRow(source.rows(), source.base, source.placeOf(index));
    }
    rowBytes = rowsEnd - nameLength;
  }

  /** In 24, 16 and 24 bits. A page is split before it holds a third row of the largest size. */
  private static long place(int row, int keyLength, int valueLength) {
    return (long) row << 40 | (long) keyLength << 24 | valueLength;
  }

  private long placeOf(int index) {
    return slots[first + index * SLOT + 1];
  }

  private static int row(long place) {
    return (int) (place >>> 40);
  }

  private static int keyLength(long place) {
    return (char) (place >>> 24);
  }

  private static int valueLength(long place) {
    return (int) place & 0xFFFFFF;
  }

  private int keyStart(long place) {
    return base + row(place);
  }

  private int valueStart(long place) {
    return keyStart(place) + keyRoom(keyLength(place));
  }

  private static int rowLength(long place) {
    return keyRoom(keyLength(place)) + valueLength(place);
  }
}
