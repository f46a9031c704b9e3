package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;

/**
 * Puts off applying on backups, for which no client waits, until the turn's log batch and messages
 * have left. The disk and the other nodes then work meanwhile.
 */
final class BackupApplies {
  private static final int SLICE = Integer.getInteger("slice", 128);
  private static final int BACKLOG = Integer.getInteger("backlog", 0);

  private final Environment env;
  private final ArrayDeque<Applier> waiting = new ArrayDeque<>(0);
  private final Runnable applySlice = this::applySlice;
  private final Runnable afterSending;
  private final Runnable nextTurn;
  private long waitingEntries;
  private boolean due;

  BackupApplies(Environment env) {
    this.env = env;
    afterSending = () -> env.lastInTurn(applySlice);
    nextTurn = () -> env.atEndOfTurn(afterSending);
  }

  /** Notes that so many more entries are committed. */
  void add(Applier applier, long entries) {
    if (applier.putOffEntries == 0) {
      waiting.add(applier);
    }
    applier.putOffEntries += entries;
    waitingEntries += entries;
    if (!due) {
      due = true;
      nextTurn.run();
    }
  }

  private void applySlice() {
    long leave = Math.max(0, Math.min(BACKLOG, waitingEntries - SLICE));
    while (waitingEntries > leave) {
      Applier applier = waiting.remove();
      waitingEntries -= applier.putOffEntries;
      applier.putOffEntries = 0;
      applier.run();
    }
    due = !waiting.isEmpty();
    if (due) {
      env.schedule(0, nextTurn);
    }
  }
}
