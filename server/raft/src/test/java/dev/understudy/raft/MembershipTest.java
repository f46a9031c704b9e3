package dev.understudy.raft;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  @Test
  void noClusterIsCreatedUnasked() {
    Group group = new Group(1, 3, Limits.DEFAULTS, 0);
    List<Address> all = group.world.machines().stream().map(Machine::address).toList();
    group.managers.forEach(m -> m.start(new RaftOptions(m.id, all.get(m.id), all, false)));
    assertFalse(group.commitsWithin(ofSeconds(10)));
    assertEquals(0, group.get(0).raft.cluster());

    group.get(2).machine.kill();
    group.get(2).start(new RaftOptions(2, all.get(2), all, true));
    group.commit();
  }

  @Test
  void initOnAWipedMajorityCreatesNoSecondCluster() {
    Group group = Group.running(1, 3);
    group.get(2).machine.powerLoss();
    for (int id = 0; id < 2; id++) {
      group.get(id).machine.wipe();
      group.get(id).start();
    }
    assertFalse(group.commitsWithin(ofSeconds(10)));
    group.get(2).start();
    group.world.runFor(ofSeconds(10));
    assertEquals(0, group.get(0).raft.cluster());
    assertNotEquals(0, group.get(2).raft.cluster());
  }

  @Test
  void initOnUnreadableDirectoriesCreatesNoSecondCluster() {
    Group group = Group.running(1, 3);
    group.world.machines().forEach(Machine::powerLoss);
    group.world.machines().forEach(machine -> machine.drive().flipBit(LogWriter.FILE, 20));
    for (int restart = 0; restart < 2; restart++) {
      group.managers.forEach(Group.Manager::start);
      assertFalse(group.commitsWithin(ofSeconds(10)));
      group.world.machines().forEach(Machine::powerLoss);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBlankManagerOfAnotherClusterIsNotTakenInAtASeatsAddress(boolean init) {
    Group group = Group.running(1, 3);
    Group.Manager recycled = group.followers().get(0);
    Seat seat = group.seat(recycled.id);
    List<Address> own = List.of(seat.address(), group.addMachine().machine.address());
    recycled.machine.wipe();
    recycled.start(new RaftOptions(recycled.id, seat.address(), own, init));
    group.world.runFor(ofSeconds(5));
    assertEquals(0, recycled.raft.cluster());
    assertEquals(seat, group.seat(recycled.id));
  }

  @Test
  void aSingleManagerGrowsToThreeAndLeaves() {
    Group group = Group.running(1, 1);
    for (int id = 1; id <= 3; id++) {
      Group.Manager added = group.addMachine();
      added.start();
      assertEquals("", group.awaitLeader().raft.add(id, added.machine.address()));
      group.awaitVoterOnNewDisk(new Seat(id, added.machine.address(), 0, false));
    }
    assertTrue(group.get(0).raft.remove(0).contains("ask its successor"));
    group.world.await(() -> !group.get(0).leads(), ofSeconds(1));
    assertEquals("", group.awaitLeader().raft.remove(0));
    group.commit();
    assertEquals(
        List.of(1, 2, 3), group.awaitLeader().raft.seats().stream().map(Seat::id).toList());
  }

  @Test
  void aVoterThatSleptThroughChangesRestartsWhileItsOldPeersAreGone() {
    Group group = Group.running(1, 3);
    Group.Manager leader = group.awaitLeader();
    Group.Manager sleeper = group.followers().get(0);
    Group.Manager replaced = group.followers().get(1);
    sleeper.machine.kill();
    Group.Manager added = group.addMachine();
    added.start();
    leader.raft.add(added.id, added.machine.address());
    group.awaitVoterOnNewDisk(new Seat(added.id, added.machine.address(), 0, false));
    assertEquals("", leader.raft.remove(replaced.id));
    group.commit();
    replaced.machine.powerLoss();
    leader.machine.powerLoss();
    sleeper.start();
    group.commit();
  }

  @Test
  void changesThatWouldDoHarmAreRefused() {
    Group group = Group.running(1, 3);
    Raft leader = group.awaitLeader().raft;
    Group.Manager dead = group.followers().get(0);
    Group.Manager alive = group.followers().get(1);
    dead.machine.powerLoss();
    group.world.runFor(ofSeconds(1));
    assertTrue(leader.remove(alive.id).contains("no majority"));
    assertTrue(leader.add(7, alive.machine.address()).contains("remove it first"));
    assertTrue(alive.raft.remove(dead.id).contains("does not lead"));
    assertEquals("", leader.remove(dead.id));
    assertTrue(leader.add(7, new Address("elsewhere", 1)).contains("under way"));
  }
}
