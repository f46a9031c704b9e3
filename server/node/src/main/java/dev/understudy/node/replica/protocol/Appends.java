package dev.understudy.node.replica.protocol;

import java.util.ArrayDeque;

/**
 * Commits, at the end of a turn, the writes that all have acknowledged in it, and logs those that
 * have run in it. It takes some dozens of partitions at a time.
 */
public final class Appends {
  private static final int TOGETHER = 32;

  private final ReplicaHost node;
  private final ArrayDeque<Primary> toCommit = new ArrayDeque<>(0);
  private final ArrayDeque<Primary> toLog = new ArrayDeque<>(0);
  private final Runnable endTurn = this::endTurn;
  private boolean isDue;

  Appends(ReplicaHost node) {
    this.node = node;
  }

  public void add(Primary primary) {
    toLog.add(primary);
    becomeDue();
  }

  void addCommit(Primary primary) {
    toCommit.add(primary);
    becomeDue();
  }

  private void becomeDue() {
    if (!isDue) {
      isDue = true;
      node.parts.env().atEndOfTurn(endTurn);
    }
  }

  /** Commits come first, so that the new entries' frames tell of them. */
  private void endTurn() {
    isDue = false;
    while (!toCommit.isEmpty()) {
      Primary[] primaries = takeSome(toCommit);
      node.readAhead.warmForCommit(replicasOf(primaries), primaries.length);
      for (Primary primary : primaries) {
        primary.onCommitDue();
      }
    }
    while (!toLog.isEmpty()) {
      Primary[] primaries = takeSome(toLog);
      node.readAhead.warmForAppending(replicasOf(primaries), primaries.length);
      for (Primary primary : primaries) {
        primary.partitions.logRan();
      }
      for (Primary primary : primaries) {
        primary.followers.forEach(Follower::fillFrame);
      }
    }
  }

  private static Primary[] takeSome(ArrayDeque<Primary> due) {
    Primary[] primaries = new Primary[Math.min(TOGETHER, due.size())];
    for (int i = 0; i < primaries.length; i++) {
      primaries[i] = due.remove();
    }
    return primaries;
  }

  private static Replica[] replicasOf(Primary[] primaries) {
    Replica[] replicas = new Replica[primaries.length];
    for (int i = 0; i < primaries.length; i++) {
      replicas[i] = primaries[i].replica;
    }
    return replicas;
  }
}
