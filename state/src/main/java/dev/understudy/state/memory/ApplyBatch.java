package dev.understudy.state.memory;

import dev.understudy.protocol.Entry;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.engine.Host;
import org.jspecify.annotations.Nullable;

/** Applies a heap service's entries in order, a few dozen at a time, and within the turn. */
final class ApplyBatch {
  private static final int FULL = 64;

  private final Host host;
  private final Runnable endTurn = this::endTurn;
  private @Nullable Jobs jobs;
  private boolean endDue;

  private record Job(MemoryState state, Entry entry, @Nullable Answer answer) {}

  /** Made anew for each batch: storing a reference in an old object costs a memory fence in G1. */
  private static final class Jobs {
    final Job[] all = new Job[FULL];
    int count;
    int applied;
  }

  ApplyBatch(Host host) {
    this.host = host;
  }

  void add(MemoryState state, Entry entry, @Nullable Answer answer) {
    if (jobs != null && jobs.count == FULL) {
      finish();
    }
    if (jobs == null) {
      jobs = new Jobs();
    }
    jobs.all[jobs.count++] = new Job(state, entry, answer);
    if (!endDue) {
      endDue = true;
      host.env().atEndOfTurn(endTurn);
    }
  }

  /** Applies all that waits. It must come before any other use of a partition's contents. */
  void finish() {
    // An answer may add work, or call this again.
    for (Jobs batch = jobs; batch != null; batch = jobs) {
      while (batch.applied < batch.count) {
        Job job = batch.all[batch.applied++];
        job.state.applyNow(job.entry, job.answer);
      }
      if (jobs == batch) {
        jobs = null;
      }
    }
  }

  private void endTurn() {
    endDue = false;
    finish();
  }
}
