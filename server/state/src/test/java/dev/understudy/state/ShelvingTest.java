package dev.understudy.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.World;
import dev.understudy.protocol.Entry;
import dev.understudy.state.StateRig.Kind;
import dev.understudy.state.machine.Position;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ShelvingTest {
  private static final int OLD_END = 60;
  private static final int BASE = 400;
  private static final int COPIED = 500;

  @ParameterizedTest
  @EnumSource
  void theOldStateOrTheCopyIsWholeWhereverThePowerFails(Kind kind) {
    int copies = 0;
    int seeds = 100;
    for (int seed = 0; seed < seeds; seed++) {
      Random random = new Random(seed);
      StateRig rig = copying(seed, kind);
      rig.machine.drive().fill(random.nextInt(5) == 0);
      rig.world.runFor(Duration.ofNanos(random.nextLong(copyNanos(seed, kind) * 3 / 2)));
      rig.machine.drive().fill(false);
      rig.restart();
      rig.world.runFor(Duration.ofNanos(random.nextInt(5_000_000)));
      rig.restart();

      PartitionState state = rig.states.partition(0);
      long end = state.exists() && state.appliedIndex() == COPIED ? COPIED : OLD_END;
      assertEquals(new Position(end, 1), state.recoverableEnd(), "seed " + seed);
      state.recover();
      rig.replay(0);
      rig.assertExact(0);
      assertEquals(end, state.appliedIndex(), "seed " + seed);
      assertNull(rig.log.shelved(0));
      copies += end == COPIED ? 1 : 0;
    }
    assertTrue(copies > 0 && copies < seeds, copies + " copies");
  }

  @ParameterizedTest
  @EnumSource
  void aCopyReplacesAShelvedStateThatHadComeFurther(Kind kind) {
    World world = new World(1);
    StateRig source = new StateRig(world, kind);
    StateRig rig = new StateRig(world, kind);
    int copied = OLD_END / 2;
    source.add(0, copied);
    rig.add(0, OLD_END);
    rig.checkpoint(0);
    PartitionState state = rig.states.partition(0);
    state.shelve(copied, 1);
    state.copy(copied, () -> List.of(source.machine.address()), false);
    world.await(() -> state.exists() && !state.isErasing(), StateRig.LIMIT);
    rig.restart();

    assertEquals(copied, rig.states.partition(0).appliedIndex());
  }

  @ParameterizedTest
  @EnumSource
  void aCopyGivenUpAtItsVeryEndHasLeftTheDiskBeforeTheNextWrite(Kind kind) {
    int givenUp = 0;
    for (int seed = 0; seed < 100; seed++) {
      StateRig rig = copying(seed, kind);
      rig.world.runFor(
          Duration.ofNanos(copyNanos(seed, kind) - 1 - new Random(seed).nextInt(3_000_000)));
      PartitionState state = rig.states.partition(0);
      if (!state.exists()) {
        givenUp++;
        state.recover();
        state.finishErasing(() -> {});
        rig.world.await(() -> !state.isErasing(), Duration.ofSeconds(1));
        rig.log.partition(0).append(new Entry(2, OLD_END + 1, 0, 0, null));
        rig.world.await(() -> rig.log.partition(0).durableIndex() > OLD_END, StateRig.LIMIT);
        rig.restart();
        assertEquals(OLD_END + 1, rig.log.partition(0).lastIndex(), "seed " + seed);
      }
    }
    assertTrue(givenUp > 50, givenUp + " copies were given up");
  }

  @ParameterizedTest
  @EnumSource
  void aStateIsNotOfferedOnceDamageHasTakenTheWholeLogThatItHasApplied(Kind kind) {
    StateRig rig = new StateRig(new World(1), kind);
    rig.add(0, 10);
    rig.world.runFor(Duration.ofSeconds(1));
    PartitionState state = rig.states.partition(0);
    state.shelve(BASE, 1);
    rig.world.runFor(Duration.ofSeconds(1));
    Drive drive = rig.machine.drive();
    for (String name : drive.list().keySet()) {
      if (name.startsWith("log-")) {
        int at = latin(drive.read(name)).indexOf(latin(rig.increment("c1")));
        if (at >= 0) {
          drive.flipBit(name, at);
          drive.flipBit(name, at + 1);
        }
      }
    }
    Objects.requireNonNull(rig.log.shelved(0)).read(1, 1, entries -> {});
    rig.world.runFor(Duration.ofSeconds(1));

    assertFalse(state.exists());
    assertNull(state.recoverableEnd());
  }

  @ParameterizedTest
  @EnumSource
  void aStateFromBeforeItsLogIsNotServedButCanBeRecovered(Kind kind) {
    StateRig rig = new StateRig(new World(1), kind);
    rig.add(0, OLD_END);
    rig.checkpoint(0);
    rig.log.partition(0).reset(BASE, 1);
    for (int boot = 0; boot < 2; boot++) {
      rig.world.runFor(Duration.ofSeconds(1));
      rig.restart();
    }

    PartitionState state = rig.states.partition(0);
    assertFalse(state.exists());
    assertEquals(new Position(OLD_END, 1), state.recoverableEnd());
    state.recover();
    assertEquals(OLD_END, rig.log.partition(0).lastIndex());
    rig.assertExact(0);
  }

  @ParameterizedTest
  @CsvSource({"MEMORY, 20", "MEMORY, 80", "DISK, 20", "DISK, 80"})
  void aStartKeepsTheLogBesideACopyOfAnotherHistory(Kind kind, int logged) {
    StateRig rig = new StateRig(new World(1), kind);
    rig.add(0, OLD_END);
    rig.checkpoint(0);
    rig.log.partition(0).reset(10, 1);
    for (int index = 11; index <= logged; index++) {
      rig.log.partition(0).append(new Entry(2, index, 0, 0, null));
    }
    for (int boot = 0; boot < 2; boot++) {
      rig.world.runFor(Duration.ofSeconds(1));
      rig.restart();
    }

    assertEquals(logged, rig.log.partition(0).lastIndex());
    assertEquals(10, rig.log.partition(0).baseIndex());
    assertFalse(rig.states.partition(0).exists());
  }

  private static long copyNanos(int seed, Kind kind) {
    StateRig rig = copying(seed, kind);
    long start = rig.world.nanos();
    rig.world.await(rig.states.partition(0)::exists, StateRig.LIMIT);
    return rig.world.nanos() - start;
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  /** A node that has just shelved partition 0, partly checkpointed, and asked for a copy. */
  private static StateRig copying(int seed, Kind kind) {
    World world = new World(seed);
    world.takeRareBranches(seed % 3 == 0);
    StateRig source = new StateRig(world, kind);
    StateRig rig = new StateRig(world, kind);
    source.add(0, COPIED);
    rig.add(0, OLD_END / 2);
    rig.checkpoint(0);
    rig.add(0, OLD_END / 2);
    world.await(() -> rig.log.partition(0).durableIndex() == OLD_END, StateRig.LIMIT);
    PartitionState state = rig.states.partition(0);
    if (seed % 5 == 0) {
      state.checkpoint();
    }
    state.shelve(BASE, 1);
    state.copy(BASE, () -> List.of(source.machine.address()), false);
    return rig;
  }
}
