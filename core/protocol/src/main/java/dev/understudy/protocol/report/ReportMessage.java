package dev.understudy.protocol.report;

import dev.understudy.env.Address;
import dev.understudy.env.Identity;
import dev.understudy.env.MachineSigns;
import dev.understudy.env.Rights;
import dev.understudy.protocol.CommitWaits;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.Holdback;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.PartitionLoad;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.StoppedReplica;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.operations.Span;
import dev.understudy.protocol.wire.AboutPartition;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.Restricted;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node and the managers say to each other. A node keeps a connection to every manager, and
 * its greeting names its life. Only the leader acts; followers remember complaints.
 *
 * <p>A node's <i>synced version</i> means that it has every configuration that concerns it up to
 * that version. It is 0 until the node has registered.
 */
public sealed interface ReportMessage {
  /** From the leader of a Raft term. */
  sealed interface FromLeader extends ReportMessage {
    long raftTerm();
  }

  /** Only a manager may send it. Mark so whatever one manager asks of another. */
  interface BetweenManagers extends Restricted {
    @Override
    default boolean mayComeFrom(Identity sender) {
      return sender.rights() == Rights.MANAGER;
    }
  }

  /** Makes a manager take the connection for that of the node that greeted. */
  interface FromNode extends Restricted {
    @Override
    default boolean mayComeFrom(Identity sender) {
      return sender.rights() == Rights.NODE;
    }
  }

  /** Asks any manager for an {@link Appointment}, before a new life dials them all. */
  record Knock() implements ReportMessage {}

  /** When to come, and about how many nodes share the managers. */
  record Appointment(long waitMillis, int fleetSize) implements ReportMessage {}

  /**
   * A node's first message on a connection, and a rare keep-alive.
   *
   * @param knownVersion the highest version that its disk or this boot has heard of
   * @param loops how many its process runs
   */
  record Ping(long syncedVersion, long knownVersion, int loops)
      implements ReportMessage, FromNode {}

  /** Asks for a new {@link Ping}, since the managers may have been restored after the last. */
  record Summons(long raftTerm) implements FromLeader {}

  /**
   * What a {@link Ping} would say of a peer that reaches no leader.
   *
   * @param era the sender's, of which that peer had heard when it spoke
   */
  record Testimony(Member life, Era era, long knownVersion) implements ReportMessage, FromNode {}

  /** That life of a peer takes turns with another. Answered if it is {@link Replaced}. */
  record Rival(Member life) implements ReportMessage, FromNode {}

  /** For the node to pass on to that life of a peer. */
  sealed interface ForPeer extends ReportMessage {
    Member life();
  }

  /** The {@link Testimony} shows nothing that the managers of that era have forgotten. */
  record Cleared(Member life, Era era, long knownVersion) implements ForPeer {}

  /** The managers of that era have registered a later life of that node. */
  record Replaced(Member life, Era era) implements ForPeer {}

  /**
   * A follower's answer to a {@link Ping} or {@link Report}, with the managers that it knows, and
   * its time or 0.
   */
  record NotLeader(List<NodeAddress> managers, long wallMillis) implements ReportMessage {}

  /** Asks a life that is not the registered one to register. */
  record Invite(long raftTerm, long cluster, long registeredBoot) implements FromLeader {}

  /**
   * Answered, once committed, with a whole {@link Synced}.
   *
   * @param replacedBoot from the {@link Invite}, so that a delayed registration cannot undo a later
   *     one
   * @param again whether this boot has been registered before
   * @param provenBoots the boots of which the disk can prove that it holds all that they synced
   * @param behindProof whether the disk lacks something that its proof says it had synced
   * @param showingTheirEnds the damaged logs that still show where they ended
   * @param inStreams the partitions of the streams that it holds, which may have ended long ago
   * @param takesStreams whether its build and its store can hold a stream
   */
  record Register(
      long replacedBoot,
      boolean again,
      Rack rack,
      Address address,
      byte[] schema,
      Mark mark,
      List<Mark> earlierBoots,
      boolean lostUnknownPartitions,
      List<Long> provenBoots,
      boolean behindProof,
      List<Integer> held,
      List<Integer> damaged,
      List<Integer> showingTheirEnds,
      @Nullable PartitionRanges inStreams,
      boolean takesStreams,
      MachineSigns machine)
      implements ReportMessage, FromNode {
    @Override
    public String toString() {
      return "Register[%s, after %s, %d held, %d damaged, lostUnknown=%b]"
          .formatted(mark, earlierBoots, held.size(), damaged.size(), lostUnknownPartitions);
    }
  }

  /** The node may not join, and should stop. */
  record Rejected(String reason) implements ReportMessage {}

  /** Committed configurations, to be used when the next {@link Synced} comes. */
  record Configs(List<Config> configs) implements ReportMessage {}

  /**
   * Ends a delta that takes a node from one synced version to another. The node answers with an
   * {@link Ack}, or with {@link Resync} if it has missed an earlier delta.
   *
   * @param leap see {@link dev.understudy.protocol.Era}
   * @param whole whether every partition that names the node, or that it holds, was sent
   * @param schema the enabled schema, unless it is unchanged
   * @param provenBoots see {@link dev.understudy.protocol.Standing#of}; only in a whole delta
   * @param level the enabled feature level
   * @param minCopies that of the plan, or 0 from an earlier release
   * @param wallMillis the leader's clock, or 0 from an earlier release
   */
  record Synced(
      long raftTerm,
      long fromVersion,
      long toVersion,
      long leap,
      boolean whole,
      int partitions,
      List<NodeAddress> addresses,
      byte[] schema,
      List<Long> provenBoots,
      int level,
      @Nullable Role role,
      int minCopies,
      long wallMillis)
      implements FromLeader {
    @Override
    public String toString() {
      return "Synced[" + fromVersion + " to " + toVersion + (whole ? ", whole]" : "]");
    }
  }

  record Resync(long syncedVersion, List<Integer> held) implements ReportMessage {}

  /** Asks for an {@link Ack} at once. */
  record Probe(long raftTerm) implements FromLeader {}

  record Ack(long syncedVersion) implements ReportMessage {}

  /** What a node has done in failovers since it last said so. Only operators use it. */
  record Steps(List<Span> spans) implements ReportMessage {}

  /**
   * The periodic status report.
   *
   * @param notServing in rising order
   * @param restoring partitions that a restore has closed, whoever leads them
   * @param damaged partitions found damaged while running, repeated until the report is answered
   * @param olderReadersLevel that of a standby or an archive with an older build, or 0
   * @param machine as in {@link Register}, which a manager of an earlier build may have taken
   * @param partlyKept partitions of which a log keeper lacks what those before it have logged
   * @param fetching the takeovers here that have just been given entries
   */
  record Report(
      long sequence,
      long syncedVersion,
      long markPosition,
      long syncNanos,
      Strain strain,
      boolean diskStopped,
      boolean leaving,
      Stage stage,
      List<Integer> notServing,
      long requests,
      List<PartitionLoad> busiest,
      List<Integer> diverged,
      List<StoppedReplica> stopped,
      List<Integer> restoring,
      List<CopyProgress> copies,
      long copiesReceived,
      long bytesReceived,
      List<Integer> damaged,
      LaterCalls laterCalls,
      @Nullable DiskUse disk,
      @Nullable Standby standby,
      CommitWaits commitWaits,
      List<Holdback> holdbacks,
      @Nullable RoleChange roleNews,
      int olderReadersLevel,
      @Nullable NodeFigures figures,
      MachineSigns machine,
      List<Integer> partlyKept,
      List<Fetching> fetching)
      implements ReportMessage {}

  /** A takeover that still lacks so many entries. */
  record Fetching(int partition, long entries) {}

  /** The report's damage is committed. The managers' ids stand in the node field. */
  record Reported(
      long raftTerm,
      long version,
      long sequence,
      long intervalMillis,
      Debt debt,
      int fleetSize,
      List<NodeAddress> managers,
      int level,
      long wallMillis)
      implements FromLeader {}

  /** All of the node's complaints. They go to every manager, and lapse unless they are repeated. */
  record Complaints(List<Suspicion> suspicions) implements ReportMessage {
    public static final long LAPSE_NANOS = 1_500_000_000L;
  }

  /** A follower has new complaints, which shows the node that it reaches more than the leader. */
  record Noted() implements ReportMessage {}

  record Propose(Proposal proposal) implements ReportMessage, AboutPartition {
    @Override
    public int partition() {
      return proposal.partition();
    }
  }

  /**
   * Asks that a member lead these partitions in the sender's place. It is not repeated, and needs
   * level 3.
   *
   * @param waitMillis how long the sender's calls wait, or 0 if it only evens out the counts
   */
  record HandOver(int successor, List<Integer> partitions, long waitMillis)
      implements ReportMessage {}

  /**
   * The sender and a second holder of these streams find their primary late, and each other prompt.
   * It is repeated while that lasts, and needs level 3.
   */
  record Depose(int primary, int second, List<Integer> streams) implements ReportMessage {}

  /**
   * For how long the sender has found a peer late without a break. It is repeated while that lasts,
   * and needs level 3.
   */
  record StillLate(int peer, long millis) implements ReportMessage {
    public static final long EVERY_NANOS = 5_000_000_000L;
  }

  /** The node holds a configuration that the managers have forgotten. */
  record Newer(Config held) implements ReportMessage {}

  /** Asks whether the node has every configuration that concerns it. */
  record Confirm(long askedNanos) implements ReportMessage {}

  /** A commit that began after the question found no change for the node beyond that version. */
  record Confirmed(long askedNanos, long lastChange) implements ReportMessage {}

  /** Asks whether the node may delete its copies of partitions that no longer name it. */
  record Leftovers(long askedNanos, List<Integer> partitions) implements ReportMessage {}

  /**
   * These partitions are whole without the node, and a member has been heard since the question.
   */
  record Expendable(long askedNanos, List<Integer> partitions) implements ReportMessage {}

  /** From a node that cannot read the end of its log. It is sent from the third feature level. */
  record AskIfSpare(int node) implements ReportMessage, Restricted {
    @Override
    public boolean mayComeFrom(Identity sender) {
      return new Starting(node).mayComeFrom(sender);
    }
  }

  /** Each partition that names it has two copies on other machines, heard since the question. */
  record Spare() implements ReportMessage {}

  /** From a node that is slow to open its disk. It lapses unless it is repeated. */
  record Starting(int node) implements ReportMessage, Restricted {
    public static final long LAPSE_NANOS = 3_000_000_000L;

    @Override
    public boolean mayComeFrom(Identity sender) {
      return sender.equals(new Identity(Rights.NODE, NodeIds.machine(node)));
    }
  }

  /**
   * Asks a primary that lacks a second machine to greet these nodes, and for a {@link Surveyed}.
   */
  record Survey(List<NodeAddress> targets) implements ReportMessage {
    public static final long ANSWER_NANOS = 1_000_000_000L;
  }

  /**
   * The nodes that have returned a greeting since the last answer, and the targets that have not.
   *
   * @param late those of the reached that took as long as a lost packet or a queue makes it
   */
  record Surveyed(List<Integer> reached, List<Integer> late, List<Integer> missed)
      implements ReportMessage {}

  /**
   * For how long a write has waited, which that term ended without committing. It goes from the
   * term's primary to the leader, and on to a successor that may go on alone.
   */
  record Waited(int partition, long term, long nanos) implements ReportMessage, AboutPartition {}

  /**
   * A leaving node has no role left that can be handed over.
   *
   * @param failedPeers those that are down, and had not said that they would stop
   */
  record MayStop(List<Integer> failedPeers) implements ReportMessage {}

  /** Passes on an operator's {@code resume}, for one partition or with -1 for all. */
  record Resume(int partition) implements ReportMessage {}

  /** An operator says that the time to which most clocks have jumped is right. It needs level 2. */
  record AcceptClocks() implements ReportMessage {}

  /** Asks for a {@link Stock}. It needs level 2. */
  record AskStock() implements ReportMessage {}

  /** The partitions of which a node has a log, whether they name it or not. */
  record Stock(List<Integer> partitions) implements ReportMessage {}

  /** Asks for a {@link Holding}. */
  record Inspect(int partition) implements ReportMessage {}

  /**
   * Whether a node has a state of a partition, and where that and the entries after it end.
   *
   * @param log which goes further in a stand-in. It is null if there is none, or it is damaged.
   * @param stored the configuration that it keeps with the log
   * @param revocable how many of those last entries it could give up for a later term's
   * @param remnant what it holds of the same partitions under other numbers
   * @param unreadIndex its log gives no entry through this one, or 0 if it gives all
   * @param hasUnreadRows whether it knows of rows in that state which it cannot read
   */
  record Holding(
      int partition,
      boolean usable,
      long lastTerm,
      long lastIndex,
      @Nullable LogSummary log,
      @Nullable Config stored,
      long revocable,
      @Nullable Remnant remnant,
      long unreadIndex,
      boolean hasUnreadRows)
      implements ReportMessage {}

  /** Asks for {@link Loads}. It needs level 3. */
  record AskLoads() implements ReportMessage {}

  /**
   * What a node leads. Only one whose store can hold streams answers.
   *
   * @param millis for how long it has counted the requests
   * @param listed its streams, and those of its lone partitions that are heavy or have stopped
   */
  record Loads(long millis, long requests, long bytes, List<StreamLoad> listed)
      implements ReportMessage {}

  /**
   * Asks a primary to propose the {@link Proposal.Kind#END} of all those, or of none. It is not
   * repeated, and needs level 3.
   */
  record End(List<Integer> numbers, List<Long> versions) implements ReportMessage {}

  /** About the managers' own group. Any manager acts on it, whether it leads or not. */
  sealed interface ForGroup extends ReportMessage permits Reach, RebuildMessage {}

  /**
   * The managers that a node reaches, while that is not all of them.
   *
   * @param waiting whether it waits for a decision
   */
  record Reach(List<Integer> managers, boolean waiting) implements ForGroup {
    /** How long it holds unless it is repeated. */
    public long lapseNanos() {
      return waiting ? Complaints.LAPSE_NANOS : 20_000_000_000L;
    }
  }

  /** From the manager that was told to create the cluster, if another one leads. */
  record Create(byte[] plan) implements ReportMessage, BetweenManagers {}

  Codec<ReportMessage> CODEC =
      new Family<ReportMessage>()
          .with(0, Report.class)
          .with(1, Reported.class)
          .with(2, Ack.class)
          .with(3, Synced.class)
          .with(
              4,
              Configs.class,
              (message, out) -> ConfigList.CODEC.encode(message.configs, out),
              in -> new Configs(ConfigList.CODEC.decode(in)))
          .with(5, Propose.class)
          .with(6, Complaints.class)
          .with(7, Probe.class)
          .with(8, Ping.class)
          .with(9, NotLeader.class)
          .with(10, Invite.class)
          .with(11, Register.class)
          .with(12, Rejected.class)
          .with(13, Resync.class)
          .with(14, Newer.class)
          .with(15, MayStop.class)
          .with(16, Inspect.class)
          .with(17, Resume.class)
          .with(18, Holding.class)
          .with(19, Create.class)
          .with(20, Reach.class)
          .with(21, RebuildMessage.Keep.class)
          .with(22, RebuildMessage.Epoch.class)
          .with(23, RebuildMessage.Outdated.class)
          .with(24, RebuildMessage.Release.class)
          .with(25, RebuildMessage.Recall.class)
          .with(26, RebuildMessage.Stored.class)
          .with(27, RebuildMessage.Inventory.class)
          .with(28, RebuildMessage.Enlist.class)
          .with(29, RebuildMessage.Enlisted.class)
          .with(30, Knock.class)
          .with(31, Appointment.class)
          .with(32, Confirm.class)
          .with(33, Confirmed.class)
          .with(34, RebuildMessage.Recount.class)
          .with(35, RebuildMessage.Memory.class)
          .with(36, RebuildMessage.Witnessed.class)
          .with(37, Starting.class)
          .with(60, AskIfSpare.class)
          .with(61, Spare.class)
          .with(38, Noted.class)
          .with(39, Survey.class)
          .with(70, AcceptClocks.class)
          .with(40, Surveyed.class)
          .with(41, Waited.class)
          .with(42, Leftovers.class)
          .with(43, Expendable.class)
          .with(44, Summons.class)
          .with(45, Testimony.class)
          .with(46, Cleared.class)
          .with(47, Rival.class)
          .with(48, Replaced.class)
          .with(86, HandOver.class)
          .with(87, Depose.class)
          .with(88, StillLate.class)
          .with(90, AskStock.class)
          .with(91, Stock.class)
          .with(100, AskLoads.class)
          .with(101, Loads.class)
          .with(102, End.class)
          .with(80, Steps.class);
}
