package dev.understudy.node.replica.due;

import dev.understudy.node.replica.admission.Admission;
import dev.understudy.node.replica.admission.HeapBudget;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Bounds the due work that a loop's partitions have listed and not yet committed. It follows the
 * rule for requests, in a room of its own, so that neither callers nor timers keep the other out.
 */
public final class DueRoom {
  /** A partition may always have one listing so small, so that large timers delay no usual ones. */
  private static final int UNCOUNTED_BYTES = 1024;

  private final Admission admission;
  private final Set<Part> holders = new LinkedHashSet<>();

  private record Round(long lastIndex, int bytes) {}

  DueRoom(HeapBudget budget) {
    admission = new Admission(budget.dueBytes());
  }

  void onTick(long nowNanos) {
    admission.onTick(nowNanos);
    holders.forEach(holder -> holder.allowance.onTick());
  }

  /** What one term of a partition holds. */
  final class Part {
    private final Admission.Allowance allowance;
    private final ArrayDeque<Round> uncommitted = new ArrayDeque<>(0);
    private int listingBytes;

    Part(BooleanSupplier canCommit) {
      allowance = admission.new Allowance(canCommit);
    }

    /** Takes room for a listing, until it is logged or dropped. */
    boolean tryHoldListing(int bytes) {
      if (bytes == 0 || (bytes <= UNCOUNTED_BYTES && uncommitted.isEmpty())) {
        return true;
      } else if (!allowance.tryTake(bytes)) {
        return false;
      }
      listingBytes += bytes;
      holders.add(this);
      return true;
    }

    void dropListing() {
      giveBack(listingBytes);
      listingBytes = 0;
    }

    void onLogged(long lastIndex) {
      uncommitted.add(new Round(lastIndex, listingBytes));
      listingBytes = 0;
    }

    void releaseThrough(long index) {
      while (!uncommitted.isEmpty() && uncommitted.element().lastIndex <= index) {
        giveBack(uncommitted.remove().bytes);
      }
    }

    private void giveBack(int bytes) {
      allowance.giveBack(bytes);
      if (allowance.bytes() == 0) {
        holders.remove(this);
      }
    }
  }
}
