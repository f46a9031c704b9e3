package dev.understudy.node.replica.admission;

import dev.understudy.node.replica.Caller;
import dev.understudy.node.replica.LedPartition;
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

  private final Map<LedPartition, ArrayDeque<Held>> byPartition = new LinkedHashMap<>(0);
  private int count;
  private boolean releasing;

  private record Held(Caller caller, WriteRequest request, int weight, long sinceNanos) {}

  public int count() {
    return count;
  }

  /** Whether a write that comes now must wait or be refused. */
  public boolean standsBefore(LedPartition led) {
    return !releasing
        && (!led.primary.canTakeWrites()
            || (!byPartition.isEmpty() && byPartition.containsKey(led)));
  }

  public boolean tryHold(LedPartition led, Caller caller, WriteRequest request, long now) {
    ArrayDeque<Held> queue = byPartition.get(led);
    int weight = Admission.weightOf(request.write().command());
    if ((queue != null && now - queue.element().sinceNanos > FULL_NANOS)
        || !led.allowance.tryTake(weight)) {
      return false;
    }
    byPartition
        .computeIfAbsent(led, absent -> new ArrayDeque<>(2))
        .add(new Held(caller, request, weight, now));
    count++;
    return true;
  }

  /** The partitions take turns. */
  void onTick(long now) {
    int leftBytes = BYTES_PER_TICK;
    releasing = true;
    for (LedPartition led : List.copyOf(byPartition.keySet())) {
      boolean mayGo = leftBytes > 0 && led.primary.canTakeWrites();
      while (byPartition.containsKey(led)) {
        ArrayDeque<Held> queue = byPartition.get(led);
        Held next = queue.element();
        boolean late = now > Math.min(next.sinceNanos + LONGEST_NANOS, next.caller.deadlineNanos());
        if (!late && !(mayGo && leftBytes > 0)) {
          if (mayGo) {
            byPartition.put(led, byPartition.remove(led));
          }
          break;
        }
        queue.remove();
        count--;
        if (queue.isEmpty()) {
          byPartition.remove(led);
        }
        led.allowance.giveBack(next.weight);
        if (late) {
          led.node.countRefusal();
          next.caller.refuseForNow(next.request.tag());
        } else {
          leftBytes -= next.weight;
          led.onRequest(next.caller, next.request);
        }
      }
    }
    releasing = false;
  }

  public void abandon(LedPartition led) {
    ArrayDeque<Held> queue = byPartition.remove(led);
    while (queue != null && !queue.isEmpty()) {
      Held next = queue.remove();
      count--;
      led.allowance.giveBack(next.weight);
      next.caller.redirect(next.request.tag(), led.number, Status.NOT_PRIMARY);
    }
  }
}
