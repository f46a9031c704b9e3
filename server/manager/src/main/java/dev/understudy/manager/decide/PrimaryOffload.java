package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.health.OverloadedMachines;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Hands the primaries of a node that is behind to backups with time to spare. */
final class PrimaryOffload {
  private static final long SECOND_NANOS = 1_000_000_000L;

  private static final int STRIDE = 4;

  /** As many as a batch of reviews, which a leader decides well within an election's time-out. */
  private static final int MOST_IN_A_ROUND = 2_000;

  /** A partition with one in so many of a node's requests would take the trouble along. */
  private static final int HOT_SHARE = 4;

  private final PartitionFacts facts;
  private final Fleet fleet;
  private final Handovers handovers;

  /** One whose few calls cost much would otherwise go round its members for ever. */
  private final Backoff moved;

  /** How busy each receiver will be after this round's handovers, in percent. */
  private final Map<Integer, Double> filled = new HashMap<>();

  private long usualRequests;

  PrimaryOffload(PartitionFacts facts, Handovers handovers) {
    this.facts = facts;
    this.fleet = facts.fleet;
    this.handovers = handovers;
    moved = new Backoff(facts.agenda, 60 * SECOND_NANOS, 300 * SECOND_NANOS);
  }

  /** Each started draft goes to the callback at once. */
  void act(Round round, Consumer<Draft> started) {
    filled.clear();
    int room = MOST_IN_A_ROUND;
    for (NodeView view : fleet.overloadedMachines().takeOverloaded()) {
      if (room > 0 && view.record().isAccepting() && hasBeenCalled(view)) {
        usualRequests =
            (long)
                fleet.views().stream().mapToLong(NodeView::requestsPerSecond).average().orElse(0);
        room -= relieve(view, room, round, started);
      }
    }
  }

  /** A new cluster's nodes are behind while they open its partitions, and a relief adds to that. */
  private static boolean hasBeenCalled(NodeView view) {
    return view.report() != null && view.report().requests() > 0;
  }

  private int relieve(NodeView view, int room, Round round, Consumer<Draft> started) {
    int[] led =
        Arrays.stream(view.entry().partitions())
            .filter(partition -> facts.state.config(partition).primary().equals(view.life()))
            .toArray();
    int evenShare = Math.max(1, view.entry().partitionCount() / facts.replicas());
    // A backup does about half of a primary's work already.
    double shareEach = 0.5 / evenShare;
    // Half of a share may be enough, and the peers need their room for the next slow node.
    int wanted = (int) Math.min(room, Math.ceil(0.5 * evenShare));
    int count = 0;
    // Neighbours share their members, so striding over them spreads the work.
    for (int first = 0; first < STRIDE; first++) {
      for (int i = first; i < led.length && count < wanted; i += STRIDE) {
        if (isMovable(led[i], view, round) && tryMove(led[i], view, shareEach, round, started)) {
          count++;
        }
      }
    }
    if (count > 0) {
      fleet.overloadedMachines().onFailed(view);
      facts.agenda.reached("manager: an overloaded node sheds primaries");
      String reason = view.name() + " cannot keep up, so peers take over some of what it leads";
      facts.agenda.note(Event.Kind.NODE_SATURATED, view.node(), reason);
    }
    return count;
  }

  private boolean isMovable(int partition, NodeView from, Round round) {
    return facts.state.isAtRest(partition)
        && !round.drafts.containsKey(partition)
        && !moved.isActive(partition)
        && Objects.requireNonNull(from.report()).busiest().stream()
            .noneMatch(
                load ->
                    load.partition() == partition
                        && load.requestsPerSecond() * HOT_SHARE
                            > Math.max(usualRequests, from.requestsPerSecond()));
  }

  private boolean tryMove(
      int partition, NodeView from, double share, Round round, Consumer<Draft> started) {
    Config config = facts.state.config(partition);
    int best = NodeIds.NONE;
    double least = OverloadedMachines.FILLED_PERCENT / (1 + share);
    for (Member member : config.members()) {
      double busy = filled.computeIfAbsent(member.node(), node -> busyPercent(node, from));
      if (busy <= least && !facts.cutPairs.isDoubted(member.node(), config.members())) {
        best = member.node();
        least = busy;
      }
    }
    if (best == NodeIds.NONE
        || !facts.mayLead(round.draft(partition), best)
        || !facts.canRun(round.draft(partition), best)) {
      return false;
    }
    filled.put(best, least * (1 + share));
    moved.strike(partition);
    handovers.start(round.draft(partition), best);
    started.accept(round.draft(partition));
    return true;
  }

  private double busyPercent(int node, NodeView from) {
    NodeView view = fleet.view(node);
    return view != from && fleet.isSteady(view) && !fleet.overloadedMachines().isDoubted(view)
        ? view.strain().busyPercent()
        : 100;
  }
}
