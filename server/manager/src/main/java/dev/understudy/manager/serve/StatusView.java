package dev.understudy.manager.serve;

import dev.understudy.manager.decide.AwaitedWitnesses;
import dev.understudy.manager.decide.CopySlots;
import dev.understudy.manager.decide.LogKeepers;
import dev.understudy.manager.decide.Planner;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.protocol.CommitWaits;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.PartitionLoad;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.StoppedReplica;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.CopyStatus;
import dev.understudy.protocol.operations.OperatorMessage.ManagerStatus;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.protocol.operations.OperatorMessage.RackStatus;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.raft.Raft;
import dev.understudy.raft.Seat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the cluster, in time that follows its nodes and its troubles, not its partitions. */
public final class StatusView {
  public static final String IN_A_FAILOVER = "no node has taken over yet";
  public static final String ON_ONE_DISK = "writes are saved on one disk";
  public static final String STATE_ON_ONE_DISK =
      "its state is on one disk, and a stand-in logs its writes";
  public static final String KEPT_LOG_IS_FULL =
      "the log that a manager keeps in place of a second node is full";
  public static final String LAST_LOG_IS_FULL =
      "the last node with the state has no room to keep more log for the others";
  public static final String REPLICAS_MISSING = " of its replicas missing";

  static final String MANAGERS_STAND_STILL =
      "the managers can save no decision, so nothing fails over: too few of them have a disk that"
          + " takes writes and reach the leader";

  static final int SAMPLE = 50;

  private final ClusterState state;
  private final Raft raft;
  private final @Nullable Fleet fleet;
  private final @Nullable Planner planner;
  private final @Nullable Builds builds;

  /** A follower has no fleet and no planner, and so knows of nothing that serves or is copied. */
  public StatusView(
      ClusterState state,
      Raft raft,
      @Nullable Fleet fleet,
      @Nullable Planner planner,
      @Nullable Builds builds) {
    this.builds = builds;
    this.state = state;
    this.raft = raft;
    this.fleet = fleet;
    this.planner = planner;
  }

  /** The count is of the messages that this manager has handled. */
  public OperatorMessage.Status status(long messages) {
    List<NodeStatus> nodes = state.entries().stream().map(this::node).toList();
    List<Config> unsettled = unsettled();
    List<Config> unavailable = unavailable();
    List<PartitionWait> waits = unavailable.stream().map(this::waitOf).toList();
    Set<Integer> inDoubt = new TreeSet<>();
    unavailable.forEach(config -> inDoubt.add(config.primary().node()));
    List<Config> lackingMachine = unsettled.stream().filter(this::lacksSecondMachine).toList();
    lackingMachine.forEach(config -> inDoubt.add(config.primary().node()));
    unsettled.stream()
        .filter(this::hasFullLogKeeper)
        .forEach(config -> inDoubt.add(config.primary().node()));
    int replicas = state.hasPlan() ? state.plan().replicas() : 0;
    int alone = replicas == 1 ? 0 : count(unsettled.stream().filter(Config::savesOneCopy));
    CopySlots slots = planner == null ? null : planner.slots();
    CopyView progress = new CopyView(state, this::reportOf);
    List<CopyStatus> copies = slots == null ? List.of() : progress.running(slots);
    int waiting = slots == null ? 0 : slots.waitingCount();
    Seat leader = raft.leader();
    int restoring = restoring();
    DiskView disks = disks();
    return new OperatorMessage.Status(
        raft.cluster(),
        state.isLaidOut() ? state.plan().partitions() : 0,
        replicas,
        state.entries().stream().mapToInt(entry -> serving(entry, inDoubt)).sum()
            - restoring
            - impasses().mapToInt(StoppedReplica::onlyPartitions).sum(),
        state.underReplicated(),
        count(unavailable.stream()) + impasses().mapToInt(this::partitionsBlockedBy).sum(),
        alone,
        restoring,
        state.hasPlan() ? state.plan().minCopies() : 0,
        state.hasPlan() ? state.plan().copysetsPerNode() : 0,
        nodes.size(),
        (int) state.entries().stream().filter(e -> e.record().health().isAlive()).count(),
        state.hasPlan() ? state.plan().expectedNodes() : 0,
        leader == null ? -1 : leader.id(),
        state.reconfigurations(),
        fleet == null ? 0 : fleet.copiesReceived(),
        fleet == null ? 0 : fleet.bytesReceived(),
        messages,
        nodes.stream().mapToLong(NodeStatus::requestsPerSecond).sum(),
        copies.size(),
        waiting,
        progress.repairSeconds(copies, waiting),
        raft.seats().stream().map(this::manager).toList(),
        racks(),
        nodes.stream().filter(node -> !node.state().equals("up")).limit(SAMPLE).toList(),
        sample(unavailable.stream()),
        sample(
            unsettled.stream()
                .filter(config -> config.lastingMembers() < replicas)
                .sorted(Comparator.comparingInt(config -> config.members().size()))),
        copies.stream().limit(SAMPLE).toList(),
        hotPartitions(),
        machinesOf(waits.stream()).limit(OperatorMessage.MAX_PAGE).toList(),
        new StatusWarnings(this, state, raft, fleet, planner, builds)
            .of(unavailable, waits, count(lackingMachine.stream()), unsettled),
        state.level(),
        laterCalls(),
        disks.total(),
        disks.nearlyFull(),
        standby(),
        liveReports()
            .map(ReportMessage.Report::commitWaits)
            .reduce(CommitWaits.NONE, CommitWaits::plus),
        state.hasPlan() ? state.plan().streams() : 0,
        planner == null
            ? null
            : new OperatorMessage.PolicyStatus(
                planner.policy().copyDelayNanos(), planner.policy().streamsPerLoop()));
  }

  /** How many partitions they govern. */
  static int count(Stream<Config> configs) {
    return configs.mapToInt(Config::partitionCount).sum();
  }

  private List<PartitionStatus> sample(Stream<Config> configs) {
    return configs
        .flatMap(config -> config.partitions().stream().mapToObj(each -> partition(each, config)))
        .limit(SAMPLE)
        .toList();
  }

  Standby standby() {
    return state.entries().stream().map(this::standbyOf).reduce(Standby.NONE, Standby::plus);
  }

  /** A silent node's partitions are known to have come only as far as it last said. */
  private Standby standbyOf(NodeEntry entry) {
    NodeView view = fleet == null ? null : fleet.find(entry.record().node());
    ReportMessage.Report report = view == null ? null : view.report();
    Standby said = report == null ? null : report.standby();
    if (fleet == null || view == null || said == null || entry.primaries() == 0) {
      return Standby.NONE;
    }
    return said.after(fleet.stalenessNanos(view) / 1_000_000);
  }

  LaterCalls laterCalls() {
    return liveReports()
        .map(ReportMessage.Report::laterCalls)
        .reduce(LaterCalls.NONE, LaterCalls::plus);
  }

  private Stream<ReportMessage.Report> liveReports() {
    return state.entries().stream()
        .filter(entry -> entry.record().health().isAlive())
        .map(entry -> reportOf(entry.record().node()))
        .filter(Objects::nonNull);
  }

  DiskView disks() {
    DiskView disks = new DiskView();
    for (NodeEntry entry : state.entries()) {
      ReportMessage.Report report = reportOf(entry.record().node());
      if (report != null && report.disk() != null) {
        disks.add(entry.record().node(), report.disk());
      }
    }
    return disks;
  }

  List<Config> unavailable() {
    return unsettled().stream().filter(this::isUnavailable).toList();
  }

  boolean isUnavailable(Config config) {
    return !isLed(config)
        || isStalledByDoubt(config)
        || (!isServing(config)
            && (!AwaitedWitnesses.by(config, state).isNobody() || isCutApart(config)));
  }

  /**
   * Its writes wait for a change of members, which the managers may not make without a dead node.
   */
  private boolean isStalledByDoubt(Config config) {
    if (state.doubts().awaitedBy(config).isEmpty()) {
      return false;
    }
    Proposal held = planner == null ? null : planner.heldProposal(config);
    return isAnyDead(config.members())
        || (held != null
            && state.doubts().awaitedBy(config).stream().anyMatch(this::isDead)
            && ((held.kind() == Proposal.Kind.MEMBERS && isAnyDead(held.subjects()))
                || !isSaidToServe(config)));
  }

  private boolean isAnyDead(List<Member> lives) {
    return lives.stream().anyMatch(each -> isDead(each.node()));
  }

  private boolean isDead(int node) {
    NodeEntry entry = state.find(node);
    return entry == null || !entry.record().health().isAlive();
  }

  private boolean isCutApart(Config config) {
    return planner != null && planner.isCutApart(config);
  }

  PartitionWait waitOf(Config config) {
    List<Integer> cutOff =
        config.members().stream().map(Member::node).filter(this::isUpButUnheard).toList();
    if (!cutOff.isEmpty()) {
      return new PartitionWait(PartitionWait.Cause.MEMBERS_CUT_OFF, cutOff);
    }
    PartitionWait recorded = PartitionWait.of(config, state);
    if (recorded.cause() != PartitionWait.Cause.NO_PRIMARY) {
      return recorded;
    } else if (planner != null && planner.haveAllGivenUp(config)) {
      return new PartitionWait(PartitionWait.Cause.ALL_GAVE_UP, List.of());
    }
    return isCutApart(config)
        ? new PartitionWait(PartitionWait.Cause.CUT_APART, List.of())
        : recorded;
  }

  boolean isUpButUnheard(int node) {
    NodeView view = fleet == null ? null : fleet.find(node);
    return fleet != null && view != null && view.health().isAlive() && fleet.isMute(view);
  }

  private static Stream<Integer> machinesOf(Stream<PartitionWait> waits) {
    return MachineNames.machines(waits.flatMap(wait -> wait.absent().stream()).toList());
  }

  private List<Config> unsettled() {
    return state.isLaidOut()
        ? Arrays.stream(state.unsettled()).mapToObj(state::config).toList()
        : List.of();
  }

  /**
   * Whether its writes wait until another machine has the state, as they must with min_copies = 2.
   */
  private boolean lacksSecondMachine(Config config) {
    return state.plan().minCopies() > 1
        && !isUnavailable(config)
        && !Member.spanTwoMachines(
            config.members().stream()
                .filter(each -> state.entry(each.node()).record().health().isAlive())
                // One that the primary cannot reach keeps a new term from beginning.
                .filter(each -> isSaidToServe(config) || !config.dismissed().contains(each.node()))
                .toList());
  }

  boolean hasFullLogKeeper(Config config) {
    return config.hasLogKeeper()
        && fleet != null
        && config.members().stream()
            .anyMatch(each -> each.isLogKeeper() && LogKeepers.isFull(fleet.view(each.node())));
  }

  /** Whether its log keeper lacks writes that an earlier stand-in has logged. */
  boolean lacksSecondCopy(Config config) {
    if (fleet == null || !config.hasLogKeeper()) {
      return false;
    }
    Member keeper = config.members().get(config.members().size() - 1);
    ReportMessage.Report report = fleet.view(keeper.node()).report();
    return report != null && Collections.binarySearch(report.partlyKept(), config.partition()) >= 0;
  }

  boolean hasFullLastNode(Config config) {
    if (fleet == null || !config.keepsAllOfItsLog() || config.primary().equals(Member.NOBODY)) {
      return false;
    }
    ReportMessage.Report report = fleet.view(config.primary().node()).report();
    DiskUse disk = report == null ? null : report.disk();
    return disk != null && disk.keepsTooMuchLog();
  }

  OperatorMessage.Nodes nodes(OperatorMessage.AskNodes ask) {
    int limit = Math.max(1, Math.min(ask.limit(), OperatorMessage.MAX_PAGE));
    List<NodeStatus> page =
        state.entries().stream()
            .filter(entry -> entry.record().node() >= ask.fromNode())
            .filter(entry -> ask.rack() == null || entry.record().rack().equals(ask.rack()))
            .limit(limit + 1L)
            .map(this::node)
            .toList();
    return page.size() > limit
        ? new OperatorMessage.Nodes(page.subList(0, limit), page.get(limit).node())
        : new OperatorMessage.Nodes(page, NodeIds.NONE);
  }

  OperatorMessage.History history(OperatorMessage.AskHistory ask) {
    List<Event> events = new ArrayList<>(state.history());
    Collections.reverse(events);
    return new OperatorMessage.History(
        events.stream()
            .filter(event -> event.number() < ask.beforeNumber())
            .limit(Math.max(1, Math.min(ask.limit(), OperatorMessage.MAX_PAGE)))
            .toList());
  }

  PartitionStatus partition(int partition, Config config) {
    int primary = config.primary().node();
    return new PartitionStatus(
        partition,
        config.version(),
        takesWrites(config) && !isClosed(partition, config),
        primary,
        config.members().stream()
            .map(Member::node)
            .filter(node -> node != primary && config.isComplete(node))
            .toList(),
        config.filling().stream()
            .filter(node -> config.member(node) != null)
            .findFirst()
            .orElse(NodeIds.NONE),
        config.learners().stream().map(Config.Learner::node).toList(),
        config.formers().stream().map(Member::node).toList(),
        note(partition, config));
  }

  /** Whether the appointed life is a live member. */
  private boolean isLed(Config config) {
    NodeEntry entry = state.find(config.primary().node());
    return entry != null
        && config.member(config.primary().node()) != null
        && entry.record().life().equals(config.primary())
        && entry.record().health().isAlive();
  }

  private String note(int partition, Config config) {
    int missing = state.plan().replicas() - config.lastingMembers();
    StoppedReplica impasse = impasseOf(config);
    if (raft.isUnableToCommit() && !isServing(config)) {
      return MANAGERS_STAND_STILL;
    } else if (isUnavailable(config)) {
      return waitOf(config).describe();
    } else if (impasse != null) {
      return Resumptions.warning(state, config.primary().node(), impasse);
    } else if (isClosed(partition, config)) {
      return standby().equals(Standby.NONE)
          ? "a restore has closed it"
          : "another cluster serves it";
    } else if (lacksSecondMachine(config)) {
      return "writes wait until a second machine has its state";
    } else if (hasFullLogKeeper(config)) {
      return "writes are refused: " + KEPT_LOG_IS_FULL;
    } else if (hasFullLastNode(config)) {
      return "writes are refused: " + LAST_LOG_IS_FULL;
    } else if (missing <= 0) {
      return "";
    }
    if (config.savesOneCopy()) {
      return config.alone() ? ON_ONE_DISK : STATE_ON_ONE_DISK;
    }
    return missing + REPLICAS_MISSING;
  }

  private @Nullable StoppedReplica impasseOf(Config config) {
    return Stream.ofNullable(reportOf(config.primary().node()))
        .flatMap(report -> report.stopped().stream())
        .filter(each -> each.partition() == config.partition() && each.blocksPartition())
        .findFirst()
        .orElse(null);
  }

  /** A report counts only while its connection lasts. */
  ReportMessage.@Nullable Report reportOf(int node) {
    NodeView view = fleet == null ? null : fleet.find(node);
    return view == null || fleet == null || fleet.link(view) == null ? null : view.report();
  }

  boolean isServing(Config config) {
    return isSaidToServe(config) && isLed(config) && !isStalledByDoubt(config);
  }

  private boolean isSaidToServe(Config config) {
    ReportMessage.Report report = reportOf(config.primary().node());
    return report != null
        && report.syncedVersion() >= config.term()
        && Collections.binarySearch(report.notServing(), config.partition()) < 0;
  }

  private boolean takesWrites(Config config) {
    return isServing(config) && !lacksSecondMachine(config) && !hasFullLogKeeper(config);
  }

  private boolean isClosed(int partition, Config config) {
    ReportMessage.Report report = reportOf(config.primary().node());
    return report != null
        && (Collections.binarySearch(report.restoring(), partition) >= 0
            || Collections.binarySearch(report.restoring(), config.partition()) >= 0);
  }

  int restoring() {
    return state.entries().stream().mapToInt(entry -> closedOn(entry.record().node())).sum();
  }

  /** Of the partitions that it leads. A report names a stream if all of its own are closed. */
  private int closedOn(int node) {
    int closed = 0;
    ReportMessage.Report report = reportOf(node);
    for (int number : report == null ? List.<Integer>of() : report.restoring()) {
      Config config =
          state.hasPartition(number) || state.hasConfig(number) ? state.configOf(number) : null;
      if (config != null && config.primary().node() == node && takesWrites(config)) {
        closed += number == config.partition() ? config.partitions().size() : 1;
      }
    }
    return closed;
  }

  /** The nodes in doubt are the primaries of unavailable partitions. */
  private int serving(NodeEntry entry, Set<Integer> inDoubt) {
    int node = entry.record().node();
    ReportMessage.Report report = reportOf(node);
    if (report == null || !entry.record().health().isAlive()) {
      return 0;
    }
    if (report.syncedVersion() >= entry.lastAppointment()
        && report.notServing().isEmpty()
        && !inDoubt.contains(node)) {
      return entry.ledPartitions();
    }
    return count(
        Arrays.stream(entry.partitions())
            .mapToObj(state::config)
            .filter(config -> config.primary().node() == node && takesWrites(config)));
  }

  private NodeStatus node(NodeEntry entry) {
    NodeRecord record = entry.record();
    NodeView view = fleet == null ? null : fleet.find(record.node());
    ReportMessage.Report report = reportOf(record.node());
    String drained = entry.partitionCount() == 0 ? "drained" : "draining";
    boolean up = record.health() == Health.UP;
    return new NodeStatus(
        record.node(),
        record.rack().zone(),
        record.rack().number(),
        record.address(),
        up && record.draining() ? drained : record.health().name().toLowerCase(Locale.ROOT),
        entry.heldPartitions(),
        entry.ledPartitions(),
        view == null || !record.health().isAlive() ? 0 : view.requestsPerSecond(),
        report == null ? 0 : report.syncNanos() / 1000,
        report == null ? null : DiskView.statusOf(report.disk()));
  }

  private ManagerStatus manager(Seat seat) {
    return new ManagerStatus(
        seat.id(), seat.address(), seat.voter(), raft.isReachable(seat.id()), raft.zoneOf(seat));
  }

  private List<RackStatus> racks() {
    Map<Rack, RackStatus> racks = new TreeMap<>();
    for (NodeEntry entry : state.entries()) {
      Rack rack = entry.record().rack();
      RackStatus sum =
          racks.getOrDefault(rack, new RackStatus(rack.zone(), rack.number(), 0, 0, 0, 0));
      racks.put(
          rack,
          new RackStatus(
              rack.zone(),
              rack.number(),
              sum.nodes() + 1,
              sum.nodesUp() + (entry.record().health().isAlive() ? 1 : 0),
              sum.replicas() + entry.heldPartitions(),
              sum.primaries() + entry.ledPartitions()));
    }
    return racks.values().stream().limit(OperatorMessage.MAX_PAGE).toList();
  }

  private List<PartitionLoad> hotPartitions() {
    Comparator<PartitionLoad> byLoad = Comparator.comparingLong(PartitionLoad::requestsPerSecond);
    PriorityQueue<PartitionLoad> hottest = new PriorityQueue<>(byLoad);
    for (NodeEntry entry : state.entries()) {
      ReportMessage.Report report = reportOf(entry.record().node());
      if (report == null || !entry.record().health().isAlive()) {
        continue;
      }
      for (PartitionLoad load : report.busiest()) {
        if (hottest.size() < SAMPLE) {
          hottest.add(load);
        } else if (load.requestsPerSecond() > hottest.element().requestsPerSecond()) {
          hottest.remove();
          hottest.add(load);
        }
      }
    }
    return hottest.stream().sorted(byLoad.reversed()).toList();
  }

  /** Partitions that have a primary, but refuse every call until an operator resumes them. */
  private Stream<StoppedReplica> impasses() {
    return state.entries().stream()
        .map(entry -> reportOf(entry.record().node()))
        .filter(Objects::nonNull)
        .flatMap(report -> report.stopped().stream())
        .filter(each -> each.blocksPartition() && state.hasConfig(each.partition()));
  }

  private int partitionsBlockedBy(StoppedReplica impasse) {
    return impasse.onlyPartitions() > 0
        ? impasse.onlyPartitions()
        : count(Stream.of(state.config(impasse.partition())));
  }
}
