package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.service.Services;
import dev.understudy.state.machine.RestoreStep;
import org.junit.jupiter.api.Test;

/** What a restore has closed refuses the node's own listings too, for as long as it loads. */
class ClosedPartitionsTest {
  private static final int PARTITIONS = 4500;

  /** The processor time that the nodes take in a second. */
  private static long busyNanos(HeapRig rig) {
    long before = rig.nodes.stream().mapToLong(node -> node.usage().busyNanos()).sum();
    rig.run(1);
    return rig.nodes.stream().mapToLong(node -> node.usage().busyNanos()).sum() - before;
  }

  private static void close(HeapRig rig, int from, int step) {
    for (int partition = from; partition < PARTITIONS; partition += step) {
      rig.operate(partition, RestoreStep.bare(1, 0, false), true);
    }
    rig.run(1);
  }

  @Test
  void twiceAsManyCostNoMore() {
    try (HeapRig rig = HeapRig.inStreams(Services.bind(Post.InAStore.class), PARTITIONS)) {
      close(rig, 0, 2);
      long half = busyNanos(rig);
      close(rig, 1, 2);
      long all = busyNanos(rig);

      assertTrue(all < 1.2 * half, all + " after " + half);
    }
  }
}
