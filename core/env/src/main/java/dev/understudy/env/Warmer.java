package dev.understudy.env;

import java.util.ArrayList;
import java.util.List;

/**
 * Reads objects into the processor's cache just before they are used. It belongs to one thread, and
 * nothing that it does can be observed.
 *
 * <p>With thousands of partitions each is cold when its turn comes, and following its references
 * waits for one miss after another. Misses overlap, about twelve times, only if no address depends
 * on an earlier miss. So each {@link Warmable} keeps its parts in a flat array. See
 * journal/many-partitions.md.
 */
public final class Warmer {
  /** Parts come and go, so the list is made anew at one use in so many. */
  private static final int RELISTED_ONE_IN = 61;

  private int untilRelisting = RELISTED_ONE_IN;

  @SuppressWarnings("UnusedVariable") // Unless the sum is kept, the compiler drops the reads.
  private long warmth;

  /** Warms the first so many. A few dozen at once is best. */
  public void warm(Warmable[] wholes, int count) {
    warmFirst(wholes, count, Integer.MAX_VALUE);
    for (; untilRelisting < count; untilRelisting += RELISTED_ONE_IN) {
      relist(wholes[untilRelisting]);
    }
    untilRelisting -= count;
  }

  /** The same for a step that needs only the first so many parts of each. */
  public void warmFirst(Warmable[] wholes, int count, int parts) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += wholes[i].parts.length;
    }
    // A list takes up to three cache lines.
    for (int i = 0; i < count; i++) {
      Object[] all = wholes[i].parts;
      int last = Math.min(parts, all.length) - 1;
      sum += last < 0 ? 0 : read(all[last]) + read(all[last / 2]);
    }
    for (int i = 0; i < count; i++) {
      Object[] all = wholes[i].parts;
      for (int part = Math.min(parts, all.length) - 2; part >= 0; part--) {
        sum += read(all[part]);
      }
    }
    warmth += sum;
  }

  /** Warms those objects themselves. */
  public void touch(List<?> objects) {
    long sum = 0;
    for (int i = 0; i < objects.size(); i++) {
      sum += read(objects.get(i));
    }
    warmth += sum;
  }

  /** A test of its type is the one way to read an object of any class. */
  private static int read(Object object) {
    return object instanceof Warmer ? 1 : 0;
  }

  /** Takes the sum of what a caller has read ahead by itself. */
  public void keep(long sum) {
    warmth += sum;
  }

  @SuppressWarnings("ReferenceEquality") // It is the very object that is to be read.
  private void relist(Warmable whole) {
    List<Object> latest = new ArrayList<>(whole.parts.length);
    whole.listParts(latest);
    boolean same = latest.size() == whole.parts.length;
    for (int i = 0; same && i < latest.size(); i++) {
      same = latest.get(i) == whole.parts[i];
    }
    if (!same) {
      whole.parts = latest.toArray();
    }
  }
}
