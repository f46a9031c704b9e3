package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.Write;
import dev.understudy.state.StateRig.Kind;
import dev.understudy.state.memory.Pack;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The checkpoints of many small partitions. */
class ManyCheckpointsTest {
  private static final int PARTITIONS = 12;

  /** A later life is shorter than the one before it, so a checkpoint that came back would win. */
  @ParameterizedTest
  @EnumSource(names = "MEMORY")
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

  /** A head of that many spans several sectors, each of which may or may not reach the disk. */
  @Test
  void aPowerLossWhileOneIsErasedCostsNoOtherInItsFile() {
    for (int seed = 0; seed < 300; seed++) {
      StateRig rig = new StateRig(new World(seed), Kind.MEMORY);
      checkpointAll(rig, 0, 100);
      rig.states.remove(0);
      rig.log.remove(0);
      rig.world.runFor(Duration.ofNanos(new Random(seed).nextInt(3_000_000)));
      rig.restart();
      for (int partition = 1; partition < 100; partition++) {
        assertEquals(1, rig.states.partition(partition).appliedIndex(), "seed " + seed);
      }
    }
  }

  /** Then it does not matter which of the head's sectors a power loss keeps. */
  @Test
  void erasingOneOnlyZeroesBytesOfTheHead() {
    StateRig rig = new StateRig(new World(1), Kind.MEMORY);
    checkpointAll(rig, 0, 100);
    Map<String, byte[]> before = new TreeMap<>();
    packs(rig).keySet().forEach(name -> before.put(name, rig.machine.drive().read(name)));
    for (int partition = 0; partition < 100; partition += 10) {
      rig.states.remove(partition);
      rig.log.remove(partition);
    }
    rig.world.runFor(Duration.ofSeconds(1));
    int zeroed = 0;
    for (Map.Entry<String, byte[]> file : before.entrySet()) {
      byte[] after = rig.machine.drive().read(file.getKey());
      for (int at = 0; at < Pack.HEAD_BYTES; at++) {
        if (after[at] != file.getValue()[at]) {
          assertEquals(0, after[at], file.getKey() + " at " + at);
          zeroed++;
        }
      }
    }
    assertTrue(zeroed > 0);
  }

  @Test
  void smallOnesShareFilesWhichAreUsedAgain() {
    StateRig rig = new StateRig(new World(1), Kind.MEMORY);
    checkpointAll(rig, 0, 300);
    checkpointAll(rig, 0, 300);
    Set<String> files = packs(rig).keySet();
    assertTrue(files.size() <= 6, files.toString());
    checkpointAll(rig, 0, 300);
    assertEquals(files, packs(rig).keySet());
  }

  @Test
  void idlePartitionsDoNotHoldOnToWholeFiles() {
    StateRig rig = new StateRig(new World(1), Kind.MEMORY);
    byte[] large = rig.increment("x".repeat(20_000));
    for (int partition = 0; partition < 100; partition++) {
      rig.commit(partition, new Write(9, 1, 0, 0, large), 0);
    }
    // Each round leaves one more partition behind, alone in its file.
    for (int idle = 0; idle < 60; idle++) {
      checkpointAll(rig, idle, 100);
    }
    long bytes = packs(rig).values().stream().mapToLong(Long::longValue).sum();
    assertTrue(bytes < 32 << 20, "the files take " + bytes);
    rig.restart();
    for (int partition = 0; partition < 100; partition++) {
      PartitionState state = rig.states.partition(partition);
      assertEquals(Math.min(partition, 59) + 2, state.appliedIndex());
      rig.world.await(() -> !state.isBusy(), StateRig.LIMIT);
    }
    assertEquals(List.of(), rig.damaged);
  }

  @Test
  void aFlippedBitAnywhereInASharedFileCostsAtMostOnePartition() {
    int lost = 0;
    for (int place = 0; place < Pack.HEAD_BYTES + 400; place += place < 200 ? 7 : 97) {
      StateRig rig = new StateRig(new World(1), Kind.MEMORY);
      checkpointAll(rig, 0, 5);
      rig.machine.drive().flipBit("checkpoints-v2-0", place);
      rig.restart();
      for (int partition = 0; partition < 5; partition++) {
        assertEquals(1, rig.states.partition(partition).appliedIndex());
        assertTrue(rig.states.partition(partition).isBusy());
      }
      rig.world.runFor(Duration.ofSeconds(1));
      assertEquals(place < Pack.HEAD_BYTES ? 0 : 1, rig.damaged.size(), "at " + place);
      for (int partition : rig.damaged) {
        assertTrue(rig.machine.drive().list().containsKey("damaged-checkpoint-" + partition));
        lost++;
      }
    }
    assertTrue(lost > 0);
  }

  @Test
  void aFileWhoseHeadIsDamagedInBothHalvesIsKept() {
    StateRig rig = new StateRig(new World(1), Kind.MEMORY);
    checkpointAll(rig, 0, 1);
    rig.machine.drive().flipBit("checkpoints-v2-0", 5);
    rig.machine.drive().flipBit("checkpoints-v2-0", Pack.HEAD_BYTES / 2 + 5);
    byte[] damaged = rig.machine.drive().read("checkpoints-v2-0");

    rig.restart();
    rig.restart();

    assertTrue(rig.machine.drive().list().containsKey("damaged-checkpoints-v2-0"));
    assertArrayEquals(damaged, rig.machine.drive().read("damaged-checkpoints-v2-0"));
  }

  @ParameterizedTest
  @ValueSource(ints = {Pack.HEAD_BYTES / 2 + 512, Pack.HEAD_BYTES})
  void aFileWhoseHeadIsZeroedIsKept(int zeros) {
    StateRig rig = new StateRig(new World(1), Kind.MEMORY);
    checkpointAll(rig, 0, 1);
    byte[] damaged = rig.machine.drive().read("checkpoints-v2-0");
    Arrays.fill(damaged, 0, zeros, (byte) 0);
    rig.machine.kill();
    rig.machine.drive().write("checkpoints-v2-0", damaged);

    rig.restart();

    assertTrue(rig.machine.drive().list().containsKey("damaged-checkpoints-v2-0"));
    assertArrayEquals(damaged, rig.machine.drive().read("damaged-checkpoints-v2-0"));
  }

  @Test
  void anUnfinishedFileIsNotKept() {
    StateRig rig = new StateRig(new World(1), Kind.MEMORY);
    rig.add(0, 1);
    rig.states.partition(0).checkpoint();
    rig.world.await(
        () -> packs(rig).getOrDefault("checkpoints-v2-0", 0L) > Pack.HEAD_BYTES, StateRig.LIMIT);

    rig.restart();

    assertTrue(
        rig.machine.drive().list().keySet().stream()
            .noneMatch(name -> name.contains("checkpoints")));
  }

  private static void checkpointAll(StateRig rig, int from, int to) {
    IntStream.range(from, to).forEach(partition -> rig.add(partition, 1));
    IntStream.range(from, to).forEach(partition -> rig.states.partition(partition).checkpoint());
    rig.world.runFor(Duration.ofSeconds(1));
  }

  private static Map<String, Long> packs(StateRig rig) {
    Map<String, Long> files = rig.machine.drive().list();
    files.keySet().removeIf(name -> Pack.numberOf(name) < 0);
    return files;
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
