package dev.understudy.manager;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.World;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void reconfiguresEveryPartitionOfTheLostRack() {
    try (World world = new World(1)) {
      Rehearsal rehearsal = new Rehearsal(world.add("manager").start(), new byte[] {1});
      AtomicBoolean done = new AtomicBoolean();
      rehearsal.run(false, () -> done.set(true));
      world.await(done::get, Duration.ofSeconds(1));
      // Each partition is in three of the five racks.
      assertEquals(Rehearsal.PARTITIONS * 3 / 5, rehearsal.reconfiguredPartitions());
    }
  }
}
