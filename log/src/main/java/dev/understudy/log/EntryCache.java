package dev.understudy.log;

import dev.understudy.protocol.Entry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The latest entries of one partition, in a ring. Changes return the weight that they freed. */
final class EntryCache {
  private static final int SMALL = 4;
  private static final int WORTH_SHRINKING = 1024;

  private @Nullable Entry[] ring = new Entry[SMALL];
  private long firstIndex;
  private int count;

  /** The number of entries held, which end with the log's last. */
  int count() {
    return count;
  }

  @Nullable Entry get(long index) {
    return index >= firstIndex && index < firstIndex + count ? ring[slot(index)] : null;
  }

  void add(Entry entry) {
    if (count == 0) {
      firstIndex = entry.index();
    } else if (count == ring.length) {
      @Nullable Entry[] old = ring;
      ring = new Entry[2 * count];
      for (long index = firstIndex; index < entry.index(); index++) {
        ring[slot(index)] = old[(int) index & (old.length - 1)];
      }
    }
    ring[slot(entry.index())] = entry;
    count++;
  }

  long dropThrough(long index) {
    long freed = 0;
    for (; count > 0 && firstIndex <= index; count--) {
      freed += take(firstIndex++);
    }
    if (count == 0 && ring.length > WORTH_SHRINKING) {
      ring = new Entry[SMALL];
    }
    return freed;
  }

  long dropAfter(long index) {
    long freed = 0;
    while (count > 0 && firstIndex + count - 1 > index) {
      freed += take(firstIndex + --count);
    }
    return freed;
  }

  private int take(long index) {
    int weight = Objects.requireNonNull(ring[slot(index)]).weightBytes();
    ring[slot(index)] = null;
    return weight;
  }

  private int slot(long index) {
    return (int) index & (ring.length - 1);
  }
}
