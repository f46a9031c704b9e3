package dev.understudy.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Three ways in which another Raft library lost a write or stalled for good. */
class KnownDefectsTest {
  @Test
  void twoOfFourVotersCommitNothingWhileAFifthIsBeingPromoted() {
    Group group = Group.running(1, 4);
    Group.Manager old = group.awaitLeader();
    List<Group.Manager> rest = group.followers();
    Group.Manager fifth = group.addMachine();
    fifth.start();
    old.raft.add(fifth.id, fifth.machine.address());
    group.world.await(() -> group.seat(4) != null && group.seat(4).disk() != 0, Group.PATIENCE);

    // The promotion reaches only the old leader and the fifth manager.
    group.world.cut(Group.machines(old, fifth), Group.machines(rest.toArray(Group.Manager[]::new)));
    group.world.await(() -> rest.stream().anyMatch(Group.Manager::leads), Group.PATIENCE);
    assertEquals(1, group.reached("learner promoted"));
    assertFalse(group.seat(4).voter());
    Group.Manager next = group.leader();
    List<Group.Manager> others = rest.stream().filter(m -> m.id != next.id).toList();
    group.world.cut(Group.machines(next, others.get(0)), Group.machines(others.get(1)));
    assertFalse(group.commitsWithin(ofSeconds(2)), "two of four voters are no majority");

    group.world.heal();
    group.world.cut(Group.machines(next, others.get(0)), Group.machines(old, fifth, others.get(1)));
    group.world.runFor(ofSeconds(5));
    group.world.heal();
    group.commit();
    group.awaitAllCaughtUp();
  }

  @Test
  void theLongerLogAndTheHigherTermElectALeaderBetweenThem() {
    Group group = Group.running(2, 3);
    Group.Manager longer = group.awaitLeader();
    Group.Manager higher = group.followers().get(0);
    Group.Manager doomed = group.followers().get(1);
    longer.machine.isolate();
    longer.propose(20);

    // Each time that one of the two stands, it is cut off before it can win.
    long firstTerm = longer.raft.term();
    while (higher.raft.term() < firstTerm + 3) {
      long term = Math.max(higher.raft.term(), doomed.raft.term());
      group.world.await(
          () -> Math.max(higher.raft.term(), doomed.raft.term()) > term, Group.PATIENCE);
      doomed.machine.kill();
      group.world.runFor(ofMillis(20));
      doomed.start();
    }
    doomed.machine.powerLoss();
    assertEquals(1, group.agreement.elections());
    assertEquals(firstTerm, longer.raft.term());

    // A restart, so that no heartbeat still under way brings back the higher term.
    longer.machine.kill();
    group.world.runFor(ofSeconds(2));
    longer.start();
    longer.machine.rejoin();
    group.commit();
    assertEquals(longer.id, group.awaitLeader().id);
  }

  @Test
  void aNewLeaderCommitsABacklogThatIsAlreadyAtItsLimit() {
    Group group = Group.running(3, 3, new Limits(1024, 4096, 4096), 0);
    Group.Manager leader = group.awaitLeader();
    List<Group.Manager> followers = group.followers();
    long before = group.agreement.committed();
    followers.forEach(follower -> follower.machine.kill());
    int accepted = 0;
    while (leader.propose(100) != Raft.REFUSED) {
      accepted++;
    }
    group.world.await(() -> !leader.leads(), ofSeconds(1));

    followers.get(0).start();
    group.awaitLeader();
    assertEquals(before + accepted, group.agreement.committed());
    group.commit();
  }
}
