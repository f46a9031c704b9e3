package dev.understudy.state.rows;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.TreeSet;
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
  private static final int LARGEST_BYTES = 64 * UNIT;

  /** With its header, such an array fills whole regions of G1, and is never moved. */
  private static final int FULL_SLAB_UNITS = (4 << 10) - 1;

  private static final Comparator<Run> BEST_FIT =
      Comparator.comparingInt(Run::units)
          .thenComparingLong(run -> run.slab.number)
          .thenComparingInt(Run::start);

  private static final Slab BEFORE_ALL = new Slab(-1, 0);

  private final int smallestBytes;
  private final TreeSet<Run> free = new TreeSet<>(BEST_FIT);
  private final Map<byte[], Slab> slabs = new IdentityHashMap<>(0);
  private long made;
  private long totalUnits;

  private static final class Slab {
    final long number;
    final byte[] bytes;

    /** Each free run, at its first unit and at its last. */
    final @Nullable Run[] edges;

    Slab(long number, int units) {
      this.number = number;
      bytes = new byte[units * UNIT];
      edges = new Run[units];
    }
  }

  private record Run(Slab slab, int start, int units) {}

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
    Run run = free.ceiling(new Run(BEFORE_ALL, 0, units));
    if (run == null) {
      run = addSlab(units);
    }
    unlist(run);
    if (run.units > units) {
      list(new Run(run.slab, run.start + units, run.units - units));
    }
    page.moveInto(run.slab.bytes, run.start * UNIT, (run.start + units) * UNIT);
  }

  private Run addSlab(int atLeast) {
    long inProportion = Math.min(FULL_SLAB_UNITS, Long.highestOneBit(totalUnits / 4) - 1);
    Slab slab = new Slab(made++, (int) Math.max(atLeast, inProportion));
    slabs.put(slab.bytes, slab);
    totalUnits += slab.edges.length;
    return new Run(slab, 0, slab.edges.length);
  }

  /** Takes back room that nothing reads any more. */
  void release(byte[] bytes, int from, int to) {
    Slab slab = to - from < smallestBytes ? null : slabs.get(bytes);
    if (slab == null) {
      return;
    }
    int start = from / UNIT;
    int end = to / UNIT;
    Run below = start > 0 ? slab.edges[start - 1] : null;
    Run above = end < slab.edges.length ? slab.edges[end] : null;
    if (below != null) {
      unlist(below);
      start -= below.units;
    }
    if (above != null) {
      unlist(above);
      end += above.units;
    }
    // The newest slab stays, or a page that came and went would make one each time.
    if (end - start == slab.edges.length && slab.number < made - 1) {
      slabs.remove(bytes);
      totalUnits -= slab.edges.length;
    } else {
      list(new Run(slab, start, end - start));
    }
  }

  private void list(Run run) {
    free.add(run);
    run.slab.edges[run.start] = run;
    run.slab.edges[run.start + run.units - 1] = run;
  }

  private void unlist(Run run) {
    free.remove(run);
    run.slab.edges[run.start] = null;
    run.slab.edges[run.start + run.units - 1] = null;
  }
}
