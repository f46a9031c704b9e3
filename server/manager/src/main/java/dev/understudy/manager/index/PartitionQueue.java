package dev.understudy.manager.index;

import java.util.Arrays;
import java.util.function.IntConsumer;

/** Partitions that wait for their turn, oldest first, each once. */
public final class PartitionQueue {
  private final PartitionSet waiting = new PartitionSet();

  /** Also lists some that have been removed, which are skipped when their turn comes. */
  private int[] order = new int[16];

  private int head;
  private int tail;

  public void add(int partition) {
    if (!waiting.contains(partition)) {
      if (tail == order.length) {
        makeRoom();
      }
      waiting.set(partition, true);
      order[tail++] = partition;
    }
  }

  /** If it is added again soon, it may get its old place back. */
  public void remove(int partition) {
    waiting.set(partition, false);
  }

  public int size() {
    return waiting.size();
  }

  /** Removes the oldest. There must be one. */
  public int take() {
    while (!waiting.set(order[head], false)) {
      head++;
    }
    return order[head++];
  }

  /** Shows up to that many of the oldest. */
  public void peek(int limit, IntConsumer visitor) {
    for (int at = head; at < Math.min(tail, head + limit); at++) {
      if (waiting.contains(order[at])) {
        visitor.accept(order[at]);
      }
    }
  }

  private void makeRoom() {
    int[] kept = new int[size()];
    Arrays.setAll(kept, unused -> take());
    for (int partition : kept) {
      waiting.set(partition, true);
    }
    order = Arrays.copyOf(kept, 2 * kept.length + 16);
    head = 0;
    tail = kept.length;
  }
}
