package dev.understudy.node.replica;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Slots;
import dev.understudy.node.link.Link;
import dev.understudy.node.link.Links;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.link.PeerMessage.Configure;
import dev.understudy.node.link.StrainGauge;
import dev.understudy.node.replica.admission.Admission;
import dev.understudy.node.replica.admission.HeapBudget;
import dev.understudy.node.replica.admission.IdWindows;
import dev.understudy.node.replica.admission.LargeResults;
import dev.understudy.node.replica.admission.WriteDelay;
import dev.understudy.node.replica.catchup.CatchUpPacer;
import dev.understudy.node.replica.catchup.ReadBacks;
import dev.understudy.node.replica.catchup.ReadTurns;
import dev.understudy.node.replica.divergence.Divergences;
import dev.understudy.node.replica.divergence.GivenUpGate;
import dev.understudy.node.replica.divergence.HeldHistories;
import dev.understudy.node.replica.due.DueQueue;
import dev.understudy.node.replica.due.DueTurns;
import dev.understudy.node.replica.due.DueWork;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.node.replica.due.SystemWork;
import dev.understudy.node.replica.health.Counters;
import dev.understudy.node.replica.health.DiskTroubles;
import dev.understudy.node.replica.health.StoppedReplicas;
import dev.understudy.node.replica.membership.Assignments;
import dev.understudy.node.replica.membership.FailoverBacklog;
import dev.understudy.node.replica.membership.PushedConfigs;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.Versions;
import dev.understudy.state.machine.SystemCommand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** All of a registered node's replicas: what they share, and the node's way to them. */
public final class Replicas {
  private static final SystemWork[] NO_WORKS = {};

  public final NodeParts parts;
  public final Member self;
  final long bootNanos;
  final List<Long> provenBoots;
  public final Links links;
  public final Assignments assignments;
  public final PushedConfigs pushedConfigs;
  public final FailoverBacklog failoverBacklog;
  public final Divergences divergences = new Divergences(this);
  public final HeapBudget budget;
  public final Admission admission;
  public final DueTurns dueTurns;
  final LargeResults largeResults;
  final Slots<Writes.Taken> takenWrites = new Slots<>();
  final Slots<Reads.Taken> takenReads = new Slots<>();
  public final ReadAhead readAhead = new ReadAhead(this);
  final Appends appends;
  public final WriteDelay writeDelay;
  public final CatchUpPacer catchUpPacer;
  final ReadTurns replays;
  final ReadBacks readBacks;
  public final HeldHistories heldHistories;
  public final GivenUpGate givenUp;
  public final StoppedReplicas stoppedReplicas = new StoppedReplicas(this);
  public final WaitingPrimaries waiting = new WaitingPrimaries();
  final DiskTroubles disk = new DiskTroubles(this);
  public final Counters counters;

  /** The version of a heap service's code that the managers have enabled, if it has versions. */
  long enabledVersion = Versions.UNNAMED;

  private final List<Function<Primary, SystemWork>> works = new ArrayList<>(0);

  IntConsumer onSuspected = peer -> {};
  boolean saturated;

  public boolean hasLaterCalls;

  /** Set by a log keeper that takes no entry at all. It still answers takeovers. */
  public boolean isOverItsBound;

  private final IdWindows idWindows = new IdWindows(this);
  private Encoder scratch = Encoder.sharing(256);
  private long lastTicket;

  /**
   * Starts with no replicas.
   *
   * @param registeredVersion the version through which the managers have told this boot everything
   * @param provenBoots the earlier boots that the managers hold to be proven
   */
  public Replicas(
      NodeParts parts,
      HeapBudget budget,
      long bootNanos,
      long registeredVersion,
      List<Long> provenBoots,
      IntConsumer onRouteChanged) {
    this.provenBoots = provenBoots;
    this.parts = parts;
    this.budget = budget;
    parts.switchboard().limitTails(() -> budget.fullLogBytes() - parts.log().unsyncedBytes());
    admission = new Admission(budget.requestBytes());
    dueTurns = new DueTurns(parts.env());
    readBacks = new ReadBacks(budget.shareBytes());
    largeResults = new LargeResults(parts.state());
    this.self = parts.log().self();
    this.bootNanos = bootNanos;
    this.assignments = new Assignments(this, registeredVersion, onRouteChanged);
    this.failoverBacklog = new FailoverBacklog(this);
    this.pushedConfigs = new PushedConfigs(this, registeredVersion, onRouteChanged);
    this.heldHistories = new HeldHistories(parts);
    this.givenUp = new GivenUpGate(this);
    this.writeDelay = new WriteDelay(parts.clock());
    this.catchUpPacer = new CatchUpPacer(parts.env(), writeDelay, budget.readBackBytes());
    this.replays = new ReadTurns(parts.env(), ReadTurns.CROWD, budget.readBackBytes(), () -> 0);
    this.appends = new Appends(this);
    this.links = new Links(parts, new PeerRouter(this));
    this.counters = new Counters(this);
  }

  /** See {@link Link#onNotGreeted}. */
  public void onNotGreetedBy(int peer) {
    links.to(peer).onNotGreeted();
  }

  /** The listener hears of each peer of which this node begins to complain. */
  public void whenSuspecting(IntConsumer listener) {
    onSuspected = listener;
  }

  /** The latest configuration known here. */
  public @Nullable Config configOf(int partition) {
    return pushedConfigs.latest(partition);
  }

  /** What this node can tell others of where a partition is. */
  public CallMessage.Located located(int partition) {
    Config config = configOf(partition);
    return config == null
        ? new CallMessage.Located(partition, null, List.of())
        : new CallMessage.Located(partition, config.route(), addressesOf(config.nodes()));
  }

  /** From now on, partitions may hold timers or messages. */
  public void expectLaterCalls() {
    hasLaterCalls = true;
  }

  /** Has each primary look for due work. */
  public DueQueue expectDueWork() {
    DueQueue queue = new DueQueue(parts, budget);
    add(primary -> new DueWork(primary, queue));
    return queue;
  }

  /** Has each primary do other work too, which must not use its lead while it is being made. */
  public void addWork(Function<PrimaryTerm, SystemWork> start) {
    add(primary -> start.apply(new PrimaryTerm(primary)));
  }

  private void add(Function<Primary, SystemWork> start) {
    works.add(start);
    for (Replica replica : assignments.replicas()) {
      Primary primary = replica.primary();
      if (primary != null) {
        primary.writes.addWork(start.apply(primary));
      }
    }
  }

  SystemWork[] startWorks(Primary primary) {
    return works.isEmpty()
        ? NO_WORKS
        : works.stream().map(start -> start.apply(primary)).toArray(SystemWork[]::new);
  }

  /** Has the partitions led here move to the enabled version of a heap service's code. */
  public void setVersion(long enabled) {
    enabledVersion = enabled;
    for (Replica replica : assignments.replicas()) {
      Primary primary = replica.primary();
      if (primary != null) {
        primary.writes.upgradeIfDue();
      }
    }
  }

  /** An operator lets a stopped partition go on, if it is led here. With -1, all of them. */
  public void resume(int partition) {
    stoppedReplicas.resume(partition);
  }

  public void onLeft() {
    links.onLeft();
  }

  public void passOn(ReportMessage.ForPeer message) {
    links.passOn(message);
  }

  /** A write has waited that long, since that term. */
  public void onWaited(int partition, long term, long nanos) {
    Replica replica = assignments.replica(partition);
    Primary primary = replica == null ? null : replica.primary();
    if (primary != null) {
      primary.commitWait.inherit(term, nanos);
    }
  }

  /** Takes the configurations that came with the registration. */
  public void assign(List<Config> configs) {
    pushedConfigs.assign(configs);
  }

  /** Receives configurations from the managers. The replicas may take some of them later. */
  public void onPushed(List<Config> configs) {
    pushedConfigs.add(configs);
  }

  public boolean hasTakenAllPushed() {
    return pushedConfigs.isEmpty();
  }

  public void takeAllPushed() {
    pushedConfigs.takeAll();
  }

  /** Gives a request to its partition's primary. Returns false if that is not here. */
  public boolean offer(Caller caller, CallMessage.Request request) {
    return failoverBacklog.keeps(caller, request) || offerNow(caller, request);
  }

  public boolean offerNow(Caller caller, CallMessage.Request request) {
    pushedConfigs.take(request.partition());
    Replica replica = assignments.replica(request.partition());
    Primary primary = replica == null ? null : replica.primary();
    if (primary == null) {
      return false;
    }
    counters.onRequest(primary);
    primary.onRequest(caller, request);
    return true;
  }

  /** Runs a system command of the node's own as a request. Its answer may come at once. */
  public void run(
      int partition,
      SystemCommand command,
      boolean isWrite,
      BiConsumer<CallMessage.Status, byte[]> then) {
    CallMessage.Request request =
        isWrite
            ? new CallMessage.WriteRequest(
                0, partition, false, command.toWrite(parts.env().random()))
            : new CallMessage.ReadRequest(0, partition, false, command.encode());
    if (!offer(Caller.of(then), request)) {
      then.accept(CallMessage.Status.NOT_PRIMARY, new byte[0]);
    }
  }

  /** A partition's commit point, if it is led here and no successor can have gone on. Else -1. */
  public long surelyLatestIndex(int partition, long nowNanos) {
    Replica replica = assignments.replica(partition);
    Primary primary = replica == null ? null : replica.primary();
    return primary != null && new PrimaryTerm(primary).wasSolePrimaryAt(nowNanos, nowNanos)
        ? primary.replica.commitIndex()
        : -1;
  }

  /** How many writes wait for a saturated member. */
  public int heldWrites() {
    return admission.held.count();
  }

  /** Counts a request that was refused before it reached a replica. */
  public void countRefusal() {
    counters.onRefused();
  }

  public void onDurable(int partition) {
    with(partition, Replica::onDurable);
  }

  public void onReady(int partition) {
    with(partition, Replica::onReady);
  }

  public void onDamaged(int partition) {
    with(partition, Replica::onDamaged);
  }

  private void with(int partition, Consumer<Replica> action) {
    Replica replica = assignments.replica(partition);
    if (replica != null) {
      action.accept(replica);
    }
  }

  public StrainGauge gauge() {
    return links.gauge;
  }

  /** Looks after the links, and after only those partitions that wait for something. */
  public void onTick(PeerMessage.Health health) {
    saturated = health == PeerMessage.Health.SATURATED;
    links.onTick(disk.isSilenced() ? PeerMessage.Health.DISK_STOPPED : health);
    long now = parts.env().nanos();
    admission.onTick(now);
    idWindows.onTick(now, assignments.replicas());
    disk.onTick(now);
    stoppedReplicas.onTick(now);
    assignments.reconsiderRelayed();
    waiting.onTick(now);
  }

  /**
   * Whether it takes no entries from other nodes for now. Each primary bounds what it sends, but
   * only this node sees the sum, and a word that it is saturated comes too late for what is on its
   * way.
   */
  boolean isLogFull() {
    return parts.log().unsyncedBytes() > budget.fullLogBytes();
  }

  void watch(Primary primary) {
    waiting.add(primary);
  }

  /** A buffer to use and leave within one call. */
  Encoder scratch() {
    return scratch;
  }

  /** Empties that buffer, which must not stay as large as one entry may make it. */
  byte[] takeScratch() {
    byte[] taken = scratch.toBytes();
    scratch.clear();
    if (scratch.array().length > 4 * Entries.FULL_BYTES) {
      scratch = Encoder.sharing(256);
    }
    return taken;
  }

  long nextTicket() {
    return ++lastTicket;
  }

  Configure newsOf(Config config) {
    return new Configure(config, parts.managers().era(), addressesOf(config.nodes()));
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

  public void alarm(int partition, String what) {
    parts.env().log(Environment.Level.ALARM, "partition " + partition + " " + what);
  }
}
