package dev.understudy.log;

import dev.understudy.protocol.Entries;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All of a log's runs that are in memory, by number. The collector rescans every old object that
 * gains a reference to a new one, which costs far less for one dense array than for thousands of
 * partitions' own.
 */
final class RunTable {
  private @Nullable Entries[] runs = new Entries[4];
  private int[] free = new int[4];
  private int freeCount;
  private int used;

  /** The weight of all runs. */
  private long weightBytes;

  long weightBytes() {
    return weightBytes;
  }

  int add(Entries run) {
    if (freeCount == 0 && used == runs.length) {
      runs = Arrays.copyOf(runs, 2 * used);
      free = new int[2 * used];
    }
    int number = freeCount > 0 ? free[--freeCount] : used++;
    runs[number] = run;
    weightBytes += run.weightBytes();
    return number;
  }

  Entries get(int number) {
    return Objects.requireNonNull(runs[number]);
  }

  void remove(int number) {
    weightBytes -= get(number).weightBytes();
    runs[number] = null;
    free[freeCount++] = number;
  }
}
