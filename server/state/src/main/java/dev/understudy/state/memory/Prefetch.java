package dev.understudy.state.memory;

import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.calls.StoreJob;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.work.WorkQueue;
import java.util.List;

/**
 * Reads what the next few dozen jobs will use into the processor's cache, on the worker.
 *
 * <p>A write is mostly a chain of cache misses, each of which waits for the last. So each link is
 * first read for all of them in one short loop, where the misses overlap. That changes nothing, and
 * only wastes time if a service does not name its groups after its keys.
 */
final class Prefetch implements StoreJob.Foresight {
  /** How many writes and calls are fetched together. */
  private static final int TOGETHER = 64;

  private static final int WORTHWHILE = 4;

  private int fetchedTasks;
  private int count;
  private long[] clients = {};
  private Contents[] contents = {};
  private byte[][] names = {};

  /** The sum of what was read ahead. Unless it is kept, the compiler drops the reads. */
  @SuppressWarnings("UnusedVariable")
  private int warmth;

  void before(List<WorkQueue.Task> tasks, int next) {
    if (next != 0 && next < fetchedTasks) {
      return;
    }
    StoreJob[] jobs = new StoreJob[Math.min(TOGETHER, tasks.size() - next)];
    int found = 0;
    int room = 0;
    for (fetchedTasks = next; fetchedTasks < next + jobs.length && room < TOGETHER; ) {
      if (tasks.get(fetchedTasks++) instanceof StoreJob job && job.isAtHand()) {
        jobs[found++] = job;
        room += job.cost();
      }
    }
    if (room >= WORTHWHILE) {
      warm(jobs, found, room);
    }
  }

  @Override
  public void expect(StoreCalls.Backing backing, long client, byte[] group) {
    contents[count] = (Contents) backing;
    clients[count] = client;
    names[count++] = group;
  }

  private void warm(StoreJob[] jobs, int found, int room) {
    int sum = 0;
    for (int i = 0; i < found; i++) {
      sum += jobs[i].warm();
    }
    count = 0;
    clients = new long[room];
    contents = new Contents[room];
    names = new byte[room][];
    for (int i = 0; i < found; i++) {
      jobs[i].foresee(this);
    }
    GroupTable[] tables = new GroupTable[count];
    for (int i = 0; i < count; i++) {
      tables[i] = contents[i].get();
    }
    for (int i = 0; i < count; i++) {
      sum += contents[i].machine.warm(clients[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += contents[i].machine.warmResults(clients[i]);
    }
    warmth += sum + GroupTable.warm(tables, names, count);
  }
}
