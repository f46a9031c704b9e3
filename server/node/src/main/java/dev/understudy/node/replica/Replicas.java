package dev.understudy.node.replica;

import dev.understudy.env.Slots;
import dev.understudy.node.link.Link;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.link.StrainGauge;
import dev.understudy.node.replica.admission.Admission;
import dev.understudy.node.replica.admission.HeapBudget;
import dev.understudy.node.replica.admission.IdWindows;
import dev.understudy.node.replica.admission.LargeResults;
import dev.understudy.node.replica.catchup.CatchUpPacer;
import dev.understudy.node.replica.due.DueQueue;
import dev.understudy.node.replica.due.DueTurns;
import dev.understudy.node.replica.due.DueWork;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.node.replica.due.SystemWork;
import dev.understudy.node.replica.health.WriteDelay;
import dev.understudy.node.replica.membership.FailoverBacklog;
import dev.understudy.node.replica.protocol.CatchUps;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.PrimaryPartitions;
import dev.understudy.node.replica.protocol.ReadAhead;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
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

/** All of a registered node's partitions: what their calls share, and the node's way to them. */
public final class Replicas {
  private static final SystemWork[] NO_WORKS = {};

  public final NodeParts parts;
  public final ReplicaHost host;
  public final HeapBudget budget;
  public final Admission admission;
  public final DueTurns dueTurns;
  final StreamSweeps sweeps;
  final LargeResults largeResults;
  final Slots<TakenWrite> takenWrites = new Slots<>();
  final Slots<Reads.Taken> takenReads = new Slots<>();

  /** The entries that wait for the end of the turn, in a list for each partition. */
  final Slots<List<Entry>> ran = new Slots<>();

  public final ReadAhead readAhead;
  public final Counters counters;

  /** The version of a heap service's code that the managers have enabled, if it has versions. */
  long enabledVersion = Versions.UNNAMED;

  private final List<Function<LedPartition, SystemWork>> works = new ArrayList<>(0);

  public boolean hasLaterCalls;

  private final IdWindows idWindows = new IdWindows(this);
  private Encoder scratch = Encoder.sharing(256);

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
    this.parts = parts;
    this.budget = budget;
    admission = new Admission(budget.requestBytes());
    dueTurns = new DueTurns(parts.env());
    sweeps = new StreamSweeps(this);
    largeResults = new LargeResults(parts.state());
    host =
        new ReplicaHost(
            parts, new HostOwner(), bootNanos, registeredVersion, provenBoots, onRouteChanged);
    readAhead = host.readAhead;
    counters = new Counters(this);
  }

  private final class HostOwner implements ReplicaHost.Owner {
    @Override
    public PrimaryPartitions lead(Primary primary) {
      return primary.replica.config().stream() == null
          ? new LonePartition(Replicas.this, primary)
          : new LedStream(Replicas.this, primary);
    }

    @Override
    public CatchUps catchUps(WriteDelay writeDelay) {
      return new CatchUpPacer(parts.env(), writeDelay, budget.readBackBytes());
    }

    @Override
    public FailoverBacklog failoverBacklog(ReplicaHost of) {
      return new FailoverBacklog(of, Replicas.this::offerNow);
    }

    @Override
    public long fullLogBytes() {
      return budget.fullLogBytes();
    }

    @Override
    public long readBackBytes() {
      return budget.shareBytes();
    }
  }

  /** See {@link Link#onNotGreeted}. */
  public void onNotGreetedBy(int peer) {
    host.links.to(peer).onNotGreeted();
  }

  /** The listener hears of each peer of which this node begins to complain. */
  public void whenSuspecting(IntConsumer listener) {
    host.onSuspected = listener;
  }

  /** The latest configuration known here, of a partition or of its stream. */
  public @Nullable Config configOf(int partition) {
    return host.configOf(host.numberOf(partition));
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
    add(led -> new DueWork(led, queue));
    return queue;
  }

  /** Has each primary do other work too, which must not use its lead while it is being made. */
  public void addWork(Function<PrimaryTerm, SystemWork> start) {
    add(led -> start.apply(new PrimaryTerm(led)));
  }

  private void add(Function<LedPartition, SystemWork> start) {
    forEachInUse(
        led -> {
          led.knownIdleUntilMillis = 0;
          led.writes.addWork(start.apply(led));
        });
    works.add(start);
  }

  private void forEachInUse(Consumer<LedPartition> action) {
    forEachLed((primary, partitions) -> partitions.onNewWork(action));
  }

  /** The partition, if it is led here. */
  public @Nullable LedPartition led(int partition) {
    Primary primary = host.primaryOf(host.numberOf(partition));
    return primary == null ? null : ((LedPartitions) primary.partitions).get(partition);
  }

  /** Has a partition start its {@link SystemWork}, if it is led here and has not yet. */
  public void bringIntoUse(int partition) {
    led(partition);
  }

  public boolean leads(int partition) {
    return host.primaryOf(host.numberOf(partition)) != null;
  }

  public void forEachLed(BiConsumer<Primary, LedPartitions> action) {
    for (Replica replica : host.assignments.replicas()) {
      Primary primary = replica.primary();
      if (primary != null) {
        action.accept(primary, (LedPartitions) primary.partitions);
      }
    }
  }

  /** If so, a partition may have something to do even if nobody calls it. */
  boolean hasOwnWork() {
    return !works.isEmpty() || enabledVersion != Versions.UNNAMED;
  }

  SystemWork[] startWorks(LedPartition led) {
    return works.isEmpty()
        ? NO_WORKS
        : works.stream().map(start -> start.apply(led)).toArray(SystemWork[]::new);
  }

  /** Has the partitions led here move to the enabled version of a heap service's code. */
  public void setVersion(long enabled) {
    enabledVersion = enabled;
    forEachInUse(led -> led.writes.upgradeIfDue());
  }

  /** An operator lets a stopped partition go on, if it is led here. With -1, all of them. */
  public void resume(int partition) {
    host.stoppedReplicas.resume(host.numberOf(partition));
  }

  public void onLeft() {
    host.links.onLeft();
  }

  public void passOn(ReportMessage.ForPeer message) {
    host.links.passOn(message);
  }

  /** A write has waited that long, since that term. */
  public void onWaited(int partition, long term, long nanos) {
    Primary primary = host.primaryOf(partition);
    if (primary != null) {
      primary.commitWait.inherit(term, nanos);
    }
  }

  /** Takes the configurations that came with the registration. */
  public void assign(List<Config> configs) {
    host.pushedConfigs.assign(configs);
  }

  /** Receives configurations from the managers. The replicas may take some of them later. */
  public void onPushed(List<Config> configs) {
    host.pushedConfigs.add(configs);
  }

  public boolean hasTakenAllPushed() {
    return host.pushedConfigs.isEmpty();
  }

  public void takeAllPushed() {
    host.pushedConfigs.takeAll();
  }

  /** Gives a request to its partition's primary. Returns false if that is not here. */
  public boolean offer(Caller caller, CallMessage.Request request) {
    return host.failoverBacklog.keeps(caller, request) || offerNow(caller, request);
  }

  private boolean offerNow(Caller caller, CallMessage.Request request) {
    host.pushedConfigs.take(host.numberOf(request.partition()));
    LedPartition led = led(request.partition());
    if (led == null) {
      return false;
    }
    counters.onRequest(led.primary);
    led.onRequest(caller, request);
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
    LedPartition led = led(partition);
    return led != null
            && led.knowsCommitIndex()
            && new PrimaryTerm(led).wasSolePrimaryAt(nowNanos, nowNanos)
        ? led.commitIndex()
        : -1;
  }

  /** How many writes wait for a saturated member. */
  public int heldWrites() {
    return admission.held.count();
  }

  /** For a call that was taken. Its worker may have found it late, or without room. */
  void countIfRefused(CallMessage.Status outcome) {
    if (outcome == CallMessage.Status.OVERLOADED) {
      countRefusal();
    }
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

  /** How long a call would wait behind that partition's own, if it is led here. */
  public long ownQueueNanos(int partition) {
    LedPartition led = led(partition);
    return led == null ? 0 : led.state.ownQueueNanos();
  }

  public void onLongCall(int partition, long nanos) {
    Primary primary = host.primaryOf(host.numberOf(partition));
    if (primary != null) {
      host.work.onLongCall(primary, nanos);
    }
  }

  public void onDamaged(int partition) {
    with(partition, Replica::onDamaged);
  }

  /** Its primary has been told of a shorter log, and must ask again. */
  public void onEndRestored(int partition) {
    with(partition, Replica::stopFollowing);
  }

  private void with(int partition, Consumer<Replica> action) {
    Replica replica = host.assignments.replica(partition);
    if (replica != null) {
      action.accept(replica);
    }
  }

  public StrainGauge gauge() {
    return host.links.gauge;
  }

  /** Looks after the links, and after only those partitions that wait for something. */
  public void onTick(PeerMessage.Health health) {
    host.tickLinks(health);
    long now = parts.env().nanos();
    admission.onTick(now);
    idWindows.onTick(now);
    sweeps.onTick(now);
    host.tickReplicas(now);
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

  /** The addresses that are known of these nodes. */
  public List<NodeAddress> addressesOf(Collection<Integer> nodes) {
    return host.addressesOf(nodes);
  }
}
