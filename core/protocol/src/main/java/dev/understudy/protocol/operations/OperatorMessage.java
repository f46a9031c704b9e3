package dev.understudy.protocol.operations;

import dev.understudy.env.Address;
import dev.understudy.protocol.CommitWaits;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.PartitionLoad;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.report.NodeFigures;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Family;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator and the leading manager say to each other. Each request gets one reply. Every
 * command may be repeated, and repeating it is how its progress is followed.
 */
public sealed interface OperatorMessage {
  /** No list in a reply is longer. */
  int MAX_PAGE = 1000;

  /**
   * A manager takes a request only this soon after the handshake. One that was delayed until its
   * sender gave up could otherwise undo a later command.
   */
  long FRESH_NANOS = 1_000_000_000L;

  /** From the operator. */
  sealed interface Request extends OperatorMessage {}

  /** From a manager. Any request may be answered with {@link Refused}. */
  sealed interface Reply extends OperatorMessage {}

  /** Answered with {@link Status}. */
  record AskStatus() implements Request {}

  /** Answered with a {@link PartitionStatus}. */
  record AskKey(String key) implements Request {}

  /** Answered with a {@link PartitionStatus}. */
  record AskPartition(int partition) implements Request {}

  /** Asks for {@link Nodes} with ids from this one on, in one rack or else in all. */
  record AskNodes(int fromNode, @Nullable Rack rack, int limit) implements Request {}

  /** Asks for the {@link History}: the latest events with numbers below this one. */
  record AskHistory(long beforeNumber, int limit) implements Request {}

  /** Answered with the {@link Timeline}. */
  record AskTimeline() implements Request {}

  /** Answered with the {@link Activity}. It needs level 3. */
  record AskActivity() implements Request {}

  /**
   * A backup has every write from before that time. Answered with {@link Progress}. It needs level
   * 3.
   */
  record NoteBackup(long wallMillis) implements Request {}

  /** Moves everything off a machine's nodes. Answered with {@link Progress} in replicas. */
  record Drain(int machine) implements Request {}

  /** Lets a drained machine take replicas again. Answered with {@link Progress}. */
  record Undrain(int machine) implements Request {}

  /** Drains a machine, alive or not, and then forgets it. Answered with {@link Progress}. */
  record RemoveNode(int machine) implements Request {}

  /** Adds a running manager. Answered with {@link Progress}, done once it votes. */
  record AddManager(int id, Address address) implements Request {}

  /**
   * Answered with {@link Progress}. To replace a manager, add the new one and remove the old.
   *
   * @param despiteKeptLogs whether to go on although its log keeper has the second copy of writes
   */
  record RemoveManager(int id, boolean despiteKeptLogs) implements Request {
    public RemoveManager(int id) {
      this(id, false);
    }
  }

  /**
   * Recovers a partition that has no intact copy. Answered with a {@link Recovery}.
   *
   * @param acceptLossAt 0 for a dry run, or else the version that the dry run gave
   */
  record Recover(int partition, long acceptLossAt) implements Request {}

  /** The same for every unavailable partition. Answered with a {@link RecoveryOfAll}. */
  record RecoverAll(long acceptLossAt) implements Request {}

  /**
   * Declares absent machines and managers gone for good. Answered with {@link Progress}.
   *
   * @param absent whether it is also for all that anything waits for
   * @param confirmed false for a dry run, whose text says what is at stake
   */
  record WriteOff(List<Integer> machines, List<Integer> managers, boolean absent, boolean confirmed)
      implements Request {}

  /** Makes a new group of managers from what the nodes store. Answered with {@link Progress}. */
  record RebuildManagers(List<Address> managers, boolean confirmed, long id) implements Request {
    /** Without an id, a late repeat is taken for a new order. */
    public RebuildManagers(List<Address> managers, boolean confirmed) {
      this(managers, confirmed, 0);
    }
  }

  /**
   * Lets a heap service's partition go on that has stopped on all its replicas. Answered with
   * {@link Progress}.
   *
   * @param partition -1 for all such
   * @param confirmed false for a dry run, whose text says what is at stake
   */
  record Resume(int partition, boolean confirmed) implements Request {}

  /** Has the cluster take the time to which most clocks have jumped. It needs level 2. */
  record AcceptClocks() implements Request {}

  /**
   * Asks to restart a group of processes that the cluster can spare together. Answered with {@link
   * Progress}, done if they may stop now.
   */
  record TakeTurn(String group) implements Request {}

  /** Adds the lineage of a backup's schema to the cluster's. Answered with {@link Progress}. */
  record Inherit(byte[] savedSchema) implements Request {}

  /** Answered with {@link RoleChanged}, once that is committed. It needs level 2. */
  record ChangeRole(RoleChange change) implements Request {}

  record RoleChanged(Role role) implements Reply {}

  /** Asks whether a node with that schema would be admitted. */
  record CheckService(byte[] schema) implements Request {}

  /** The objection is null if it would. */
  record ServiceChecked(@Nullable String objection) implements Reply {}

  record Refused(String reason) implements Reply {}

  /** The manager does not lead. Operators never see this: their client follows it. */
  record NotLeader(@Nullable Address leader) implements Reply {}

  /**
   * In place of the {@link Status}, while the managers have no leader.
   *
   * @param explanation what they wait for, and the command that ends the wait
   */
  record Leaderless(
      String explanation, List<Integer> awaitedManagers, List<Integer> awaitedMachines)
      implements Reply {}

  /** How far a command has come. */
  record Progress(boolean done, long remaining, String text) implements Reply {}

  /**
   * The cluster at a glance. Lists of partitions and nodes are samples of at most 50.
   *
   * @param partitions 0 until the expected nodes have registered
   * @param serving partitions whose primary has said that it serves, and is not known to be down
   * @param underReplicated partitions with fewer members than they should have
   * @param unavailable partitions with no live primary, or one that waits for absent nodes
   * @param alone partitions that take writes on one disk although they should have more
   * @param restoring partitions that would serve, but that a restore or a standby has closed
   * @param minCopies as the cluster was created, like {@code copysets} and {@code streams}
   * @param leader the leading manager's id
   * @param reconfigurations changes to partitions since the cluster was laid out
   * @param fullCopies finished copies as nodes report them; a new leader counts afresh
   * @param messages those that this manager has received and sent, other than Raft's
   * @param copiesWaiting full copies that are due and have not been admitted
   * @param repairSeconds an estimate for all running and waiting copies, or -1
   * @param awaitedMachines the absent machines that unavailable partitions wait for
   * @param disk of the nodes that are heard
   * @param nearlyFull how many of those machines have less than their reserve free
   * @param policy the leading manager's own. Followers and release 0.7 give none.
   */
  record Status(
      long cluster,
      int partitions,
      int replicas,
      int serving,
      int underReplicated,
      int unavailable,
      int alone,
      int restoring,
      int minCopies,
      int copysets,
      int nodes,
      int nodesUp,
      int expectedNodes,
      int leader,
      long reconfigurations,
      long fullCopies,
      long bytesCopied,
      long messages,
      long requestsPerSecond,
      int copiesRunning,
      int copiesWaiting,
      long repairSeconds,
      List<ManagerStatus> managers,
      List<RackStatus> racks,
      List<NodeStatus> troubledNodes,
      List<PartitionStatus> unavailablePartitions,
      List<PartitionStatus> underReplicatedPartitions,
      List<CopyStatus> copies,
      List<PartitionLoad> hotPartitions,
      List<Integer> awaitedMachines,
      List<String> warnings,
      int featureLevel,
      LaterCalls laterCalls,
      DiskStatus disk,
      int nearlyFull,
      Standby standby,
      CommitWaits commitWaits,
      int streams,
      @Nullable PolicyStatus policy)
      implements Reply {}

  /** The settings {@code copy_delay} and {@code regroup}. */
  record PolicyStatus(long copyDelayNanos, int streamsPerLoop) {}

  record ManagerStatus(int id, Address address, boolean voter, boolean reachable, int zone) {}

  record RackStatus(int zone, int rack, int nodes, int nodesUp, int replicas, int primaries) {}

  /** The state is one of up, down, unheard, leaving, slow, draining and drained. */
  record NodeStatus(
      int node,
      int zone,
      int rack,
      Address address,
      String state,
      int replicas,
      int primaries,
      long requestsPerSecond,
      long syncMicros,
      @Nullable DiskStatus disk) {}

  /** What a loop, or the cluster, takes; and what its disks have left, of which they keep some. */
  record DiskStatus(long usedBytes, long freeBytes, long reserveBytes) {}

  /** The primary and the stand-in may be {@link NodeIds#NONE}. The note says what is amiss. */
  record PartitionStatus(
      int partition,
      long version,
      boolean serving,
      int primary,
      List<Integer> backups,
      int standIn,
      List<Integer> learners,
      List<Integer> formers,
      String note)
      implements Reply {}

  /** The time left is -1 while it is unknown. */
  record CopyStatus(
      int partition,
      int from,
      int to,
      long receivedBytes,
      long totalBytes,
      long secondsLeft,
      String name) {}

  /** The next page starts at {@code nextNode}, which is {@link NodeIds#NONE} after the last. */
  record Nodes(List<NodeStatus> nodes, int nextNode) implements Reply {}

  /**
   * How busy and how quick the cluster is.
   *
   * @param methods all calls that the leader of that Raft term has heard of
   * @param backupMillis that of the latest {@link NoteBackup}, or 0
   */
  record Activity(
      long term,
      List<NodeFigures.MethodTimes> methods,
      List<Load> busiestNodes,
      int medianBusyPercent,
      List<Size> largest,
      long backupMillis)
      implements Reply {
    /** It leads so many partitions, and its busiest thread has work for that share of the time. */
    public record Load(
        int node, int busyPercent, long requestsPerSecond, int primaries, CommitWaits waits) {}

    /** Of one replica of a partition or a stream. */
    public record Size(String name, long bytes) {}
  }

  /** Newest first. */
  record History(List<Event> events) implements Reply {}

  /** The steps of recent failovers, as far as this manager has heard of them while it led. */
  record Timeline(List<Span> spans) implements Reply {}

  /**
   * What a forced recovery would do, or has done.
   *
   * @param version identifies the dry run
   * @param source the node whose copy is used, or {@link NodeIds#NONE} to start empty
   * @param lastIndex the last entry that is kept
   * @param loss what is given up, in sentences
   * @param toErase the disks and images that must never be started again, in sentences
   */
  record Recovery(
      int partition,
      long version,
      boolean done,
      int source,
      long lastIndex,
      String loss,
      String toErase)
      implements Reply {}

  /**
   * What a forced recovery of every unavailable partition would do, or has done.
   *
   * @param remaining those of the dry run that are still unavailable
   * @param empty those of the remaining that have no usable copy
   * @param leftOut those that were too many for one dry run
   * @param silent the names of their nodes that gave no answer
   * @param sample the first of the remaining, starting with the empty
   */
  record RecoveryOfAll(
      long version,
      int recovered,
      int remaining,
      int empty,
      int leftOut,
      String silent,
      List<Recovery> sample,
      String toErase)
      implements Reply {}

  Codec<OperatorMessage> CODEC =
      new Family<OperatorMessage>()
          .with(0, AskStatus.class)
          .with(1, AskKey.class)
          .with(2, AskPartition.class)
          .with(3, AskNodes.class)
          .with(4, AskHistory.class)
          .with(5, Drain.class)
          .with(6, Undrain.class)
          .with(7, RemoveNode.class)
          .with(8, AddManager.class)
          .with(9, RemoveManager.class)
          .with(10, Recover.class)
          .with(11, Refused.class)
          .with(12, NotLeader.class)
          .with(13, Progress.class)
          .with(14, Status.class)
          .with(15, PartitionStatus.class)
          .with(16, Nodes.class)
          .with(17, History.class)
          .with(18, Recovery.class)
          .with(19, WriteOff.class)
          .with(20, RebuildManagers.class)
          .with(21, Leaderless.class)
          .with(22, Resume.class)
          .with(23, RecoverAll.class)
          .with(24, RecoveryOfAll.class)
          .with(25, TakeTurn.class)
          .with(26, Inherit.class)
          .with(27, CheckService.class)
          .with(28, ServiceChecked.class)
          .with(60, ChangeRole.class)
          .with(61, RoleChanged.class)
          .with(70, AcceptClocks.class)
          .with(80, AskTimeline.class)
          .with(81, Timeline.class)
          .with(82, AskActivity.class)
          .with(83, Activity.class)
          .with(84, NoteBackup.class);
}
