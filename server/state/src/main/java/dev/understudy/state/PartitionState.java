package dev.understudy.state;

import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The applied state of a partition that has a log to itself: the service and the request ids. */
public interface PartitionState extends ReplicatedState, PartitionCalls {
  /**
   * Applies the committed entry after {@link #appliedIndex}. A repeated request id gets its first
   * result, and one that is too old gets {@code EXPIRED}.
   */
  void apply(Entry entry, @Nullable Answer answer);

  @Override
  default void apply(Entry entry) {
    apply(entry, null);
  }

  /** Someone who waits for a call. */
  interface Waiter {
    /**
     * After this time the call does not begin, and ends as {@code OVERLOADED}. It is asked once,
     * when the call is queued.
     */
    default long deadlineNanos() {
      return Long.MAX_VALUE;
    }

    /**
     * Comes before the outcome of a call that has had its turn at the worker.
     *
     * @param diskNanos the time in which rows that it missed, or an earlier call of its key, were
     *     read
     */
    default void onTimed(long runningNanos, long diskNanos, long endedNanos) {}
  }

  /** Takes the entry of a write that has had its turn. */
  @FunctionalInterface
  interface Completed extends Consumer<Entry>, Waiter {

    /** It is asked when the write is to run. */
    default Growth growth() {
      return Growth.ANY;
    }

    /**
     * Comes before the entry of a write that has erased its key, or may have. Its caller must not
     * hear of it before the cluster's time is that.
     */
    default void holdAnswerUntil(long wallMillis) {}

    /** Null if the write must keep its index. It then waits for the disk on the worker. */
    default @Nullable Movable movable() {
      return null;
    }
  }

  /** Lets a write give up its index while it waits for the disk, so that later ones can pass it. */
  interface Movable {
    /** The write has given up that index. Returns who is to take its entry from now on. */
    Completed onParked(long index);

    /** Takes the empty entry for such an index. It comes in order with the completed ones. */
    void acceptStandIn(Entry standIn);

    /** Gives the write the next index, or else null if it is not to run. */
    @Nullable Entry renumber(Write write);
  }

  /** Takes the outcome of a write or read. */
  @FunctionalInterface
  interface Answer extends Waiter {
    void accept(CallMessage.Status status, byte[] result);

    /** The read waits for the disk, and later ones may be answered before it. */
    default void onParked() {}

    /** Comes on the worker, before an {@code OVERLOADED} that is for want of room to fetch rows. */
    default void onNoRoomToFetch() {}
  }
}
