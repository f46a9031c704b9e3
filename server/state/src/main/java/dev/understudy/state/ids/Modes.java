package dev.understudy.state.ids;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;

/** The modes of a node's partitions, as bits, since in a standby all of them have one. */
public final class Modes {
  private final Map<Mode, BitSet> byMode = new EnumMap<>(Mode.class);
  private final BitSet openedUnchecked = new BitSet();
  private long changes;

  public void set(int partition, Mode mode) {
    if (mode == Mode.OPEN
        ? of(partition) == Mode.RESTORING
        : mode == Mode.SUCCEEDING && of(partition) == Mode.STANDBY) {
      openedUnchecked.set(partition);
    }
    changes++;
    byMode.values().forEach(each -> each.clear(partition));
    if (mode != Mode.OPEN) {
      byMode.computeIfAbsent(mode, absent -> new BitSet()).set(partition);
    }
  }

  public Mode of(int partition) {
    for (Map.Entry<Mode, BitSet> each : byMode.entrySet()) {
      if (partition >= 0 && each.getValue().get(partition)) {
        return each.getKey();
      }
    }
    return Mode.OPEN;
  }

  /** A new set of the partitions with such a mode, which has none that is open. */
  public BitSet where(Predicate<Mode> isWanted) {
    BitSet found = new BitSet();
    byMode.forEach(
        (mode, partitions) -> {
          if (isWanted.test(mode)) {
            found.or(partitions);
          }
        });
    return found;
  }

  /**
   * Gives once each partition that a restore or a forced switch has opened, with states that other
   * code may have saved. It is -1 if there is none.
   */
  public int takeOpenedUnchecked() {
    int partition = openedUnchecked.nextSetBit(0);
    if (partition >= 0) {
      openedUnchecked.clear(partition);
    }
    return partition;
  }

  /** Counts them. */
  public long changes() {
    return changes;
  }
}
