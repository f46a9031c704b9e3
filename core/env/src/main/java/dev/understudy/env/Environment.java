package dev.understudy.env;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything that protocol code may ask of the world. One environment drives one single-threaded
 * loop: every callback runs on that loop, and never from inside the call that registered it. An
 * exception that escapes a callback stops the process.
 */
public interface Environment {
  /**
   * The highest feature level that this build has. A release raises it if it can send or store
   * anything that the one before would misread or must not ignore.
   */
  int BUILD_LEVEL = 4;

  /** Monotonic time in nanoseconds, read afresh on each call. It is always positive. */
  long nanos();

  /** As {@link #nanos}, for timing work within a turn. The emulator's other clocks stand still. */
  default long loopNanos() {
    return nanos();
  }

  /** As {@link #nanos}, for work on a worker. Emulated work takes time only on this clock. */
  default long workerNanos() {
    return nanos();
  }

  /** Wall time in milliseconds since 1970, which may jump either way. */
  long wallMillis();

  /** This loop's random stream. */
  RandomGenerator random();

  /** Runs a task once, no sooner than the delay. */
  Timer schedule(long delayNanos, Runnable task);

  /**
   * Runs a task after the events that are ready now, before the loop waits again. This is how work
   * is batched without a timer. Tasks run in order, including those that such a task adds.
   */
  void atEndOfTurn(Runnable task);

  /**
   * Runs a task after those that this turn's events give to {@link #atEndOfTurn}, so that one
   * system call carries what all of them produce.
   */
  default void lastInTurn(Runnable task) {
    atEndOfTurn(() -> atEndOfTurn(task));
  }

  /**
   * Runs work that may block on one of this loop's workers, in order, and hands its result to the
   * loop. The work must touch nothing that the loop or another worker uses meanwhile. Workers are
   * numbered from 0, and each starts when it is first used.
   */
  <T> void offload(int worker, Supplier<T> work, Consumer<T> then);

  /** Runs work on the first worker. */
  default <T> void offload(Supplier<T> work, Consumer<T> then) {
    offload(0, work, then);
  }

  /**
   * As {@link #offload}, in an order of its own and beside the worker, so that requests do not wait
   * behind it. An environment may also give it to the worker.
   */
  default <T> void offloadBulk(Supplier<T> work, Consumer<T> then) {
    offload(work, then);
  }

  /** As {@link #offload}, for a read that waits for the disk. Many run at once, in any order. */
  default <T> void offloadRead(Supplier<T> work, Consumer<T> then) {
    offloadBulk(work, then);
  }

  /**
   * Leaves the work that is running to finish by itself, and goes on with the rest on a new thread.
   * The caller must keep that work from returning meanwhile. Emulated work is never seen running.
   *
   * @return null if no thread can be started, and nothing has changed
   */
  default @Nullable LeftThread replaceWorker(int worker) {
    throw new UnsupportedOperationException();
  }

  /** The share of the heap that long-lived objects take, from 0 to 1. The emulator says 0. */
  default double heapShare() {
    return 0;
  }

  /** Stops every thread until {@link #heapShare} counts no garbage. */
  default void collectGarbage() {}

  /** Whether a cache is to lose all now. The emulator plays far more data than memory with it. */
  default boolean pretendsEviction() {
    return false;
  }

  /** This process's {@link #BUILD_LEVEL}. The emulator plays later builds with it. */
  default int buildLevel() {
    return BUILD_LEVEL;
  }

  /** Those of the machine that runs this loop. They do not change. */
  default MachineSigns machineSigns() {
    return MachineSigns.UNKNOWN;
  }

  /** For how long the loop, and then each worker that has started, has had work so far. */
  long[] busyNanos();

  /**
   * For how long some worker has been in one and the same wait for the disk, as far as calls of
   * this have seen it. A wait for a lock, a core or a store's upkeep is none. Asking may cost
   * system calls.
   */
  default long diskWaitNanos() {
    return 0;
  }

  Network network();

  Disk disk();

  /** The boot memory of this loop's directory. It has one user. */
  BootMemory bootMemory();

  /**
   * Whether to take a legal but unusual branch, such as a tiny batch. The emulator decides from the
   * seed and reports names that never came true; a real process always says no.
   */
  default boolean rarely(String branch) {
    return false;
  }

  /** How long a call seems to run that a rare branch has set aside. */
  default long pretendedCallNanos() {
    return 0;
  }

  /** Notes that a rare branch ran, for the emulator's coverage report. */
  default void reached(String branch) {}

  /** Notes work that the emulator cannot see, so that it can charge processor time for it. */
  default void did(Work work) {}

  /**
   * Lets threads that wait for this core go first, and returns how long they took. It is for work
   * beside the loop that is in no hurry, and must decide nothing but whether to do so again.
   */
  default long giveWay() {
    return 0;
  }

  /** Notes that a call has begun on this loop, whose rate tells whether gathering work hurts. */
  default void onCall() {}

  /** Tells the operator of an infrequent event. */
  void log(Level level, String message);

  /** Whether {@link #trace} is recorded, so that callers can skip building its text. */
  default boolean tracing() {
    return false;
  }

  /**
   * Tells the emulator of an event, whose text is a line of the trace. The partition is -1 if there
   * is none.
   */
  default void trace(int partition, Object event) {}

  /** Stops the whole process at once, with an error that the operator can act on. */
  void halt(String reason);

  /** How much an operator should care. */
  enum Level {
    INFO,
    WARN,
    ALARM
  }
}
