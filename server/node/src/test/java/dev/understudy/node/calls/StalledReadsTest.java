package dev.understudy.node.calls;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledReadsTest {
  private static final int BYTES = 2 << 20;

  @Test
  void theyHoldUpOnlyTheirOwnPartition() {
    LargeReads reads = new LargeReads(() -> 0);
    List<Integer> started = new ArrayList<>();
    for (int partition : List.of(7, 7, 7, 8)) {
      reads.offer(partition, new Deferred(1, BYTES, () -> started.add(partition)));
    }
    for (int tick = 0; tick < 10; tick++) {
      reads.onTick();
    }
    assertEquals(List.of(7, 7, 8), started);

    List.of(8, 7).forEach(partition -> reads.onEnded(partition, BYTES));
    assertEquals(List.of(7, 7, 8, 7), started);
  }
}
