package dev.understudy.state.runs;

import java.util.ArrayDeque;

/**
 * One worker's pages for {@link Memtable}s. They are reused, so the collector seldom copies one.
 */
final class PagePool {
  static final int PAGE_BITS = 12;
  static final int PAGE_BYTES = 1 << PAGE_BITS;

  private final ArrayDeque<byte[]> free = new ArrayDeque<>();
  private final long mostFree;

  PagePool(long mostFreeBytes) {
    mostFree = mostFreeBytes / PAGE_BYTES;
  }

  byte[] take() {
    byte[] page = free.pollLast();
    return page == null ? new byte[PAGE_BYTES] : page;
  }

  void giveBack(byte[] page) {
    if (page.length == PAGE_BYTES && free.size() < mostFree) {
      free.add(page);
    }
  }
}
