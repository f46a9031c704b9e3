package dev.understudy.state.heap;

import dev.understudy.state.engine.Host;
import dev.understudy.state.work.Turns;
import java.util.ArrayDeque;

/**
 * Holds back a partition's change of version, and all work behind it, until its turn. All of a
 * loop's partitions come to one at the same moment, and each takes several times its state's room.
 */
final class SwitchGate {
  private final Host host;
  private final Turns turns;

  /** Those that have yet to begin, oldest first. */
  private final ArrayDeque<Turn> awaited = new ArrayDeque<>(0);

  final class Turn {
    private final ArrayDeque<Runnable> work = new ArrayDeque<>();
    private boolean hasEnded;

    private void begin() {
      // A load that never returns must not hold up every other partition.
      host.env().schedule(host.settings().calls().timeNanos(), this::end);
      awaited.remove();
      while (!work.isEmpty()) {
        work.remove().run();
      }
    }

    void end() {
      if (!hasEnded) {
        hasEnded = true;
        turns.release();
      }
    }
  }

  SwitchGate(Host host, Turns turns) {
    this.host = host;
    this.turns = turns;
  }

  /** What passes from now on waits for that turn. */
  Turn awaitTurn() {
    Turn turn = new Turn();
    awaited.add(turn);
    turns.take(turn::begin);
    return turn;
  }

  void pass(Runnable work) {
    if (awaited.isEmpty()) {
      work.run();
    } else {
      awaited.getLast().work.add(work);
    }
  }
}
