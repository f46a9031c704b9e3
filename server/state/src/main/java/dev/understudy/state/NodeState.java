package dev.understudy.state;

import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.state.ids.Modes;
import dev.understudy.state.mail.BlockedKeys;
import dev.understudy.state.work.ProcessDamage;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of all of a node's partitions. It also serves copies to other nodes.
 *
 * <p>Once open, each partition's state agrees with its log. A log that does not hold the position
 * of the state has been reset to it. State that is damaged, or older than the log's base, does not
 * exist. The log is not flagged for that, as a stand-in has a good log and no state.
 */
public interface NodeState {
  /** The partitions that have state here, in ascending order. */
  List<Integer> partitions();

  /** A partition's state. It opens lazily, and is busy until it has. */
  PartitionState partition(int partition);

  /** What a replica of that partition or stream needs of it, which is all that a log keeper has. */
  default ReplicatedState replicated(int number) {
    return partition(number);
  }

  default boolean takesStreams() {
    return false;
  }

  /**
   * Says that those partitions go by that number from now on: a stream's, or a lone partition's
   * own. {@link #partition} then gives the state that applies its log, and the listener hears of it
   * under that number.
   */
  default void onStream(int stream, PartitionRanges partitions) {
    throw new IllegalStateException("this store cannot hold stream " + stream);
  }

  default boolean isInStream(int partition) {
    return false;
  }

  /** A partition of such a stream. It is of use until the stream's state is replaced or ends. */
  default PartitionCalls.InStream inStream(int partition) {
    throw new IllegalStateException("partition " + partition + " is in no stream here");
  }

  default Regrouper regrouper() {
    return Regrouper.NONE;
  }

  /** Forgets a partition. A later one of that number starts empty. */
  void remove(int partition);

  /** Hears what the managers have enabled, before any entry is applied and at each change. */
  void onSchema(byte[] enabledSchema);

  /** While on, a read is dropped as a write is, if the code loses values of its key's state. */
  default void checkReads(boolean on) {}

  /** The same once the cluster has had other code, whose states can come at any time. */
  default void checkReadsBesideOtherCode() {}

  /** Hears how many partitions the cluster has, and how to tell its time, before any call runs. */
  void onRegistered(int partitions, LongSupplier wallMillis, LongUnaryOperator undisputedMillis);

  /** For how long request ids are to be remembered in the terms that this node leads. */
  int idWindowMillis();

  /** Whether the request ids of all partitions together take more than they may. */
  boolean hasTooManyIds();

  /** How much they may take, with their results. */
  long mostIdBytes();

  /** How much they do take. */
  long idBytes();

  /** Whether applying has fallen so far behind that new writes should be refused. */
  boolean isSaturated();

  /** Whether changes have piled up because the store refuses them, as on a full disk. */
  boolean isFailing();

  /** How long the longest of the workers' lasting queues will take. */
  long queueNanos();

  /** For how long the oldest piece of work has made no progress. */
  long stalledNanos();

  /** What a call has done to this process that only a restart mends, if anything. */
  @Nullable ProcessDamage processDamage();

  /** Reports how long a live write took to commit or sync, which sets the pace of copies. */
  void observeWriteLatency(long nanos);

  SpaceGauge space();

  /** What heartbeats say of the disk's space. */
  default Room room() {
    return space().room();
  }

  /** What reports say of it. */
  default @Nullable DiskUse diskUse() {
    return space().use();
  }

  HeldBackPartitions holdbacks();

  BlockedKeys blockedKeys();

  /** The copies that are being received. */
  List<CopyProgress> copies();

  /** The partitions that refuse calls, ascending. A stream's number stands for all of its own. */
  List<Integer> restoring();

  /** Those of the partitions that are not simply open, in ascending order. */
  Modes modes();

  /** Rises whenever those change. */
  long modeChanges();

  /** The cluster's role closes partitions whatever they remember themselves. */
  void onRole(Role role);

  Role role();

  /** How many full copies this boot has completed. */
  long copiesReceived();

  /** The bytes that crossed the network for them. */
  long bytesReceived();

  void listen(Listener listener);

  /** Hears from the state. */
  interface Listener {
    /** The partition is no longer busy, or its copy is complete. */
    void onReady(int partition);

    /** The partition's state was found damaged, and no longer exists. */
    void onDamaged(int partition);

    /** A call has taken the worker so long, which is more than the usual. */
    default void onLongCall(int partition, long nanos) {}
  }
}
