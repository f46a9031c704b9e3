package dev.understudy.node.replica;

import dev.understudy.env.Slots;
import dev.understudy.protocol.Entry;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Logs, at the end of a turn, the writes that have run in it, some dozens of partitions at a time.
 */
final class Appends {
  private static final int TOGETHER = 32;

  /** The entries that wait for it, in a list for each partition. */
  final Slots<List<Entry>> ran = new Slots<>();

  private final Replicas node;
  private final ArrayDeque<Primary> due = new ArrayDeque<>(0);
  private final Runnable logAll = this::logAll;

  Appends(Replicas node) {
    this.node = node;
  }

  void add(Primary primary) {
    if (due.isEmpty()) {
      node.parts.env().atEndOfTurn(logAll);
    }
    due.add(primary);
  }

  private void logAll() {
    while (!due.isEmpty()) {
      Primary[] primaries = new Primary[Math.min(TOGETHER, due.size())];
      Replica[] replicas = new Replica[primaries.length];
      for (int i = 0; i < primaries.length; i++) {
        primaries[i] = due.remove();
        replicas[i] = primaries[i].replica;
      }
      node.warm(replicas, replicas.length);
      for (Primary primary : primaries) {
        primary.writes.logRan();
      }
      for (Primary primary : primaries) {
        primary.followers.forEach(Follower::fillFrame);
      }
    }
  }
}
