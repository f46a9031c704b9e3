package dev.understudy.state.memory;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Machine;
import dev.understudy.state.rows.GroupTable;
import org.jspecify.annotations.Nullable;

/**
 * Applies the entries of all partitions in order, a few dozen at a time, and within the turn.
 *
 * <p>A write is mostly a chain of cache misses, each of which waits for the last. So each link is
 * first read for the whole batch in one short loop, where the misses overlap. That changes nothing,
 * and only wastes time if a service does not name its groups after its keys.
 */
final class ApplyBatch {
  private static final int FULL = 64;
  private static final int WORTH_WARMING = 4;

  private final Host host;
  private final Runnable endTurn = this::endTurn;
  private @Nullable Jobs jobs;
  private boolean endDue;

  /** The sum of what was read ahead. Unless it is kept, the compiler drops the reads. */
  @SuppressWarnings("UnusedVariable")
  private int warmth;

  private record Job(MemoryState state, Contents contents, Entry entry, @Nullable Answer answer) {}

  /** Made anew for each batch: storing a reference in an old object costs a memory fence in G1. */
  private static final class Jobs {
    final Job[] all = new Job[FULL];
    int count;
    int applied;
  }

  ApplyBatch(Host host) {
    this.host = host;
  }

  void add(MemoryState state, Contents contents, Entry entry, @Nullable Answer answer) {
    if (jobs != null && jobs.count == FULL) {
      finish();
    }
    if (jobs == null) {
      jobs = new Jobs();
    }
    jobs.all[jobs.count++] = new Job(state, contents, entry, answer);
    if (!endDue) {
      endDue = true;
      host.env().atEndOfTurn(endTurn);
    }
  }

  /** Applies all that waits. It must come before any other use of a partition's contents. */
  void finish() {
    // An answer may add work, or call this again.
    for (Jobs batch = jobs; batch != null; batch = jobs) {
      if (batch.applied == 0 && batch.count >= WORTH_WARMING && host.service().usesStore()) {
        warm(batch);
      }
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

  private void warm(Jobs batch) {
    Write[] writes = new Write[batch.count];
    Machine[] machines = new Machine[batch.count];
    GroupTable[] tables = new GroupTable[batch.count];
    int count = 0;
    for (int i = 0; i < batch.count; i++) {
      Job job = batch.all[i];
      Write write = job.entry.write();
      if (write != null) {
        writes[count] = write;
        machines[count] = job.contents.machine;
        tables[count++] = job.contents.get();
      }
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += machines[i].warm(writes[i].client());
    }
    for (int i = 0; i < count; i++) {
      sum += machines[i].warmResults(writes[i].client());
    }
    byte[][] names = new byte[count][];
    for (int i = 0; i < count; i++) {
      Write write = writes[i];
      names[i] = host.service().likelyGroup(write.bytes(), write.offset(), write.length());
    }
    warmth += sum + GroupTable.warm(tables, names, count);
  }
}
