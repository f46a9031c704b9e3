package dev.understudy.state.runs.memtable;

import dev.understudy.state.runs.block.Block;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Room that is handed out by address, which is never negative, and given back all at once. */
public final class Arena {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Anything longer gets an array of its own, so that no page is left half empty. */
  private static final int LONGEST_SHARED = PagePool.PAGE_BYTES / 3;

  private static final int LINE_BYTES = 64;
  private static final byte[][] NO_PAGES = {};

  private final PagePool pool;
  private byte[][] pages = NO_PAGES;
  private int count;
  private int next;
  private int room;
  private long bytes;

  Arena(PagePool pool) {
    this.pool = pool;
  }

  long bytes() {
    return bytes;
  }

  int allocate(int size) {
    if (size > room) {
      if (size > LONGEST_SHARED) {
        return add(new byte[size]);
      }
      // Most of a large node's memtables are tiny.
      int halvings = Math.max(0, PagePool.HALVINGS - count);
      byte[] page = size > PagePool.PAGE_BYTES >> halvings ? new byte[size] : pool.take(halvings);
      next = add(page);
      room = page.length;
    }
    room -= size;
    next += size;
    return next - size;
  }

  private int add(byte[] page) {
    if (count == pages.length) {
      pages = Arrays.copyOf(pages, Math.max(8, 2 * count));
    }
    pages[count] = page;
    bytes += page.length;
    return Math.multiplyExact(count++, PagePool.PAGE_BYTES);
  }

  byte[] array(int address) {
    return pages[address >>> PagePool.PAGE_BITS];
  }

  /** Reads a byte into the processor's cache. */
  int touch(int address) {
    return array(address)[offset(address)];
  }

  /** The same for the next line too. */
  int touchTwoLines(int address) {
    byte[] page = array(address);
    return page[offset(address)] + page[Math.min(offset(address) + LINE_BYTES, page.length - 1)];
  }

  /** The same for where the next allocation goes. */
  int touchRoom() {
    return room > 0 ? touch(next) : 0;
  }

  static int offset(int address) {
    return address & (PagePool.PAGE_BYTES - 1);
  }

  public static int getInt(byte[] array, int at) {
    return (int) Block.INT.get(array, at);
  }

  static void setInt(byte[] array, int at, int value) {
    Block.INT.set(array, at, value);
  }

  public static long getLong(byte[] array, int at) {
    return (long) LONG.get(array, at);
  }

  static void setLong(byte[] array, int at, long value) {
    LONG.set(array, at, value);
  }

  void release() {
    for (int i = 0; i < count; i++) {
      pool.giveBack(pages[i]);
    }
    pages = NO_PAGES;
    count = 0;
    room = 0;
  }
}
