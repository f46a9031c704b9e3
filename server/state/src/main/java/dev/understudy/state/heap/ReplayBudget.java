package dev.understudy.state.heap;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the replay of all of a loop's partitions together, which share a worker after a restart. A
 * partition is due for a checkpoint once the worker has been busy for a while since the first entry
 * that its last one lacks, whichever partitions kept it busy.
 */
public final class ReplayBudget {
  private static final long LONGEST_NANOS = 4_000_000_000L;

  /** A checkpoint takes some time, however small the state. */
  private static final int SMALLEST_CHARGE_BYTES = 10_000;

  /** The oldest first. */
  private final Map<HeapCalls, Debt> debts = new LinkedHashMap<>();

  private long chargedBytes;
  private int openEntries;
  private long busyNanos;
  private long countedUntilNanos;

  private record Debt(long sinceBusyNanos, int chargedBytes) {}

  /** An entry goes to the worker. */
  void onSent(long nanos) {
    if (openEntries++ == 0) {
      countedUntilNanos = nanos;
    }
  }

  void onReturned(long nanos) {
    openEntries--;
    busyNanos += nanos - countedUntilNanos;
    countedUntilNanos = nanos;
  }

  /** The partition has run an entry that is not part of a replay. */
  void onRan(HeapCalls partition, int stateBytes) {
    if (!debts.containsKey(partition)) {
      Debt debt = new Debt(busyNanos, Math.max(stateBytes, SMALLEST_CHARGE_BYTES));
      debts.put(partition, debt);
      chargedBytes += debt.chargedBytes;
    }
  }

  void forget(HeapCalls partition) {
    Debt debt = debts.remove(partition);
    chargedBytes -= debt == null ? 0 : debt.chargedBytes;
  }

  /** The partition that has waited longest, if its checkpoint is due. */
  @Nullable HeapCalls due() {
    if (debts.isEmpty()) {
      return null;
    }
    Map.Entry<HeapCalls, Debt> oldest = debts.entrySet().iterator().next();
    long waitedNanos = busyNanos - oldest.getValue().sinceBusyNanos;
    return waitedNanos > LONGEST_NANOS + chargedBytes * ReplayTime.NANOS_PER_STATE_BYTE
        ? oldest.getKey()
        : null;
  }
}
