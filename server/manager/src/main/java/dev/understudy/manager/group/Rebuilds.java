package dev.understudy.manager.group;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.state.Snapshot;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.OperatorMessage.AskStatus;
import dev.understudy.protocol.operations.OperatorMessage.Leaderless;
import dev.understudy.protocol.operations.OperatorMessage.NotLeader;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.RebuildManagers;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.Request;
import dev.understudy.protocol.operations.OperatorMessage.WriteOff;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.raft.ElectionWait;
import dev.understudy.raft.Raft;
import dev.understudy.raft.RaftOptions;
import dev.understudy.raft.Seat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A manager's part in rebuilds: it coordinates one, or sends operators to the one that does. */
public final class Rebuilds {
  public static final String FORGOTTEN =
      "the managers were restored from old images, and decide nothing until they have rebuilt themselves from the nodes";

  /** Longer than the pause between two repeats of an operator's command. */
  private static final long LAPSE_NANOS = 5_000_000_000L;

  private static final long LOOK_EVERY_NANOS = 500_000_000L;

  /** After the wait is known. A manager that is only slower to boot makes a rebuild needless. */
  private static final long BLACKOUT_PATIENCE_NANOS = 3_000_000_000L;

  private static final String REFUSED =
      "nodes refuse these managers, since a rebuild has begun; if no other group is running,"
          + " run `understudy rebuild-managers --yes`";

  private static final String CARRIED_OUT =
      "the managers are rebuilt. See `understudy status` for partitions that wait";

  private final Coordinator self;
  private final Environment env;
  private final Raft raft;

  /** Epochs that this run began and gave up. */
  private final Set<Long> released = new TreeSet<>();

  private @Nullable Rebuild own;

  /** The last epoch in which this run had a vote, or -1. */
  private long votedInEpoch = -1;

  private List<Address> lastSeats = List.of();

  /** The cluster without data that this run has left, or 0. */
  private long abandoned;

  private long askedNanos;
  private @Nullable Address coordinator;
  private long enlistedNanos;
  private long blackoutDueNanos;
  private long outdatedEpoch;
  private long outdatedSinceNanos;
  private long outdatedUntilNanos;
  private long alarmedOfNanos = -1;

  public Rebuilds(Coordinator self) {
    this.self = self;
    this.env = self.env();
    this.raft = self.raft();
    lookForBlackout();
  }

  private void lookForBlackout() {
    env.schedule(LOOK_EVERY_NANOS, this::lookForBlackout);
    if (raft.seats().stream().anyMatch(seat -> seat.id() == self.id() && seat.voter())) {
      votedInEpoch = raft.epoch();
      lastSeats = seats();
    }
    if (!(needsNodesEvidence() || isBeyondMending()) || (own != null && !own.hasEnded())) {
      blackoutDueNanos = env.nanos() + BLACKOUT_PATIENCE_NANOS;
    } else if (env.nanos() >= blackoutDueNanos) {
      beginUnasked();
    }
  }

  private void beginUnasked() {
    if (isBeyondMending()) {
      begin(Rebuild.Cause.UNAVOIDABLE, () -> raft.isLeaderless() || hasForgotten());
    } else if (self.links().all().stream().allMatch(link -> link.pingedVersion() == 0)) {
      begin(Rebuild.Cause.UNASKED, this::needsNodesEvidence);
    } else if (raft.isLeader() && isLongRefused()) {
      begin(Rebuild.Cause.BROKEN_OFF, this::needsNodesEvidence);
    }
  }

  private void begin(Rebuild.Cause cause, BooleanSupplier groupHasFailed) {
    own = new Rebuild(self, managers(), cause, groupHasFailed, released, abandoned);
  }

  private List<Address> seats() {
    return raft.seats().stream().map(Seat::address).toList();
  }

  /** Without a log, those that it last sat with. */
  private List<Address> managers() {
    return raft.seats().isEmpty() ? lastSeats : seats();
  }

  private boolean isBeyondMending() {
    return hasForgotten() || isUnfinished();
  }

  private boolean hasForgotten() {
    return self.state().get().doubts().areConfirmed();
  }

  /** It has given up its vote for a new group, which has failed before giving it another. */
  private boolean isUnfinished() {
    return votedInEpoch >= 0 && raft.epoch() > votedInEpoch && raft.isLeaderless();
  }

  private boolean needsNodesEvidence() {
    ElectionWait wait = raft.waiting();
    return wait == null
        ? raft.isLeader() && isOutdated()
        : wait.kind() == ElectionWait.Kind.EVIDENCE;
  }

  public void onMessage(NodeLink link, RebuildMessage message) {
    NodeCensus census = own == null ? null : own.census();
    if (message instanceof RebuildMessage.Enlist enlist) {
      onEnlist(link, enlist);
    } else if (message instanceof RebuildMessage.Recount recount && !recount.whole()) {
      link.send(
          new RebuildMessage.Witnessed(
              raft.unapplied().stream()
                  .flatMap(command -> Outcomes.decode(command).marks.stream())
                  .toList()));
    } else if (message instanceof RebuildMessage.Recount) {
      for (Snapshot chunks = new Snapshot(self.state().get()); chunks.hasNext(); ) {
        link.send(new RebuildMessage.Memory(chunks.next(), !chunks.hasNext()));
      }
    } else if (message instanceof RebuildMessage.Outdated outdated) {
      onOutdated(link, outdated.cluster(), outdated.epoch());
      if (census != null && census.cluster == outdated.cluster()) {
        census.onPromised(outdated.epoch());
      }
    } else if (census != null && message instanceof RebuildMessage.Stored stored) {
      census.onStored(link.life(), stored.configs());
    } else if (census != null && message instanceof RebuildMessage.Inventory inventory) {
      census.onInventory(link.life(), inventory);
    }
  }

  /** Null if the request has nothing to do with a rebuild. */
  public @Nullable Reply answer(Request request) {
    if (request instanceof RebuildManagers order) {
      Reply reply = onOrder(order);
      if (own != null && own.isOrdered() && order.confirmed() && order.id() != 0) {
        own.orders.add(order.id());
      }
      return reply instanceof Refused
              && self.state().get().rebuildOrders().contains(order.id())
              && isLed()
          ? Rebuild.done(CARRIED_OUT)
          : reply;
    } else if (!(request instanceof AskStatus || request instanceof WriteOff)) {
      return null;
    }
    NodeCensus census = own == null || !own.isOrdered() ? null : own.census();
    if (own == null || census == null) {
      if (!isLed() && isEnlistedWithin(LAPSE_NANOS / 5)) {
        return new NotLeader(coordinator);
      }
      if (hasForgotten()) {
        return whileForgotten(request);
      }
      return isLongRefused() && request instanceof AskStatus
          ? new Leaderless(REFUSED, List.of(), List.of())
          : null;
    } else if (!own.isOverdue()) {
      return new NotLeader(self.address());
    }
    return request instanceof WriteOff off
        ? writeOff(off, census)
        : new Leaderless(((Progress) own.reply()).text(), List.of(), census.awaitedMachines());
  }

  /** The coordinator answers for the rebuild that has begun by itself. */
  private Reply whileForgotten(Request request) {
    NodeCensus census = own == null ? null : own.census();
    if (own == null || census == null || !own.isOverdue()) {
      return new NotLeader(null);
    }
    return request instanceof WriteOff off
        ? writeOff(off, census)
        : new Leaderless(
            FORGOTTEN + "; " + ((Progress) own.reply()).text(),
            List.of(),
            census.awaitedMachines());
  }

  /** Nodes that know only this manager must learn of the one that asks them. */
  public List<NodeAddress> coordinators() {
    return coordinator != null && isEnlistedWithin(LAPSE_NANOS)
        ? List.of(new NodeAddress(NodeIds.NONE, coordinator))
        : List.of();
  }

  private void onOutdated(NodeLink link, long cluster, long epoch) {
    long now = env.nanos();
    if (released.contains(epoch)) {
      link.send(new RebuildMessage.Release(epoch));
    } else if (cluster == raft.cluster() && epoch > raft.epoch()) {
      outdatedSinceNanos = isOutdated() ? outdatedSinceNanos : now;
      outdatedEpoch = raft.epoch();
      outdatedUntilNanos = now + LAPSE_NANOS;
      if (raft.isLeader()
          && now - outdatedSinceNanos >= 2 * LAPSE_NANOS
          && alarmedOfNanos != outdatedSinceNanos) {
        alarmedOfNanos = outdatedSinceNanos;
        env.log(Environment.Level.ALARM, REFUSED);
      }
    }
  }

  private boolean isEnlistedWithin(long nanos) {
    return coordinator != null && env.nanos() - enlistedNanos < nanos;
  }

  /** Whether nodes have lately refused this group. */
  private boolean isOutdated() {
    return outdatedEpoch == raft.epoch() && env.nanos() < outdatedUntilNanos;
  }

  private boolean isLongRefused() {
    return isOutdated() && env.nanos() - outdatedSinceNanos >= LAPSE_NANOS;
  }

  private boolean isLed() {
    return raft.leader() != null && !isOutdated() && !hasForgotten();
  }

  private void onEnlist(NodeLink link, RebuildMessage.Enlist enlist) {
    ClusterState state = self.state().get();
    boolean empty = !state.isLaidOut() && !state.isLayingOut();
    boolean stranger = !enlist.ordered() && !managers().contains(enlist.coordinator());
    // One coordinator is enough: that with an order, or else the first by address.
    int rank = enlist.coordinator().toString().compareTo(self.address().toString());
    if (!stranger && (rank < 0 || (rank > 0 && enlist.ordered()))) {
      blackoutDueNanos = env.nanos() + BLACKOUT_PATIENCE_NANOS;
      if (own != null && own.givesWayTo(enlist.ordered(), rank < 0)) {
        own.end(new NotLeader(enlist.coordinator()));
      }
    }
    if (enlist.ordered() && rank != 0) {
      coordinator = enlist.coordinator();
      enlistedNanos = env.nanos();
    }
    if (enlist.ordered()
        && empty
        && (raft.cluster() == 0 || raft.cluster() == enlist.emptyCluster())) {
      abandoned = raft.cluster() == 0 ? abandoned : raft.cluster();
      raft.abandon();
    }
    link.send(
        new RebuildMessage.Enlisted(
            self.id(),
            self.address(),
            raft.cluster(),
            raft.term(),
            isLed(),
            empty,
            state.version(),
            seats()));
  }

  private Reply onOrder(RebuildManagers order) {
    Rebuild.Cause cause = order.confirmed() ? Rebuild.Cause.ORDER : Rebuild.Cause.DRY_RUN;
    boolean repeated = env.nanos() - askedNanos < LAPSE_NANOS;
    askedNanos = env.nanos();
    Rebuild last = own == null || own.isRefusalStale() ? null : own;
    if (order.managers().size() > RaftOptions.MAX_MANAGERS) {
      return new Refused("a cluster has at most " + RaftOptions.MAX_MANAGERS + " managers");
    } else if (last != null && last.cause == cause && (repeated || !last.hasEnded())) {
      own = last.hasEnded() && !(last.reply() instanceof NotLeader) ? null : last;
      return last.reply();
    } else if (last != null && last.isOrdered() && !order.confirmed()) {
      return new Progress(true, 0, "a rebuild is under way: " + ((Progress) last.reply()).text());
    } else if (isEnlistedWithin(LAPSE_NANOS)) {
      return new NotLeader(coordinator);
    } else if (last != null) {
      last.end(new Refused("it was replaced"));
    }
    own =
        new Rebuild(
            self,
            order.managers(),
            cause,
            () -> raft.isLeaderless() || isOutdated() || hasForgotten(),
            released,
            abandoned);
    return own.reply();
  }

  private static Reply writeOff(WriteOff request, NodeCensus census) {
    List<Integer> awaited = census.awaitedMachines();
    List<Integer> machines = request.absent() ? awaited : request.machines();
    if (!request.managers().isEmpty()
        || machines.isEmpty()
        || !machines.stream()
            .allMatch(each -> awaited.contains(each) || census.isWrittenOff(each))) {
      return new Refused("a rebuild is under way, and only what it waits for can be written off");
    }
    String names = machines.stream().map(NodeIds::processName).collect(Collectors.joining(" "));
    if (!request.confirmed()) {
      return new Progress(
          true,
          0,
          ("would rebuild the managers without %s. Any partition may have been recovered there, so all would"
                  + " wait for `understudy recover`.")
              .formatted(names));
    }
    census.writeOff(machines);
    return new Progress(true, 0, "wrote off " + names);
  }
}
