package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.state.StateRig.Kind;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The checkpoints of many small partitions. */
class ManyCheckpointsTest {
  private static final int PARTITIONS = 12;

  /** A later life is shorter than the one before it, so a checkpoint that came back would win. */
  @ParameterizedTest
  @EnumSource(names = {"MEMORY", "HEAP"})
  void noneIsLostAndNoneOutlivesALaterLifeWhereverThePowerFails(Kind kind) {
    for (int seed = 0; seed < 40; seed++) {
      World world = new World(seed);
      world.takeRareBranches(true);
      Random random = new Random(seed);
      StateRig rig = new StateRig(world, kind);
      for (int boot = 0; boot < 4; boot++) {
        churn(rig, random);
        int reborn = random.nextInt(PARTITIONS);
        rig.add(reborn, 5);
        rig.states.partition(reborn).checkpoint();
        world.runFor(Duration.ofNanos(random.nextInt(4_000_000)));
        rig.states.remove(reborn);
        rig.log.remove(reborn);
        rig.add(reborn, 2);
        rig.checkpoint(reborn);
        churn(rig, random, reborn);
        if (random.nextBoolean()) {
          rig.machine.kill();
          rig.start();
        }
        rig.restart();
        assertEquals(2, rig.states.partition(reborn).appliedIndex(), "seed " + seed);
        for (int partition = 0; partition < PARTITIONS; partition++) {
          assertTrue(rig.states.partition(partition).exists(), "seed " + seed);
          rig.replay(partition);
          rig.assertExact(partition);
        }
      }
    }
  }

  private static void churn(StateRig rig, Random random) {
    churn(rig, random, -1);
  }

  private static void churn(StateRig rig, Random random, int spared) {
    for (int step = random.nextInt(200); step > 0; step--) {
      int partition = random.nextInt(1 + random.nextInt(PARTITIONS));
      if (partition != spared) {
        rig.add(partition, random.nextInt(10));
        rig.states.partition(partition).checkpoint();
      }
      rig.world.runFor(Duration.ofNanos(random.nextInt(1_000_000)));
    }
  }
}
