package dev.understudy.state.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorted rows packed into one array, so that the collector sees one object and no references.
 *
 * <p>The array holds a header, the group's name, the rows in no particular order, a gap, and near
 * the end one slot for each row, in key order and growing downwards. A slot has the first eight
 * bytes of its key, so a search seldom reads a row, and a key no longer than that is stored nowhere
 * else. Slots make way towards whichever end is nearer.
 *
 * <p>A removed row leaves a hole. One hole is remembered and filled first, which lets a queue of
 * rows turn in place like a ring.
 *
 * <p>Methods that return a page may return a new array, which replaces the old one.
 */
final class Page {
  /** A page whose rows take more than this is split. */
  static final int SPLIT_BYTES = 32 << 10;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle ORDERED_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int EPOCH = 0;
  private static final int COUNT = 4;
  private static final int FIRST_SLOT = 8;
  private static final int ROWS_END = 12;
  private static final int ROW_BYTES = 16;
  private static final int HOLE_START = 20;
  private static final int HOLE_END = 24;
  private static final int NAME_LENGTH = 28;
  private static final int NAME = 30;

  /** A slot holds a key's prefix, and then the row's place: see {@link #place}. */
  private static final int SLOT = 16;

  private static final int PREFIX = 8;
  private static final int LINE = 64;

  /** Most groups stay tiny, so up to this size a page gets no spare room. */
  private static final int EXACT_BYTES = 384;

  private Page() {}

  static byte[] empty(byte[] name, int room, int epoch) {
    byte[] page = new byte[NAME + name.length + room];
    CHAR.set(page, NAME_LENGTH, (char) name.length);
    System.arraycopy(name, 0, page, NAME, name.length);
    set(page, ROWS_END, NAME + name.length);
    set(page, FIRST_SLOT, page.length - SLOT);
    set(page, EPOCH, epoch);
    return page;
  }

  /** At most the room that so many rows take, whose keys and values have so many bytes. */
  static int roomFor(int rows, int bytes) {
    return rows * SLOT + bytes;
  }

  /** The room that one row takes. */
  static int roomFor(byte[] key, byte[] value) {
    return SLOT + keyRoom(key.length) + value.length;
  }

  static int epoch(byte[] page) {
    return get(page, EPOCH);
  }

  static byte[] copy(byte[] page, int epoch) {
    byte[] copy = page.clone();
    set(copy, EPOCH, epoch);
    return copy;
  }

  static int count(byte[] page) {
    return get(page, COUNT);
  }

  static int usedRoom(byte[] page) {
    return get(page, ROW_BYTES) + count(page) * SLOT;
  }

  static byte[] name(byte[] page) {
    return Arrays.copyOfRange(page, NAME, nameEnd(page));
  }

  static boolean isNamed(byte[] page, byte[] name) {
    return Arrays.equals(page, NAME, nameEnd(page), name, 0, name.length);
  }

  /** Shorter names first, which is also the order of the disk store's keys. */
  static int compareNames(byte[] left, byte[] right) {
    int byLength = Integer.compare(nameEnd(left), nameEnd(right));
    return byLength != 0
        ? byLength
        : Arrays.compareUnsigned(left, NAME, nameEnd(left), right, NAME, nameEnd(right));
  }

  static byte[] key(byte[] page, int index) {
    int slot = slot(page, index);
    long place = placeAt(page, slot);
    int start = keyStart(slot, place);
    return Arrays.copyOfRange(page, start, start + keyLength(place));
  }

  static byte[] value(byte[] page, int index) {
    long place = placeAt(page, slot(page, index));
    byte[] value = new byte[valueLength(place)];
    System.arraycopy(page, valueStart(place), value, 0, value.length);
    return value;
  }

  static void giveTo(byte[] page, int index, RowSource.Taker taker) {
    int slot = slot(page, index);
    long place = placeAt(page, slot);
    taker.row(
        page, keyStart(slot, place), keyLength(place), page, valueStart(place), valueLength(place));
  }

  /** Compares the key of a row with another key. */
  static int compare(byte[] page, int index, byte[] key) {
    return compareAt(page, slot(page, index), prefix(key), key);
  }

  static int compareKeys(byte[] left, byte[] right) {
    int order = Long.compareUnsigned(prefix(left), prefix(right));
    return order != 0 ? order : Arrays.compareUnsigned(left, right);
  }

  private static int compareAt(byte[] page, int slot, long prefix, byte[] key) {
    long own = (long) ORDERED_LONG.get(page, slot);
    if (own != prefix) {
      return own + Long.MIN_VALUE < prefix + Long.MIN_VALUE ? -1 : 1;
    }
    long place = placeAt(page, slot);
    int length = keyLength(place);
    return length <= PREFIX || key.length <= PREFIX
        ? length - key.length
        : Arrays.compareUnsigned(page, row(place), row(place) + length, key, 0, key.length);
  }

  /** The first eight bytes, filled up with zeros. */
  static long prefix(byte[] key) {
    return key.length >= PREFIX ? word(key, 0) : shortPrefix(key);
  }

  static long word(byte[] bytes, int at) {
    return (long) ORDERED_LONG.get(bytes, at);
  }

  private static long shortPrefix(byte[] key) {
    long prefix = 0;
    for (byte next : key) {
      prefix = prefix << 8 | (next & 0xFF);
    }
    return prefix << 8 * (PREFIX - key.length);
  }

  /**
   * The index of a key, or the complement of the index that it would get. It tries the first row,
   * the last and the second before it halves: summaries and queues live there, and each probe of a
   * cold page is a cache miss.
   */
  static int find(byte[] page, byte[] key) {
    long prefix = prefix(key);
    int first = get(page, FIRST_SLOT);
    int last = count(page) - 1;
    int order = last < 0 ? 1 : compareAt(page, first, prefix, key);
    if (order >= 0) {
      return order == 0 ? 0 : ~0;
    }
    order = compareAt(page, first - last * SLOT, prefix, key);
    if (order <= 0) {
      return order == 0 ? last : ~(last + 1);
    }
    order = compareAt(page, first - SLOT, prefix, key);
    if (order >= 0) {
      return order == 0 ? 1 : ~1;
    }
    return search(page, 2, last - 1, key);
  }

  private static int search(byte[] page, int from, int through, byte[] key) {
    long prefix = prefix(key);
    int low = from;
    int high = through;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compareAt(page, slot(page, middle), prefix, key);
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
   * Reads the header and name into the processor's cache. Done for many pages in a row, the misses
   * overlap. The caller must keep the sum, or no read is made.
   */
  static int warmHeader(byte[] page) {
    return page[NAME + SLOT - 1];
  }

  /** The next step: the slots that {@link #find} tries first. */
  static int warmSlots(byte[] page) {
    int first = get(page, FIRST_SLOT);
    return page[first + SLOT - 1]
        + page[Math.max(0, first - SLOT)]
        + page[Math.max(0, first - count(page) * SLOT)];
  }

  /** The next step: the first row, and where a new one will go if the page grows, or turns. */
  static int warmRows(byte[] page) {
    int first = get(page, FIRST_SLOT);
    int second = row(placeAt(page, Math.max(0, first - SLOT)));
    int next = get(page, HOLE_END) == 0 ? get(page, ROWS_END) : second;
    int end = page.length - 1;
    return page[Math.min(end, row(placeAt(page, first)) + LINE / 2)]
        + page[Math.min(end, next)]
        + page[Math.min(end, next + LINE)]
        + page[Math.min(end, next + 2 * LINE)]
        + page[Math.min(end, next + 3 * LINE)];
  }

  /** Sets a row, given what {@link #find} said of its key. */
  static byte[] put(byte[] page, int found, byte[] key, byte[] value) {
    if (found < 0) {
      return insert(page, ~found, key, value);
    }
    long place = placeAt(page, slot(page, found));
    if (valueLength(place) == value.length) {
      System.arraycopy(value, 0, page, valueStart(place), value.length);
      return page;
    }
    unlink(page, found);
    return shrinkIfSparse(insert(page, found, key, value));
  }

  static byte[] remove(byte[] page, int index) {
    unlink(page, index);
    return shrinkIfSparse(page);
  }

  /** A new page with the rows from one index up to another, and that much spare room. */
  static byte[] slice(byte[] page, int from, int to, int spare) {
    int room = spare;
    for (int index = from; index < to; index++) {
      room += rowLength(placeAt(page, slot(page, index))) + SLOT;
    }
    byte[] slice = empty(name(page), room, epoch(page));
    appendRows(page, from, to, slice);
    return slice;
  }

  /** A new page with the rows of two neighbours. */
  static byte[] join(byte[] lower, byte[] upper, int epoch) {
    byte[] joined = empty(name(lower), usedRoom(lower) + usedRoom(upper), epoch);
    appendRows(lower, 0, count(lower), joined);
    appendRows(upper, 0, count(upper), joined);
    return joined;
  }

  private static void appendRows(byte[] source, int from, int to, byte[] target) {
    int count = count(target);
    int end = get(target, ROWS_END);
    for (int index = from; index < to; index++) {
      int slot = slot(source, index);
      long place = placeAt(source, slot);
      int length = rowLength(place);
      System.arraycopy(source, row(place), target, end, length);
      setSlot(
          target,
          slot(target, count++),
          word(source, slot),
          place(end, keyLength(place), valueLength(place)));
      end += length;
    }
    set(target, COUNT, count);
    set(target, ROWS_END, end);
    set(target, ROW_BYTES, end - nameEnd(target));
  }

  private static byte[] insert(byte[] old, int index, byte[] key, byte[] value) {
    int keyRoom = keyRoom(key.length);
    int length = keyRoom + value.length;
    boolean inHole = get(old, HOLE_END) - get(old, HOLE_START) >= length;
    int needed = inHole ? SLOT : SLOT + length;
    byte[] page = gap(old) >= needed ? old : makeRoom(old, needed, length);
    int from = inHole && page == old ? HOLE_START : ROWS_END;
    int row = get(page, from);
    set(page, from, row + length);
    if (keyRoom > 0) {
      System.arraycopy(key, 0, page, row, keyRoom);
    }
    System.arraycopy(value, 0, page, row + keyRoom, value.length);
    int count = count(page);
    if (index < count) {
      openSlot(page, index);
    }
    setSlot(page, slot(page, index), prefix(key), place(row, key.length, value.length));
    set(page, COUNT, count + 1);
    set(page, ROW_BYTES, get(page, ROW_BYTES) + length);
    return page;
  }

  /** The free bytes between the rows and the last slot. */
  private static int gap(byte[] page) {
    return slot(page, count(page) - 1) - get(page, ROWS_END);
  }

  /** Moves the slots back to the end if that widens the gap for a while, or makes a new page. */
  private static byte[] makeRoom(byte[] page, int needed, int rowLength) {
    int count = count(page);
    int unused = page.length - SLOT - get(page, FIRST_SLOT);
    if (gap(page) + unused < needed || unused < count * SLOT / 8) {
      return slice(page, 0, count, rowLength + SLOT + spareFor(usedRoom(page) + rowLength));
    }
    moveSlots(page, 0, count, unused);
    set(page, FIRST_SLOT, page.length - SLOT);
    return page;
  }

  private static void openSlot(byte[] page, int index) {
    int first = get(page, FIRST_SLOT);
    if (index < count(page) / 2 && first < page.length - SLOT) {
      moveSlots(page, 0, index, SLOT);
      set(page, FIRST_SLOT, first + SLOT);
    } else {
      moveSlots(page, index, count(page), -SLOT);
    }
  }

  private static void moveSlots(byte[] page, int from, int to, int distance) {
    int start = slot(page, to - 1);
    if (to - from == 1) {
      setSlot(page, start + distance, word(page, start), placeAt(page, start));
    } else {
      System.arraycopy(page, start, page, start + distance, (to - from) * SLOT);
    }
  }

  private static void unlink(byte[] page, int index) {
    long place = placeAt(page, slot(page, index));
    int row = row(place);
    int length = rowLength(place);
    int count = count(page);
    if (index < count / 2) {
      moveSlots(page, 0, index, -SLOT);
      set(page, FIRST_SLOT, get(page, FIRST_SLOT) - SLOT);
    } else {
      moveSlots(page, index + 1, count, SLOT);
    }
    set(page, COUNT, count - 1);
    set(page, ROW_BYTES, get(page, ROW_BYTES) - length);
    if (row == get(page, HOLE_END)) {
      set(page, HOLE_END, row + length);
    } else if (length > get(page, HOLE_END) - get(page, HOLE_START)) {
      set(page, HOLE_START, row);
      set(page, HOLE_END, row + length);
    }
  }

  private static byte[] shrinkIfSparse(byte[] page) {
    int used = usedRoom(page);
    boolean sparse = page.length - nameEnd(page) > 4 * used + EXACT_BYTES;
    return sparse ? slice(page, 0, count(page), spareFor(used)) : page;
  }

  private static int spareFor(int used) {
    return used <= EXACT_BYTES ? 0 : Math.min(used / 2, SPLIT_BYTES / 4);
  }

  private static int nameEnd(byte[] page) {
    return NAME + (char) CHAR.get(page, NAME_LENGTH);
  }

  private static int slot(byte[] page, int index) {
    return get(page, FIRST_SLOT) - index * SLOT;
  }

  private static void setSlot(byte[] page, int slot, long prefix, long place) {
    ORDERED_LONG.set(page, slot, prefix);
    LONG.set(page, slot + PREFIX, place);
  }

  /** In 24, 16 and 24 bits. A page is split before it holds a third row of the largest size. */
  private static long place(int row, int keyLength, int valueLength) {
    return (long) row << 40 | (long) keyLength << 24 | valueLength;
  }

  private static long placeAt(byte[] page, int slot) {
    return (long) LONG.get(page, slot + PREFIX);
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

  /** What a key takes in its row. */
  private static int keyRoom(int keyLength) {
    return keyLength > PREFIX ? keyLength : 0;
  }

  private static int keyStart(int slot, long place) {
    return keyLength(place) > PREFIX ? row(place) : slot;
  }

  private static int valueStart(long place) {
    return row(place) + keyRoom(keyLength(place));
  }

  private static int rowLength(long place) {
    return keyRoom(keyLength(place)) + valueLength(place);
  }

  private static int get(byte[] page, int at) {
    return (int) INT.get(page, at);
  }

  private static void set(byte[] page, int at, int value) {
    INT.set(page, at, value);
  }
}
