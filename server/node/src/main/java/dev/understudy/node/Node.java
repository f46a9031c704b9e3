package dev.understudy.node;

import dev.understudy.conversion.Converter;
import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.log.SharedLog;
import dev.understudy.log.UnreadableEnd;
import dev.understudy.node.balance.PrimaryBalancer;
import dev.understudy.node.calls.CallMeter;
import dev.understudy.node.calls.Calls;
import dev.understudy.node.calls.RestoreCalls;
import dev.understudy.node.consumers.ConsumerGroups;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.link.PeerMessage.Health;
import dev.understudy.node.mail.PostOffice;
import dev.understudy.node.readers.LogCalls;
import dev.understudy.node.readers.OlderReaders;
import dev.understudy.node.readers.ReaderHolds;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.admission.HeapBudget;
import dev.understudy.node.replica.due.DueQueue;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.node.session.ManagerSession;
import dev.understudy.node.session.Managers;
import dev.understudy.node.session.OpenedStatesCheck;
import dev.understudy.node.session.SpareQuestion;
import dev.understudy.node.session.StartCheck;
import dev.understudy.node.session.StartNotice;
import dev.understudy.node.session.StoredLevel;
import dev.understudy.node.standby.Mirrors;
import dev.understudy.node.standby.RoleDuties;
import dev.understudy.node.watch.Watchers;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.KeyLoad;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.StoredConfig;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.report.NodeFigures;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.Strain;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.Service;
import dev.understudy.service.Versions;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.state.DiskStore;
import dev.understudy.state.NodeState;
import dev.understudy.state.NodeStates;
import dev.understudy.state.work.ProcessDamage;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One loop's node: recovers its disk, registers with the managers, and then runs its replicas. */
public final class Node {
  /** Begins the alarm of a node whose directory must outlive it. */
  public static final String LAST_COPY_ALARM = "this node stops with the last whole copy of ";

  private static final long STUCK_NANOS = 30_000_000_000L;

  private final Environment env;
  private final NodeOptions options;
  private final Service service;
  private final Observer observer;
  private final long bootNanos;
  private final StoredLevel level;
  private @Nullable NodeLog openLog;
  private @Nullable Running running;
  private @Nullable CallMeter meter;
  private String description = "";
  private boolean hasArrived;
  private boolean leftWithLastCopy;

  private Node(Environment env, NodeOptions options, Service service, Observer observer) {
    this.env = env;
    this.options = options;
    this.service = service;
    this.observer = observer;
    this.bootNanos = env.nanos();
    this.level = new StoredLevel(env);
  }

  /** Starts a node. Without the disk store, state is kept in memory and checkpointed to files. */
  public static Node start(
      Environment env,
      NodeOptions options,
      Service service,
      @Nullable DiskStore diskStore,
      Observer observer) {
    Node node = new Node(env, options, service, observer);
    new StartNotice(env, options.node(), options.managers(), () -> node.hasArrived).schedule();
    node.level.read(() -> node.open(diskStore));
    return node;
  }

  private void open(@Nullable DiskStore diskStore) {
    SharedLog.open(
        env,
        options.node(),
        options.log(),
        observer,
        level.isAtLeast(Levels.THIRD)
            ? SpareQuestion.of(env, options.node(), options.managers())
            : UnreadableEnd.NEVER_GIVEN_UP,
        log -> {
          openLog = log;
          log.partitions().forEach(each -> Replica.keepEntriesForOthers(log.partition(each)));
          Switchboard switchboard = new Switchboard(env, log.cluster(), log.self());
          level.applyTo(switchboard);
          NodeStates.open(
              env,
              switchboard,
              log,
              service,
              options.state(),
              diskStore,
              Converter::new,
              observer,
              state -> {
                StartCheck check =
                    new StartCheck(env, log, state, service, options.state().calls().timeNanos());
                check.run(
                    options.startCheck(),
                    () -> running = new Running(switchboard, log, state, check));
              });
        });
  }

  /**
   * Has the node's roles handed over and its log closed, and calls back once it can stop without
   * delaying a write.
   */
  public void leave(Runnable mayStop) {
    NodeLog open = openLog;
    if (open == null) {
      env.schedule(0, mayStop);
    } else if (running != null) {
      running.leave(() -> open.stop(mayStop));
    } else {
      open.stop(mayStop);
    }
  }

  /** Whether the managers have accepted this boot. */
  public boolean isRegistered() {
    return running != null && running.replicas != null;
  }

  /** What a call has done to this process that only a restart mends, if anything. */
  public @Nullable ProcessDamage processDamage() {
    return running == null ? null : running.state.processDamage();
  }

  /** Whether it owes no copy that it could get now, and nothing here keeps it from serving. */
  public boolean isReady() {
    return running != null && running.check.allowsReadiness() && running.owesNothing();
  }

  /** Whether it has left, and its directory holds data that no other working node has. */
  public boolean hasLeftWithLastCopy() {
    return leftWithLastCopy;
  }

  /** Whether work on the state has long stood still though the disk takes the log's writes. */
  public boolean isStoreStuck() {
    return running != null
        && running.state.stalledNanos() > STUCK_NANOS
        && running.log.syncNanos() < STUCK_NANOS / 10;
  }

  /** Has every request timed. It must be asked for in the turn that started the node. */
  public void meterCalls(CallMeter listener) {
    meter = listener;
  }

  /** Sets what operators are told of how it was started. It too is for the first turn. */
  public void describeAs(String text) {
    description = text;
  }

  public List<KeyLoad> hotKeys() {
    return running == null || running.calls == null ? List.of() : running.calls.hotKeys();
  }

  /** Those of the partitions that it leads. */
  public LaterCalls laterCalls() {
    return running == null ? LaterCalls.NONE : running.laterCalls();
  }

  /** Null unless it is registered and the service has an outbox. */
  public @Nullable PostOffice postOffice() {
    return running == null ? null : running.mail;
  }

  /** Null until its disk is open and has told its space. */
  public @Nullable DiskUse diskUse() {
    return running == null ? null : running.state.space().use();
  }

  /** Of the partitions that it leads. */
  public Standby standby() {
    return running == null ? Standby.NONE : running.standby();
  }

  public NodeStats stats() {
    return running == null || running.replicas == null
        ? NodeStats.NONE
        : running.replicas.counters.stats();
  }

  /** The node once its disk is open. */
  private final class Running implements Managers.Listener, NodeLog.Listener, NodeState.Listener {
    private final NodeLog log;
    private final NodeState state;
    private final StartCheck check;
    private final NodeParts parts;
    private final ReaderHolds holds;
    private final HeapBudget budget = HeapBudget.of(options.state().calls());
    private final Runnable tick = this::onTick;
    private byte[] schema = service.schema();
    private int partitions;
    private long modeChanges;
    private @Nullable OlderReaders olderReaders;
    private @Nullable Mirrors mirrors;
    private @Nullable RoleDuties duties;
    private @Nullable Replicas replicas;
    private @Nullable Calls calls;

    /** Null unless the service can have due work. */
    private @Nullable DueQueue due;

    /** Null unless the service has an outbox. */
    private @Nullable PostOffice mail;

    /** Null unless the service has events. */
    private @Nullable ConsumerGroups consumers;

    private @Nullable PrimaryBalancer balancer;

    /** Null unless the service has a state for each key. */
    private @Nullable OpenedStatesCheck openedStates;

    Running(Switchboard switchboard, NodeLog log, NodeState state, StartCheck check) {
      this.check = check;
      this.log = log;
      this.state = state;
      holds = new ReaderHolds(env, log);
      log.listen(this);
      state.listen(this);
      Managers managers =
          ManagerSession.start(
              env,
              switchboard,
              log,
              state,
              options.state().wasLoggedBy(Schema.decode(schema).version())
                  ? UpgradeRules.vouchedFor(schema)
                  : schema,
              options.loops(),
              options.rack(),
              options.address(),
              options.managers(),
              this);
      parts =
          new NodeParts(
              env,
              options.timing(),
              new NodeClock(env, log.earlierTimeOffset()),
              switchboard,
              log,
              state,
              managers,
              observer);
    }

    boolean owesNothing() {
      return parts.managers().isReady(replicas != null && replicas.counters.isServing());
    }

    void leave(Runnable then) {
      if (replicas == null) {
        announceLastCopies();
        then.run();
        return;
      }
      parts
          .managers()
          .leave(
              () -> {
                Objects.requireNonNull(replicas).onLeft();
                announceLastCopies();
                then.run();
              });
    }

    private void announceLastCopies() {
      long count = heldPartitions().stream().filter(this::isLastCopy).count();
      leftWithLastCopy = count > 0;
      if (leftWithLastCopy) {
        env.log(
            Environment.Level.ALARM,
            LAST_COPY_ALARM + count + " partitions: keep its directory, and start it again");
      }
    }

    private @Nullable Config storedConfigOf(int partition) {
      byte[] note = log.holds(partition) ? log.partition(partition).note() : new byte[0];
      return StoredConfig.in(note);
    }

    /** Where a partition never had a second machine, every stop would raise the alarm. */
    private boolean isLastCopy(int partition) {
      Config config = replicas == null ? storedConfigOf(partition) : replicas.configOf(partition);
      if (config == null
          || config.solo() == Config.Solo.PLANNED
          || StoredConfig.hasEnded(log.partition(partition).note())) {
        return false;
      }
      int machine = NodeIds.machine(options.node());
      List<Integer> others =
          config.nodes().stream().filter(node -> NodeIds.machine(node) != machine).toList();
      return config.isComplete(options.node())
          && !others.isEmpty()
          && others.stream()
              .allMatch(node -> !config.isComplete(node) || parts.managers().hasFailed(node));
    }

    @Override
    public List<Integer> heldPartitions() {
      Set<Integer> held = new TreeSet<>(log.partitions());
      held.addAll(state.partitions());
      return List.copyOf(held);
    }

    @Override
    public List<Integer> damagedPartitions() {
      return log.partitions().stream().filter(each -> log.partition(each).isDamaged()).toList();
    }

    @Override
    public void onArriving() {
      hasArrived = true;
    }

    @Override
    public void onSchema(byte[] enabledSchema) {
      schema = enabledSchema;
      state.onSchema(enabledSchema);
      if (calls != null) {
        setVersion();
        calls.setGate(service.gate(schema, partitions));
        startWorkFor(Schema.decode(schema));
      }
    }

    @Override
    public void onLevel(int enabled) {
      level.onEnabled(enabled, parts.switchboard());
    }

    private void setVersion() {
      if (service instanceof Versions) {
        Objects.requireNonNull(replicas).setVersion(Schema.decode(schema).version());
      }
    }

    @Override
    public void onClocksAccepted() {
      parts.clock().cluster.acceptWallClock();
    }

    @Override
    public void onResume(int partition) {
      if (replicas != null) {
        replicas.resume(partition);
      }
    }

    @Override
    public ReportMessage.@Nullable Loads loads() {
      return replicas == null ? null : replicas.host.ledLoads.weigh();
    }

    @Override
    public void onEnd(ReportMessage.End wish) {
      if (replicas != null) {
        replicas.host.ledLoads.end(wish);
      }
    }

    @Override
    public void onWordFor(ReportMessage.ForPeer message) {
      if (replicas != null) {
        replicas.passOn(message);
      }
    }

    @Override
    public void onWaited(int partition, long term, long nanos) {
      if (replicas != null) {
        replicas.onWaited(partition, term, nanos);
      }
    }

    @Override
    public void onManagerClock(long wallMillis) {
      parts.clock().onManagerClock(wallMillis);
    }

    @Override
    public void onFollowingManagerClock(int manager, long wallMillis) {
      parts.clock().onFollowingManagerClock(manager, wallMillis);
    }

    @Override
    public void onRegistered(
        long version, int partitionCount, List<Long> provenBoots, List<Config> configs) {
      partitions = partitionCount;
      parts.log().onRegistered();
      // A node of the first level would remove an event by its date alone.
      state.onRegistered(
          partitions,
          parts.clock()::wallMillis,
          millis ->
              parts.switchboard().level() < Levels.SECOND
                  ? millis
                  : parts.clock().undisputedMillis(millis));
      parts.clock().onTick(options.timing().tickNanos());
      replicas = new Replicas(parts, budget, bootNanos, version, provenBoots, this::onRouteChanged);
      balancer = new PrimaryBalancer(replicas.host);
      Schema own = service.description();
      startWorkFor(own);
      startWorkFor(Schema.decode(schema));
      calls =
          new Calls(
              parts,
              replicas,
              partitions,
              service.schema(),
              service.gate(schema, partitions),
              command -> own.methodOf(command).key(command));
      olderReaders =
          LogCalls.accept(parts, replicas, holds, service, description, () -> schema).olderReaders;
      RestoreCalls.accept(parts.switchboard(), calls);
      mirrors = new Mirrors(parts, replicas, own, partitions);
      duties = new RoleDuties(mirrors);
      if (own.hasEvents()) {
        Watchers.accept(parts, replicas, budget.watchBytes());
        consumers = new ConsumerGroups(parts, replicas);
      }
      if (service instanceof Versions versions) {
        versions.onAdmitted();
      }
      setVersion();
      calls.setMeter(meter);
      check.onRegistered(schema, parts.switchboard().level());
      if (service.hasKeyState() && options.startCheck() != StartCheck.Policy.IGNORE) {
        openedStates = new OpenedStatesCheck(replicas);
      }
      // A former replays its log only if there is room.
      watchSpace();
      replicas.assign(configs);
      // Nodes that start together should not all beat together.
      env.schedule(env.random().nextLong(options.timing().tickNanos()), tick);
    }

    /** Another version's timers and messages run here too, whether or not this one makes any. */
    private void startWorkFor(Schema stored) {
      if (stored.hasTimers() || stored.hasOutbox()) {
        Objects.requireNonNull(replicas).expectLaterCalls();
      }
      Replicas all = Objects.requireNonNull(replicas);
      if (due == null && stored.hasDueWork()) {
        due = all.expectDueWork();
      }
      if (mail == null && stored.hasOutbox()) {
        mail = new PostOffice(parts, all, options.address(), partitions);
      }
    }

    private void onRouteChanged(int partition) {
      Objects.requireNonNull(calls).onRouteChanged(partition);
      if (mail != null) {
        mail.onRouteChanged(partition);
      }
    }

    @Override
    public void onConfigs(List<Config> configs) {
      Objects.requireNonNull(replicas).onPushed(configs);
    }

    @Override
    public boolean hasTakenConfigs() {
      return replicas == null || replicas.hasTakenAllPushed();
    }

    @Override
    public void takeConfigs() {
      if (replicas != null) {
        replicas.takeAllPushed();
      }
    }

    @Override
    public Managers.Vitals vitals() {
      return replicas == null
          ? new Managers.Vitals(
              false, Strain.NONE, List.of(), 0, List.of(), List.of(), List.of(), List.of())
          : replicas.counters.vitals().naming(hotKeys(), replicas.host::numberOf);
    }

    @Override
    public void onRole(Role role) {
      state.onRole(role);
    }

    @Override
    public @Nullable RoleChange roleNews() {
      return duties == null ? null : duties.news();
    }

    @Override
    public @Nullable NodeFigures figures() {
      return meter == null ? null : new NodeFigures(meter.takeTimes(), state.space().largest());
    }

    @Override
    public int olderReadersLevel() {
      return olderReaders == null ? 0 : olderReaders.level();
    }

    @Override
    public Standby standby() {
      return mirrors == null ? Standby.NONE : mirrors.report();
    }

    @Override
    public LaterCalls laterCalls() {
      return due == null
          ? LaterCalls.NONE
          : due.laterCalls(mail == null ? 0 : mail.waitingMessages())
              .with(consumers == null ? List.of() : consumers.lags());
    }

    private void watchSpace() {
      if (state
          .space()
          .onTick(parts.clock().turnNanos(), options.loops(), parts.switchboard().level())) {
        parts.managers().reportSoon();
      }
    }

    private void onTick() {
      env.schedule(options.timing().tickNanos(), tick);
      parts.clock().onTick(options.timing().tickNanos());
      watchSpace();
      Objects.requireNonNull(balancer).onTick();
      Objects.requireNonNull(replicas).onTick(health());
      Objects.requireNonNull(calls).onTick();
      if (mail != null) {
        mail.onTick();
      }
      if (due != null) {
        due.onTick();
      }
      if (consumers != null) {
        consumers.onTick();
      }
      Objects.requireNonNull(mirrors).onTick(parts.clock().turnNanos());
      Objects.requireNonNull(duties).onTick(parts.clock().turnNanos());
      check.onTick(parts.switchboard().level(), this::owesNothing);
      if (openedStates != null) {
        openedStates.onTick();
      }
      if (state.modeChanges() != modeChanges) {
        modeChanges = state.modeChanges();
        parts.managers().reportSoon();
      }
    }

    private Health health() {
      // Each primary bounds what it sends, but together they can outrun this disk.
      boolean logIsBehind = log.unsyncedBytes() > budget.saturatedLogBytes();
      return logIsBehind || state.isSaturated() ? Health.SATURATED : Health.WELL;
    }

    @Override
    public void expectDurable(int[] partitions) {
      if (replicas != null) {
        replicas.readAhead.expectDurable(partitions);
      }
    }

    @Override
    public void onDurable(int partition) {
      if (replicas != null) {
        replicas.onDurable(partition);
      }
    }

    @Override
    public boolean hasApplied(int partition, long index) {
      return state.partition(partition).appliedIndex() >= index;
    }

    @Override
    public void onCheckpointWanted(int partition) {
      state.partition(partition).checkpoint();
    }

    @Override
    public void onReady(int partition) {
      if (replicas != null) {
        replicas.onReady(partition);
      }
    }

    @Override
    public void onLongCall(int partition, long nanos) {
      if (replicas != null) {
        replicas.onLongCall(partition, nanos);
      }
    }

    @Override
    public void onDamaged(int partition) {
      if (replicas != null) {
        replicas.onDamaged(partition);
      }
    }

    @Override
    public void onUnreadChanged(int partition) {
      onReady(partition);
    }

    @Override
    public void onEndRestored(int partition) {
      if (replicas != null) {
        replicas.onEndRestored(partition);
      }
    }
  }
}
