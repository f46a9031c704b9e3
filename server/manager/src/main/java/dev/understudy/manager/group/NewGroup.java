package dev.understudy.manager.group;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.report.RebuildMessage.Enlisted;
import dev.understudy.raft.Raft;
import dev.understudy.raft.Seat;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The end of a rebuild: a group that is founded on the nodes' answers, and that others join. */
final class NewGroup {
  /** How long a new group keeps a place open for a listed manager that has not answered. */
  private static final long LATE_NANOS = 10_000_000_000L;

  private static final long LEADERLESS_NANOS = 6_000_000_000L;

  private final Environment env;
  private final Raft raft;
  private final NewSeats newSeats;
  private final long epoch;
  private final long fencedNanos;
  private final long partitionsInDoubt;
  private long ledNanos;

  /** Founds it. */
  NewGroup(
      Coordinator self,
      NewSeats newSeats,
      NodeCensus asked,
      long epoch,
      long fencedNanos,
      Set<Long> orders) {
    this.env = self.env();
    this.raft = self.raft();
    this.newSeats = newSeats;
    this.epoch = epoch;
    this.fencedNanos = fencedNanos;
    partitionsInDoubt = asked.partitionsInDoubt();
    List<Integer> images = asked.rolledBack();
    Outcomes batch = asked.state(epoch, env.wallMillis());
    String what = "the managers were rebuilt from " + asked.answeredNodes().size() + " nodes";
    Event founding =
        new Event(0, env.wallMillis(), Event.Kind.LAID_OUT, NodeIds.NONE, NodeIds.NONE, what);
    batch.events.add(founding);
    env.trace(-1, founding);
    for (int node : images) {
      String found = NodeIds.processName(node) + " restarted with less than it synced";
      batch.events.add(
          new Event(0, env.wallMillis(), Event.Kind.DISK_ROLLED_BACK, node, NodeIds.NONE, found));
      env.reached("manager: a rebuild finds a rolled-back disk");
      env.log(Environment.Level.ALARM, found);
    }
    env.reached("manager: the group is rebuilt from the nodes");
    env.log(Environment.Level.WARN, what);
    ledNanos = env.nanos();
    List<Seat> learners = newSeats.learners();
    batch.unseatedManagers.addAll(newSeats.unseatedBeside(learners));
    batch.rebuildOrders.addAll(orders);
    raft.refound(asked.cluster, epoch, learners, batch.encode());
  }

  /** How the rebuild has ended, or null while managers are still joining. */
  @Nullable Reply awaitVoters(List<Enlisted> answers, BooleanSupplier hasFailed) {
    List<Seat> seats = raft.seats();
    List<Integer> present = answers.stream().map(Enlisted::id).toList();
    List<Address> unseated = newSeats.unseatedBeside(seats);
    if (raft.epoch() != epoch || raft.leader() == null || seats.isEmpty()) {
      return env.nanos() - ledNanos > LEADERLESS_NANOS && hasFailed.getAsBoolean()
          ? Rebuild.progress("the new group has failed too, so the rebuild begins again")
          : null;
    }
    ledNanos = env.nanos();
    if ((!unseated.isEmpty() && env.nanos() - fencedNanos <= LATE_NANOS)
        || seats.stream().anyMatch(seat -> !seat.voter() && present.contains(seat.id()))) {
      return null;
    }
    return Rebuild.done(
        "the managers are rebuilt, and "
            + seats.stream().filter(Seat::voter).count()
            + " of them vote"
            + (unseated.isEmpty()
                ? ""
                : ". None answers at " + unseated + ": it joins when it is started")
            + (partitionsInDoubt == 0
                ? ""
                : ". " + partitionsInDoubt + " partitions wait for `understudy recover`"));
  }
}
