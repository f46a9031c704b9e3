package dev.understudy.manager.decide;

import static dev.understudy.env.Nanos.SECOND;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.placement.Move;
import dev.understudy.protocol.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Moves replicas, slowly and among nodes that have been calm for a while. */
final class Balancer {
  private static final long BUSY_PERIOD_NANOS = SECOND / 5;
  private static final long SETTLE_NANOS = 4 * SECOND;

  /** Planning a thousand copies at once takes half the time after which an election starts. */
  private static final int MOST_MOVES = 200;

  private final PartitionFacts facts;
  private final Fleet fleet;
  private final Repairs repairs;
  private final Regroupings regroupings;
  private final Loads loads;
  private final Growth growth = new Growth();
  private long dueNanos;

  Balancer(PartitionFacts facts, Repairs repairs, Regroupings regroupings) {
    this.regroupings = regroupings;
    this.facts = facts;
    this.fleet = facts.fleet;
    this.repairs = repairs;
    loads = new Loads(facts);
    facts.agenda.every(BUSY_PERIOD_NANOS, facts.agenda::wake);
    if (facts.state.isLaidOut()) {
      // A new leader knows no node to be calm yet, and may have a failure to deal with.
      putOff();
    }
  }

  /** After a large change, evening out would compete with the writes that it has held up. */
  void putOff() {
    dueNanos = Math.max(dueNanos, facts.agenda.now() + SETTLE_NANOS);
  }

  /** Starts some moves if it is time. Each started draft goes to the callback at once. */
  void act(Round round, Consumer<Draft> started) {
    long now = facts.agenda.now();
    loads.weigh(now);
    if (now < dueNanos) {
      return;
    }
    growth.sample(facts.state.placement(), now);
    Map<Integer, Boolean> calm = new HashMap<>();
    IntPredicate isCalm = node -> calm.computeIfAbsent(node, this::isCalm);
    int limit = Math.min(MOST_MOVES, Math.max(64, fleet.views().size() / 4));
    // Repairs go to the emptiest nodes, and need the slots more.
    boolean evenOut = !repairs.anyWaiting();
    List<Move> moves =
        facts
            .state
            .placement()
            .moves(limit, partition -> isMovable(partition, round, isCalm), isCalm, evenOut);
    for (Move move : moves) {
      if (isCalm.test(move.to())) {
        Draft draft = round.draft(move.partition());
        if (!facts.cutPairs.isDoubted(move.to(), draft.members())) {
          repairs.tryMove(draft, move.from(), fleet.view(move.to()));
          started.accept(draft);
        }
      }
    }
    long idleNanos = Math.max(SECOND, fleet.reportIntervalNanos() / 4);
    dueNanos = now + (moves.isEmpty() ? idleNanos : idleNanos / 8);
  }

  private boolean isMovable(int partition, Round round, IntPredicate isCalm) {
    return facts.state.isSettled(partition)
        && !round.drafts.containsKey(partition)
        && !regroupings.isWishedOf(facts.state.config(partition).primary())
        && facts.state.config(partition).members().stream()
            .allMatch(member -> isCalm.test(member.node()));
  }

  /** A node that is still owed its old replicas looks emptier than it is. */
  private boolean isCalm(int node) {
    NodeView view = fleet.view(node);
    if (!fleet.isSteady(view) || fleet.overloadedMachines().isDoubted(view)) {
      return false;
    }
    for (int partition : view.entry().partitions()) {
      if (Member.on(node, facts.state.config(partition).formers()) != null) {
        return false;
      }
    }
    return true;
  }
}
