package dev.understudy.state;

import static dev.understudy.state.StreamHistory.STREAM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Section;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A stream's state: applying sections, coming back after a power loss, and copies. */
class StreamStateTest {
  @Test
  void sectionsReachTheirPartitionsOnEveryReplica() {
    World world = new World(1);
    StreamHistory history = new StreamHistory(world);
    history.write(40);
    history.term = 5;
    history.write(40);
    StateRig backup = StreamHistory.replica(world);
    history.feed(backup, 80);

    history.assertExact(history.primary);
    history.assertExact(backup);
    assertEquals(List.of(STREAM), backup.states.partitions());
  }

  /** Partitions 3 and 4 get the same runs, so nothing but its owner tells their pages apart. */
  @Test
  void aSectionDoesNotJoinThePageThatItsPartitionHasGivenBack() {
    StreamHistory history = new StreamHistory(new World(1));
    history.write(300);
    List<Section> own =
        history.entries.stream()
            .flatMap(entry -> entry.sections().stream())
            .filter(section -> section.partition() == 3)
            .toList();
    StateRig backup = StreamHistory.replica(history.primary.world);
    backup.workers = 1;
    backup.settings = StateSettings.DEFAULTS;
    StreamHistory.restart(backup);
    PartitionState state = backup.states.partition(STREAM);
    for (int next = 0; next < own.size(); next++) {
      for (int partition : new int[] {3, 4}) {
        Section section = new Section(partition, own.get(next).termBefore(), own.get(next).run());
        state.apply(Entry.ofSections(1, state.appliedIndex() + 1, 0, List.of(section)));
        assertEquals(section.run().lastIndex(), backup.states.inStream(partition).appliedIndex());
        // The first come in a burst, which makes the backup join them.
        if (next > own.size() - 20 && partition == 3) {
          backup.value(backup.states.inStream(4), "c0");
          backup.value(backup.states.inStream(3), "c0");
        }
      }
    }

    history.assertExact(backup, 3, 300);
    assertEquals(
        backup.value(backup.states.inStream(3), "c1"),
        backup.value(backup.states.inStream(4), "c1"));
  }

  @Test
  void aCheckpointStoresEveryPartitionAndLetsTheLogGo() {
    StreamHistory history = new StreamHistory(new World(1));
    StateRig rig = history.primary;
    history.write(200);
    rig.checkpoint(STREAM);
    assertTrue(rig.log.partition(STREAM).baseIndex() > 0);

    // The list alone says what the stream's partitions are.
    rig.restart();
    assertEquals(List.of(STREAM), rig.states.partitions());
    assertEquals(200, rig.states.partition(STREAM).appliedIndex());
    assertEquals(200, rig.states.partition(STREAM).reachedIndex());
    history.assertExact(rig);
  }

  @Test
  void aReplayAfterAPowerLossPassesOverWhatIsStored() {
    int replays = 0;
    for (int seed = 1; seed <= 12; seed++) {
      StreamHistory history = new StreamHistory(new World(seed));
      StateRig rig = history.primary;
      for (int life = 0; life < 4; life++) {
        history.write(10 + 7 * seed);
        StreamHistory.restart(rig);
        PartitionState state = rig.states.partition(STREAM);
        assertTrue(state.exists());
        replays += state.reachedIndex() > state.appliedIndex() ? 1 : 0;

        history.feed(rig, state.reachedIndex());
        history.assertExact(rig);
        history.feed(rig, history.entries.size());
        history.assertExact(rig);
        history.term++;
      }
    }
    assertTrue(replays > 10, replays + " replays");
  }

  @Test
  void aStateIsNotCopiedWhileSomePartitionsAreAheadOfOthers() {
    StreamHistory history = new StreamHistory(new World(1));
    PartitionState state = restartWithSomeAhead(history);
    List<Optional<?>> exports = new ArrayList<>();
    state.export(0, export -> exports.add(Optional.ofNullable(export)));

    assertEquals(List.of(Optional.empty()), exports);
  }

  @Test
  void aStateWhoseLogDoesNotMakeItWholeIsKeptForRecoverOnly() {
    StreamHistory history = new StreamHistory(new World(1));
    StateRig rig = history.primary;
    long low = restartWithSomeAhead(history).appliedIndex();
    rig.log.remove(STREAM);
    rig.world.runFor(Duration.ofMillis(100));
    StreamHistory.restart(rig);

    PartitionState state = rig.states.partition(STREAM);
    assertFalse(state.exists());
    assertNotNull(state.recoverableEnd());
    assertEquals(low, state.recoverableEnd().index());

    state.recover();
    rig.world.runFor(Duration.ofSeconds(2));
    StreamHistory.restart(rig);
    assertTrue(rig.states.partition(STREAM).exists());
    assertEquals(low, rig.states.partition(STREAM).reachedIndex());
  }

  private static PartitionState restartWithSomeAhead(StreamHistory history) {
    PartitionState state;
    do {
      history.feed(history.primary, history.entries.size());
      history.write(60);
      StreamHistory.restart(history.primary);
      state = history.primary.states.partition(STREAM);
      assertTrue(history.entries.size() < 1000);
    } while (state.appliedIndex() == 0 || state.reachedIndex() == state.appliedIndex());
    return state;
  }

  @Test
  void aCopyIsExactWhileTheSourceGoesOn() {
    World world = new World(1);
    StreamHistory history = new StreamHistory(world);
    history.write(100);
    StateRig learner = StreamHistory.replica(world);
    learner.log.partition(STREAM).reset(100, 1);
    PartitionState state = learner.states.partition(STREAM);
    state.copy(100, () -> List.of(history.primary.machine.address()), true);
    while (!state.exists()) {
      history.write(1);
    }

    history.assertExact(learner);
    history.feed(learner, history.entries.size());
    history.assertExact(learner);
    assertEquals(List.of(STREAM), learner.states.partitions());
  }

  @Test
  void onePartitionCanBeFetchedByItsOwnNumberAndIndex() {
    World world = new World(1);
    StreamHistory history = new StreamHistory(world);
    history.write(40);
    long index = history.primary.states.inStream(4).appliedIndex();
    StateRig reader = new StateRig(world, StateRig.Kind.DISK);
    PartitionState alone = reader.states.partition(4);
    alone.copy(index + 1, () -> List.of(history.primary.machine.address()), true);
    world.runFor(Duration.ofSeconds(1));
    assertFalse(alone.exists());

    alone.copy(index, () -> List.of(history.primary.machine.address()), true);
    world.await(alone::exists, StateRig.LIMIT);
    assertEquals(index, alone.appliedIndex());
    assertEquals(
        history.primary.value(history.primary.states.inStream(4), "c1"), reader.value(alone, "c1"));
  }

  @Test
  void aPowerLossLeavesAllOfTheOldStateOrAllOfItsCopy() {
    Set<Long> found = new TreeSet<>();
    for (int seed = 1; seed <= 40; seed++) {
      World world = new World(seed);
      StreamHistory history = new StreamHistory(world);
      history.write(40);
      StateRig rig = StreamHistory.replica(world);
      history.feed(rig, 10);
      rig.checkpoint(STREAM);
      rig.states.partition(STREAM).shelve(40, 1);
      rig.states.partition(STREAM).copy(40, () -> List.of(history.primary.machine.address()), true);
      world.runFor(Duration.ofNanos(500_000L * seed));
      StreamHistory.restart(rig);

      rig.states.partition(STREAM).recover();
      found.add(rig.states.partition(STREAM).appliedIndex());
      history.assertExact(rig);
    }
    assertEquals(Set.of(10L, 40L), found);
  }

  @Test
  void aRemovedStreamLeavesNothingAndBeginsEmpty() {
    StreamHistory history = new StreamHistory(new World(1));
    StateRig rig = history.primary;
    history.write(50);
    rig.checkpoint(STREAM);
    rig.states.remove(STREAM);
    rig.log.remove(STREAM);
    rig.world.runFor(Duration.ofSeconds(3));
    assertTrue(rig.machine.drive().list().keySet().stream().noneMatch(n -> n.contains("runs")));
    history.assertExact(rig);

    rig.restart();
    assertFalse(rig.states.partitions().contains(3));
    rig.states.onStream(STREAM, StreamHistory.PARTITIONS);
    assertEquals(0, rig.states.partition(STREAM).appliedIndex());
    history.assertExact(rig);
  }

  @Test
  void aStreamKeepsItsPartitions() {
    StateRig rig = StreamHistory.replica(new World(1));

    assertThrows(
        IllegalStateException.class,
        () -> rig.states.onStream(STREAM, PartitionRanges.range(3, 5)));
  }
}
