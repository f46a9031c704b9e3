package dev.understudy.state;

import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Entry;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One partition's applied state: the service and the remembered request ids. It takes calls. */
public interface PartitionState extends ReplicatedState {
  /** How long a call would wait behind the calls of all partitions, beyond the first few. */
  long queueNanos();

  /** How long it would wait behind the partition's own calls, beyond its share of the worker. */
  long ownQueueNanos();

  /** How much of its worker's time a timer or a message takes. */
  long laterCallNanos();

  /**
   * Applies the committed entry after {@link #appliedIndex}. A repeated request id gets its first
   * result, and one that is too old gets {@code EXPIRED}.
   */
  void apply(Entry entry, @Nullable Answer answer);

  /** Whether a term whose entries follow that index may give its writes to {@link #run} now. */
  boolean canRunAfter(long index);

  /**
   * Completes the entry that a primary will log next. The write runs here, and later calls see its
   * changes although they are not committed. Callbacks come in order, and none comes once the term
   * or the state has ended. A write that a later entry {@linkplain Entry#carried carries} gets an
   * empty one.
   */
  void run(Entry draft, Completed then);

  /** Forgets the writes that have run and are not applied. A successor may still commit them. */
  void endTerm();

  /**
   * Runs a read after everything given so far. It is answered once all that it saw has been given
   * to {@link #apply}, or with {@code NOT_PRIMARY} if the term ends first.
   */
  void read(byte[] command, Answer answer);

  /**
   * Completes the entry that a primary would log next with a part of the conversion of released
   * heap data. It is null if none is due. The primary must have applied its opening.
   */
  @Nullable Entry convert(Entry draft);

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
  }

  /** Takes the entry of a write that has had its turn. */
  @FunctionalInterface
  interface Completed extends Consumer<Entry>, Waiter {
    /** Reads what taking an entry will use into the cache. The caller must keep the sum. */
    default int warm() {
      return 0;
    }

    /** It is asked when the write is to run. */
    default Growth growth() {
      return Growth.ANY;
    }
  }

  /** Takes the outcome of a write or read. */
  @FunctionalInterface
  interface Answer extends Waiter {
    void accept(CallMessage.Status status, byte[] result);
  }
}
