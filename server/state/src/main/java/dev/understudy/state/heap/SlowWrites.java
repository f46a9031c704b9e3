package dev.understudy.state.heap;

import dev.understudy.env.Disk;
import dev.understudy.env.Disk.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Leaves an empty file for each slow run of a write, until that write ends well. One that takes the
 * process down, as by filling the heap from inside the JDK, would otherwise do so at every start.
 */
public final class SlowWrites {
  /** One bad end may be chance, such as a kill while an honest write was slow. */
  private static final int MOST_TRIES = 2;

  /** With no replica past the write, the only other way on is to lose it. */
  private static final int MOST_TRIES_AS_LAST_HOPE = 8;

  private static final Pattern NAME = Pattern.compile("slow-write-(\\d{1,9})-(\\d{1,18})-(\\d)");

  private final Disk disk;
  private final List<Try> tries = new ArrayList<>(0);

  private record Try(int partition, long index, int number) {
    String file() {
      return "slow-write-" + partition + "-" + index + "-" + number;
    }
  }

  public SlowWrites(Disk disk) {
    this.disk = disk;
    for (String file : disk.filesAtStart().keySet()) {
      Matcher name = NAME.matcher(file);
      if (name.matches()) {
        tries.add(
            new Try(
                Integer.parseInt(name.group(1)),
                Long.parseLong(name.group(2)),
                Integer.parseInt(name.group(3))));
      }
    }
  }

  boolean isGivenUp(int partition, long index) {
    return !tries.isEmpty() && count(partition, index) >= MOST_TRIES;
  }

  boolean isGivenUpForGood(int partition, long index) {
    return count(partition, index) >= MOST_TRIES_AS_LAST_HOPE;
  }

  /** The file need only outlive the process, so it is not synced. */
  void onSlow(int partition, long index) {
    if (!isGivenUpForGood(partition, index)) {
      Try next = new Try(partition, index, count(partition, index) + 1);
      tries.add(next);
      disk.open(next.file(), Lane.LOG).close();
    }
  }

  /** The entries in that range have run to their end, or will not be run again. */
  void forget(int partition, long firstIndex, long lastIndex) {
    for (int i = tries.size() - 1; i >= 0; i--) {
      Try each = tries.get(i);
      if (each.partition == partition && each.index >= firstIndex && each.index <= lastIndex) {
        disk.delete(tries.remove(i).file(), Lane.LOG, failure -> {});
      }
    }
  }

  private int count(int partition, long index) {
    return (int)
        tries.stream().filter(each -> each.partition == partition && each.index == index).count();
  }
}
