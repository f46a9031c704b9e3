package dev.understudy.service;

import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Finds the natural order of texts, or of whole numbers. Comparing them follows pointers, which
 * miss the cache in a large table. So each is read once, into bytes that sort as it does.
 */
final class RadixOrder {
  private static final int FEWEST_TO_COUNT = 24;

  /** One for each byte, after one for a key that has ended. */
  private static final int DIGITS = 257;

  /** Comes before the two bytes of a character that is no less than it. */
  private static final int WIDE = 0xFF;

  private final Encoder bytes;
  private final int[] starts;
  private final int[] order;
  private int added;

  /** Places in the order whose keys agree in their first bytes. */
  private record Range(int from, int to, int sharedBytes) {}

  RadixOrder(int count) {
    bytes = new Encoder(count * Long.BYTES);
    starts = new int[count + 1];
    order = new int[count];
  }

  void add(Object key) {
    if (key instanceof String text) {
      for (int i = 0; i < text.length(); i++) {
        char unit = text.charAt(i);
        if (unit >= WIDE) {
          bytes.putByte(WIDE).putByte(unit >> Byte.SIZE);
        }
        bytes.putByte(unit);
      }
    } else {
      long unsigned = ((Number) key).longValue() ^ Long.MIN_VALUE;
      for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
        bytes.putByte((int) (unsigned >> shift));
      }
    }
    order[added] = added;
    starts[++added] = bytes.length();
  }

  /** The positions at which the keys were added, the least key's first. */
  int[] sort() {
    if (added < FEWEST_TO_COUNT) {
      insertEach(0, added, 0);
      return order;
    }
    int[] spare = new int[added];
    char[] digits = new char[added];
    Deque<Range> unsorted = new ArrayDeque<>();
    unsorted.push(new Range(0, added, 0));
    while (!unsorted.isEmpty()) {
      distribute(unsorted.pop(), digits, spare, unsorted);
    }
    return order;
  }

  private void distribute(Range range, char[] digits, int[] spare, Deque<Range> unsorted) {
    int depth = firstDifference(range);
    int[] next = new int[DIGITS];
    for (int i = range.from; i < range.to; i++) {
      int at = starts[order[i]] + depth;
      digits[i] = (char) (at < starts[order[i] + 1] ? 1 + (bytes.array()[at] & 0xFF) : 0);
      next[digits[i]]++;
    }
    for (int digit = 0, from = range.from; digit < DIGITS; digit++) {
      int count = next[digit];
      next[digit] = from;
      from += count;
    }
    for (int i = range.from; i < range.to; i++) {
      spare[next[digits[i]]++] = order[i];
    }
    System.arraycopy(spare, range.from, order, range.from, range.to - range.from);
    for (int digit = 1; digit < DIGITS; digit++) {
      if (next[digit] - next[digit - 1] < FEWEST_TO_COUNT) {
        insertEach(next[digit - 1], next[digit], depth + 1);
      } else {
        unsorted.push(new Range(next[digit - 1], next[digit], depth + 1));
      }
    }
  }

  private int firstDifference(Range range) {
    byte[] all = bytes.array();
    int first = starts[order[range.from]];
    int shared = starts[order[range.from] + 1] - first;
    for (int i = range.from + 1; i < range.to && shared > range.sharedBytes; i++) {
      int differs =
          Arrays.mismatch(all, first, first + shared, all, starts[order[i]], starts[order[i] + 1]);
      shared = differs < 0 ? shared : differs;
    }
    return shared;
  }

  private void insertEach(int from, int to, int sharedBytes) {
    for (int i = from + 1; i < to; i++) {
      int key = order[i];
      int at = i;
      for (; at > from && isLess(key, order[at - 1], sharedBytes); at--) {
        order[at] = order[at - 1];
      }
      order[at] = key;
    }
  }

  private boolean isLess(int one, int other, int sharedBytes) {
    byte[] all = bytes.array();
    for (int a = starts[one] + sharedBytes, b = starts[other] + sharedBytes; b < starts[other + 1]; a++, b++) {
      if (a == starts[one + 1]) {
        return true;
      } else if (all[a] != all[b]) {
        return Byte.compareUnsigned(all[a], all[b]) < 0;
      }
    }
    return false;
  }
}
