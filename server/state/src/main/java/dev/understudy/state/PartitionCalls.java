package dev.understudy.state;

import dev.understudy.protocol.Entry;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.copy.Snapshots;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a primary asks of one partition's state, whichever log its entries are applied from. */
public interface PartitionCalls {
  boolean exists();

  /** The partition's last entry that has been given to be applied, or that is stored. */
  long appliedIndex();

  /** Whether to wait for {@link NodeState.Listener#onReady} before giving more work. */
  boolean isBusy();

  /** How long a call would wait behind the calls of all partitions, beyond the first few. */
  long queueNanos();

  /** How long it would wait behind the partition's own calls, beyond its share of the worker. */
  long ownQueueNanos();

  /** How much of its worker's time a timer or a message takes. */
  long laterCallNanos();

  /** Whether a term whose entries follow that index may give its writes to {@link #run} now. */
  boolean canRunAfter(long index);

  /**
   * Completes the entry that a primary will log next. The write runs here, and later calls see its
   * changes although they are not committed. Callbacks come in order, and none comes once the term
   * or the state has ended. A write that a later entry {@linkplain Entry#carried carries} gets an
   * empty one. So does one that waits for the disk, if it is {@link PartitionState.Movable}.
   */
  void run(Entry draft, Completed then);

  /** Forgets the writes that have run and are not applied. A successor may still commit them. */
  void endTerm();

  /**
   * Runs a read after everything given so far, but for other keys' calls that wait for the disk. It
   * is answered once all that it saw has been given to be applied, or with {@code NOT_PRIMARY} if
   * the term ends first.
   */
  void read(byte[] command, Answer answer);

  /**
   * Completes the entry that a primary would log next with a part of the conversion of released
   * heap data. It is null if none is due. The primary must have applied its opening.
   */
  @Nullable Entry convert(Entry draft);

  /** As {@link Snapshots#export}, with the partition's own indexes. */
  void export(long minIndex, Consumer<Snapshots.@Nullable Export> then);

  /** Those of a partition whose entries are sections in the log of a stream. */
  interface InStream extends PartitionCalls {
    /** The term of the entry at {@link #appliedIndex}, or 0 if there is none. */
    long appliedTerm();

    /** As {@link ReplicatedState#stop}, without what concerns only other partitions. */
    @Nullable Stop stop();
  }
}
