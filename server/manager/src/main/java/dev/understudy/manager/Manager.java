package dev.understudy.manager;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.decide.LogKeepers;
import dev.understudy.manager.group.Coordinator;
import dev.understudy.manager.group.LeaderReachability;
import dev.understudy.manager.group.ManagerWriteOffs;
import dev.understudy.manager.group.Rebuilds;
import dev.understudy.manager.link.Callers;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.link.NodeLinks;
import dev.understudy.manager.serve.MailTunnel;
import dev.understudy.manager.serve.RouteServer;
import dev.understudy.manager.serve.StatusView;
import dev.understudy.manager.serve.Tunnel;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Doubts;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.state.Snapshot;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.Spans;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.raft.ElectionWait;
import dev.understudy.raft.Raft;
import dev.understudy.raft.Replicated;
import dev.understudy.raft.Seat;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One manager process: it applies the group's log, answers from it, and decides while it leads. */
public final class Manager {
  private static final long FOUNDING_PERIOD_NANOS = 100_000_000L;
  private static final long HANDOVER_NANOS = 1_500_000_000L;

  /** One turn may hear from every node, and another leader would be no quicker at that. */
  private static final long BUSY_NANOS_FOR_100_NODES = 10_000_000L;

  private static final long LONGEST_BUSY_NANOS = 400_000_000L;

  /** Time for a deposed leader's last messages to leave before its process does. */
  private static final long LINGER_NANOS = 50_000_000L;

  /** Enough for the JVM to have optimized what runs for each partition. */
  private static final int MAX_REHEARSALS = 100;

  /** With fewer, the code would become hot enough to compile in the midst of a real failure. */
  private static final int REHEARSALS_PER_SIZE = 6;

  private final Environment env;
  private final ManagerOptions options;
  private final Observer observer;
  private final Switchboard switchboard;
  private final Callers callers;
  private final NodeLinks links;
  private final RouteServer routes;
  private final Raft raft;
  private final LeaderReachability leaderReachability;
  private final Rebuilds rebuilds;
  private final List<Runnable> leavers = new ArrayList<>();
  private ClusterState state;

  /** The state that a rebuild has taken away, until the new group has given another. */
  private @Nullable ClusterState dropped;

  private final Spans timeline = new Spans();

  /** Their tools are too patient to find the next leader by a repeat. */
  private final List<Consumer<OperatorMessage.Reply>> openRecoveries = new ArrayList<>();

  private @Nullable Leadership leadership;
  private long messages;
  private boolean needsLogKeeper;
  private Runnable startLogKeeper = () -> needsLogKeeper = true;

  private Manager(Environment env, ManagerOptions options, Observer observer) {
    this.env = env;
    this.options = options;
    this.observer = observer;
    Observer counter =
        new Observer() {
          @Override
          public void onManagerMessages(int count) {
            countMessages(count);
          }
        };
    state = new ClusterState(env::nanos, new Changes());
    switchboard = new Switchboard(env, 0, self());
    callers = new Callers(env, switchboard::cluster);
    switchboard.onGreeting(callers::onGreeting);
    switchboard.obeyManagers();
    links =
        new NodeLinks(
            env,
            switchboard,
            this::addressesForNodes,
            this::fleetSize,
            this::era,
            this::onGroupMessage,
            counter);
    routes =
        new RouteServer(
            env,
            switchboard,
            () -> state,
            this::addressesForClients,
            this::shouldLeaveRoutesToFollowers,
            this::isUpToDate,
            counter);
    switchboard.accept(Hello.Purpose.OPERATIONS, OperatorMessage.CODEC, Operators::new);
    switchboard.accept(
        Hello.Purpose.TUNNEL, CallMessage.CODEC, () -> new Tunnel(switchboard, this::addressOf));
    new MailTunnel(env, switchboard, node -> state.isDown(node) ? null : addressOf(node));
    raft = Raft.start(env, switchboard, options.raft(), new Log());
    leaderReachability =
        new LeaderReachability(env, raft, options.id(), node -> state.isDown(node));
    rebuilds =
        new Rebuilds(
            new Coordinator(env, options.id(), options.address(), raft, links, this::memory));
  }

  private @Nullable Address addressOf(int node) {
    NodeEntry entry = state.find(node);
    return entry == null ? null : entry.record().address();
  }

  /** Recovers from the disk, listens, and joins the other managers. */
  public static Manager start(Environment env, ManagerOptions options, Observer observer) {
    Manager manager = new Manager(env, options, observer);
    if (options.init() != null) {
      manager.found(options.init());
    }
    return manager;
  }

  /**
   * Once the cluster is laid out, rehearses failures for a time that follows its size: a few
   * seconds at most, in turns of a few milliseconds. Only a process of its own gains from that.
   */
  public void warmUp() {
    if (state.isLaidOut()) {
      int times = 1 + REHEARSALS_PER_SIZE * state.plan().configs() / FailoverWarmUp.PARTITIONS;
      rehearse(Math.min(MAX_REHEARSALS, times), state.enabledSchema());
    } else {
      env.schedule(FOUNDING_PERIOD_NANOS, this::warmUp);
    }
  }

  private void rehearse(int times, byte[] schema) {
    if (times > 0) {
      new FailoverWarmUp(env, schema, state.hasStreams())
          .run(times % 2 == 0, () -> rehearse(times - 1, schema));
    }
  }

  /** Sets what starts this machine's log keeper, unless that is running. It is often asked to. */
  public void whenLogKeeperIsNeeded(Runnable start) {
    startLogKeeper = start;
    if (needsLogKeeper) {
      start.run();
    }
  }

  public boolean isLeader() {
    return leadership != null;
  }

  /** Whether it is in a cluster whose leader it knows. */
  public boolean knowsLeader() {
    return raft.leader() != null;
  }

  /** Whether a supervisor may go on to the next manager. */
  public boolean isReady() {
    if (raft.awaitsFounders()) {
      return callers.areANewFleet();
    }
    return raft.isReady() && !(raft.isUpToDate() && isHeldUpByOlderCluster());
  }

  private boolean isHeldUpByOlderCluster() {
    return !state.isLaidOut() && callers.includeAnOlderCluster();
  }

  /** The feature level that is enabled as far as it has applied the log. */
  public int level() {
    return state.level();
  }

  /** See {@link ClusterState#backupMillis}. */
  public long backupMillis() {
    return state.backupMillis();
  }

  /**
   * The configuration, as applied here, of the stream with that number, or of that partition, which
   * may be its stream's. Null until the cluster is laid out.
   */
  public @Nullable Config config(int number) {
    return state.hasPartition(number) || state.hasConfig(number) ? state.configOf(number) : null;
  }

  /** The cluster as this manager sees it. Only the leader knows what serves. */
  public OperatorMessage.Status status() {
    StatusView view =
        leadership == null
            ? new StatusView(state, raft, null, null, null)
            : leadership.operations().view();
    return view.status(messages);
  }

  /** The steps of recent failovers that it has heard of while it led. */
  public Spans timeline() {
    return timeline;
  }

  /** Hands over the leadership, if it has it, and calls back within two seconds. */
  public void leave(Runnable mayStop) {
    leavers.add(mayStop);
    boolean handingOver = leadership != null && raft.transferLeadership(Raft.ANY);
    env.schedule(handingOver ? HANDOVER_NANOS : 0, this::releaseLeavers);
  }

  private void releaseLeavers() {
    List<Runnable> released = List.copyOf(leavers);
    leavers.clear();
    released.forEach(Runnable::run);
  }

  private List<NodeAddress> addresses() {
    return raft.seats().stream().map(seat -> new NodeAddress(seat.id(), seat.address())).toList();
  }

  /** A manager that has lost or dropped its log still knows whom it was started with. */
  private List<NodeAddress> addressesForClients() {
    return raft.seats().isEmpty()
        ? options.managers().stream().map(each -> new NodeAddress(NodeIds.NONE, each)).toList()
        : addresses();
  }

  private ClusterState memory() {
    return dropped == null ? state : dropped;
  }

  private List<NodeAddress> addressesForNodes() {
    return raft.seats().isEmpty() ? rebuilds.coordinators() : addresses();
  }

  private boolean shouldLeaveRoutesToFollowers() {
    return leadership != null && leadership.isRushed() && raft.seats().size() > 1;
  }

  private boolean isUpToDate() {
    return raft.isUpToDate();
  }

  private int fleetSize() {
    ClusterPlan plan = state.hasPlan() ? state.plan() : options.init();
    return Math.max(state.entries().size(), plan == null ? 0 : plan.expectedNodes());
  }

  private Era era() {
    return new Era(raft.epoch(), state.doubts().lastLeap());
  }

  private Member self() {
    return new Member(options.id(), 0, 0);
  }

  private void countMessages(int count) {
    messages += count;
    observer.onManagerMessages(count);
  }

  /** Keeps offering the plan to whichever manager leads, until one is committed. */
  private void found(ClusterPlan plan) {
    if (state.hasPlan()) {
      if (!state.plan().withoutStreams().equals(plan.withoutStreams())) {
        env.log(Environment.Level.WARN, "the cluster exists, and keeps its " + state.plan());
      }
      return;
    }
    tellLeader(new ReportMessage.Create(plan.encode()));
    env.schedule(FOUNDING_PERIOD_NANOS, () -> found(plan));
  }

  private void tellLeader(ReportMessage message) {
    Seat leader = raft.leader();
    if (leader != null && leader.id() != options.id()) {
      Channel<ReportMessage> channel =
          switchboard.connect(
              leader.address(), Hello.Purpose.REPORTS, ReportMessage.CODEC, new Unanswered());
      channel.send(message);
      env.schedule(10 * FOUNDING_PERIOD_NANOS, channel::close);
    }
  }

  private void onGroupMessage(NodeLink link, ReportMessage.ForGroup message) {
    if (message instanceof ReportMessage.Reach reach && !link.life().isLogKeeper()) {
      leaderReachability.onReach(link.life().node(), reach);
    } else if (message instanceof RebuildMessage rebuilding) {
      rebuilds.onMessage(link, rebuilding);
    }
  }

  private void stopLeading() {
    if (leadership != null) {
      leadership.end();
      leadership = null;
      links.listen(null);
      openRecoveries.forEach(reply -> reply.accept(new OperatorMessage.NotLeader(null)));
      openRecoveries.clear();
    }
  }

  private final class Log implements Replicated {
    @Override
    public void apply(long term, long index, byte[] command) {
      Outcomes batch = Outcomes.decode(command);
      switchboard.enableLevel(batch.level);
      state.apply(term, index, batch);
      dropped = state.isLaidOut() ? null : dropped;
      if (batch.doubtsConfirmed) {
        env.reached("manager: a node knows of forgotten decisions");
        env.log(Environment.Level.ALARM, Rebuilds.FORGOTTEN);
        stopLeading();
      } else if (leadership != null) {
        leadership.onApplied(index, batch);
      }
    }

    @Override
    public byte[] doubt() {
      Outcomes batch = new Outcomes();
      batch.doubt = new Doubts.Raised(env.wallMillis());
      return batch.encode();
    }

    @Override
    public Iterator<byte[]> snapshot() {
      return new Snapshot(state);
    }

    @Override
    public void reset() {
      stopLeading();
      dropped = state.isLaidOut() ? state : dropped;
      state = new ClusterState(env::nanos, new Changes());
    }

    @Override
    public void restore(byte[] chunk) {
      Outcomes batch = Outcomes.decode(chunk);
      switchboard.enableLevel(batch.level);
      state.restore(batch);
      dropped = state.isLaidOut() ? null : dropped;
    }

    @Override
    public void onCluster(long cluster) {
      switchboard.identify(cluster, self());
    }

    @Override
    public long busyNanos() {
      return Math.min(LONGEST_BUSY_NANOS, state.entries().size() / 100 * BUSY_NANOS_FOR_100_NODES);
    }

    @Override
    public void onLeading(long term) {
      stopLeading();
      if (!state.doubts().areConfirmed()) {
        leadership =
            new Leadership(
                env, options, state, raft, links, callers, timeline, Manager.this::status);
        links.listen(leadership);
      }
    }

    @Override
    public void onGroupChanged() {
      leaderReachability.onGroupChanged();
    }

    @Override
    public void onOffer(int follower, long weight) {
      leaderReachability.onOffer(follower, weight);
    }

    @Override
    public void onDeposed() {
      stopLeading();
      if (!leavers.isEmpty()) {
        env.schedule(LINGER_NANOS, Manager.this::releaseLeavers);
      }
    }
  }

  private final class Changes implements ClusterState.Listener {
    @Override
    public void onNode(NodeEntry entry, @Nullable NodeRecord before) {
      // While an old log is replayed the superseded lives have no links, so this drops none.
      if (before != null && !before.life().equals(entry.record().life())) {
        links.drop(before.life());
      }
      if (entry.record().node() == NodeIds.logKeeperOf(options.id())) {
        // Even with an empty disk, which the leader must hear of.
        startLogKeeper.run();
      }
      if (leadership != null) {
        leadership.onNode(entry, before);
      }
    }

    @Override
    public void onConfig(Config config, @Nullable Config before) {
      observer.onConfigured(config);
      routes.onChanged(config);
      if (LogKeepers.maySoonBeNeeded(config, state)) {
        startLogKeeper.run();
      }
      if (leadership != null) {
        leadership.onConfig(config, before);
      }
    }
  }

  private final class Operators implements Channel.Handler<OperatorMessage> {
    private final long greetedNanos = env.nanos();

    @Override
    public void onMessage(Channel<OperatorMessage> channel, OperatorMessage message) {
      countMessages(2);
      if (env.nanos() - greetedNanos > OperatorMessage.FRESH_NANOS) {
        channel.close();
      } else if (message instanceof OperatorMessage.Request request) {
        OperatorMessage.Reply ofRebuild = rebuilds.answer(request);
        if (ofRebuild != null) {
          channel.send(ofRebuild);
        } else if (leadership == null) {
          channel.send(answerWithoutLeading(request));
        } else {
          answer(leadership, request, channel::send);
        }
      }
    }

    private void answer(
        Leadership leading,
        OperatorMessage.Request request,
        Consumer<OperatorMessage.Reply> reply) {
      if (request instanceof OperatorMessage.AskStatus) {
        leading.statuses().ask(reply::accept);
      } else if (request instanceof OperatorMessage.AskTimeline) {
        reply.accept(new OperatorMessage.Timeline(timeline.all()));
      } else if (request instanceof OperatorMessage.WriteOff off && !off.managers().isEmpty()) {
        new ManagerWriteOffs(raft)
            .asLeader(off, rest -> leading.operations().answer(off, rest), reply);
      } else if (request instanceof OperatorMessage.Recover
          || request instanceof OperatorMessage.RecoverAll) {
        openRecoveries.add(reply);
        leading.operations().answer(request, reply.andThen(sent -> openRecoveries.remove(reply)));
      } else {
        leading.operations().answer(request, reply);
      }
    }

    private OperatorMessage.Reply answerWithoutLeading(OperatorMessage.Request request) {
      ElectionWait wait = raft.waiting();
      if (wait != null && request instanceof OperatorMessage.AskStatus) {
        return new OperatorMessage.Leaderless(wait.explanation(), wait.awaited(), List.of());
      } else if (wait != null && request instanceof OperatorMessage.WriteOff off) {
        return new ManagerWriteOffs(raft).whileWaiting(off, wait);
      }
      Seat leader = raft.leader();
      return new OperatorMessage.NotLeader(
          leader != null && leader.id() != options.id() ? leader.address() : null);
    }

    @Override
    public void onClosed(Channel<OperatorMessage> channel, Channel.Ending ending, String reason) {}
  }

  private static final class Unanswered implements Channel.Handler<ReportMessage> {
    @Override
    public void onMessage(Channel<ReportMessage> channel, ReportMessage message) {}

    @Override
    public void onClosed(Channel<ReportMessage> channel, Channel.Ending ending, String reason) {}
  }
}
