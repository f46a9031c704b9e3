package dev.understudy.state.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Room for the pages of all of a loop's partitions, cut from a few large arrays. A page in an array
 * of its own would be copied by the collector, during a pause, each time that it grew or was
 * changed under a checkpoint.
 *
 * <p>A page gets the smallest free run that fits, and free neighbours join. Slabs grow with the
 * state, so a small one wastes little, and an empty slab is given up.
 */
public final class Slabs {
  /** Gives each page an array of its own. It never changes, so any thread may use it. */
  static final Slabs NONE = new Slabs(Integer.MAX_VALUE);

  private static final int UNIT = 1 << 10;
  private static final int SMALLEST_BYTES = 2 * UNIT;
  private static final int LARGEST_BYTES = (Long.SIZE - 1) * UNIT;

  /** With its header, such an array fills whole regions of G1, and is never moved. */
  private static final int FULL_SLAB_UNITS = (4 << 10) - 1;

  /** A unit's address is its slab's number, and then its place in so many bits. */
  private static final int UNIT_BITS = 12;

  private static final int NO_RUN = -1;
  private static final int[] NO_LISTS = {};

  private final int smallestBytes;
  private final List<@Nullable Slab> slabs = new ArrayList<>(0);

  /** The first free run of each length. The last list has all that are longer than any page. */
  private int[] lists = NO_LISTS;

  /** A bit for each list that is not empty. */
  private long filledLists;

  private int newest;
  private long totalUnits;

  /**
   * Pages refer to this and not to its array: G1 tracks every reference to so large an array, and
   * scans them again in each pause. Free runs are linked by address for the same reason.
   */
  static final class Slab {
    final int number;
    final byte[] bytes;

    /** The length of each free run, at its first unit and at its last. */
    final char[] lengths;

    final int[] next;
    final int[] previous;

    Slab(int number, int units) {
      this.number = number;
      bytes = new byte[units * UNIT];
      lengths = new char[units];
      next = new int[units];
      previous = new int[units];
    }
  }

  public Slabs() {
    this(SMALLEST_BYTES);
  }

  private Slabs(int smallestBytes) {
    this.smallestBytes = smallestBytes;
  }

  /** What the slabs take, used or not. */
  public long totalBytes() {
    return totalUnits * UNIT;
  }

  /** Gives a page room for at least that many bytes, which may hold anything. */
  void house(Page page, int bytes) {
    if (bytes < smallestBytes || bytes > LARGEST_BYTES) {
      page.moveInto(new byte[bytes], 0, bytes);
      return;
    }
    int units = (bytes + UNIT - 1) / UNIT;
    if (filledLists >>> listOf(units) == 0) {
      addSlab(units);
    }
    int run = lists[Long.numberOfTrailingZeros(filledLists & (-1L << listOf(units)))];
    Slab slab = slabOf(run);
    int start = unitOf(run);
    int length = unlist(slab, start);
    if (length > units) {
      list(slab, start + units, length - units);
    }
    page.moveInto(slab, start * UNIT, (start + units) * UNIT);
  }

  private void addSlab(int atLeast) {
    if (lists.length == 0) {
      lists = new int[Long.SIZE];
      Arrays.fill(lists, NO_RUN);
    }
    if (!slabs.contains(null)) {
      slabs.add(null);
    }
    newest = slabs.indexOf(null);
    long inProportion = Math.min(FULL_SLAB_UNITS, Long.highestOneBit(totalUnits / 4) - 1);
    Slab slab = new Slab(newest, (int) Math.max(atLeast, inProportion));
    slabs.set(newest, slab);
    totalUnits += slab.lengths.length;
    list(slab, 0, slab.lengths.length);
  }

  /** Takes back room that nothing reads any more. */
  void release(Object home, int from, int to) {
    if (!(home instanceof Slab slab)) {
      return;
    }
    int start = from / UNIT;
    int end = to / UNIT;
    if (start > 0 && slab.lengths[start - 1] > 0) {
      start -= slab.lengths[start - 1];
      unlist(slab, start);
    }
    if (end < slab.lengths.length && slab.lengths[end] > 0) {
      end += unlist(slab, end);
    }
    // The newest slab stays, or a page that came and went would make one each time.
    if (end - start == slab.lengths.length && slab.number != newest) {
      slabs.set(slab.number, null);
      totalUnits -= slab.lengths.length;
    } else {
      list(slab, start, end - start);
    }
  }

  private void list(Slab slab, int start, int length) {
    int list = listOf(length);
    int run = (slab.number << UNIT_BITS) | start;
    int next = lists[list];
    slab.lengths[start] = (char) length;
    slab.lengths[start + length - 1] = (char) length;
    slab.previous[start] = NO_RUN;
    slab.next[start] = next;
    if (next != NO_RUN) {
      slabOf(next).previous[unitOf(next)] = run;
    }
    lists[list] = run;
    filledLists |= 1L << list;
  }

  /** Returns the run's length. */
  private int unlist(Slab slab, int start) {
    int length = slab.lengths[start];
    int next = slab.next[start];
    int previous = slab.previous[start];
    slab.lengths[start] = 0;
    slab.lengths[start + length - 1] = 0;
    if (next != NO_RUN) {
      slabOf(next).previous[unitOf(next)] = previous;
    }
    if (previous != NO_RUN) {
      slabOf(previous).next[unitOf(previous)] = next;
    } else {
      lists[listOf(length)] = next;
      if (next == NO_RUN) {
        filledLists &= ~(1L << listOf(length));
      }
    }
    return length;
  }

  private static int listOf(int length) {
    return Math.min(length, Long.SIZE) - 1;
  }

  private Slab slabOf(int run) {
    return Objects.requireNonNull(slabs.get(run >>> UNIT_BITS));
  }

  private static int unitOf(int run) {
    return run & ((1 << UNIT_BITS) - 1);
  }
}
