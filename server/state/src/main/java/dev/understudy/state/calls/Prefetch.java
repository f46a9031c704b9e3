package dev.understudy.state.calls;

import dev.understudy.state.calls.StoreCalls.Backing;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.work.WorkQueue;
import java.util.Arrays;
import java.util.List;

/**
 * Reads what the next few dozen jobs will use into the processor's cache, on the worker.
 *
 * <p>A write is mostly a chain of cache misses, each of which waits for the last. So each link is
 * first read for all of them in one short loop, where the misses overlap. That changes nothing, and
 * only wastes time if a service does not name its groups after its keys.
 */
public final class Prefetch implements StoreJob.Foresight {
  /** How many writes and calls are fetched together. */
  private static final int TOGETHER = 64;

  private static final int WORTHWHILE = 4;

  private final GroupWarmer groups;
  private int fetchedTasks;
  private int count;
  private long[] clients = {};
  private Backing[] backings = {};
  private byte[][] names = {};
  private boolean[] areCalls = {};

  /** The sum of what was read ahead. Unless it is kept, the compiler drops the reads. */
  @SuppressWarnings("UnusedVariable")
  private int warmth;

  /** Knows where a store keeps its groups. */
  public interface GroupWarmer {
    /** Reads the first so many groups, each of its partition. The caller must keep the sum. */
    int warm(Backing[] backings, byte[][] names, boolean[] areCalls, int count);
  }

  public Prefetch(GroupWarmer groups) {
    this.groups = groups;
  }

  public void before(List<WorkQueue.Task> tasks, int next) {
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
  public void expect(Backing backing, long client, byte[] group) {
    backings[count] = backing;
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
    backings = new Backing[room];
    names = new byte[room][];
    areCalls = new boolean[room];
    for (int i = 0; i < found; i++) {
      int first = count;
      jobs[i].foresee(this);
      Arrays.fill(areCalls, first, count, jobs[i].isCall());
    }
    PartitionMachine[] machines = new PartitionMachine[count];
    for (int i = 0; i < count; i++) {
      // A read has no id.
      machines[i] = clients[i] == 0 ? null : backings[i].machineAtHand();
    }
    for (int i = 0; i < count; i++) {
      sum += machines[i] == null ? 0 : machines[i].warm(clients[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += machines[i] == null ? 0 : machines[i].warmResults(clients[i]);
    }
    warmth += sum + groups.warm(backings, names, areCalls, count);
  }
}
