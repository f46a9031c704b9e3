package dev.understudy.manager;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.World;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverWarmUpTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reconfiguresEveryPartitionOfTheLostRack(boolean inStreams) {
    try (World world = new World(1)) {
      FailoverWarmUp failoverWarmUp =
          new FailoverWarmUp(world.add("manager").start(), new byte[] {1}, inStreams);
      AtomicBoolean done = new AtomicBoolean();
      failoverWarmUp.run(false, () -> done.set(true));
      world.await(done::get, Duration.ofSeconds(1));
      // Each partition is in three of the five racks.
      assertEquals(
          FailoverWarmUp.PARTITIONS * 3 / 5 * (inStreams ? 2 : 1),
          failoverWarmUp.reconfiguredPartitions());
    }
  }
}
