package dev.understudy.emulator;

import java.util.Arrays;
import java.util.BitSet;

/** A sparse array of bytes. Zeros take no memory, and copies share pages until they change. */
final class Pages {
  private static final int PAGE_BYTES = 4096;
  private static final byte[] ZEROS = new byte[PAGE_BYTES];

  private final BitSet shared = new BitSet(0);
  private byte[][] pages = new byte[0][];

  Pages copy() {
    Pages copy = new Pages();
    copy.pages = pages.clone();
    copy.shared.set(0, pages.length);
    shared.set(0, pages.length);
    return copy;
  }

  /** Says whether it had to store anything: zeros over zeros change nothing. */
  boolean write(long position, byte[] bytes, int from, int to) {
    boolean stored = false;
    while (from < to) {
      int number = (int) (position / PAGE_BYTES);
      int offset = (int) (position % PAGE_BYTES);
      int count = Math.min(to - from, PAGE_BYTES - offset);
      if (page(number) != ZEROS || !Arrays.equals(bytes, from, from + count, ZEROS, 0, count)) {
        System.arraycopy(bytes, from, writable(number), offset, count);
        stored = true;
      }
      from += count;
      position += count;
    }
    return stored;
  }

  void clear(long start, long end) {
    for (long position = start; position < end; position += PAGE_BYTES) {
      write(position, ZEROS, 0, (int) Math.min(PAGE_BYTES, end - position));
    }
  }

  byte[] read(long position, int length) {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      int offset = (int) ((position + done) % PAGE_BYTES);
      int count = Math.min(length - done, PAGE_BYTES - offset);
      byte[] page = page((int) ((position + done) / PAGE_BYTES));
      if (page != ZEROS) {
        System.arraycopy(page, offset, bytes, done, count);
      }
      done += count;
    }
    return bytes;
  }

  /** The position after the last byte that is not zero. */
  long contentEnd() {
    for (int number = pages.length - 1; number >= 0; number--) {
      byte[] page = page(number);
      for (int offset = PAGE_BYTES - 1; page != ZEROS && offset >= 0; offset--) {
        if (page[offset] != 0) {
          return (long) number * PAGE_BYTES + offset + 1;
        }
      }
    }
    return 0;
  }

  private byte[] page(int number) {
    byte[] page = number < pages.length ? pages[number] : null;
    return page == null ? ZEROS : page;
  }

  private byte[] writable(int number) {
    byte[] page = page(number);
    if (page == ZEROS || shared.get(number)) {
      if (number >= pages.length) {
        pages = Arrays.copyOf(pages, Math.max(number + 1, 2 * pages.length));
      }
      page = page.clone();
      pages[number] = page;
      shared.clear(number);
    }
    return page;
  }
}
