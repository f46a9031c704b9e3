package dev.understudy.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Monitor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a supervisor may go on to the next manager. Each is always told to create a cluster. */
class ReadinessTest {
  @Test
  void aNewGroupComesUpThoughEachStartsOnlyOnceTheLastAwaitsIt() {
    Group group = new Group(1, 5, Limits.DEFAULTS, 0);
    for (Group.Manager manager : group.managers) {
      manager.start();
      group.world.await(
          () -> manager.raft.awaitsFounders() || manager.raft.isReady(), Group.PATIENCE);
    }

    assertTrue(group.commitsWithin(ofSeconds(1)));
  }

  @Test
  void managersThatHaveLongAwaitedTheFounderDoNotWarnOfIt() {
    for (long seed = 1; seed <= 10; seed++) {
      Group group = new Group(seed, 3, Limits.DEFAULTS, 0);
      List<String> lines = new ArrayList<>();
      group.world.monitor(Monitor.printing(lines::add));
      group.get(1).start();
      group.get(2).start();
      group.world.runFor(ofMillis(3000 + 70 * seed));
      group.get(0).start();
      group.commit();

      assertEquals(List.of(), lines.stream().filter(line -> line.contains("ignoring")).toList());
    }
  }

  @Test
  void replacingEveryDiskInTurnKeepsTheLog() {
    Group group = Group.running(1, 3);
    group.commitMany(20, 20);
    for (Group.Manager manager : group.managers) {
      manager.machine.wipe();
      manager.start();
      group.world.await(manager.raft::isReady, Group.PATIENCE);
    }

    group.commit();
    assertEquals(group.agreement.committed(), group.awaitLeader().tally.count);
  }

  @Test
  void anEmptiedManagerThatHearsNobodyIsNotReady() {
    Group group = Group.running(1, 3);
    Group.Manager emptied = group.get(0);
    emptied.machine.wipe();
    emptied.machine.isolate();
    emptied.start();

    assertFalse(
        group.world.runUntil(
            () -> emptied.raft.awaitsFounders() || emptied.raft.isReady(), ofSeconds(30)));
  }

  @Test
  void anEmptiedManagerWhosePeersAreDownIsNotReady() {
    Group group = Group.running(1, 3);
    group.managers.forEach(manager -> manager.machine.kill());
    Group.Manager emptied = group.get(0);
    emptied.machine.wipe();
    emptied.start();

    assertFalse(group.world.runUntil(emptied.raft::isReady, ofSeconds(30)));
  }

  @Test
  void aManagerThatLosesItsMajorityIsNotReady() {
    Group group = Group.running(1, 3);
    Group.Manager left = group.awaitLeader();
    group.followers().forEach(follower -> follower.machine.kill());
    group.world.runFor(ofSeconds(15));

    assertFalse(left.raft.isReady());
  }
}
