package dev.understudy.simulation.audit;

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
 * Gives up a run in which the service's code does not return. A call takes no emulated time, so
 * only the real clock can show that. It counts its own ticks, which leaves out pauses.
 */
public final class CallWatch implements HostedMachine.Watcher {
  private static final long TICK_NANOS = 100_000_000;

  /** A run must not fail because its machine is busy. */
  private static final long LEAST_LIMIT_NANOS = 5_000_000_000L;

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
    Thread thread = new Thread(task, "simulation");
    thread.setDaemon(true);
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
      running.keySet().forEach(Thread::interrupt);
    }
  }

  /** Describes a call that has run for too long, if there is one. */
  private @Nullable String tick() {
    for (Map.Entry<Thread, Call> each : running.entrySet()) {
      byte[] command = each.getValue().command;
      long allowedNanos = command == null ? PATIENCE_WITH_STATE * limitNanos : limitNanos;
      each.getValue().seenNanos += TICK_NANOS;
      if (each.getValue().seenNanos > allowedNanos) {
        return "%s has not returned after %d s of real time%s"
            .formatted(
                command == null ? "save or load" : service.methodOf(command, 0, command.length),
                allowedNanos / 1_000_000_000,
                ProcessEndAudit.describe(each.getKey().getStackTrace()));
      }
    }
    return null;
  }
}
