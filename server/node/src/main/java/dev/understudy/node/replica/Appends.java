package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;

/**
 * Logs, at the end of a turn, the writes that have run in it, some dozens of partitions at a time.
 */
final class Appends {
  private static final int TOGETHER = 32;

  private final Environment env;
  private final Warmer warmer;
  private final ArrayDeque<Primary> due = new ArrayDeque<>(0);
  private final Runnable logAll = this::logAll;

  Appends(Environment env, Warmer warmer) {
    this.env = env;
    this.warmer = warmer;
  }

  void add(Primary primary) {
    if (due.isEmpty()) {
      env.atEndOfTurn(logAll);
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
      warmer.warm(replicas, replicas.length);
      for (Primary primary : primaries) {
        primary.writes.logRan();
      }
    }
  }
}
