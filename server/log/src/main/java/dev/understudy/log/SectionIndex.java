package dev.understudy.log;

import java.util.Arrays;

/**
 * Where a partition's entries lie on disk, in 16 bytes for each section. A slot covers the indexes
 * from its first to the next slot's, which may be fewer than its section holds.
 */
final class SectionIndex {
  private static final int PAGE_WORDS = SparePages.PAGE_WORDS;
  private static final int PAGE_BITS = Integer.numberOfTrailingZeros(PAGE_WORDS);

  private final SparePages spares;

  /**
   * For each slot two words: its address, and then the low half of its first index with its length.
   * A sole page may be short, as most partitions are idle.
   */
  private long[][] pages = {new long[4]};

  /** The page of the last slot. */
  private long[] lastPage = pages[0];

  /** Where the first slot is in the first page. */
  private int start;

  private int size;
  private long lastIndex;
  private long lastAddress;
  private long bytes;

  /** Whether addresses rise with indexes, as they do unless entries were carried forward. */
  private boolean ascending = true;

  /**
   * The last answer of {@link #lastIndexBelow}, while it holds. A growing log asks every partition
   * about the same segment again and again, and a search misses the cache at each step.
   */
  private long askedAddress = -1;

  private long answeredIndex;

  SectionIndex(SparePages spares) {
    this.spares = spares;
  }

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  long heapBytes() {
    return 2L * Long.BYTES * size;
  }

  long address(int slot) {
    return word(2 * slot);
  }

  int length(int slot) {
    return (int) word(2 * slot + 1);
  }

  long firstIndex(int slot) {
    return lastIndex - ((int) lastIndex - (int) (word(2 * slot + 1) >>> 32));
  }

  long lastIndex(int slot) {
    return slot + 1 < size ? firstIndex(slot + 1) - 1 : lastIndex;
  }

  /** Adds a slot that follows the last. */
  void add(long first, long last, long address, int length) {
    int at = (start + 2 * size) & (PAGE_WORDS - 1);
    if (at == 0 && start + size > 0) {
      addPage();
    } else if (at == lastPage.length) {
      lastPage = Arrays.copyOf(lastPage, 2 * at);
      pages[0] = lastPage;
    }
    if (address < askedAddress) {
      askedAddress = -1;
    }
    ascending &= size == 0 || address > lastAddress;
    lastAddress = address;
    lastPage[at] = address;
    lastPage[at + 1] = first << 32 | length;
    size++;
    lastIndex = last;
    bytes += length;
  }

  /** The slot that covers an index. */
  int slotOf(long index) {
    int low = 0;
    int high = size - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (firstIndex(middle) <= index) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** What a read of so many bytes from an index may bring, since it takes whole sections. */
  long bytesOfRead(long index, int wantedBytes) {
    long sum = 0;
    for (int slot = slotOf(index); slot < size && sum < wantedBytes; slot++) {
      sum += length(slot);
    }
    return sum;
  }

  /** The highest index that lies below an address, or 0. */
  long lastIndexBelow(long address) {
    if (address != askedAddress) {
      askedAddress = address;
      answeredIndex = searchBelow(address);
    }
    return answeredIndex;
  }

  private long searchBelow(long address) {
    int end = size;
    if (ascending) {
      for (int low = 0; low < end; ) {
        int middle = (low + end) >>> 1;
        if (address(middle) < address) {
          low = middle + 1;
        } else {
          end = middle;
        }
      }
    }
    while (end > 0 && address(end - 1) >= address) {
      end--;
    }
    return end == 0 ? 0 : lastIndex(end - 1);
  }

  /** The lowest index after the given one that lies below an address. There must be one. */
  long firstIndexBelow(long address, long after) {
    int slot = slotOf(after + 1);
    while (address(slot) >= address) {
      slot++;
    }
    return Math.max(after + 1, firstIndex(slot));
  }

  void truncateAfter(long index) {
    askedAddress = -1;
    while (size > 0 && firstIndex(size - 1) > index) {
      bytes -= length(--size);
    }
    lastPage = pages[Math.max(0, start + 2 * size - 1) >> PAGE_BITS];
    lastIndex = Math.min(lastIndex, index);
    lastAddress = size == 0 ? 0 : address(size - 1);
  }

  /** The part after an index. It may be this object, changed, as a busy log is trimmed often. */
  SectionIndex after(long index) {
    if (ascending && size > 0 && index < lastIndex && index >= firstIndex(0)) {
      dropThrough(index);
      return this;
    }
    SectionIndex rest = new SectionIndex(spares);
    if (size > 0 && index < lastIndex) {
      rest.addRange(this, index + 1, lastIndex);
    }
    return rest;
  }

  /** Adds the slots of an index that follows this one, and returns this. */
  SectionIndex followedBy(SectionIndex later) {
    if (later.size > 0) {
      addRange(later, later.firstIndex(0), later.lastIndex);
    }
    return this;
  }

  /** A copy in which the indexes that both cover lie where the other says. */
  SectionIndex overlaid(SectionIndex moved) {
    SectionIndex merged = new SectionIndex(spares);
    if (size > 0) {
      long first = Math.max(firstIndex(0), moved.firstIndex(0));
      long last = Math.min(lastIndex, moved.lastIndex);
      if (first > last) {
        return this;
      }
      merged.addRange(this, firstIndex(0), first - 1);
      merged.addRange(moved, first, last);
      merged.addRange(this, last + 1, lastIndex);
    }
    return merged;
  }

  private void dropThrough(long index) {
    askedAddress = -1;
    for (int dropped = slotOf(index + 1); dropped > 0; dropped--) {
      bytes -= length(0);
      start += 2;
      size--;
    }
    int emptied = start >> PAGE_BITS;
    if (emptied > 0) {
      for (int page = 0; page < emptied; page++) {
        spares.giveBack(pages[page]);
      }
      System.arraycopy(pages, emptied, pages, 0, pages.length - emptied);
      Arrays.fill(pages, pages.length - emptied, pages.length, null);
      start -= emptied * PAGE_WORDS;
    }
    pages[0][start + 1] = (index + 1) << 32 | length(0);
  }

  /** Counts from the first slot. */
  private long word(int number) {
    return pages[(start + number) >> PAGE_BITS][(start + number) & (PAGE_WORDS - 1)];
  }

  private void addPage() {
    int page = (start + 2 * size) >> PAGE_BITS;
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, 2 * page);
    }
    lastPage = spares.take();
    pages[page] = lastPage;
  }

  private void addRange(SectionIndex source, long first, long last) {
    long next = first;
    for (int slot = source.slotOf(first); next <= last; slot++) {
      long end = Math.min(last, source.lastIndex(slot));
      add(next, end, source.address(slot), source.length(slot));
      next = end + 1;
    }
  }
}
