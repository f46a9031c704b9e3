package dev.understudy.raft;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class LargeDataTest {
  @Test
  void commandsLongerThanAFrameCauseNoElection() {
    Group group = Group.running(1, 5);
    group.commitMany(2, 12 << 20);
    group.awaitAllCaughtUp();
    group.managers.forEach(manager -> assertEquals(12 << 20, manager.tally.lastCommandBytes));
    assertEquals(1, group.agreement.elections());
  }

  @Test
  void aCommandCutShortByAFailoverIsNeverApplied() {
    Group group = Group.running(1, 3);
    long before = group.agreement.committed();
    group.awaitLeader().propose(8 << 20);
    group.world.runFor(ofMillis(40));
    group.awaitLeader().machine.powerLoss();
    group.commitMany(1, 20);
    group.awaitAllCaughtUp();
    assertEquals(before + 1, group.agreement.committed());
    assertEquals(20, group.awaitLeader().tally.lastCommandBytes);
  }

  @Test
  void aLargeSnapshotIsTakenAndSentWhileCommandsCommitPromptly() {
    Group group = Group.running(1, 3, Limits.DEFAULTS, 200 << 20);
    Group.Manager behind = group.followers().get(0);
    behind.machine.powerLoss();
    group.commitMany(5, 1 << 20);
    commitPromptlyFor(group, 3);
    // Entries stay in memory for one snapshot more, but not across a restart.
    for (Group.Manager manager : group.managers) {
      manager.machine.kill();
      manager.start();
    }
    group.commit();
    int elections = group.agreement.elections();
    commitPromptlyFor(group, 1);
    behind.machine.isolate();
    commitPromptlyFor(group, 2);
    behind.machine.rejoin();
    commitPromptlyFor(group, 6);
    assertEquals(1, behind.tally.restores);
    group.awaitAllCaughtUp();
    assertEquals(elections, group.agreement.elections());
  }

  private static void commitPromptlyFor(Group group, int seconds) {
    for (int i = 0; i < 20 * seconds; i++) {
      assertTrue(group.commitsWithin(ofMillis(100)));
      group.world.runFor(ofMillis(50));
    }
  }
}
