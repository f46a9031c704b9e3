package dev.understudy.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aSilentLeaderIsReplacedWithin600Milliseconds(int size) {
    for (int seed = 0; seed < 50; seed++) {
      Group group = Group.running(seed, size);
      group.world.runFor(ofMillis(seed));
      group.awaitLeader().machine.powerLoss();
      assertTrue(group.commitsWithin(ofMillis(600)), "seed " + seed);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderWhoseKernelIsSilentTooIsReplacedSoonerThanOneMayPause(int size) {
    for (int seed = 0; seed < 50; seed++) {
      Group group = Group.running(seed, size);
      group.world.runFor(ofMillis(1000 + seed));
      Machine leader = group.awaitLeader().machine;
      leader.pause();
      group.world.runFor(ofMillis(280));
      leader.resume();
      group.world.runFor(ofSeconds(1));
      assertEquals(1, group.agreement.elections(), "seed " + seed);
      leader.powerLoss();
      assertTrue(group.commitsWithin(ofMillis(250)), "seed " + seed);
    }
  }

  @Test
  void aLeaderWithMuchWorkMayPauseLongerButIsReplacedAsSoonIfItsMachineIsGone() {
    Group group = Group.running(1, 3);
    group.managers.forEach(manager -> manager.tally.busyNanos = ofMillis(400).toNanos());
    group.world.runFor(ofSeconds(1));
    Machine leader = group.awaitLeader().machine;
    leader.pause();
    group.world.runFor(ofMillis(650));
    leader.resume();
    group.world.runFor(ofSeconds(1));
    assertEquals(1, group.agreement.elections());
    leader.powerLoss();
    assertTrue(group.commitsWithin(ofMillis(250)));
  }

  @Test
  void aKilledLeaderIsReplacedWithoutWaitingOutItsSilence() {
    Group group = Group.running(1, 5);
    group.world.runFor(ofSeconds(1));
    group.awaitLeader().machine.kill();
    assertTrue(group.commitsWithin(ofMillis(100)));
  }

  @Test
  void aFollowerThatLosesTouchDeposesNobody() {
    Group group = Group.running(1, 3);
    Group.Manager leader = group.awaitLeader();
    long term = leader.raft.term();
    group.world.cut(Group.machines(leader), Group.machines(group.followers().get(0)));
    group.world.runFor(ofSeconds(5));
    group.world.heal();
    group.commit();
    group.awaitAllCaughtUp();
    assertEquals(term, group.awaitLeader().raft.term());
  }

  @Test
  void aLeaderThatHearsNobodyStepsDown() {
    Group group = Group.running(1, 3);
    Group.Manager leader = group.awaitLeader();
    group.world.cutOneWay(group.world.machines(), Group.machines(leader));
    group.world.await(() -> !leader.leads(), ofSeconds(1));
    assertTrue(group.commitsWithin(ofSeconds(1)));
  }

  @Test
  void aLeaderThatNobodyCouldReplaceSitsOutASilence() {
    Group group = Group.running(1, 3);
    Group.Manager leader = group.awaitLeader();
    group.followers().get(0).machine.kill();
    group.world.runFor(ofSeconds(3));
    group.world.cut(group.world.machines(), Group.machines(leader));
    group.world.runFor(ofSeconds(2));
    group.world.heal();
    assertTrue(group.commitsWithin(ofSeconds(3)));
    assertEquals(1, group.agreement.elections());

    group.world.cut(group.world.machines(), Group.machines(leader));
    group.world.await(() -> !leader.leads(), ofSeconds(5));
  }

  @Test
  void aPauseOfEveryManagerCausesNoElection() {
    Group group = Group.running(1, 5);
    group.world.machines().forEach(Machine::pause);
    group.world.runFor(ofSeconds(3));
    group.followers().forEach(follower -> follower.machine.resume());
    group.world.runFor(ofMillis(200));
    group.awaitLeader().machine.resume();
    group.world.runFor(ofSeconds(2));
    assertEquals(1, group.agreement.elections());
  }

  @Test
  void slowDisksAndLinksStillElectALeader() {
    Group group = Group.running(1, 5);
    for (Machine machine : group.world.machines()) {
      machine.drive().slow(ofMillis(600));
      machine.degradeNetwork(0, ofMillis(50));
    }
    group.awaitLeader().machine.powerLoss();
    assertTrue(group.commitsWithin(ofSeconds(6)));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void disksThatAllTurnSlowAsTheLeaderDiesElectAnotherInAFewSyncs(int size) {
    for (int seed = 0; seed < 30; seed++) {
      Group group = Group.running(seed, size);
      group.world.runFor(ofMillis(1000 + seed));
      group.world.machines().forEach(machine -> machine.drive().slow(ofMillis(800)));
      group.awaitLeader().machine.powerLoss();
      assertTrue(group.commitsWithin(ofSeconds(5)), "seed " + seed);
    }
  }

  @Test
  void aLeaderWithAStoppedDiskGivesWayToTheOneFollowerThatItReaches() {
    Group group = Group.running(1, 3);
    Group.Manager leader = group.awaitLeader();
    group.world.cut(Group.machines(leader), Group.machines(group.followers().get(0)));
    leader.machine.drive().stall(true);
    assertTrue(group.commitsWithin(ofSeconds(3)));
  }

  @Test
  void heavyLossOnEveryLinkSeldomChangesTheLeader() {
    Group group = Group.running(1, 3);
    group.world.machines().forEach(machine -> machine.degradeNetwork(0.1, Duration.ZERO));
    group.world.runFor(Duration.ofMinutes(2));
    assertTrue(group.agreement.elections() < 8, group.agreement.elections() + " elections");
  }

  @Test
  void entriesOfAnEarlierTermCommitOnlyWithOneOfTheNewTerm() {
    Group group = Group.running(1, 3, new Limits(1024, 1 << 20, 1 << 20), 0);
    Group.Manager leader = group.awaitLeader();
    List<Group.Manager> followers = group.followers();
    long before = group.agreement.committed();
    followers.forEach(follower -> follower.machine.kill());
    for (int i = 0; i < 100; i++) {
      leader.propose(1000);
    }
    group.world.await(() -> !leader.leads(), ofSeconds(1));

    // The backlog fills many windows, so a majority holds most of it before the new term's entry.
    followers.get(0).start();
    group.world.await(() -> group.agreement.committed() > before, Group.PATIENCE);
    assertEquals(before + 100, group.agreement.committed());
  }

  @Test
  void leadershipGoesToTheVoterNamed() {
    Group group = Group.running(1, 5);
    Group.Manager successor = group.followers().get(2);
    Group.Manager leader = group.awaitLeader();
    leader.propose(500_000);
    assertTrue(leader.raft.transferLeadership(successor.id));
    assertEquals(Raft.REFUSED, leader.propose(20));
    group.world.await(successor::leads, ofMillis(100));
    assertEquals(500_000, successor.tally.lastCommandBytes);
    assertEquals(successor.id, leader.raft.leader().id());
  }

  @Test
  void aHandoverToADeadVoterIsGivenUp() {
    Group group = Group.running(1, 3);
    Group.Manager dead = group.followers().get(0);
    dead.machine.powerLoss();
    assertTrue(group.awaitLeader().raft.transferLeadership(dead.id));
    assertTrue(group.commitsWithin(ofSeconds(1)));
    assertFalse(group.awaitLeader().raft.transferLeadership(dead.id));
  }
}
