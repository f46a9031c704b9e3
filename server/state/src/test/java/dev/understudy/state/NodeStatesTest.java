package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Write;
import dev.understudy.state.StateRig.Kind;
import dev.understudy.state.StateRig.Outcome;
import dev.understudy.state.memory.Pack;
import dev.understudy.state.runs.StoreFiles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeStatesTest {
  private final World world = new World(1);

  @ParameterizedTest
  @EnumSource
  void aCheckpointInTheMiddleOfWritesMatchesItsPositionWhereverThePowerFails(Kind kind) {
    long trimmed = 0;
    for (int seed = 0; seed < 30; seed++) {
      World faulty = new World(seed);
      faulty.takeRareBranches(true);
      Random random = new Random(seed);
      StateRig rig = new StateRig(faulty, kind);
      for (int life = 0; life < 4; life++) {
        for (int step = random.nextInt(300); step > 0; step--) {
          int partition = random.nextInt(3);
          rig.add(partition, random.nextInt(10));
          if (random.nextInt(20) == 0) {
            rig.states.partition(partition).checkpoint();
          }
          rig.add(partition, random.nextInt(10));
          faulty.runFor(Duration.ofNanos(random.nextInt(6_000_000)));
        }
        if (random.nextBoolean()) {
          rig.machine.kill();
          rig.start();
        }
        rig.restart();
        for (int partition = 0; partition < 3; partition++) {
          assertTrue(rig.states.partition(partition).exists(), "seed " + seed);
          rig.assertExact(partition);
          rig.replay(partition);
          rig.assertExact(partition);
          trimmed += rig.log.partition(partition).baseIndex();
        }
      }
    }
    assertTrue(trimmed > 0, "the log did shrink");
  }

  @ParameterizedTest
  @EnumSource
  void aRetryAfterACheckpointGetsItsFirstResultAndALateOneExpires(Kind kind) {
    StateRig rig = new StateRig(world, kind);
    Write write = rig.entry(1).write();
    assertEquals(new Outcome(Status.OK, 1), rig.commit(0, write, 0));
    rig.checkpoint(0);
    rig.restart();

    assertEquals(1, rig.states.partition(0).appliedIndex());
    assertEquals(new Outcome(Status.OK, 1), rig.commit(0, write, 0));
    assertEquals(Status.EXPIRED, rig.commit(0, write, 3_600_000).status());
  }

  @ParameterizedTest
  @EnumSource
  void aFullDiskDelaysTheCheckpointAndLosesNothing(Kind kind) {
    StateRig rig = new StateRig(world, kind);
    rig.add(0, 20);
    rig.checkpoint(0);
    rig.add(0, 20);
    world.runFor(Duration.ofMillis(100));
    rig.machine.drive().fill(true);
    rig.checkpoint(0);
    rig.assertExact(0);

    rig.machine.drive().fill(false);
    rig.checkpoint(0);
    rig.checkpoint(0);
    rig.restart();
    assertEquals(40, rig.states.partition(0).appliedIndex());
    rig.assertExact(0);
  }

  @ParameterizedTest
  @EnumSource
  void aStateThatFindsNoRoomEndsTheKeepingOfEntriesForOthers(Kind kind) {
    StateRig rig = new StateRig(world, kind);
    rig.log.partition(0).retainAfter(0);
    for (int batch = 0; batch < 60; batch++) {
      rig.add(0, 20);
      world.runFor(Duration.ofMillis(10));
    }
    rig.checkpoint(0);
    List<Integer> others = List.of(1, 2, 3, 4);
    others.forEach(partition -> rig.add(partition, 1));
    world.runFor(Duration.ofSeconds(2));
    assertEquals(0, rig.log.partition(0).baseIndex());

    rig.machine.drive().fill(true);
    others.forEach(rig::checkpoint);
    world.runFor(Duration.ofSeconds(1));

    assertTrue(rig.log.partition(0).baseIndex() > 0);
  }

  @ParameterizedTest
  @EnumSource
  void aCopyCarriesRequestIdsAndOutlivesALogThatIsBehindIt(Kind kind) {
    StateRig source = new StateRig(world, kind);
    StateRig target = new StateRig(world, kind);
    source.add(5, 500);
    target.add(5, 10);
    PartitionState copy = target.states.partition(5);
    copy.copy(400, () -> List.of(source.machine.address()), false);
    assertFalse(copy.exists());
    world.await(copy::exists, StateRig.LIMIT);
    world.runFor(Duration.ofMillis(1));
    assertTrue(target.ready.contains(5));
    target.restart();

    assertEquals(500, target.log.partition(5).baseIndex());
    target.assertExact(5);
    assertEquals(new Outcome(Status.OK, 10), target.commit(5, source.entry(499).write(), 0));
  }

  @ParameterizedTest
  @EnumSource
  void aRemovedPartitionStartsEmpty(Kind kind) {
    StateRig rig = new StateRig(world, kind);
    rig.add(0, 100);
    rig.checkpoint(0);
    rig.add(0, 100);
    rig.states.partition(0).checkpoint();
    rig.states.remove(0);
    rig.log.remove(0);
    assertEquals(List.of(), rig.states.partitions());
    rig.add(0, 7);
    rig.checkpoint(0);
    rig.restart();
    assertEquals(7, rig.states.partition(0).appliedIndex());
    rig.assertExact(0);
  }

  @ParameterizedTest
  @EnumSource
  void aLogThatStartsAfterTheStateHasNoState(Kind kind) {
    StateRig rig = new StateRig(world, kind);
    rig.add(0, 100);
    rig.checkpoint(0);
    rig.log.partition(0).reset(200, 1);
    world.runFor(Duration.ofMillis(100));
    rig.restart();
    assertFalse(rig.states.partition(0).exists());
    assertFalse(rig.log.partition(0).isDamaged());
  }

  @ParameterizedTest
  @EnumSource
  void theLogKeepsWhatAStateNeedsThatCameBackOlder(Kind kind) {
    StateRig rig = new StateRig(world, kind);
    rig.add(0, 20);
    rig.checkpoint(0);
    // Enough for the log to start a segment, and so to store what it was told.
    for (int turn = 0; turn < 12; turn++) {
      rig.add(2, 20);
      world.runFor(Duration.ofMillis(20));
    }
    rig.machine.kill();
    rig.machine.drive().delete(kind == Kind.DISK ? StoreFiles.LIST : "checkpoints-v2-0");
    rig.start();
    for (int turn = 0; turn < 300; turn++) {
      rig.add(1, 20);
      world.runFor(Duration.ofMillis(20));
    }
    assertTrue(rig.log.partition(1).baseIndex() > 0);
    assertTrue(rig.states.partition(0).exists());
    assertEquals(0, rig.log.partition(0).baseIndex());
  }

  @Test
  void aDamagedCheckpointIsReportedWhenItLoadsAndIsKeptAside() {
    StateRig rig = new StateRig(world, Kind.MEMORY);
    rig.add(0, 100);
    rig.checkpoint(0);
    rig.machine.drive().flipBit("checkpoints-v2-0", Pack.HEAD_BYTES + 300);
    rig.restart();

    assertTrue(rig.states.partition(0).isBusy());
    world.runFor(Duration.ofSeconds(1));
    assertEquals(List.of(0), rig.damaged);
    assertFalse(rig.states.partition(0).exists());
    assertTrue(rig.machine.drive().list().containsKey("damaged-checkpoint-0"));
  }

  @ParameterizedTest
  @EnumSource
  void anotherKindOfStateStopsTheNodeAndLosesNothing(Kind kind) {
    StateRig rig = new StateRig(world, kind);
    rig.add(0, 100);
    rig.checkpoint(0);
    rig.kind = kind == Kind.MEMORY ? Kind.DISK : Kind.MEMORY;
    rig.restart();
    if (rig.machine.isRunning()) {
      assertTrue(rig.states.partition(0).isBusy());
      world.runFor(Duration.ofSeconds(1));
    }
    assertNotNull(rig.machine.haltReason());

    rig.kind = kind;
    rig.start();
    assertEquals(100, rig.states.partition(0).appliedIndex());
    rig.assertExact(0);
  }

  @Test
  void aDiskStoreThatIsLeftInAnEmptiedDirectoryIsRefusedAtEveryStart() {
    StateRig rig = new StateRig(world, Kind.DISK);
    rig.add(0, 100);
    rig.checkpoint(0);
    rig.machine.kill();
    rig.machine.drive().list().keySet().stream()
        .filter(name -> !name.startsWith("store"))
        .forEach(rig.machine.drive()::delete);
    for (int start = 0; start < 2; start++) {
      rig.start();
      assertTrue(String.valueOf(rig.machine.haltReason()).contains("may be another cluster's"));
    }
  }

  @Test
  void aDiskStoreThatWasSwappedForAnotherClustersIsNotUsed() {
    StateRig stranger = new StateRig(world, Kind.DISK);
    stranger.log.join(2, 0, () -> {});
    stranger.add(0, 100);
    stranger.checkpoint(0);
    StateRig rig = new StateRig(world, Kind.DISK);
    rig.log.join(1, 0, () -> {});
    rig.add(0, 10);
    rig.checkpoint(0);
    rig.machine.kill();
    replaceStates(rig, statesOf(stranger));
    rig.start();
    assertTrue(!rig.machine.isRunning() || rig.states.partition(0).appliedIndex() != 100);
  }

  private StateRig savedIn(long cluster, Kind kind, int entries) {
    StateRig rig = new StateRig(world, kind);
    rig.log.join(cluster, 0, () -> {});
    rig.add(0, entries);
    rig.checkpoint(0);
    rig.machine.kill();
    return rig;
  }

  private static boolean isState(String file) {
    return file.startsWith("store") || Pack.numberOf(file) >= 0;
  }

  private static void replaceStates(StateRig rig, Map<String, byte[]> files) {
    statesOf(rig).keySet().forEach(rig.machine.drive()::delete);
    files.forEach(rig.machine.drive()::write);
  }

  private static Map<String, byte[]> statesOf(StateRig rig) {
    return rig.machine.drive().list().keySet().stream()
        .filter(NodeStatesTest::isState)
        .collect(Collectors.toMap(name -> name, rig.machine.drive()::read));
  }

  @ParameterizedTest
  @CsvSource({"DISK, 1", "DISK, 2", "MEMORY, 1", "MEMORY, 2"})
  void anotherNodesStatesAreRefusedAndNothingIsLost(Kind kind, long itsCluster) {
    Map<String, byte[]> foreign = statesOf(savedIn(itsCluster, kind, 100));
    StateRig rig = savedIn(1, kind, 10);
    Map<String, byte[]> own = statesOf(rig);
    replaceStates(rig, foreign);
    for (int start = 0; start < 2; start++) {
      rig.start();
      assertTrue(String.valueOf(rig.machine.haltReason()).contains("was written by node:0"));
    }
    foreign.forEach((name, bytes) -> assertArrayEquals(bytes, rig.machine.drive().read(name)));
    replaceStates(rig, own);
    rig.start();
    assertEquals(10, rig.log.partition(0).lastIndex());
    rig.assertExact(0);
  }

  @ParameterizedTest
  @EnumSource
  void statesWhoseLogIsGoneKeepTheDirectoryInTheirCluster(Kind kind) {
    StateRig rig = savedIn(7, kind, 10);
    rig.machine.drive().list().keySet().stream()
        .filter(name -> name.startsWith("log-") || name.equals("identity"))
        .forEach(rig.machine.drive()::delete);
    rig.start();
    assertEquals(7, rig.log.cluster());
    assertEquals(10, rig.states.partition(0).appliedIndex());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColdCheckpointThatIsDamagedIsWrittenAnewOrReported(boolean isLoaded) {
    StateRig rig = new StateRig(new World(1), Kind.MEMORY);
    rig.add(0, 100);
    rig.checkpoint(0);
    rig.world.runFor(Duration.ofSeconds(1));
    if (!isLoaded) {
      rig.restart();
    }
    rig.machine.drive().flipBit("checkpoints-v2-0", Pack.HEAD_BYTES + 300);

    rig.world.runFor(Duration.ofMinutes(3));

    assertEquals(isLoaded ? List.of() : List.of(0), rig.damaged);
    if (isLoaded) {
      rig.restart();
      assertEquals(100, rig.states.partition(0).appliedIndex());
      rig.assertExact(0);
    }
  }
}
