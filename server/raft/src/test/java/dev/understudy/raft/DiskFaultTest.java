package dev.understudy.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest {
  private static final Limits EARLY_SNAPSHOTS = new Limits(1024, 4096, 1 << 20);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderWhoseDiskHangsOrFillsKeepsCommittingAndGivesWay(boolean hang) {
    Group group = Group.running(1, 3);
    Group.Manager leader = group.awaitLeader();
    leader.machine.drive().stall(hang);
    leader.machine.drive().fill(!hang);
    assertTrue(group.commitsWithin(ofMillis(20)));
    group.world.await(() -> group.leader() != null && !leader.leads(), ofMillis(1200));

    leader.machine.drive().heal();
    group.awaitLeader().machine.powerLoss();
    group.commit();
  }

  @Test
  void whatAFailedSyncCoveredIsWrittenAgainBeforeItCounts() {
    for (int seed = 0; seed < 20; seed++) {
      Group group = Group.running(seed, 3);
      Group.Manager leader = group.awaitLeader();
      Group.Manager failing = group.followers().get(0);
      Group.Manager absent = group.followers().get(1);
      absent.machine.powerLoss();
      failing.machine.drive().failSyncs(2);
      group.commitMany(3, 5000);
      assertEquals(2, group.reached("log write failed"));

      leader.machine.powerLoss();
      failing.machine.powerLoss();
      failing.start();
      absent.start();
      group.writeOff(leader);
      group.commit();
    }
  }

  @Test
  void everythingCommittedSurvivesAPowerLossOfAll() {
    Group group = Group.running(1, 3, EARLY_SNAPSHOTS, 5000);
    group.commitMany(200, 100);
    group.awaitLeader().propose(50_000);
    group.world.runFor(ofMillis(1));
    group.world.machines().forEach(Machine::powerLoss);
    group.managers.forEach(Group.Manager::start);
    assertTrue(group.commitsWithin(ofSeconds(1)));
    group.awaitAllCaughtUp();
    assertEquals(0, group.reached("damaged directory") + group.reached("rolled-back disk found"));
  }

  @Test
  void aWipedVoterCannotHelpAStaleOneToWin() {
    Group group = Group.running(1, 3);
    Group.Manager leader = group.awaitLeader();
    Group.Manager stale = group.followers().get(0);
    Group.Manager wiped = group.followers().get(1);
    Seat seat = group.seat(wiped.id);
    stale.machine.isolate();
    group.commit();
    leader.machine.powerLoss();
    wiped.machine.wipe();
    wiped.start();
    stale.machine.rejoin();
    assertFalse(group.commitsWithin(ofSeconds(10)));

    leader.start();
    group.awaitVoterOnNewDisk(seat);
    group.awaitAllCaughtUp();
  }

  @Test
  void aRolledBackVoterIsExposedByAWitnessThatLacksTheEntries() {
    Group group = Group.running(1, 3);
    Group.Manager leader = group.awaitLeader();
    Group.Manager witness = group.followers().get(0);
    Group.Manager rolledBack = group.followers().get(1);
    Seat seat = group.seat(rolledBack.id);
    Drive.Snapshot backup = rolledBack.machine.drive().snapshot();
    group.world.cut(Group.machines(leader), Group.machines(witness));
    group.commit();
    group.world.runFor(ofMillis(200));
    group.world.machines().forEach(Machine::powerLoss);
    group.world.heal();
    rolledBack.machine.rollback(backup);
    rolledBack.start();
    witness.start();
    assertFalse(group.commitsWithin(ofSeconds(10)));
    assertEquals(1, group.reached("rolled-back disk found"));

    leader.start();
    group.awaitVoterOnNewDisk(seat);
    group.awaitAllCaughtUp();
  }

  @ParameterizedTest
  @ValueSource(strings = {LogWriter.FILE, RaftSnapshots.FILE})
  void aFlippedBitOrAMissingFileMakesALearnerThatIsPromotedAgain(String file) {
    Group group = Group.running(1, 3, EARLY_SNAPSHOTS, 5000);
    Group.Manager victim = group.followers().get(0);
    for (int sixteenth = 0; sixteenth <= 16; sixteenth++) {
      group.commitMany(40, 100);
      group.world.runFor(ofMillis(300));
      group.commit();
      group.world.runFor(ofMillis(300));
      Seat seat = group.seat(victim.id);
      victim.machine.powerLoss();
      Drive drive = victim.machine.drive();
      if (sixteenth == 16) {
        drive.delete(file);
      } else {
        // The end of the log holds only other managers' marks, which may be lost without harm.
        drive.flipBit(file, drive.list().get(file) / 2 * sixteenth / 16);
      }
      victim.start();
      group.awaitVoterOnNewDisk(seat);
      group.awaitAllCaughtUp();
    }
  }

  @Test
  void aLeaderReplacesItsDamagedSnapshotInsteadOfSendingIt() {
    Group group = Group.running(1, 3, EARLY_SNAPSHOTS, 5000);
    for (int round = 0; round < 3; round++) {
      group.commitMany(40, 100);
      group.world.runFor(ofMillis(300));
    }
    Group.Manager wiped = group.followers().get(0);
    Seat seat = group.seat(wiped.id);
    group.awaitLeader().machine.drive().flipBit(RaftSnapshots.FILE, 3000);
    wiped.machine.wipe();
    wiped.start();
    group.awaitVoterOnNewDisk(seat);
    group.awaitAllCaughtUp();
    assertEquals(1, group.reached("snapshot unreadable when sent"));
  }

  @Test
  void aSnapshotDamagedAsItArrivesIsFetchedAgain() {
    Group group = Group.running(1, 3, EARLY_SNAPSHOTS, 5000);
    for (int round = 0; round < 3; round++) {
      group.commitMany(40, 100);
      group.world.runFor(ofMillis(300));
    }
    Group.Manager wiped = group.followers().get(0);
    Seat seat = group.seat(wiped.id);
    wiped.machine.wipe();
    wiped.start();
    Drive drive = wiped.machine.drive();
    group.world.await(() -> drive.list().containsKey(RaftSnapshots.FILE), Group.PATIENCE);
    drive.flipBit(RaftSnapshots.FILE, 3000);
    group.awaitVoterOnNewDisk(seat);
    group.awaitAllCaughtUp();
    assertEquals(2, group.reached("snapshot installed"));
  }

  @Test
  void aDirectoryOfAnotherOwnerIsRefusedUntouched() {
    Group group = Group.running(1, 3);
    Machine machine = group.get(1).machine;
    machine.kill();
    byte[] before = machine.drive().read(LogWriter.FILE);
    group.get(1).start(new RaftOptions(2, machine.address(), List.of(), false));
    group.world.runFor(ofSeconds(1));
    assertTrue(machine.haltReason().contains("belongs to manager 1"), machine.haltReason());
    assertArrayEquals(before, machine.drive().read(LogWriter.FILE));

    machine.drive().write("identity", new byte[1]);
    group.get(1).start();
    group.world.runFor(ofSeconds(1));
    assertTrue(machine.haltReason().contains("a node's data directory"), machine.haltReason());
  }

  @Test
  void aSnapshotThatCannotBeReadIsNotTakenForDamaged() {
    Group group = Group.running(1, 3, EARLY_SNAPSHOTS, 5000);
    group.commitMany(200, 100);
    group.world.runFor(ofSeconds(1));
    Group.Manager unlucky = group.followers().get(0);
    unlucky.machine.drive().failReads(RaftSnapshots.FILE::equals);
    unlucky.machine.kill();
    unlucky.start();
    group.world.runFor(ofSeconds(1));

    assertEquals(0, group.reached("damaged directory"));
    assertTrue(String.valueOf(unlucky.machine.haltReason()).contains("cannot read"));
    unlucky.machine.drive().heal();
    unlucky.start();
    group.awaitAllCaughtUp();
  }
}
