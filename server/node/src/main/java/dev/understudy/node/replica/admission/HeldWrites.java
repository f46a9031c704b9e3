package dev.understudy.node.replica.admission;

import dev.understudy.node.replica.Caller;
import dev.understudy.node.replica.Primary;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.CallMessage.WriteRequest;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The writes that wait because a member of their partition is saturated. At the peak that happens
 * for a moment every so often. Refused writes would all come again, and add to the load.
 */
public final class HeldWrites {
  /** Once a partition's oldest has waited this long, further ones are refused at once. */
  private static final long FULL_NANOS = 500_000_000;

  private static final long LONGEST_NANOS = 2 * FULL_NANOS;

  /** More than a loop takes from clients, yet a member can say that it is saturated again. */
  private static final int BYTES_PER_TICK = 2 << 20;

  private final Map<Primary, ArrayDeque<Held>> byPrimary = new LinkedHashMap<>(0);
  private int count;
  private boolean releasing;

  private record Held(Caller caller, WriteRequest request, int weight, long sinceNanos) {}

  public int count() {
    return count;
  }

  /** Whether a write that comes now must wait or be refused. */
  public boolean standsBefore(Primary primary) {
    return !releasing
        && (!primary.canTakeWrites() || (!byPrimary.isEmpty() && byPrimary.containsKey(primary)));
  }

  public boolean tryHold(Primary primary, Caller caller, WriteRequest request, long now) {
    ArrayDeque<Held> queue = byPrimary.get(primary);
    int weight = Admission.weightOf(request.write().command());
    if ((queue != null && now - queue.element().sinceNanos > FULL_NANOS)
        || !primary.allowance.tryTake(weight)) {
      return false;
    }
    byPrimary
        .computeIfAbsent(primary, absent -> new ArrayDeque<>(2))
        .add(new Held(caller, request, weight, now));
    count++;
    return true;
  }

  /** The partitions take turns. */
  void onTick(long now) {
    int leftBytes = BYTES_PER_TICK;
    releasing = true;
    for (Primary primary : List.copyOf(byPrimary.keySet())) {
      boolean mayGo = leftBytes > 0 && primary.canTakeWrites();
      while (byPrimary.containsKey(primary)) {
        ArrayDeque<Held> queue = byPrimary.get(primary);
        Held next = queue.element();
        boolean late = now > Math.min(next.sinceNanos + LONGEST_NANOS, next.caller.deadlineNanos());
        if (!late && !(mayGo && leftBytes > 0)) {
          if (mayGo) {
            byPrimary.put(primary, byPrimary.remove(primary));
          }
          break;
        }
        queue.remove();
        count--;
        if (queue.isEmpty()) {
          byPrimary.remove(primary);
        }
        primary.allowance.giveBack(next.weight);
        if (late) {
          primary.replica.node.countRefusal();
          next.caller.refuseForNow(next.request.tag());
        } else {
          leftBytes -= next.weight;
          primary.onRequest(next.caller, next.request);
        }
      }
    }
    releasing = false;
  }

  public void abandon(Primary primary) {
    ArrayDeque<Held> queue = byPrimary.remove(primary);
    while (queue != null && !queue.isEmpty()) {
      Held next = queue.remove();
      count--;
      primary.allowance.giveBack(next.weight);
      next.caller.redirect(next.request.tag(), primary.replica.partition, Status.NOT_PRIMARY);
    }
  }
}
