package dev.understudy.state;

import dev.understudy.env.Address;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a replica applies its committed entries to, and makes durable, copies, shelves and recovers.
 * Work runs in the order given. A callback may run before the call returns, or later.
 */
public interface ReplicatedState {
  /**
   * Whether there is state, which then is durable at some index at or above the log's base. A new
   * partition has the empty state at index 0.
   */
  boolean exists();

  /** The index of the last entry given to {@link #apply}, or of the checkpoint or copy. */
  long appliedIndex();

  /**
   * The last entry of which it may hold anything, which was committed. That is beyond {@link
   * #appliedIndex} only while a stream replays its log after a start.
   */
  default long reachedIndex() {
    return appliedIndex();
  }

  /** What the loop uses of it. See {@link dev.understudy.env.Warmable#listParts}. */
  void listParts(List<Object> found);

  /** Whether to wait for {@link NodeState.Listener#onReady} before giving more work. */
  boolean isBusy();

  /**
   * Whether so much work is queued that what nobody waits for should be held back. If so, {@link
   * NodeState.Listener#onReady} follows.
   */
  boolean isBehind();

  /** Applies the committed entry after {@link #appliedIndex}. */
  void apply(Entry entry);

  /**
   * The same for a run whose writes all have their effects. It is not decoded here, and the work
   * may wait for a while, or for the next call.
   */
  void apply(Entries run);

  /**
   * Why the state cannot go on, if it cannot. {@link NodeState.Listener#onReady} tells of a change.
   */
  @Nullable Stop stop();

  /**
   * An operator accepts that answers may change, and it returns whether that ends a conversion's
   * stop.
   */
  boolean resume();

  /** A sound replica may be about to take over, so for now no call fails for damaged rows. */
  void awaitPeer();

  /** Makes the state durable soon, and then tells the log. */
  void checkpoint();

  /** As {@link Snapshots#export}. */
  void export(long minIndex, Consumer<Snapshots.@Nullable Export> then);

  /** The same for the state from which {@link #recover} would go on, also if it is shelved. */
  void exportRecoverable(Consumer<Snapshots.@Nullable Export> then);

  /**
   * Replaces the state, which stops existing at once, with a copy at or after an index. It keeps
   * trying, and resumes where it can, until it is durable, or is discarded or replaced by another
   * call. Then {@link NodeState.Listener#onReady} follows. The copy may be ahead of the local log.
   *
   * @param sources asked anew for each attempt; the best comes first
   * @param urgent whether the partition is down to one member
   */
  void copy(long minIndex, Supplier<List<Address>> sources, boolean urgent);

  /**
   * Keeps what changes from now on apart, unless it does so already. A replica that is absent can
   * then get that in place of a full copy.
   */
  default void keepChanges() {}

  /** Nobody is absent any more. */
  default void stopKeepingChanges() {}

  /** Whether its sources have long been refusing that copy, and it is between two attempts. */
  boolean isCopyRefused();

  /**
   * Replaces a state that has stopped with a copy from beyond the entries that it has been given.
   * It goes on existing until then, since every other replica may have stopped too.
   */
  void repair(Supplier<List<Address>> sources, Runnable done);

  /** Gives up on that. */
  void cancelRepair();

  /** Fetches just the rows that a primary's state has lost, if any. It may be called again. */
  void mend(Donors donors);

  /** Drops the state, a shelved one too, and any copy in progress. */
  void discard();

  /** Makes the empty state exist, for a log that starts at 0. There must be no other. */
  void startEmpty();

  /**
   * Resets the log to a base beyond the state, which stops existing. It and the old log, which must
   * be durable, stay on the disk until they go on or a copy takes their place: should every other
   * replica be lost before then, they still hold the writes that this one had saved.
   */
  void shelve(long baseIndex, long baseTerm);

  /**
   * Shelves the state alone, and leaves the log as it is. A copy is to take its place, and until
   * then it is there for {@link #recover}.
   */
  void shelveState();

  /** How far a shelved state has come, if it can go on from its log and no copy is due. Else -1. */
  long shelvedIndex();

  /** Makes such a state exist again. See {@link NodeLog#joinShelved}. */
  void joinShelved();

  /**
   * The last entry that this node could go on from by itself, even after a power loss, or null if
   * it has no such state.
   */
  @Nullable Position recoverableEnd();

  /** Whether a read of that state has failed, and still does. It may be shelved. */
  boolean hasUnreadRows();

  /** Whether the log has, or starts at, the very entry at which the state was last made durable. */
  boolean isInLog();

  /**
   * Gives up any copy, and makes the log hold {@link #recoverableEnd}: it goes back to what is
   * shelved, or forward to a copy that arrived ahead of it.
   */
  void recover();

  /** Sees to it that whatever has been given up so far leaves the disk for good, and calls back. */
  void finishErasing(Runnable then);

  /** Whether that is under way. Until it is done, a crash could bring back a longer history. */
  boolean isErasing();
}
