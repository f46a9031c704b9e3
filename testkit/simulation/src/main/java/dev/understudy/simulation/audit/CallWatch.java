package dev.understudy.simulation.audit;

import dev.understudy.runtime.Heap;
import dev.understudy.runtime.Leash;
import dev.understudy.service.Service;
import dev.understudy.simulation.Result;
import dev.understudy.workload.check.HostedMachine;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives up a run in which the service's code does not return, or fills the heap. A call takes no
 * emulated time, so only the real clock can show that. It counts its own ticks, which leaves out
 * pauses.
 */
public final class CallWatch implements HostedMachine.Watcher {
  private static final long TICK_NANOS = 10_000_000;

  /** A call that has taken less is not what has filled the heap. */
  private static final long SUSPECT_BYTES = 32 << 20;

  /** A run must not fail because its machine is busy. */
  private static final long LEAST_LIMIT_NANOS = 5_000_000_000L;

  /** Of the heap. A third of it is for young objects, and one collection may move all of them. */
  private static final double FILLING_SHARE = 1 / 3.0;

  /** A node puts no limit on a save or a load. */
  private static final int PATIENCE_WITH_STATE = 16;

  /** Somebody may be stepping through the call. */
  private static final boolean IS_DEBUGGED =
      ManagementFactory.getRuntimeMXBean().getInputArguments().toString().contains("jdwp");

  private final Map<Thread, Call> running = new ConcurrentHashMap<>();
  private final Service service;
  private final long limitNanos;
  private volatile boolean hasGivenUp;

  private static final class Call {
    final byte @Nullable [] command;
    long seenNanos;
    long bytesWhenFirstSeen;

    Call(byte @Nullable [] command) {
      this.command = command;
    }
  }

  CallWatch(Service service, long callNanos) {
    this.service = service;
    limitNanos = Math.max(callNanos, LEAST_LIMIT_NANOS);
  }

  @Override
  public void onBegun(byte @Nullable [] command) {
    if (hasGivenUp) {
      throw new IllegalStateException("the run has been given up");
    }
    running.put(Thread.currentThread(), new Call(command));
  }

  @Override
  public void onEnded() {
    running.remove(Thread.currentThread());
  }

  public boolean hasGivenUp() {
    return hasGivenUp;
  }

  /** Has another thread make the run, since one that is stuck cannot be got back. */
  public Result await(Callable<Result> run, Function<String, Result> failed) throws IOException {
    FutureTask<Result> task = new FutureTask<>(run);
    Leash thread = new Leash(task, "simulation");
    thread.start();
    try {
      while (true) {
        try {
          return task.get(TICK_NANOS, TimeUnit.NANOSECONDS);
        } catch (TimeoutException goesOn) {
          String endless = IS_DEBUGGED ? null : tick();
          if (endless != null) {
            return failed.apply(endless);
          }
        }
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the run was interrupted");
    } catch (ExecutionException thrown) {
      if (thrown.getCause() instanceof IOException failure) {
        throw failure;
      } else if (thrown.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw (Error) thrown.getCause();
    } finally {
      hasGivenUp = true;
      running.keySet().forEach(CallWatch::end);
    }
  }

  private static void end(Thread stuck) {
    if (stuck instanceof Leash leash) {
      leash.pull();
    } else {
      stuck.interrupt();
    }
  }

  /** Describes a call that has run for too long or fills the heap, if there is one. */
  private @Nullable String tick() {
    for (Map.Entry<Thread, Call> each : running.entrySet()) {
      byte[] command = each.getValue().command;
      long allowedNanos = command == null ? PATIENCE_WITH_STATE * limitNanos : limitNanos;
      Call call = each.getValue();
      long bytes = each.getKey() instanceof Leash leash ? leash.allocatedBytes() : 0;
      call.bytesWhenFirstSeen = call.seenNanos == 0 ? bytes : call.bytesWhenFirstSeen;
      call.seenNanos += TICK_NANOS;
      String what;
      if (call.seenNanos > allowedNanos) {
        what = "has not returned after " + allowedNanos / 1_000_000_000 + " s of real time";
      } else if (bytes - call.bytesWhenFirstSeen > SUSPECT_BYTES && isHeapFilling()) {
        what = "has not returned, and is filling the heap";
      } else {
        continue;
      }
      return (command == null ? "save or load" : service.methodOf(command, 0, command.length))
          + " "
          + what
          + ProcessEndAudit.describe(each.getKey().getStackTrace());
    }
    return null;
  }

  /** Garbage does not count. */
  private static boolean isHeapFilling() {
    if (Heap.longLivedShare() > FILLING_SHARE) {
      System.gc();
    }
    return Heap.longLivedShare() > FILLING_SHARE;
  }
}
