package dev.understudy.service.encoding;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Function;

/**
 * Sorts items by a text, in its natural order. Comparing two strings follows four pointers, which
 * miss the cache in a large table. So this sorts numbers that hold a few characters of each text
 * and the item's position, and goes back to the texts only where those tie.
 */
final class TextSort {
  private static final int FEWEST_ITEMS = 32;
  private static final int PACKED_CHARS = 5;
  private static final int POSITION_BITS = Long.SIZE - 1 - PACKED_CHARS * Byte.SIZE;
  private static final int MOST_ITEMS = 1 << POSITION_BITS;

  /** Stands for every character that does not fit a byte. */
  private static final int WIDE = 0xFF;

  private final Object[] items;
  private final Function<Object, String> textOf;

  private TextSort(Object[] items, Function<Object, String> textOf) {
    this.items = items;
    this.textOf = textOf;
  }

  static void sort(Object[] items, Function<Object, String> textOf) {
    new TextSort(items, textOf).sort(0, items.length, Integer.SIZE);
  }

  private void sort(int from, int to, int depthLeft) {
    if (to - from < FEWEST_ITEMS || to - from > MOST_ITEMS || depthLeft == 0) {
      Arrays.sort(items, from, to, Comparator.comparing(textOf));
      return;
    }
    Object[] unsorted = Arrays.copyOfRange(items, from, to);
    int shared = sharedLength(unsorted);
    long[] ranks = new long[unsorted.length];
    Arrays.setAll(ranks, i -> (pack(textOf.apply(unsorted[i]), shared) << POSITION_BITS) | i);
    Arrays.sort(ranks);
    int firstTied = 0;
    for (int i = 0; i < ranks.length; i++) {
      items[from + i] = unsorted[(int) ranks[i] & (MOST_ITEMS - 1)];
      int next = i + 1;
      if (next == ranks.length || (ranks[next] ^ ranks[i]) >= MOST_ITEMS) {
        if (i > firstTied) {
          sort(from + firstTied, from + next, next - firstTied < ranks.length ? depthLeft - 1 : 0);
        }
        firstTied = next;
      }
    }
  }

  /** How many characters all their texts start with. */
  private int sharedLength(Object[] some) {
    String first = textOf.apply(some[0]);
    int length = first.length();
    for (int i = 1; i < some.length && length > 0; i++) {
      String text = textOf.apply(some[i]);
      int most = Math.min(length, text.length());
      length = 0;
      while (length < most && text.charAt(length) == first.charAt(length)) {
        length++;
      }
    }
    return length;
  }

  /** A number that never falls where the texts rise. */
  private static long pack(String text, int from) {
    long packed = 0;
    int unit = 0;
    for (int at = from; at < from + PACKED_CHARS; at++) {
      if (unit != WIDE) {
        unit = at < text.length() ? Math.min(text.charAt(at), WIDE) : 0;
      }
      packed = (packed << Byte.SIZE) | unit;
    }
    return packed;
  }
}
