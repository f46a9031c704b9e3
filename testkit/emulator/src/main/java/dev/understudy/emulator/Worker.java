package dev.understudy.emulator;

import dev.understudy.env.Stopwatch;
import dev.understudy.env.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One of a process's threads for work that may block. While it is blocked, the loop turns on. */
final class Worker {
  private static final long OFFLOAD_NANOS = 50_000;

  /** Only being blocked takes time here. */
  final Stopwatch busy = new Stopwatch();

  private final EmulatedProcess process;
  private long freeAt;
  private long blockedNanos;
  private long hangsFromNanos;
  private long hangsUntilNanos;
  private @Nullable Timer unblocking;

  /** The result of the work that is blocked, and then the work behind it. */
  private @Nullable List<Runnable> held;

  Worker(EmulatedProcess process) {
    this.process = process;
  }

  <T> void offload(Supplier<T> work, Consumer<T> then) {
    Machine machine = process.machine;
    long now = machine.shard.now;
    freeAt = Math.max(now, freeAt) + machine.random.nextLong(OFFLOAD_NANOS, 2 * OFFLOAD_NANOS);
    machine.schedule(freeAt - now, Event.of(() -> process.wake(() -> run(work, then))));
  }

  /** Makes the work that is running take this much longer. */
  void block(long nanos) {
    blockedNanos += nanos;
  }

  boolean isFree() {
    return held == null && freeAt <= process.machine.shard.now;
  }

  long blockedNanos() {
    return blockedNanos;
  }

  /** Of several waits in one piece of work, only the first is seen. */
  void hang(long nanos) {
    if (hangsUntilNanos == 0) {
      hangsFromNanos = process.nanos() + blockedNanos;
      hangsUntilNanos = hangsFromNanos + nanos;
    }
    block(nanos);
  }

  long diskWaitNanos() {
    long now = process.nanos();
    return now < hangsUntilNanos ? Math.max(0, now - hangsFromNanos) : 0;
  }

  void unblock() {
    if (unblocking != null) {
      unblocking.cancel();
      unblocking = process.schedule(0, this::release);
    }
  }

  private <T> void run(Supplier<T> work, Consumer<T> then) {
    if (held != null) {
      held.add(() -> run(work, then));
      return;
    }
    T result = work.get();
    if (blockedNanos == 0) {
      then.accept(result);
    } else {
      held = new ArrayList<>(List.of(() -> then.accept(result)));
      unblocking = process.schedule(blockedNanos, this::release);
      blockedNanos = 0;
      busy.start(process.nanos());
    }
  }

  private void release() {
    List<Runnable> due = held;
    hangsUntilNanos = 0;
    held = null;
    busy.stop(process.nanos());
    unblocking = null;
    if (due != null) {
      due.forEach(Runnable::run);
    }
  }
}
