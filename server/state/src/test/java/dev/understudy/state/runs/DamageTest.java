package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.protocol.Entry;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.EngineRig.Kind;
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

  DamageTest() {
    apply(1000);
    everything = rig.readEverything();
    rig.checkpoint();
    rig.world.runFor(Duration.ofMinutes(2));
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
    Random random = new Random(1);
    int told = 0;
    for (String name : files.keySet()) {
      for (int round = 0; round < 30; round++) {
        files.forEach(drive::write);
        drive.flipBit(name, random.nextInt(files.get(name).length));
        rig.start();
        byte[] answer = rig.readEverything();
        assertTrue(!rig.damage.isEmpty() || Arrays.equals(everything, answer), name);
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
  void damageThatOnlyAMergeReadsIsTold() {
    rig.start();
    assertArrayEquals(everything, rig.readEverything());
    runFiles().forEach(name -> drive.write(name, new byte[drive.read(name).length]));
    // The cache answers the calls.
    while (rig.damage.isEmpty()) {
      rig.state.apply(EngineRig.entry(rig.state.appliedIndex() + 1), null);
      rig.world.runFor(Duration.ofMillis(10));
    }
    assertTrue(rig.damage.get(0).contains("merge"), rig.damage.get(0));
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
