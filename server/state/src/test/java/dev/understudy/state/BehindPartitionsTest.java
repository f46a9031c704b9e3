package dev.understudy.state;

import static dev.understudy.state.StreamHistory.PARTITIONS;
import static dev.understudy.state.StreamHistory.STREAM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Section;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A partition that cannot go on holds up no other of its stream, and is made whole by itself. */
class BehindPartitionsTest {
  private static final int HURT = 4;

  @Test
  void onePartitionWaitsForItsDiskAndThenReadsTheLog() {
    for (int seed = 1; seed <= 5; seed++) {
      Pair pair = new Pair(seed);
      pair.pauseOne();
      pair.write(150);
      pair.state().checkpoint();
      pair.world.runFor(Duration.ofMillis(300));
      pair.assertOnlyOneIsBehind();
      assertEquals(Stop.Extent.PART_FOR_NOW, pair.extent());

      pair.backup.machine.drive().heal();
      pair.writeUntil(() -> pair.state().stop() == null);
      pair.history.assertExact(pair.backup);
      pair.world.runFor(Duration.ofSeconds(2));
      assertTrue(pair.backup.log.partition(STREAM).baseIndex() > 40, "the checkpoint was owed");
      pair.restartAndReplay();
    }
  }

  @Test
  void aPowerLossMeanwhileLosesNoSectionThatWasPassedOver() {
    Pair pair = new Pair(1);
    pair.pauseOne();
    pair.write(150);
    pair.backup.checkpoint(STREAM);
    pair.backup.machine.drive().heal();
    StreamHistory.restart(pair.backup);

    assertEquals(40, pair.state().appliedIndex());
    pair.write(0);
    pair.history.assertExact(pair.backup);
  }

  @Test
  void aPartitionOfAnotherHistoryIsCopiedAloneWhileTheStreamGoesOn() {
    for (int seed = 1; seed <= 5; seed++) {
      Pair pair = new Pair(seed);
      pair.withholdASection();
      pair.write(30);
      pair.assertOnlyOneIsBehind();
      pair.assertOthersAreExact();
      assertEquals(Stop.Extent.PART, pair.extent());
      assertEquals(List.of(), pair.backup.damaged);

      pair.repair();
      pair.writeUntil(() -> pair.state().stop() == null);
      pair.history.assertExact(pair.backup);
      assertTrue(2 * pair.backup.states.bytesReceived() < pair.bytesOfAWholeCopy());
      pair.restartAndReplay();
    }
  }

  @Test
  void aSectionThatFollowsAnotherTermIsNotApplied() {
    Pair pair = new Pair(1);
    pair.history.write(20);
    int applied = (int) pair.state().appliedIndex();

    for (Entry entry : pair.history.entries.subList(applied, pair.history.entries.size())) {
      List<Section> sections =
          entry.sections().stream()
              .map(each -> each.partition() == HURT ? new Section(HURT, 0, each.run()) : each)
              .toList();
      pair.backup.log.partition(STREAM).append(entry);
      pair.state().apply(Entry.ofSections(entry.term(), entry.index(), 0, sections));
    }

    assertEquals(Stop.Extent.PART, pair.extent());
    pair.assertOthersAreExact();
  }

  @Test
  void aCopyThatIsAheadOfTheStreamWaitsForIt() {
    Pair pair = new Pair(1);
    pair.withholdASection();
    pair.write(30);
    pair.history.write(20);
    pair.repair();
    pair.world.runFor(Duration.ofMillis(500));
    assertEquals(Stop.Extent.PART, pair.extent());

    pair.write(0);
    pair.world.runFor(Duration.ofMillis(100));
    assertNull(pair.state().stop());
    pair.history.assertExact(pair.backup);
  }

  @Test
  void partitionsWhoseFilesAreGoneAreCopiedWhereverThePowerFails() {
    int repaired = 0;
    for (int seed = 1; seed <= 30; seed++) {
      Pair pair = new Pair(seed);
      pair.backup.machine.powerLoss();
      pair.backup.machine.drive().list().keySet().stream()
          .filter(name -> name.startsWith("store-runs"))
          .forEach(pair.backup.machine.drive()::delete);
      pair.backup.start();
      pair.write(5);
      assertEquals(Stop.Extent.PART, pair.extent());
      pair.repair();
      pair.write(seed / 3);
      StreamHistory.restart(pair.backup);

      pair.write(0);
      if (pair.state().stop() == null) {
        repaired++;
      } else {
        pair.repair();
        pair.writeUntil(() -> pair.state().stop() == null);
      }
      pair.history.assertExact(pair.backup);
    }
    assertTrue(repaired > 0 && repaired < 30, repaired + " were repaired at the first try");
  }

  @Test
  void aReplicaGivesItsSoundPartitionsButNoWholeCopy() {
    Pair pair = new Pair(1);
    pair.withholdASection();
    pair.write(30);
    List<Boolean> given = new ArrayList<>();
    pair.state().export(0, export -> given.add(export != null));
    pair.world.runFor(Duration.ofMillis(100));
    assertEquals(List.of(false), given);

    StateRig third = StreamHistory.replica(pair.world);
    int other = 3;
    Pair.withholdASection(pair.history, third, other);
    pair.history.feed(third, pair.history.entries.size());
    PartitionState state = third.states.partition(STREAM);
    assertNotNull(state.stop());
    state.repair(() -> List.of(pair.backup.machine.address()), () -> {});
    pair.world.await(() -> state.stop() == null, StateRig.LIMIT);
    pair.history.assertExact(third);
  }

  /** A primary, and a backup that has stored its first entries. */
  private static final class Pair {
    final World world;
    final StreamHistory history;
    final StateRig backup;

    Pair(int seed) {
      world = new World(seed);
      history = new StreamHistory(world);
      backup = StreamHistory.replica(world);
      write(40);
      backup.checkpoint(STREAM);
    }

    PartitionState state() {
      return backup.states.partition(STREAM);
    }

    Stop.Extent extent() {
      Stop stop = state().stop();
      assertNotNull(stop);
      return stop.extent();
    }

    void write(int entries) {
      history.feed(backup, history.entries.size());
      for (int i = 0; i < entries; i++) {
        history.write(1);
        history.feed(backup, history.entries.size());
      }
    }

    void writeUntil(BooleanSupplier done) {
      for (int entries = 0; !done.getAsBoolean(); entries++) {
        assertTrue(entries < 5000, "seed " + world.seed());
        write(1);
      }
    }

    /** All others have read their request ids and rows before the disk fails. */
    void pauseOne() {
      StreamHistory.restart(backup);
      assertOthersAreExact();
      backup.machine.drive().failReads(name -> name.startsWith("store-"));
    }

    void withholdASection() {
      history.write(20);
      withholdASection(history, backup, HURT);
    }

    /** The log is right, but the state is not given that partition's next section. */
    static void withholdASection(StreamHistory history, StateRig rig, int partition) {
      for (boolean isWithheld = false; !isWithheld; ) {
        Entry entry = history.entries.get((int) rig.log.partition(STREAM).lastIndex());
        List<Section> others =
            entry.sections().stream().filter(each -> each.partition() != partition).toList();
        isWithheld = others.size() < entry.sections().size();
        rig.log.partition(STREAM).append(entry);
        rig.states
            .partition(STREAM)
            .apply(Entry.ofSections(entry.term(), entry.index(), 0, others));
      }
    }

    void repair() {
      state().repair(() -> List.of(history.primary.machine.address()), () -> {});
    }

    void assertOthersAreExact() {
      PARTITIONS.stream()
          .filter(partition -> partition != HURT)
          .forEach(partition -> history.assertExact(backup, partition, history.entries.size()));
    }

    void assertOnlyOneIsBehind() {
      assertFalse(state().isBusy());
      assertEquals(history.entries.size(), state().appliedIndex());
      assertTrue(backup.states.inStream(HURT).isBusy());
      assertFalse(backup.states.inStream(HURT).canRunAfter(0));
      for (int other : PARTITIONS.stream().filter(each -> each != HURT).toArray()) {
        assertFalse(backup.states.inStream(other).isBusy());
        assertEquals(
            history.primary.states.inStream(other).appliedIndex(),
            backup.states.inStream(other).appliedIndex());
      }
    }

    void restartAndReplay() {
      backup.checkpoint(STREAM);
      StreamHistory.restart(backup);
      write(0);
      history.assertExact(backup);
    }

    long bytesOfAWholeCopy() {
      StateRig learner = StreamHistory.replica(world);
      PartitionState whole = learner.states.partition(STREAM);
      whole.copy(1, () -> List.of(history.primary.machine.address()), true);
      world.await(whole::exists, StateRig.LIMIT);
      return learner.states.bytesReceived();
    }
  }
}
