package dev.understudy.state.disk;

import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The reads of one store that run beside its worker, while their calls wait. */
final class Fetches {
  /** Waking a thread costs about as much as a read of the page cache. */
  private static final int READS_IN_A_ROW = 4;

  private final Environment env;
  private final DiskStore store;

  /** Oldest first. It belongs to the loop. */
  private final Set<Running> running = new LinkedHashSet<>();

  private static final class Running {
    final long sinceNanos;
    int partsLeft;

    Running(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  Fetches(Environment env, DiskStore store) {
    this.env = env;
    this.store = store;
  }

  /** A read that the page cache answers takes less than handing it to another thread. */
  boolean areWorthWaitingFor() {
    return store.isCold();
  }

  /** Runs the reads with numbers below the count, and calls back after the last. */
  void start(int count, IntConsumer read, Runnable done) {
    env.reached("a call waits aside for the disk");
    Running started = new Running(env.nanos());
    running.add(started);
    for (int first = 0; first < count; first += READS_IN_A_ROW) {
      int from = first;
      started.partsLeft++;
      env.offloadRead(
          () -> attempt(read, from, Math.min(count, from + READS_IN_A_ROW)),
          unused -> {
            if (--started.partsLeft == 0) {
              running.remove(started);
              done.run();
            }
          });
    }
  }

  /** A read that fails gives nothing. Its call soon reads for itself, and meets the failure. */
  private static boolean attempt(IntConsumer read, int from, int to) {
    try {
      IntStream.range(from, to).forEach(read);
      return true;
    } catch (DiskStore.Failure forTheCallToMeet) {
      return false;
    }
  }

  /** A read that hangs shows a stall just as the worker would. */
  long stalledNanos() {
    return running.isEmpty() ? 0 : env.nanos() - running.iterator().next().sinceNanos;
  }
}
