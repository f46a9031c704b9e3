package dev.understudy.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a restarted manager counts, and what the group waits for when too few do. */
class EvidenceTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void killedManagersGoOnWithoutOneThatStaysDead(int size) {
    Group group = Group.running(1, size);
    for (int kill = 0; kill < 30; kill++) {
      group.world.machines().forEach(Machine::kill);
      group.managers.subList(1, size).forEach(Group.Manager::start);
      // The early kills fall before, in and after the first write of a run.
      group.world.runFor(ofMillis(kill).dividedBy(4));
    }
    assertTrue(group.commitsWithin(ofSeconds(1)));
  }

  @Test
  void afterABlackoutTheyWaitForTheLastHoweverLongAndThenAreSureAgain() {
    Group group = Group.running(1, 3);
    group.world.machines().forEach(Machine::powerLoss);
    group.get(0).start();
    group.get(1).start();
    assertFalse(group.commitsWithin(ofSeconds(30)));
    group.get(0).machine.kill();
    group.get(0).start();
    assertFalse(group.commitsWithin(ofSeconds(5)), "a proof does not make a doubted one sure");
    assertEquals(
        new ElectionWait(ElectionWait.Kind.EVIDENCE, List.of(2)), group.get(0).raft.waiting());
    group.get(2).machine.wipe();
    group.get(2).start();
    assertTrue(group.commitsWithin(ofSeconds(2)));
    group.world.runFor(ofSeconds(1));
    group.awaitLeader().machine.powerLoss();
    assertTrue(group.commitsWithin(ofSeconds(1)));
  }

  /** The candidates' own disks are quick, so they stop waiting before that vote is stored. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aVoteThatComesLateFromASlowDiskStillCounts(long seed) {
    Group group = Group.running(seed, 3);
    group.world.machines().forEach(Machine::powerLoss);
    group.managers.forEach(Group.Manager::start);
    group.get(0).machine.drive().slow(ofSeconds(2));
    assertTrue(group.commitsWithin(ofSeconds(15)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredManagerAndAStaleOneElectNobody(boolean reboot) {
    Split split = new Split(reboot);
    assertFalse(split.group.commitsWithin(ofSeconds(30)));
    assertEquals(1, split.group.agreement.elections());
    split.leader.machine.rejoin();
    split.group.commit();
    split.group.awaitAllCaughtUp();
  }

  @Test
  void aRestoredManagerDoesNotHelpADeposedLeaderToCommit() {
    Group group = Group.running(1, 3);
    Group.Manager deposed = group.awaitLeader();
    Group.Manager restored = group.followers().get(0);
    Group.Manager third = group.followers().get(1);
    Drive.Snapshot image = restored.machine.drive().snapshot();
    deposed.machine.isolate();
    deposed.machine.pause();
    group.world.await(() -> restored.leads() || third.leads(), Group.PATIENCE);
    group.commitMany(1, 20);
    third.machine.isolate();
    restored.machine.rollback(image);
    restored.start();
    deposed.machine.rejoin();
    deposed.machine.resume();
    long applied = deposed.tally.count;
    deposed.propose(20);
    group.world.runFor(ofSeconds(5));
    assertEquals(applied, deposed.tally.count);
    assertFalse(deposed.leads());
  }

  @Test
  void aWrittenOffManagerThatReturnsDropsWhatTheOthersWentOnWithout() {
    Split split = new Split(true);
    Group group = split.group;
    Seat seat = new Membership(split.leader.raft.seats()).seat(split.leader.id);
    split.leader.machine.pause();
    group.agreement.forgetAfter(split.stale.tally.count);
    group.writeOff(split.leader);
    group.world.await(() -> split.stale.leads() || split.restored.leads(), Group.PATIENCE);
    group.commitMany(3, 20);
    split.leader.machine.rejoin();
    split.leader.machine.resume();
    group.awaitVoterOnNewDisk(seat);
    group.awaitAllCaughtUp();
    assertEquals(split.stale.tally.digest, split.leader.tally.digest);
  }

  /** Its blank successor has answered for it in an election, in a term that it had led itself. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aReplacedManagerThatStillRunsIsShutOut(long seed) {
    Group group = Group.running(seed, 3);
    Group.Manager stale = group.awaitLeader();
    List<Group.Manager> others = group.followers();
    List<Drive.Snapshot> images = others.stream().map(m -> m.machine.drive().snapshot()).toList();
    stale.machine.isolate();
    group.world.await(() -> others.stream().anyMatch(Group.Manager::leads), Group.PATIENCE);
    Group.Manager replaced = group.awaitLeader();
    group.commitMany(20, 20);

    Group.Manager old = replaced.moveAside();
    group.world.runFor(ofSeconds(1));
    replaced.machine.wipe();
    int restored = 1 - others.indexOf(replaced);
    others.get(restored).machine.rollback(images.get(restored));
    group.agreement.forgetAfter(stale.tally.count);
    group.agreement.forgetTerms();
    others.forEach(Group.Manager::start);
    stale.machine.rejoin();
    group.commitMany(1, 20);
    group.world.runFor(ofSeconds(1));

    group.managers.stream().filter(Group.Manager::leads).forEach(m -> m.machine.kill());
    replaced.machine.kill();
    old.machine.rejoin();
    assertFalse(group.world.runUntil(old::leads, ofSeconds(10)));
  }

  /** The copy asks for everyone's votes just as the original asks for a majority's. */
  @Test
  void nobodyVotesForTwoProcessesOnCopiesOfOneDisk() {
    for (long seed = 1; seed <= 60; seed++) {
      Group group = Group.running(seed, 3);
      Group.Manager copy = group.followers().get(0);
      group.world.machines().forEach(Machine::kill);
      Group.Manager original = copy.moveAside();
      original.machine.rejoin();
      copy.machine.loseBootMemory();
      group.managers.forEach(Group.Manager::start);
      List.of(copy, original).forEach(each -> each.machine.degradeNetwork(0, ofMillis(20)));
      group.world.runFor(ofSeconds(3));
      assertTrue(group.agreement.elections() > 1);
    }
  }

  @Test
  void aManagerAndACopyOfItsDirectoryDoNotEachMakeAMajority() {
    for (long seed = 1; seed <= 5; seed++) {
      Group group = Group.running(seed, 3);
      Group.Manager leader = group.awaitLeader();
      Group.Manager twice = group.followers().get(0);
      Group.Manager third = group.followers().get(1);
      Group.Manager original = twice.moveAside();
      twice.machine.loseBootMemory();
      twice.start();
      group.world.runFor(ofSeconds(3));

      // The address has one machine here, so the two change places.
      Group.Manager copy = twice.moveAside();
      original.passTo(twice);
      twice.start();
      group.world.cut(List.of(leader.machine, twice.machine), List.of(third.machine, copy.machine));
      copy.machine.rejoin();
      group.world.runFor(ofSeconds(10));
      assertFalse(copy.leads() && leader.leads(), "both sides have a leader");
    }
  }

  /** The third votes in the election of everyone, and is cut off before it stores any entry. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoTheyAfterAnElectionOfEveryone(boolean thirdRebootsToo) {
    for (long seed = 1; seed <= 5; seed++) {
      Group group = Group.running(seed, 3);
      Group.Manager first = group.awaitLeader();
      Group.Manager copy = group.followers().get(0);
      Group.Manager third = group.followers().get(1);
      third.machine.kill();
      group.commit();
      first.machine.powerLoss();
      Group.Manager original = copy.moveAside();
      copy.machine.loseBootMemory();
      if (thirdRebootsToo) {
        third.machine.loseBootMemory();
      }
      group.managers.forEach(Group.Manager::start);
      group.world.await(
          () -> first.raft.leader() != null || copy.raft.leader() != null, Group.PATIENCE);

      third.machine.kill();
      Runnable heal = group.world.cut(Group.machines(first, copy), Group.machines(third, original));
      third.start();
      original.machine.rejoin();
      group.world.runFor(ofSeconds(10));

      assertFalse(first.leads() || copy.leads());
      assertEquals(!thirdRebootsToo, original.leads());
      assertEquals(
          new ElectionWait(ElectionWait.Kind.EVIDENCE, List.of(third.id)), first.raft.waiting());
      original.machine.kill();
      heal.run();
      group.commit();
    }
  }

  @Test
  void onlyWhatIsAwaitedCanBeWrittenOffAndOnlyIfThatHelps() {
    Group group = Group.running(1, 3);
    Raft leader = group.awaitLeader().raft;
    assertTrue(leader.objectionToWritingOff(group.followers().get(0).id).contains("is working"));
    group.world.machines().forEach(Machine::powerLoss);
    group.get(0).start();
    group.world.runFor(ofSeconds(3));
    assertTrue(group.get(0).raft.objectionToWritingOff(1).contains("no majority"));
    group.get(1).start();
    group.world.runFor(ofSeconds(3));
    assertTrue(group.get(0).raft.objectionToWritingOff(1).contains("answers"));
    assertTrue(group.get(0).raft.objectionToWritingOff(7).contains("no manager:7"));
    assertEquals("", group.get(0).raft.objectionToWritingOff(2));
  }

  /** The leader commits with one follower, which is then restored beside the other. */
  private static final class Split {
    final Group group = Group.running(1, 3);
    final Group.Manager leader = group.awaitLeader();
    final Group.Manager restored = group.followers().get(0);
    final Group.Manager stale = group.followers().get(1);

    Split(boolean reboot) {
      stale.machine.isolate();
      Drive.Snapshot image = restored.machine.drive().snapshot();
      group.commit();
      leader.machine.isolate();
      if (reboot) {
        restored.machine.rollback(image);
      } else {
        restored.machine.restore(image);
      }
      restored.start();
      stale.machine.rejoin();
    }
  }
}
