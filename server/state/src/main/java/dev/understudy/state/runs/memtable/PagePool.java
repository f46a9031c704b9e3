package dev.understudy.state.runs.memtable;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * One worker's pages for {@link Memtable}s. They are reused, so the collector seldom copies one.
 */
public final class PagePool {
  static final int PAGE_BITS = 12;
  public static final int PAGE_BYTES = 1 << PAGE_BITS;

  /** Pages also come in so many halvings of the full size. */
  static final int HALVINGS = 3;

  private final List<ArrayDeque<byte[]>> free =
      Stream.generate(ArrayDeque<byte[]>::new).limit(HALVINGS + 1).toList();

  /** Tables of groups, by the logarithm of their length. */
  private final List<ArrayDeque<long[]>> freeTables =
      Stream.generate(() -> new ArrayDeque<long[]>(0)).limit(PAGE_BITS).toList();

  private long roomBytes;
  private long tableRoomBytes;

  public PagePool(long mostFreeBytes) {
    roomBytes = mostFreeBytes;
    tableRoomBytes = mostFreeBytes / 16;
  }

  byte[] take(int halvings) {
    byte[] page = free.get(halvings).pollLast();
    if (page == null) {
      return new byte[PAGE_BYTES >> halvings];
    }
    roomBytes += page.length;
    return page;
  }

  /** It is all zeros. The length must be a power of two. */
  long[] takeTable(int length) {
    int order = Integer.numberOfTrailingZeros(length);
    long[] table = order < freeTables.size() ? freeTables.get(order).pollLast() : null;
    if (table == null) {
      return new long[length];
    }
    tableRoomBytes += (long) Long.BYTES * length;
    Arrays.fill(table, 0);
    return table;
  }

  void giveBack(long[] table) {
    int order = Integer.numberOfTrailingZeros(table.length);
    if (order < freeTables.size() && tableRoomBytes > 0) {
      tableRoomBytes -= (long) Long.BYTES * table.length;
      freeTables.get(order).add(table);
    }
  }

  void giveBack(byte[] page) {
    for (int halvings = 0; halvings <= HALVINGS; halvings++) {
      if (page.length == PAGE_BYTES >> halvings && page.length <= roomBytes) {
        roomBytes -= page.length;
        free.get(halvings).add(page);
      }
    }
  }
}
