package dev.understudy.state.machine;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import org.junit.jupiter.api.Test;

class SeedTest {
  private static long seedIn(long cluster) {
    Write write = SystemCommand.writeOf(cluster, 3, new Upgrade().encode());
    return PartitionMachine.seedOf(new Entry(1, 7, 0, 0, write), write);
  }

  /** A restored cluster passes through the terms and indexes of the one that was saved. */
  @Test
  void aPrimarysOwnWritesDrawOtherNumbersInAnotherCluster() {
    assertNotEquals(seedIn(0x1234), seedIn(-0x5678));
  }
}
