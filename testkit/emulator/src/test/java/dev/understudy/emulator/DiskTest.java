package dev.understudy.emulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class DiskTest {
  private final World world = new World(1);
  private final List<Boolean> outcomes = new ArrayList<>();
  private final Completion note = failure -> outcomes.add(failure == null);

  private static byte[] filled(int length, int value) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }

  private DiskFile savedFile(Machine machine) {
    Disk disk = machine.start().disk();
    DiskFile file = disk.open("f", Disk.Lane.LOG);
    file.writeAndSync(0, filled(5000, 1), 5000, failure -> {});
    disk.syncDirectory(Disk.Lane.LOG, failure -> {});
    world.runFor(ofMillis(10));
    return file;
  }

  @Test
  void aPowerLossKeepsSyncedBytesAndLosesTearsOrKeepsTheRest() {
    Set<String> seen = new TreeSet<>();
    for (int i = 0; i < 100; i++) {
      Machine machine = world.add("m" + i);
      savedFile(machine).write(5000, filled(5000, 2), 5000, note);
      world.runFor(ofMillis(10));
      machine.powerLoss();
      byte[] bytes = machine.drive().read("f");
      assertArrayEquals(filled(5000, 1), Arrays.copyOf(bytes, 5000));
      boolean whole = Arrays.equals(filled(5000, 2), Arrays.copyOfRange(bytes, 5000, 10_000));
      seen.add(whole ? "kept" : bytes.length == 5000 ? "lost" : "torn");
    }
    assertEquals(Set.of("kept", "lost", "torn"), seen);
  }

  @Test
  void anUnsyncedRenameMayBeUndoneButNeverLosesTheFile() {
    Set<String> seen = new TreeSet<>();
    for (int i = 0; i < 30; i++) {
      Machine machine = world.add("m" + i);
      savedFile(machine);
      machine.kill();
      machine.start().disk().rename("f", "g", Disk.Lane.BULK, note);
      world.runFor(ofMillis(10));
      machine.powerLoss();
      seen.add(machine.drive().list().toString());
    }
    assertEquals(Set.of("{f=5000}", "{g=5000}"), seen);
  }

  @Test
  void aKillKeepsThePageCache() {
    Machine machine = world.add("m");
    savedFile(machine).write(0, filled(5000, 2), 5000, note);
    world.runFor(ofMillis(10));
    machine.kill();
    assertArrayEquals(filled(5000, 2), machine.drive().read("f"));
  }

  @Test
  void aSnapshotIsUntouchedByLaterWritesAndDamage() {
    Machine machine = world.add("m");
    DiskFile file = savedFile(machine);
    Drive.Snapshot snapshot = machine.drive().snapshot();
    file.writeAndSync(0, filled(6000, 2), 6000, note);
    world.runFor(ofMillis(10));
    machine.rollback(snapshot);
    machine.drive().corrupt();
    assertFalse(Arrays.equals(filled(5000, 1), machine.drive().read("f")));
    machine.rollback(snapshot);
    assertArrayEquals(filled(5000, 1), machine.drive().read("f"));
    machine.wipe();
    assertTrue(machine.drive().list().isEmpty());
  }

  @Test
  void stalledFullAndFailingDisks() {
    Machine machine = world.add("m");
    DiskFile file = savedFile(machine);
    machine.drive().stall(true);
    machine.drive().fill(true);
    machine.drive().failSyncs(1);
    file.write(0, filled(10, 2), 10, note);
    file.write(5000, filled(10, 2), 10, note);
    file.sync(note);
    file.sync(note);
    world.runFor(ofSeconds(5));
    assertEquals(List.of(), outcomes);
    machine.drive().stall(false);
    world.runFor(ofMillis(10));
    assertEquals(List.of(true, false, false, true), outcomes);
  }

  @Test
  void bulkWorkSlowsTheLogLaneButDoesNotBlockIt() {
    Disk disk = world.add("m").start().disk();
    disk.moveBallast(200_000_000, note);
    disk.open("f", Disk.Lane.LOG).writeAndSync(0, new byte[10], 10, note);
    world.await(() -> outcomes.size() == 1, ofMillis(4));
    world.await(() -> outcomes.size() == 2, ofSeconds(2));
    assertEquals(1e9, (double) world.nanos(), 2e7);
  }
}
