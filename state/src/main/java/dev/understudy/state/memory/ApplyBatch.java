package dev.understudy.state.memory;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.engine.Host;
import dev.understudy.state.rows.GroupTable;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Applies the entries of all partitions in order, a few dozen at a time, and within the turn.
 *
 * <p>A write is mostly a chain of cache misses, each of which waits for the last. So each link is
 * first read for the whole batch in one short loop, where the misses overlap. That changes nothing,
 * and only wastes time if a service does not name its groups after its keys.
 */
final class ApplyBatch {
  private static final int FULL = 48;
  private static final int WORTH_WARMING = 4;

  private final Host host;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>(0);
  private final Runnable endTurn = this::endTurn;
  private boolean endDue;

  /** The sum of what was read ahead. Unless it is kept, the compiler drops the reads. */
  @SuppressWarnings("UnusedVariable")
  private int warmth;

  private record Job(MemoryState state, Contents contents, Entry entry, @Nullable Answer answer) {}

  ApplyBatch(Host host) {
    this.host = host;
  }

  void add(MemoryState state, Contents contents, Entry entry, @Nullable Answer answer) {
    jobs.add(new Job(state, contents, entry, answer));
    if (jobs.size() >= FULL) {
      finish();
    } else if (!endDue) {
      endDue = true;
      host.env().atEndOfTurn(endTurn);
    }
  }

  /** Applies all that waits. It must come before any other use of a partition's contents. */
  void finish() {
    if (jobs.size() >= WORTH_WARMING && host.service().usesStore()) {
      warm(jobs.toArray(new Job[0]));
    }
    for (Job job = jobs.poll(); job != null; job = jobs.poll()) {
      job.state.applyNow(job.entry, job.answer);
    }
  }

  private void endTurn() {
    endDue = false;
    finish();
  }

  private void warm(Job[] batch) {
    int count = batch.length;
    Write[] writes = new Write[count];
    GroupTable[] tables = new GroupTable[count];
    int sum = 0;
    for (int i = 0; i < count; i++) {
      Write write = batch[i].entry.write();
      if (write == null) {
        return;
      }
      writes[i] = write;
      tables[i] = batch[i].contents.get();
    }
    for (int i = 0; i < count; i++) {
      sum += (int) tables[i].memoryBytes();
    }
    for (int i = 0; i < count; i++) {
      sum += batch[i].contents.machine.warm(writes[i].client());
    }
    byte[][] names = new byte[count][];
    for (int i = 0; i < count; i++) {
      names[i] =
          host.service().likelyGroup(writes[i].bytes(), writes[i].offset(), writes[i].length());
    }
    warmth += sum + GroupTable.warm(tables, names);
  }
}
