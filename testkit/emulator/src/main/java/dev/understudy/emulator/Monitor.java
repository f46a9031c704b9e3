package dev.understudy.emulator;

import dev.understudy.env.Environment;
import java.util.function.Consumer;

/**
 * Hears what processes say and how they end. Calls come on the world's thread, between windows, in
 * an order that depends on the seed alone.
 */
public interface Monitor {
  /** What has been done to a disk behind its process's back. */
  enum Harm {
    EMPTIED,
    RESTORED,
    DAMAGED
  }

  default void onHarm(Machine machine, Harm harm) {}

  /** The machine has lost what it keeps only until it boots. Its process may have just ended. */
  default void onBootMemoryLost(Machine machine) {}

  default void onLog(long nanos, Machine machine, Environment.Level level, String message) {}

  /** Whether processes should call {@link #onTrace}. Asked once. */
  default boolean tracing() {
    return false;
  }

  default void onTrace(long nanos, Machine machine, int partition, String event) {}

  /** The event of the last line, as the process gave it. */
  default void onEvent(Machine machine, int partition, Object event) {}

  /** The process stopped itself with {@link Environment#halt}. */
  default void onHalt(long nanos, Machine machine, String reason) {}

  /** See {@link Machine#startSideLoop}. The rest of the process goes on. */
  default void onSideLoopHalt(long nanos, Machine machine, String reason) {}

  /** An exception stopped the process. Unless this is overridden, it also fails the run. */
  default void onCrash(long nanos, Machine machine, Throwable thrown) {
    throw new AssertionError(
        "%s crashed at %d ns with seed %d".formatted(machine, nanos, machine.world.seed()), thrown);
  }

  /** A monitor that prints everything, for looking into a test. */
  static Monitor printing(Consumer<String> out) {
    return new Monitor() {
      @Override
      public boolean tracing() {
        return true;
      }

      @Override
      public void onLog(long nanos, Machine machine, Environment.Level level, String message) {
        onTrace(nanos, machine, -1, level + " " + message);
      }

      @Override
      public void onTrace(long nanos, Machine machine, int partition, String event) {
        out.accept(
            nanos / 1000
                + "us "
                + machine
                + (partition < 0 ? " " : " p" + partition + " ")
                + event);
      }
    };
  }
}
