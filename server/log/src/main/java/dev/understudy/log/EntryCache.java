package dev.understudy.log;

import dev.understudy.protocol.Entries;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest entries of one partition, in a ring of runs. */
final class EntryCache {
  private static final int SMALL = 4;
  private static final int WORTH_SHRINKING = 256;

  private final RunTable table;
  private int[] ring = new int[SMALL];
  private int head;
  private int runs;

  /** The oldest run may start earlier, as it is freed only as a whole. */
  private long firstIndex;

  private long endIndex;

  EntryCache(RunTable table) {
    this.table = table;
  }

  /** The number of entries held, which end with the log's last. */
  long count() {
    return endIndex - firstIndex;
  }

  void listParts(List<Object> found) {
    Collections.addAll(found, this, ring);
  }

  /** Reads its last field into the processor's cache. The caller must keep the sum. */
  int warm() {
    return ring[head];
  }

  /** The same for the oldest run. */
  int warmOldest() {
    return runs == 0 ? 0 : run(0).weightBytes();
  }

  /** The run that holds an index. */
  @Nullable Entries get(long index) {
    if (index < firstIndex || index >= endIndex) {
      return null;
    }
    // Applying asks for the oldest run, and writing for one of the newest.
    if (index == firstIndex) {
      return run(0);
    }
    int low = 0;
    int high = runs - 1;
    for (int probe = high; low < high; probe = (low + high + 1) >>> 1) {
      if (run(probe).firstIndex() <= index) {
        low = probe;
      } else {
        high = probe - 1;
      }
    }
    return run(low);
  }

  void add(Entries entries) {
    if (runs == 0) {
      firstIndex = entries.firstIndex();
    } else if (runs == ring.length) {
      int[] longer = new int[2 * runs];
      for (int i = 0; i < runs; i++) {
        longer[i] = ring[slot(i)];
      }
      ring = longer;
      head = 0;
    }
    ring[slot(runs++)] = table.add(entries);
    endIndex = entries.lastIndex() + 1;
  }

  void dropThrough(long index) {
    if (index < firstIndex) {
      return;
    }
    for (; runs > 0 && run(0).lastIndex() <= index; runs--) {
      table.remove(ring[head]);
      head = slot(1);
    }
    firstIndex = Math.min(index + 1, endIndex);
    if (runs == 0 && ring.length > WORTH_SHRINKING) {
      ring = new int[SMALL];
      head = 0;
    }
  }

  void dropAfter(long index) {
    while (runs > 0 && run(runs - 1).lastIndex() > index) {
      Entries last = run(runs - 1);
      table.remove(ring[slot(--runs)]);
      if (index >= Math.max(firstIndex, last.firstIndex())) {
        ring[slot(runs++)] = table.add(last.through(index));
      }
    }
    endIndex = runs == 0 ? firstIndex : run(runs - 1).lastIndex() + 1;
  }

  private Entries run(int place) {
    return table.get(ring[slot(place)]);
  }

  private int slot(int place) {
    return (head + place) & (ring.length - 1);
  }
}
