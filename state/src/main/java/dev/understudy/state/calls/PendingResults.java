package dev.understudy.state.calls;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the result of a write that has run and is not yet applied. A new write's number is mostly
 * above all that are pending for its client, so an index is made only once one is not.
 */
final class PendingResults {
  private static final int SLOTS = 16;

  private final Pending pending;

  /** No pending write of a client that hashes to a slot has a higher number. */
  private final long[] highest = new long[SLOTS];

  private @Nullable Map<Id, byte[]> index;

  private record Id(long client, long sequence) {
    Id(Write write) {
      this(write.client(), write.sequence());
    }
  }

  /** It must be told of each change to the entries, after that is made. */
  PendingResults(Pending pending) {
    this.pending = pending;
  }

  byte @Nullable [] of(Write write) {
    if (pending.isEmpty() || write.sequence() > highest[slotOf(write)]) {
      return null;
    }
    if (index == null) {
      index = new HashMap<>();
      for (int place = 0; place < pending.size(); place++) {
        onAdded(pending.entry(place));
      }
    }
    return index.get(new Id(write));
  }

  void onAdded(Entry entry) {
    Write write = Objects.requireNonNull(entry.write());
    highest[slotOf(write)] = Math.max(highest[slotOf(write)], write.sequence());
    if (index != null) {
      index.put(new Id(write), Objects.requireNonNull(entry.effect()).result());
    }
  }

  void onRemoved(Entry entry) {
    if (pending.isEmpty()) {
      index = null;
      Arrays.fill(highest, 0);
    } else if (index != null) {
      index.remove(new Id(Objects.requireNonNull(entry.write())));
    }
  }

  private static int slotOf(Write write) {
    return Long.hashCode(write.client()) & (SLOTS - 1);
  }
}
