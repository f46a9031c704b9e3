package dev.understudy.state.memory;

import dev.understudy.protocol.Write;
import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.machine.Machine;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.work.WorkQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads what the next few dozen jobs will use into the processor's cache, on the worker.
 *
 * <p>A write is mostly a chain of cache misses, each of which waits for the last. So each link is
 * first read for all of them in one short loop, where the misses overlap. That changes nothing, and
 * only wastes time if a service does not name its groups after its keys.
 */
final class Prefetch {
  private static final int JOBS = 64;
  private static final int WORTHWHILE_JOBS = 4;

  /** The sum of what was read ahead. Unless it is kept, the compiler drops the reads. */
  @SuppressWarnings("UnusedVariable")
  private int warmth;

  void before(List<WorkQueue.Task> tasks, int next) {
    if (next % JOBS == 0 && tasks.size() - next >= WORTHWHILE_JOBS) {
      warm(tasks.subList(next, Math.min(tasks.size(), next + JOBS)));
    }
  }

  /** The loop has just written them on another core. In an entry, the changes follow. */
  private static int warmBytes(@Nullable Write write) {
    if (write == null) {
      return 0;
    }
    byte[] bytes = write.bytes();
    int end = Math.min(bytes.length, write.offset() + Math.min(write.length(), 512) + 128);
    int sum = 0;
    for (int at = write.offset(); at < end; at += 64) {
      sum += bytes[at];
    }
    return sum;
  }

  private void warm(List<WorkQueue.Task> tasks) {
    StoreCalls.Job[] jobs = new StoreCalls.Job[tasks.size()];
    long[] clients = new long[jobs.length];
    Machine[] machines = new Machine[jobs.length];
    GroupTable[] tables = new GroupTable[jobs.length];
    int count = 0;
    for (WorkQueue.Task task : tasks) {
      if (task instanceof StoreCalls.Job job && job.isAtHand()) {
        Contents contents = (Contents) job.backing();
        Write write = job.write();
        jobs[count] = job;
        clients[count] = write == null ? 0 : write.client();
        machines[count] = contents.machine;
        tables[count++] = contents.get();
      }
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += machines[i].warm(clients[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += machines[i].warmResults(clients[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += warmBytes(jobs[i].write());
    }
    byte[][] names = new byte[count][];
    for (int i = 0; i < count; i++) {
      names[i] = jobs[i].likelyGroup();
    }
    warmth += sum + GroupTable.warm(tables, names, count);
  }
}
