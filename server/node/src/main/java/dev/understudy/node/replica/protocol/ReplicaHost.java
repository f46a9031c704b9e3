package dev.understudy.node.replica.protocol;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.node.link.Links;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.link.PeerMessage.Configure;
import dev.understudy.node.replica.divergence.Divergences;
import dev.understudy.node.replica.divergence.GivenUpGate;
import dev.understudy.node.replica.divergence.HeldHistories;
import dev.understudy.node.replica.health.DiskTroubles;
import dev.understudy.node.replica.health.StoppedReplicas;
import dev.understudy.node.replica.health.WorkMeter;
import dev.understudy.node.replica.health.WriteDelay;
import dev.understudy.node.replica.membership.Assignments;
import dev.understudy.node.replica.membership.ChangeCosts;
import dev.understudy.node.replica.membership.EndedLogs;
import dev.understudy.node.replica.membership.FailoverBacklog;
import dev.understudy.node.replica.membership.LedLoads;
import dev.understudy.node.replica.membership.Ownership;
import dev.understudy.node.replica.membership.PushedConfigs;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.state.ReplicatedState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What the replicas of a registered node share. */
public final class ReplicaHost {
  public final NodeParts parts;
  public final Member self;
  final long bootNanos;
  final List<Long> provenBoots;
  public final Links links;
  public final Assignments assignments;
  public final Ownership ownership;
  public final EndedLogs endedLogs;
  public final LedLoads ledLoads;
  public final PushedConfigs pushedConfigs;
  public final FailoverBacklog failoverBacklog;
  public final Divergences divergences = new Divergences(this);
  public final ReadAhead readAhead = new ReadAhead(this);
  public final Appends appends;
  public final WriteDelay writeDelay;
  public final WorkMeter work;
  public final ChangeCosts changeCosts;
  public final CatchUps catchUps;
  final ReadBacks readBacks;
  final ReplaySlices replaySlices;
  public final HeldHistories heldHistories;
  public final GivenUpGate givenUp;
  public final StoppedReplicas stoppedReplicas = new StoppedReplicas(this);
  public final WaitingPrimaries waiting = new WaitingPrimaries();
  final DiskTroubles disk = new DiskTroubles(this);
  final LatePrimaries latePrimaries = new LatePrimaries(this);
  private final LastingLateness lastingLateness;
  final Owner owner;

  public IntConsumer onSuspected = peer -> {};
  boolean saturated;
  int primaries;

  /** Set by a log keeper that takes no entry at all. It still answers takeovers. */
  public boolean isOverItsBound;

  private final long fullLogBytes;
  private long lastTicket;

  /** What the rest of the node supplies. */
  public interface Owner {
    /** Comes while the primary is being made, so it must not be used yet. */
    PrimaryPartitions lead(Primary primary);

    CatchUps catchUps(WriteDelay writeDelay);

    FailoverBacklog failoverBacklog(ReplicaHost host);

    /** The most that may wait for the log's sync before entries are refused. */
    long fullLogBytes();

    /** The most that may have been read from the log and wait for a busy store. */
    long readBackBytes();
  }

  /**
   * Starts with no replicas.
   *
   * @param registeredVersion the version through which the managers have told this boot everything
   * @param provenBoots the earlier boots that the managers hold to be proven
   */
  public ReplicaHost(
      NodeParts parts,
      Owner owner,
      long bootNanos,
      long registeredVersion,
      List<Long> provenBoots,
      IntConsumer onRouteChanged) {
    this.parts = parts;
    this.owner = owner;
    this.bootNanos = bootNanos;
    this.provenBoots = provenBoots;
    fullLogBytes = owner.fullLogBytes();
    parts.switchboard().limitTails(() -> fullLogBytes - parts.log().unsyncedBytes());
    readBacks = new ReadBacks(owner.readBackBytes());
    self = parts.log().self();
    ownership = new Ownership(this, onRouteChanged);
    endedLogs = new EndedLogs(this);
    ledLoads = new LedLoads(this);
    assignments = new Assignments(this, registeredVersion, onRouteChanged);
    failoverBacklog = owner.failoverBacklog(this);
    pushedConfigs = new PushedConfigs(this, registeredVersion, onRouteChanged);
    heldHistories = new HeldHistories(parts);
    givenUp = new GivenUpGate(this);
    writeDelay = new WriteDelay(parts.clock());
    changeCosts = new ChangeCosts(parts);
    lastingLateness = new LastingLateness(this);
    replaySlices = new ReplaySlices(parts.env());
    work = new WorkMeter(parts.clock());
    catchUps = owner.catchUps(writeDelay);
    appends = new Appends(this);
    links = new Links(parts, new PeerRouter(this));
  }

  /** Whether that is the number of a replica which has one partition, and no stream. */
  public boolean isLone(int number) {
    return ownership.lastWordOn(number) == null;
  }

  /** The number that the partition's replica goes by: that of its stream, or else its own. */
  public int numberOf(int partition) {
    return ownership.numberOf(partition);
  }

  /** The latest configuration known here. */
  public @Nullable Config configOf(int partition) {
    Config taken = pushedConfigs.latest(partition);
    return taken == null ? ownership.lastWordOn(partition) : taken;
  }

  public @Nullable Primary primaryOf(int partition) {
    Replica replica = assignments.replica(partition);
    return replica == null ? null : replica.primary();
  }

  /** The state to which the log of that number is applied. */
  public ReplicatedState stateOf(int partition) {
    return parts.state().replicated(partition);
  }

  public void tickLinks(PeerMessage.Health health) {
    links.gauge.onReplayBehind(replaySlices.isBehind());
    saturated = health == PeerMessage.Health.SATURATED;
    links.onTick(disk.isSilenced() ? PeerMessage.Health.DISK_STOPPED : health);
  }

  /** Looks after only those replicas that wait for something. */
  public void tickReplicas(long nowNanos) {
    disk.onTick(nowNanos);
    stoppedReplicas.onTick(nowNanos);
    assignments.reconsiderRelayed();
    waiting.onTick(nowNanos);
    latePrimaries.onTick(nowNanos);
    lastingLateness.onTick(nowNanos);
    endedLogs.onTick(nowNanos);
  }

  /** The addresses that are known of these nodes. */
  public List<NodeAddress> addressesOf(Collection<Integer> nodes) {
    List<NodeAddress> addresses = new ArrayList<>();
    for (int node : nodes) {
      Address address = parts.managers().addressOf(node);
      if (address != null) {
        addresses.add(new NodeAddress(node, address));
      }
    }
    return addresses;
  }

  /**
   * Whether it takes no entries from other nodes for now. Each primary bounds what it sends, but
   * only this node sees the sum, and a word that it is saturated comes too late for what is on its
   * way.
   */
  boolean isLogFull() {
    return parts.log().unsyncedBytes() > fullLogBytes;
  }

  long nextTicket() {
    return ++lastTicket;
  }

  Configure newsOf(Config config) {
    return new Configure(config, parts.managers().era(), addressesOf(config.nodes()));
  }

  public void alarm(int partition, String what) {
    parts.env().log(Environment.Level.ALARM, "partition " + partition + " " + what);
  }

  /** How many of its replicas it leads. */
  public int primaries() {
    return primaries;
  }
}
