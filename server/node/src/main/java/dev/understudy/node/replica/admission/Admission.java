package dev.understudy.node.replica.admission;

import dev.understudy.node.replica.Caller;
import dev.understudy.state.PartitionCalls;
import java.util.function.BooleanSupplier;

/**
 * Bounds the requests that a node holds, so that overload gets refusals and not a full heap. The
 * room has three equal parts: one for any request, one for partitions that hold next to nothing,
 * and one for those that can commit while others cannot. A stuck write keeps its room, so the last
 * part stays shut until then.
 */
public final class Admission {
  private static final long PARTITION_BYTES = 6 << 20;

  /** A partition that holds less may use the second part. */
  private static final long RESERVED_BYTES = 16 << 10;

  /** What holding a request costs beyond its command. */
  private static final int OVERHEAD_BYTES = 256;

  /** Among thousands of partitions that wait, not each is visited at every tick. */
  private static final int STUCK_TICKS = 40;

  /** A partition's own queue is no reason to give its callers a smaller share of the node. */
  private static final long OWN_QUEUE_NANOS = 200_000_000;

  /**
   * A flood can get in before its pace is known, as at a new primary. It is sent back after this.
   */
  private static final long LONGEST_QUEUED_NANOS = 1_000_000_000;

  public final HeldWrites held = new HeldWrites();

  private final long partBytes;
  private long heldBytes;

  /** For how many more ticks the last part is open. */
  private int ticksBesideStuck;

  public Admission(long partBytes) {
    this.partBytes = partBytes;
  }

  public void onTick(long now) {
    ticksBesideStuck = Math.max(0, ticksBesideStuck - 1);
    held.onTick(now);
  }

  /** One partition's part of the total. */
  public final class Allowance {
    private final BooleanSupplier canCommit;
    private long bytes;

    public Allowance(BooleanSupplier canCommit) {
      this.canCommit = canCommit;
    }

    public void onTick() {
      if (bytes > 0 && heldBytes > partBytes && !canCommit.getAsBoolean()) {
        ticksBesideStuck = STUCK_TICKS;
      }
    }

    public long bytes() {
      return bytes;
    }

    public boolean tryTake(int weight) {
      boolean fits = hasRoomFor(weight);
      if (fits) {
        bytes += weight;
        heldBytes += weight;
      }
      return fits;
    }

    private boolean hasRoomFor(int weight) {
      long total = heldBytes + weight;
      if (bytes < RESERVED_BYTES && total <= 2 * partBytes) {
        return true;
      }
      return bytes + weight <= PARTITION_BYTES
          && (total <= partBytes
              || (ticksBesideStuck > 0 && total <= 3 * partBytes && canCommit.getAsBoolean()));
    }

    public void giveBack(int weight) {
      bytes -= weight;
      heldBytes -= weight;
    }
  }

  /** Whether its partition has too many calls ahead of it. Only that partition should slow down. */
  public static boolean meetsBacklog(Caller caller, PartitionCalls state, long now) {
    return caller.isOneOfMany()
        && state.ownQueueNanos()
            > Math.max(0, Math.min(OWN_QUEUE_NANOS, caller.deadlineNanos() - now));
  }

  /** The deadline of a call that is queued for the worker now. */
  public static long deadlineAtWorker(Caller caller, long now) {
    return Math.min(
        caller.deadlineNanos(), caller.isOneOfMany() ? now + LONGEST_QUEUED_NANOS : Long.MAX_VALUE);
  }

  public static int weightOf(byte[] command) {
    return OVERHEAD_BYTES + command.length;
  }

  public long heldBytes() {
    return heldBytes;
  }
}
