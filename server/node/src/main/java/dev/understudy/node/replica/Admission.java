package dev.understudy.node.replica;

import dev.understudy.state.PartitionState;

/** Bounds the requests that a node holds, so that overload gets refusals and not a full heap. */
final class Admission {
  private static final long NODE_BYTES = 16 << 20;
  private static final long PARTITION_BYTES = 6 << 20;

  /** Stuck partitions may use up the node's room, so each other one keeps this much. */
  private static final long RESERVED_BYTES = 16 << 10;

  /** What holding a request costs beyond its command. */
  private static final int OVERHEAD_BYTES = 256;

  /** A partition's own queue is no reason to give its callers a smaller share of the node. */
  private static final long OWN_QUEUE_NANOS = 200_000_000;

  /**
   * A flood can get in before its pace is known, as at a new primary. It is sent back after this.
   */
  private static final long LONGEST_QUEUED_NANOS = 1_000_000_000;

  final HeldWrites held = new HeldWrites();

  private long heldBytes;

  /** One partition's part of the total. */
  final class Allowance {
    private long bytes;

    long bytes() {
      return bytes;
    }

    boolean tryTake(int weight) {
      boolean withinLimits = bytes + weight <= PARTITION_BYTES && heldBytes + weight <= NODE_BYTES;
      boolean withinReserve = bytes < RESERVED_BYTES && heldBytes + weight <= 2 * NODE_BYTES;
      if (withinLimits || withinReserve) {
        bytes += weight;
        heldBytes += weight;
      }
      return withinLimits || withinReserve;
    }

    void giveBack(int weight) {
      bytes -= weight;
      heldBytes -= weight;
    }
  }

  /** Whether its partition has too many calls ahead of it. Only that partition should slow down. */
  static boolean meetsBacklog(Caller caller, PartitionState state, long now) {
    return caller.isOneOfMany()
        && state.ownQueueNanos()
            > Math.max(0, Math.min(OWN_QUEUE_NANOS, caller.deadlineNanos() - now));
  }

  /** The deadline of a call that is queued for the worker now. */
  static long deadlineAtWorker(Caller caller, long now) {
    return Math.min(
        caller.deadlineNanos(), caller.isOneOfMany() ? now + LONGEST_QUEUED_NANOS : Long.MAX_VALUE);
  }

  static int weightOf(byte[] command) {
    return OVERHEAD_BYTES + command.length;
  }

  long heldBytes() {
    return heldBytes;
  }
}
