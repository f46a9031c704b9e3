package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Puts off applying on backups, for which no client waits. It runs in short slices after a turn's
 * log batch and messages have left, so that the disk and the other nodes work meanwhile.
 */
final class BackupApplies {
  private static final int SLICE_ENTRIES = 128;

  /** A few milliseconds of work, which a takeover may have to do first. More is applied at once. */
  private static final int MAX_WAITING_ENTRIES = 4000;

  private static final int WARMED_TOGETHER = 16;

  private final Environment env;
  private final Warmer warmer;
  private final ArrayDeque<Replica> waiting = new ArrayDeque<>(0);
  private final Runnable applySlice = this::applySlice;
  private final Runnable afterSending;
  private final Runnable nextTurn;
  private long waitingEntries;
  private boolean due;

  BackupApplies(Environment env, Warmer warmer) {
    this.warmer = warmer;
    this.env = env;
    afterSending = () -> env.lastInTurn(applySlice);
    nextTurn = () -> env.atEndOfTurn(afterSending);
  }

  /** Notes that so many more entries are committed. */
  void add(Replica replica, long entries) {
    if (replica.applier.putOffEntries == 0) {
      waiting.add(replica);
    }
    replica.applier.putOffEntries += entries;
    waitingEntries += entries;
    if (!due) {
      due = true;
      nextTurn.run();
    }
  }

  private void applySlice() {
    long leave = Math.max(0, Math.min(MAX_WAITING_ENTRIES, waitingEntries - SLICE_ENTRIES));
    while (waitingEntries > leave) {
      Replica[] some = new Replica[Math.min(WARMED_TOGETHER, waiting.size())];
      Arrays.setAll(some, unused -> waiting.remove());
      warmer.warm(some, some.length);
      for (Replica replica : some) {
        waitingEntries -= replica.applier.putOffEntries;
        replica.applier.putOffEntries = 0;
        replica.applier.run();
      }
    }
    due = !waiting.isEmpty();
    if (due) {
      env.schedule(0, nextTurn);
    }
  }
}
