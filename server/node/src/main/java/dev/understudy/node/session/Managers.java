package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.KeyLoad;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.PartitionLoad;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.StoppedReplica;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.operations.Span;
import dev.understudy.protocol.report.NodeFigures;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.Strain;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A node's side of its conversation with the managers. It finds the leader and retries. */
public interface Managers {
  /** Where the node tells them that it stands. */
  Rack rack();

  /**
   * Replaces the node's complaints. They are repeated until they are replaced.
   *
   * @param isNews false if they only leave out nodes that the managers have taken away as peers
   */
  void suspect(List<Suspicion> suspicions, boolean isNews);

  /** Repeats a proposal until it is withdrawn or replaced by another for its partition. */
  void propose(Proposal proposal);

  /** The same, once a majority of the managers is seen to be in reach. */
  void proposeLeavingOut(Proposal proposal);

  /** The same, after a delay that follows the fleet's size, for one that no write waits for. */
  void proposeAtLeisure(Proposal proposal);

  /** Ends the partition's proposal, and any question about deleting it. */
  void withdraw(int partition);

  /**
   * A time at or after which the managers had no configuration for this node that it lacks, or 0.
   */
  long confirmedNanos();

  /**
   * Has {@link #confirmedNanos} brought up to now. The callback replaces the partition's last one.
   */
  void confirm(int partition, Runnable then);

  /**
   * Reports that this node's copy of a partition has been found damaged while running.
   *
   * @param heard runs once no report of it is on its way any more. It replaces an earlier one.
   */
  void reportDamage(int partition, Runnable heard);

  /**
   * Asks, until it is answered or withdrawn, whether a partition can do without the copy here. The
   * callback runs only on a fresh answer.
   */
  void askToDelete(int partition, Runnable delete);

  /** Brings the next status report forward, as an operator should see a change. */
  void reportSoon();

  /** See {@link Listener#hasTakenConfigs}. */
  void onConfigsTaken();

  /** Reports that the managers sent an older configuration than this one, which the node holds. */
  void reportNewer(Config held);

  /** Reports that this node's term has ended while a write had waited that long. */
  void reportWait(int partition, long term, long nanos);

  /** Asks for the node's roles to be handed over, and calls back once it may stop unnoticed. */
  void leave(Runnable mayStop);

  /** Whether the managers, in letting this node leave, have said that the peer has failed. */
  boolean hasFailed(int peer);

  /** Whether a supervisor may go on to the next process. */
  boolean isReady(boolean serving);

  /** Notes a step of a failover, of which the leader hears after the next report. */
  void noteStep(Span.Step step, long wallMillis);

  /** Notes for the reports how long the oldest write of a commit has waited. */
  void noteCommit(long waitedNanos);

  /** Where a node listens, if the managers have said. They say so for all in a configuration. */
  @Nullable Address addressOf(int node);

  /** Remembers an address that a peer passed on, unless one is known. */
  void learnAddress(NodeAddress address);

  /** That of the configurations which this node holds. */
  Era era();

  /**
   * Whether a configuration that a peer passes on may be taken. One from another era would replace
   * what only this node can tell the managers, or carry it to a group that has been replaced. On
   * hearing of a later rebuild, the node refuses its own managers.
   */
  boolean believesPeerOf(Era theirs);

  /** A peer has passed on a configuration of that version. */
  void learnVersion(long version);

  /** The highest version that this node has heard of. */
  long knownVersion();

  boolean hasLeader();

  /** Whether the cluster's {@code min_copies} is 1. */
  boolean allowsOneCopy();

  /** Where the managers listen, as far as this node knows. */
  List<Address> addresses();

  /** Over how long the whole fleet must spread a message for the leader. */
  long spreadNanos();

  /** About how many loops share the managers. */
  int fleetSize();

  /** Sends word of a peer to the leader, if one is known. */
  void passOn(ReportMessage word);

  /** Enters that era, unless this node has learnt more since it said what it knows. */
  void onCleared(Era theirs, long knownVersion);

  /**
   * Managers of that era name another process as this node. It stops, unless they may only have
   * forgotten this one.
   */
  void stopIfReplacedIn(Era theirs);

  /** The node, as the conversation needs it. */
  interface Listener {
    /** The partitions with data on this disk, ascending. */
    List<Integer> heldPartitions();

    /** Those of them that may have lost entries or state. */
    List<Integer> damagedPartitions();

    /**
     * The managers have committed this boot. Until then the node follows nobody, since its disk may
     * be old. Called once, with every partition that is held here or names this node.
     *
     * @param version no configuration of this node at or below it is missing from the list
     */
    void onRegistered(long version, int partitions, List<Long> provenBoots, List<Config> configs);

    /** The schema that every node can run. Called before {@link #onRegistered}, and on a change. */
    void onSchema(byte[] enabledSchema);

    /** What the leader's clock showed a moment ago, or 0 if it does not say. */
    default void onManagerClock(long wallMillis) {}

    default void onFollowingManagerClock(int manager, long wallMillis) {}

    /** The feature level that the managers have enabled. */
    default void onLevel(int enabled) {}

    /** Committed configurations, including those that no longer name this node. */
    void onConfigs(List<Config> configs);

    /** If not, it calls {@link Managers#onConfigsTaken} once it has acted on them all. */
    default boolean hasTakenConfigs() {
      return true;
    }

    /** Acts on all configurations now. */
    default void takeConfigs() {}

    /** Passes on what an earlier primary has told {@link #reportWait}. */
    default void onWaited(int partition, long term, long nanos) {}

    /** An operator lets a stopped partition go on, or with -1 all of them. */
    default void onResume(int partition) {}

    /** See {@link ReportMessage.AcceptClocks}. */
    default void onClocksAccepted() {}

    /** All that the node needs from its disk is read, and it first speaks to a manager. */
    default void onArriving() {}

    default void onWordFor(ReportMessage.ForPeer message) {}

    /** Null if it cannot hold streams. */
    default ReportMessage.@Nullable Loads loads() {
      return null;
    }

    default void onEnd(ReportMessage.End wish) {}

    Vitals vitals();

    /** Those of the partitions that it leads. */
    default LaterCalls laterCalls() {
      return LaterCalls.NONE;
    }

    default void onRole(Role role) {}

    /** What the managers have yet to hear of the role. */
    default @Nullable RoleChange roleNews() {
      return null;
    }

    /** Null unless its calls are metered. It starts a new period. */
    default @Nullable NodeFigures figures() {
      return null;
    }

    /** See {@link ReportMessage.Report#olderReadersLevel}. */
    default int olderReadersLevel() {
      return 0;
    }

    default Standby standby() {
      return Standby.NONE;
    }
  }

  /**
   * What a node says of itself in a status report.
   *
   * @param diskStopped whether its log or store has stopped, so that it should lose its roles
   * @param notServing partitions that it leads but does not serve yet
   * @param requests requests taken since it started
   * @param busiest the partitions that took most requests since the last call
   * @param diverged partitions whose committed log here conflicts with the primary's
   * @param fetching the takeovers that have just been given entries
   */
  record Vitals(
      boolean diskStopped,
      Strain strain,
      List<Integer> notServing,
      long requests,
      List<PartitionLoad> busiest,
      List<Integer> diverged,
      List<StoppedReplica> stopped,
      List<ReportMessage.Fetching> fetching) {
    public Vitals naming(List<KeyLoad> hotKeys, IntUnaryOperator numberOf) {
      List<PartitionLoad> named =
          busiest.stream().map(load -> load.naming(hotKeys, numberOf)).toList();
      return new Vitals(
          diskStopped, strain, notServing, requests, named, diverged, stopped, fetching);
    }
  }
}
