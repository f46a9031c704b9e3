package dev.understudy.simulation.faults;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.simulation.Host;
import dev.understudy.simulation.operators.RemovalOperator;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.workload.scenario.Fault;

/** Tells the faults that a process must work through from those that excuse it. */
final class ProcessFaults {
  private static final long MILD_SYNC_NANOS = 1000 * MILLISECOND;
  private static final long MILD_STORE_NANOS = 2 * MILLISECOND;
  private static final long MILD_PAUSE_NANOS = 300 * MILLISECOND;
  private static final long MILD_DELAY_NANOS = 20 * MILLISECOND;

  /** Two such machines lose a fifth of the packets between them. */
  private static final double MILD_LOSS = 0.1;

  private static final int SEGMENT_BYTES = 1448;

  private ProcessFaults() {}

  /** Whether the process runs, and is at worst somewhat slow. Cuts count for its links alone. */
  static boolean works(Host host) {
    return host.isRunning()
        && host.removal != RemovalOperator.Stage.DONE
        && host.faults.stream().allMatch(ProcessFaults::isMild);
  }

  /** Whether a fault that the process works through makes each step of a failover slow. */
  static boolean isHampered(Host host) {
    return works(host)
        && host.faults.stream()
            .anyMatch(
                fault -> fault.syncNanos() > MILD_SYNC_NANOS / 2 || fault.loss() > MILD_LOSS / 2);
  }

  /** A lost segment holds a copy up for a round trip, and each block waits for a sync. */
  static long copyDelayNanos(Fault fault, long bytes, long latencyNanos) {
    long roundTripNanos = 2 * (latencyNanos + 2 * fault.delayNanos());
    return switch (fault.kind()) {
      case BAD_NETWORK ->
          ((long) (2 * fault.loss() * (double) bytes / SEGMENT_BYTES)) * roundTripNanos;
      case SLOW_DISK -> bytes / Snapshots.BLOCK_BYTES * fault.syncNanos();
      default -> 0;
    };
  }

  static boolean isSlowdown(Fault fault) {
    return (fault.kind() == Fault.Kind.SLOW_DISK || fault.kind() == Fault.Kind.BAD_NETWORK)
        && isMild(fault);
  }

  private static boolean isMild(Fault fault) {
    return switch (fault.kind()) {
      case CUT, CLOCK_JUMP, CLOCK_DRIFT -> true;
      case REPEATED_PAUSES ->
          fault.pauses().longestNanos()
              <= Math.min(MILD_PAUSE_NANOS, 2 * fault.pauses().gapNanos());
      case SLOW_DISK -> fault.syncNanos() <= MILD_SYNC_NANOS;
      case SLOW_STORE -> fault.delayNanos() <= MILD_STORE_NANOS;
      case BAD_NETWORK -> fault.loss() <= MILD_LOSS && fault.delayNanos() <= MILD_DELAY_NANOS;
      default -> false;
    };
  }
}
