package dev.understudy.manager;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.World;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FailoverWarmUpTest {
  @Test
  void reconfiguresEveryPartitionOfTheLostRack() {
    try (World world = new World(1)) {
      FailoverWarmUp failoverWarmUp =
          new FailoverWarmUp(world.add("manager").start(), new byte[] {1});
      AtomicBoolean done = new AtomicBoolean();
      failoverWarmUp.run(false, () -> done.set(true));
      world.await(done::get, Duration.ofSeconds(1));
      // Each partition is in three of the five racks.
      assertEquals(FailoverWarmUp.PARTITIONS * 3 / 5, failoverWarmUp.reconfiguredPartitions());
    }
  }
}
