package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.engine.Owner;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.EngineRig.Kind;
import dev.understudy.state.runs.block.GroupKeys;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunFile;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.StoreManifest;
import dev.understudy.state.runs.file.StoredRuns;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the disk store's files is told, gives no wrong answer, and deletes nothing else. */
class DamageTest {
  private final EngineRig rig = new EngineRig(Kind.DISK);
  private final Drive drive = rig.machine.drive();
  private final byte[] everything;

  /** The loss of power may also bring back files that had been deleted. */
  private final List<String> listedFiles;

  DamageTest() {
    apply(1000);
    everything = rig.readEverything();
    rig.checkpoint();
    rig.world.runFor(Duration.ofMinutes(2));
    listedFiles = runFiles();
    rig.crash();
  }

  private void apply(int entries) {
    for (int count = 0; count < entries; count++) {
      rig.apply(EngineRig.entry(rig.state.appliedIndex() + 1));
    }
  }

  private List<String> runFiles() {
    return drive.list().keySet().stream().filter(StoreFiles::isOfRuns).toList();
  }

  @Test
  void noFlippedBitInAnyFileGivesAWrongAnswerOrStopsTheNode() {
    TreeMap<String, byte[]> files = new TreeMap<>();
    drive.list().keySet().forEach(name -> files.put(name, drive.read(name)));
    files.values().removeIf(bytes -> bytes.length == 0);
    Random random = new Random(1);
    int told = 0;
    for (String name : files.keySet()) {
      for (int round = 0; round < 60; round++) {
        files.forEach(drive::write);
        int length = files.get(name).length;
        // Most of a file is rows, so half of the flips aim at the index and the filter at its end.
        int span = round % 2 == 0 ? length : Math.min(length, 50 << random.nextInt(8));
        drive.flipBit(name, length - 1 - random.nextInt(span));
        rig.start();
        byte[] answer = rig.readEverything();
        assertArrayEquals(rig.damage.isEmpty() ? everything : new byte[0], answer, name);
        assertFalse(name.equals(StoreFiles.LIST) && !rig.damage.isEmpty());
        told += rig.damage.size();
        rig.damage.clear();
        rig.crash();
      }
    }
    assertTrue(told > 10, "only " + told + " were found");
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "short", "zeros"})
  void aSpoiltFileOfRunsIsDamage(String how) {
    for (String name : runFiles()) {
      byte[] bytes = drive.read(name);
      switch (how) {
        case "missing" -> drive.delete(name);
        case "short" -> drive.write(name, Arrays.copyOf(bytes, bytes.length / 2));
        default -> drive.write(name, new byte[bytes.length]);
      }
    }
    rig.start();
    rig.readEverything();
    assertEquals(1, rig.damage.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "short"})
  void runsWhoseListIsLostAreSetAsideAndNotDeleted(String how) {
    List<String> names = runFiles();
    if (how.equals("missing")) {
      drive.delete(StoreFiles.LIST);
    } else {
      drive.write(StoreFiles.LIST, Arrays.copyOf(drive.read(StoreFiles.LIST), 20));
    }
    rig.start();
    assertEquals(Position.EMPTY, rig.durable);
    apply(100);
    rig.checkpoint();
    names.forEach(name -> assertNotNull(drive.list().get("damaged-" + name), name));
  }

  @Test
  void runsAreNotDeletedWhereverTheirListIsCutShort() {
    TreeMap<String, byte[]> runs = new TreeMap<>();
    runFiles().forEach(name -> runs.put(name, drive.read(name)));
    byte[] list = drive.read(StoreFiles.LIST);
    for (int length = list.length - 1; length >= 0; length -= 1 + length / 64) {
      drive.list().keySet().forEach(drive::delete);
      runs.forEach(drive::write);
      drive.write(StoreFiles.LIST, Arrays.copyOf(list, length));
      rig.start();
      rig.world.runFor(Duration.ofMinutes(1));
      for (String name : runs.keySet()) {
        assertTrue(
            drive.list().containsKey(name) || drive.list().containsKey("damaged-" + name),
            "cut at " + length);
      }
      rig.crash();
    }
  }

  @Test
  void aFlushThatFailsIsMadeUpForOnceTheCauseHasPassed() {
    rig.start();
    for (int round = 2; round <= 3; round++) {
      apply(1000);
      byte[] right = rig.readEverything();
      drive.freezeName(StoreFiles.LIST);
      rig.state.checkpoint();
      rig.world.runFor(Duration.ofSeconds(3));
      assertTrue(rig.durable.index() < 1000L * round);
      drive.heal();
      rig.world.runFor(Duration.ofSeconds(3));
      assertArrayEquals(right, rig.readEverything());
      rig.checkpoint();
      rig.crash();
      rig.start();
      assertEquals(1000L * round, rig.durable.index());
      assertArrayEquals(right, rig.readEverything());
    }
  }

  @Test
  void damageThatOnlyAMergeReadsIsToldAndCostsOnlyItsOwnPartition() {
    rig.start();
    assertArrayEquals(everything, rig.readEverything());
    runFiles().forEach(name -> drive.write(name, new byte[drive.read(name).length]));
    LiveState neighbour = rig.engine.attach(2, Position.EMPTY);
    // The cache answers the calls.
    while (rig.damage.isEmpty()) {
      rig.state.apply(EngineRig.entry(rig.state.appliedIndex() + 1), null);
      neighbour.apply(EngineRig.entry(neighbour.appliedIndex() + 1), null);
      rig.world.runFor(Duration.ofMillis(10));
    }
    assertTrue(rig.damage.get(0).contains("merge"), rig.damage.get(0));

    long applied = neighbour.appliedIndex();
    neighbour.checkpoint();
    rig.world.runFor(Duration.ofSeconds(1));
    assertEquals(1, rig.damage.size());
    rig.crash();
    rig.start();
    assertEquals(Position.EMPTY, rig.durable);
    assertEquals(applied, rig.engine.attach(2, Position.EMPTY).appliedIndex());
  }

  @Test
  void mergesThatWritesWaitForGoOnAtOnceAfterARestart() {
    rig.start();
    // The cache answers the calls, and merges fail.
    rig.readEverything();
    drive.failReads(StoreFiles::isOfRuns);
    while (!rig.engine.isSaturated()) {
      rig.apply(new Entry(1, rig.state.appliedIndex() + 1, 0, 0, null));
      rig.checkpoint();
    }
    rig.crash();
    drive.failReads(name -> false);
    rig.start();
    rig.world.runFor(Duration.ofSeconds(1));
    assertFalse(rig.engine.isSaturated());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedStateThatIsErasedIsSetAside(boolean crashes) {
    runFiles().forEach(name -> drive.write(name, Arrays.copyOf(drive.read(name), 100)));
    rig.start();
    drive.freezeName(crashes ? StoreFiles.LIST : "");

    rig.readEverything();
    if (crashes) {
      rig.world.runFor(Duration.ofSeconds(1));
      rig.crash();
      drive.write(StoreFiles.LIST, new StoreManifest(Owner.UNKNOWN, 1, List.of()).encode());
      rig.start();
    }
    rig.world.runFor(Duration.ofSeconds(5));

    assertEquals(List.of(), runFiles());
    listedFiles.forEach(name -> assertEquals(100, drive.list().get("damaged-" + name), name));
  }

  @Test
  void aWriteThatAPrimaryRanAgainForWantOfItsIdIsApplied() {
    rig.start();
    Write write = new Write(99, 1, 0, 0, new byte[] {1});
    for (byte run = 1; run <= 2; run++) {
      Effect effect = new Effect(Effect.Kind.RAN, new byte[] {run});
      Entry entry = new Entry(1, rig.state.appliedIndex() + 1, 0, 0, write).withEffect(effect);
      assertArrayEquals(effect.result(), rig.apply(entry));
    }
  }

  @Test
  void aRunThatIsOutOfOrderIsNotMerged() {
    RunFile file = new RunFile(1);
    RunBuilder builder = new RunBuilder(file, new Encoder(0));
    builder.addRow(KeyBound.before(new byte[] {2}), new byte[0], 0, 0);
    builder.addRow(KeyBound.before(new byte[] {1}), new byte[0], 0, 0);
    builder.endGroup(KeyBound.before(GroupKeys.of(new byte[] {'g'})));
    StoredRuns stored =
        new StoredRuns(
            EngineRig.PARTITION,
            new Position(1, 1),
            RunList.of(builder.endRun(new byte[0], 0, 0, 0)));
    drive.write(file.name, builder.output().toBytes());
    drive.write(StoreFiles.LIST, new StoreManifest(Owner.UNKNOWN, 2, List.of(stored)).encode());
    rig.start();

    apply(1);
    rig.state.checkpoint();
    rig.world.runFor(Duration.ofSeconds(5));

    assertEquals(List.of("a read for a merge failed: its rows are out of order"), rig.damage);
  }

  @Test
  void aListThatCannotBeReadStopsTheNodeAndChangesNothing() {
    TreeMap<String, Long> before = drive.list();
    drive.failReads(StoreFiles.LIST::equals);
    rig.launch().open(found -> {});
    rig.world.runFor(Duration.ofSeconds(1));
    assertTrue(String.valueOf(rig.machine.haltReason()).contains("cannot be opened"));
    assertEquals(before, drive.list());
  }
}
