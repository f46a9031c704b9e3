package dev.understudy.state.disk;

import dev.understudy.env.Environment;
import dev.understudy.state.DiskStore;
import java.util.LinkedHashSet;
import java.util.Set;

/** The reads of one store that run beside its worker, while their calls wait. */
final class Fetches {
  private final Environment env;
  private final DiskStore store;

  /** Oldest first. It belongs to the loop. */
  private final Set<Running> running = new LinkedHashSet<>();

  private static final class Running {
    final long sinceNanos;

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

  /** A read that fails gives nothing. Its call soon reads for itself, and meets the failure. */
  void start(Runnable read, Runnable done) {
    env.reached("a call waits aside for the disk");
    Running started = new Running(env.nanos());
    running.add(started);
    env.offloadRead(
        () -> {
          try {
            read.run();
          } catch (DiskStore.Failure forTheCallToMeet) {
            // Only the worker may act on it.
          }
          return started;
        },
        ended -> {
          running.remove(ended);
          done.run();
        });
  }

  /** A read that hangs shows a stall just as the worker would. */
  long stalledNanos() {
    return running.isEmpty() ? 0 : env.nanos() - running.iterator().next().sinceNanos;
  }
}
