package dev.understudy.state.runs;

import java.util.stream.Stream;
import java.util.List;
import java.util.ArrayDeque;

/**
 * One worker's pages for {@link Memtable}s. They are reused, so the collector seldom copies one.
 */
final class PagePool {
  static final int PAGE_BITS = 12;
  static final int PAGE_BYTES = 1 << PAGE_BITS;

  /** Pages also come in so many halvings of the full size. */
  static final int HALVINGS = 3;

  private final List<ArrayDeque<byte[]>> free =
      Stream.generate(ArrayDeque<byte[]>::new).limit(HALVINGS + 1).toList();

  private long roomBytes;

  PagePool(long mostFreeBytes) {
    roomBytes = mostFreeBytes;
  }

  byte[] take(int halvings) {
    byte[] page = free.get(halvings).pollLast();
    if (page == null) {
      return new byte[PAGE_BYTES >> halvings];
    }
    roomBytes += page.length;
    return page;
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
