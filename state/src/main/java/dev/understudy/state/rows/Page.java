package dev.understudy.state.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorted rows packed into one array, so that the collector sees one object and no references.
 *
 * <p>The array holds a header, the group's name, the rows in no particular order, a gap, and at the
 * very end one slot for each row, in key order and growing downwards. A removed row leaves a hole.
 * One hole is remembered and filled first, which lets a queue of rows turn in place like a ring.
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
  private static final VarHandle ORDERED_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int EPOCH = 0;
  private static final int COUNT = 4;
  private static final int ROWS_END = 8;
  private static final int ROW_BYTES = 12;
  private static final int HOLE_START = 16;
  private static final int HOLE_END = 20;
  private static final int NAME_LENGTH = 24;
  private static final int NAME = 26;

  /** A row starts with the lengths of its key and value. */
  private static final int ROW_HEADER = 6;

  private static final int SLOT = 4;

  /** Most groups stay tiny, so up to this size a page gets no spare room. */
  private static final int EXACT_BYTES = 384;

  private Page() {}

  static byte[] empty(byte[] name, int room, int epoch) {
    byte[] page = new byte[NAME + name.length + room];
    CHAR.set(page, NAME_LENGTH, (char) name.length);
    System.arraycopy(name, 0, page, NAME, name.length);
    set(page, ROWS_END, NAME + name.length);
    set(page, EPOCH, epoch);
    return page;
  }

  /** The room that a row takes, with its slot. */
  static int roomFor(int keyLength, int valueLength) {
    return ROW_HEADER + keyLength + valueLength + SLOT;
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

  static int keyStart(byte[] page, int index) {
    return row(page, index) + ROW_HEADER;
  }

  static int keyLength(byte[] page, int index) {
    return (char) CHAR.get(page, row(page, index));
  }

  /** The value follows the key directly. */
  static int valueLength(byte[] page, int index) {
    return get(page, row(page, index) + 2);
  }

  static byte[] key(byte[] page, int index) {
    int start = keyStart(page, index);
    return Arrays.copyOfRange(page, start, start + keyLength(page, index));
  }

  static byte[] value(byte[] page, int index) {
    int start = keyStart(page, index) + keyLength(page, index);
    return Arrays.copyOfRange(page, start, start + valueLength(page, index));
  }

  /** Compares the key of a row with another key. */
  static int compare(byte[] page, int index, byte[] key) {
    return compareKeys(page, keyStart(page, index), keyLength(page, index), key);
  }

  static int compareKeys(byte[] bytes, int start, int length, byte[] key) {
    if (length == Long.BYTES && key.length == Long.BYTES) {
      return Long.compareUnsigned(
          (long) ORDERED_LONG.get(bytes, start), (long) ORDERED_LONG.get(key, 0));
    }
    return Arrays.compareUnsigned(bytes, start, start + length, key, 0, key.length);
  }

  /**
   * The index of a key, or the complement of the index that it would get. It tries the first row,
   * the last and the second before it halves: summaries and queues live there, and each probe of a
   * cold page is a cache miss.
   */
  static int find(byte[] page, byte[] key) {
    int low = 0;
    int high = count(page) - 1;
    for (int probes = 0; low <= high; probes++) {
      int probe = probes > 2 ? (low + high) >>> 1 : probes == 1 ? high : low;
      int order = compare(page, probe, key);
      if (order == 0) {
        return probe;
      } else if (order < 0) {
        low = probe + 1;
      } else {
        high = probe - 1;
      }
    }
    return ~low;
  }

  /**
   * Reads a byte wherever a queue's next turn will look, so that the cache misses of a cold page
   * overlap instead of following one another. The caller must keep the sum, or no read is made.
   */
  static int warm(byte[] page) {
    int count = count(page);
    if (count < 3) {
      return 0;
    }
    int sum = page[row(page, 0)] + page[row(page, count - 1)];
    for (int index = 16; index < Math.min(count, 128); index += 16) {
      sum += page[slot(page, index)];
    }
    boolean growing = get(page, HOLE_END) == 0;
    int next = growing ? get(page, ROWS_END) : row(page, 1);
    for (int at = next; at < Math.min(page.length, next + 256); at += 64) {
      sum += page[at];
    }
    return sum;
  }

  /** Sets a row, given what {@link #find} said of its key. */
  static byte[] put(byte[] page, int found, byte[] key, byte[] value) {
    if (found < 0) {
      return insert(page, ~found, key, value);
    }
    if (valueLength(page, found) == value.length) {
      System.arraycopy(value, 0, page, keyStart(page, found) + key.length, value.length);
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
      room += rowLength(page, row(page, index)) + SLOT;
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
      int row = row(source, index);
      int length = rowLength(source, row);
      System.arraycopy(source, row, target, end, length);
      set(target, slot(target, count++), end);
      end += length;
    }
    set(target, COUNT, count);
    set(target, ROWS_END, end);
    set(target, ROW_BYTES, end - nameEnd(target));
  }

  private static byte[] insert(byte[] old, int index, byte[] key, byte[] value) {
    int length = ROW_HEADER + key.length + value.length;
    int count = count(old);
    int gap = old.length - count * SLOT - get(old, ROWS_END);
    byte[] page = old;
    int from = HOLE_START;
    if (gap < SLOT || get(old, HOLE_END) - get(old, HOLE_START) < length) {
      from = ROWS_END;
      if (gap < length + SLOT) {
        page = slice(old, 0, count, length + SLOT + spareFor(usedRoom(old) + length));
      }
    }
    int row = get(page, from);
    set(page, from, row + length);
    CHAR.set(page, row, (char) key.length);
    set(page, row + 2, value.length);
    System.arraycopy(key, 0, page, row + ROW_HEADER, key.length);
    System.arraycopy(value, 0, page, row + ROW_HEADER + key.length, value.length);

    int lastSlot = slot(page, count - 1);
    System.arraycopy(page, lastSlot, page, lastSlot - SLOT, (count - index) * SLOT);
    set(page, slot(page, index), row);
    set(page, COUNT, count + 1);
    set(page, ROW_BYTES, get(page, ROW_BYTES) + length);
    return page;
  }

  private static void unlink(byte[] page, int index) {
    int row = row(page, index);
    int length = rowLength(page, row);
    int count = count(page);
    int lastSlot = slot(page, count - 1);
    System.arraycopy(page, lastSlot, page, lastSlot + SLOT, (count - 1 - index) * SLOT);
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
    return page.length - (index + 1) * SLOT;
  }

  private static int row(byte[] page, int index) {
    return get(page, slot(page, index));
  }

  private static int rowLength(byte[] page, int row) {
    return ROW_HEADER + (char) CHAR.get(page, row) + get(page, row + 2);
  }

  private static int get(byte[] page, int at) {
    return (int) INT.get(page, at);
  }

  private static void set(byte[] page, int at, int value) {
    INT.set(page, at, value);
  }
}
