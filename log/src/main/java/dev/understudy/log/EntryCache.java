package dev.understudy.log;

import dev.understudy.protocol.Entries;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The latest entries of one partition, in a ring of runs. Changes return the weight they freed. */
final class EntryCache {
  private static final int SMALL = 4;
  private static final int WORTH_SHRINKING = 256;

  private @Nullable Entries[] ring = new Entries[SMALL];
  private int head;
  private int runs;

  /** The oldest run may start earlier, as it is freed only as a whole. */
  private long firstIndex;

  private long endIndex;

  /** The number of entries held, which end with the log's last. */
  long count() {
    return endIndex - firstIndex;
  }

  long warm() {
    Entries oldest = ring[head];
    return oldest == null ? 0 : oldest.bytes()[0];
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
      @Nullable Entries[] longer = new Entries[2 * runs];
      for (int i = 0; i < runs; i++) {
        longer[i] = run(i);
      }
      ring = longer;
      head = 0;
    }
    ring[slot(runs++)] = entries;
    endIndex = entries.lastIndex() + 1;
  }

  long dropThrough(long index) {
    if (index < firstIndex) {
      return 0;
    }
    long freed = 0;
    for (; runs > 0 && run(0).lastIndex() <= index; runs--) {
      freed += take(0);
      head = slot(1);
    }
    firstIndex = Math.min(index + 1, endIndex);
    if (runs == 0 && ring.length > WORTH_SHRINKING) {
      ring = new Entries[SMALL];
      head = 0;
    }
    return freed;
  }

  long dropAfter(long index) {
    long freed = 0;
    while (runs > 0 && run(runs - 1).lastIndex() > index) {
      Entries last = run(runs - 1);
      freed += take(--runs);
      if (index >= Math.max(firstIndex, last.firstIndex())) {
        ring[slot(runs++)] = last.through(index);
        freed -= run(runs - 1).weightBytes();
      }
    }
    endIndex = runs == 0 ? firstIndex : run(runs - 1).lastIndex() + 1;
    return freed;
  }

  private Entries run(int place) {
    return Objects.requireNonNull(ring[slot(place)]);
  }

  private int take(int place) {
    int weight = run(place).weightBytes();
    ring[slot(place)] = null;
    return weight;
  }

  private int slot(int place) {
    return (head + place) & (ring.length - 1);
  }
}
