package dev.understudy.log;

import java.util.ArrayDeque;

/**
 * The pages that a log's {@link SectionIndex}es have given up. A new one would live just long
 * enough for the collector to copy it twice, and then be garbage among the old objects.
 */
final class SparePages {
  static final int PAGE_WORDS = 64;

  private final ArrayDeque<long[]> pages = new ArrayDeque<>(0);
  private final long mostPages;

  SparePages(long mostBytes) {
    mostPages = mostBytes / Long.BYTES / PAGE_WORDS;
  }

  long[] take() {
    return pages.isEmpty() ? new long[PAGE_WORDS] : pages.removeLast();
  }

  void giveBack(long[] page) {
    if (pages.size() < mostPages) {
      pages.add(page);
    }
  }
}
