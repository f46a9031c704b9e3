package dev.understudy.log;

import java.util.Arrays;

/**
 * Where a partition's entries lie on disk, in 16 bytes for each section. A slot covers the indexes
 * from its first to the next slot's, which may be fewer than its section holds.
 */
final class SectionIndex {
  /** A log grows and is trimmed in cycles, through which the array should last. */
  private static final int MOST_SLACK = 4;

  /** For each slot, its address, and then the low half of its first index with its length. */
  private long[] words = new long[4];

  /** Where the first slot is in {@link #words}. */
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

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  long warm() {
    return words[Math.min(start + 2 * size, words.length - 1)];
  }

  long address(int slot) {
    return words[start + 2 * slot];
  }

  int length(int slot) {
    return (int) words[start + 2 * slot + 1];
  }

  long firstIndex(int slot) {
    return lastIndex - ((int) lastIndex - (int) (words[start + 2 * slot + 1] >>> 32));
  }

  long lastIndex(int slot) {
    return slot + 1 < size ? firstIndex(slot + 1) - 1 : lastIndex;
  }

  /** Adds a slot that follows the last. */
  void add(long first, long last, long address, int length) {
    if (start + 2 * size == words.length) {
      repack();
    }
    if (address < askedAddress) {
      askedAddress = -1;
    }
    ascending &= size == 0 || address > lastAddress;
    lastAddress = address;
    words[start + 2 * size] = address;
    words[start + 2 * size + 1] = first << 32 | length;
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
    lastIndex = Math.min(lastIndex, index);
    lastAddress = size == 0 ? 0 : address(size - 1);
  }

  /** The part after an index. It may be this object, changed, as a busy log is trimmed often. */
  SectionIndex after(long index) {
    if (ascending && size > 0 && index < lastIndex && index >= firstIndex(0)) {
      dropThrough(index);
      return this;
    }
    SectionIndex rest = new SectionIndex();
    if (size > 0 && index < lastIndex) {
      rest.words = new long[2 * (size - slotOf(index + 1) + 2)];
      rest.addRange(this, index + 1, lastIndex);
    }
    return rest;
  }

  /** A copy in which the indexes that both cover lie where the other says. */
  SectionIndex overlaid(SectionIndex moved) {
    SectionIndex merged = new SectionIndex();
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
    words[start + 1] = (index + 1) << 32 | length(0);
    if (MOST_SLACK * 2 * (size + size / 2 + 2) < words.length) {
      repack();
    }
  }

  /** Moves the slots to the front of an array with room for half as many more. */
  private void repack() {
    int wanted = 2 * (size + size / 2 + 2);
    if (wanted <= words.length && words.length <= MOST_SLACK * wanted) {
      // A new array would live just long enough to be copied by the collector.
      System.arraycopy(words, start, words, 0, 2 * size);
    } else {
      words = Arrays.copyOfRange(words, start, start + wanted);
    }
    start = 0;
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
