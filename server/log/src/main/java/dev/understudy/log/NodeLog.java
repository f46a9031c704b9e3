package dev.understudy.log;

import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's log, recovered and synced, with one group sync for all partitions at a time. */
public interface NodeLog {
  /** This node, its disk and this boot, which is already durable. */
  Member self();

  /** The cluster that the directory belongs to, or 0 if it has joined none yet. */
  long cluster();

  /** The epoch of the managers that this node last joined. It starts at 0. */
  long epoch();

  /**
   * Ties the directory to a cluster and to an epoch, which never falls, durably. Only a directory
   * without partitions can change its cluster.
   */
  void join(long cluster, long epoch, Runnable done);

  /** The partitions that have a log or a note here, in ascending order. */
  List<Integer> partitions();

  /** Whether it is one of the {@link #partitions}. */
  boolean holds(int partition);

  /** A partition's log: empty, with the base (0, 0), if there was none. It costs no disk write. */
  PartitionLog partition(int partition);

  /** Forgets a partition's log, its note, and any log that is shelved. */
  void remove(int partition);

  /**
   * The same for a number that is not expected again. Nobody may write through a {@link
   * PartitionLog} of it that was got before, since that object goes too.
   */
  void removeForGood(int number);

  /**
   * Resets a partition's log, but keeps what it held in place of any log shelved before. All of
   * that must be durable. No entry is copied, and a crash keeps both changes or neither.
   */
  void shelve(int partition, long baseIndex, long baseTerm);

  /** Begins an empty shelved log at a base above 0, in place of any other. */
  void beginShelved(int partition, long baseIndex, long baseTerm);

  /** The partition's shelved log, if it has one. The listener hears only of its syncs. */
  @Nullable PartitionLog shelved(int partition);

  /** Replaces a partition's log with the durable part of its shelved one. */
  void unshelve(int partition);

  /**
   * Puts a shelved log in front of the partition's, whose base it must hold. All of it must be
   * durable, as must that base. No entry is copied, and a crash keeps both changes or neither. As
   * after a reset, there is no durable index until they are stored.
   */
  void joinShelved(int partition);

  /** Forgets a partition's shelved log, if it has one. */
  void removeShelved(int partition);

  /** The synced position now. */
  Mark mark();

  /** Where each of the latest earlier boots ended, as this disk has it, oldest first. */
  List<Mark> earlierBoots();

  /**
   * Earlier boots of this disk that each left a proof which the log reaches: the last that
   * registered, and the latest others. The log holds all that they reported as durable, but for
   * partitions flagged as damaged.
   *
   * <p>A boot that left no proof can be missing from between them, because an image of the disk
   * takes back every trace of it. So a restart is proven only if the last boot that the managers
   * registered is listed, and they must keep the chain of registered boots themselves.
   */
  List<Long> provenBoots();

  /** Keeps this boot among the proven ones of later boots, until one of those has registered. */
  void onRegistered();

  /**
   * Leaves the next process, if the machine does not reboot, how the time stands to its monotonic
   * clock.
   */
  void keepTimeOffset(long micros);

  /** What an earlier process has left that way, or 0. */
  long earlierTimeOffset();

  /** Whether a proof shows that this disk once held more than it does now. */
  boolean isBehindProof();

  /**
   * Ends the log with a clean-stop record, which proves it to the next boot. Only a batch that is
   * already being written still becomes durable. It also calls back if the disk has not taken the
   * record within 2 s.
   */
  void stop(Runnable done);

  /**
   * Whether recovery lost data that it could not trace to partitions, so that any may lack some.
   */
  boolean lostUnknownPartitions();

  /**
   * Says that the disk has refused a write, and may be full. What is kept for absent members then
   * goes, since they can take a full copy and this node cannot do without room.
   */
  void makeRoom();

  /** See {@link LogSettings#ageNanos}. */
  long ageNanos();

  /** Syncs a batch even if nothing has changed, so that a hung disk shows as a stall. */
  void probe();

  /** For how long the oldest unsynced change has waited; it keeps growing while the disk fails. */
  long stalledNanos();

  /** A moving average of the time that a sync takes. */
  long syncNanos();

  /** Bytes that wait for a sync. */
  long unsyncedBytes();

  /** Bytes in all segments. */
  long sizeBytes();

  /** Says how much the disk has left. The log keeps to about half as much, if it can. */
  void fitBeside(long freeBytes);

  /** Whether the partitions that {@link PartitionLog#keepAll keep all} took more than that. */
  boolean keepsTooMuch();

  void listen(Listener listener);

  /** Hears from the log. */
  interface Listener {
    /** A hint that {@link #onDurable} comes next for these partitions. */
    default void expectDurable(int[] partitions) {}

    /** A sync made a change to this partition's log durable. */
    void onDurable(int partition);

    /** The partition holds too much of the old log, and should make its state durable. */
    void onCheckpointWanted(int partition);

    /** Whether a checkpoint would make the entries through that index needless. */
    default boolean hasApplied(int partition, long index) {
      return false;
    }

    /** A read found stored entries damaged. The log has been cut back and flagged. */
    void onDamaged(int partition);

    /** It has come to have {@link PartitionLog#unreadIndex unread} entries, or has none now. */
    default void onUnreadChanged(int partition) {}

    /** A damaged log has grown by entries that could not be read before. It stays flagged. */
    default void onEndRestored(int partition) {}
  }
}
