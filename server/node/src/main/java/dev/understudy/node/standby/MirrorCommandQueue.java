package dev.understudy.node.standby;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Commands that all of a node's mirrors may need at one moment, and that bring no write. All at
 * once, tens of thousands would stop the loop until its peers gave it up.
 */
final class MirrorCommandQueue {
  private static final int AT_ONCE = 128;

  private final Environment env;
  private final ArrayDeque<Chore> waiting = new ArrayDeque<>();
  private final Set<Mirror> busy = new HashSet<>();

  private record Chore(Mirror mirror, BooleanSupplier task) {}

  MirrorCommandQueue(Environment env) {
    this.env = env;
  }

  /** The task says whether it has begun a command, whose end then ends the chore. */
  void add(Mirror mirror, BooleanSupplier task) {
    waiting.add(new Chore(mirror, task));
    startMore();
  }

  void onEnded(Mirror mirror) {
    if (busy.remove(mirror) && !waiting.isEmpty()) {
      env.atEndOfTurn(this::startMore);
    }
  }

  private void startMore() {
    while (busy.size() < AT_ONCE && !waiting.isEmpty()) {
      Chore next = waiting.remove();
      if (!next.mirror.isStopped() && next.task.getAsBoolean()) {
        busy.add(next.mirror);
      }
    }
  }
}
