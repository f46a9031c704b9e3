package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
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

/**
 * Hands a saturated node's primaries to backups that have time to spare, a part of them for each
 * report that it is still saturated. The measurements are in journal/shedding-load.md.
 */
final class Relief {
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** One in this many goes at a time. */
  private static final int STEP = 4;

  /** As many as a batch of reviews, which a leader decides well within an election's time-out. */
  private static final int MOST_IN_A_ROUND = 2_000;

  /**
   * A receiver is filled up to this. Any busier node is saturated now and then, as while it
   * collects garbage, and such nodes would pass primaries round for ever.
   */
  private static final int EASY_PERCENT = 70;

  /** For a node whose trouble lasts, it is filled up to this. */
  private static final int FILLED_PERCENT = 86;

  /** A partition with one in so many of the node's requests would take the trouble along. */
  private static final int HOT_SHARE = 4;

  private final Facts facts;
  private final Fleet fleet;
  private final Handovers handovers;

  /** One whose few calls cost much would otherwise go round its members for ever. */
  private final Backoff moved;

  /** How busy each receiver will be after this round's handovers, in percent. */
  private final Map<Integer, Double> filled = new HashMap<>();

  Relief(Facts facts, Handovers handovers) {
    this.facts = facts;
    this.fleet = facts.fleet;
    this.handovers = handovers;
    moved = new Backoff(facts.agenda, 3 * SECOND_NANOS, 300 * SECOND_NANOS);
  }

  /** Each started draft goes to the callback at once. */
  void act(Round round, Consumer<Draft> started) {
    filled.clear();
    int room = MOST_IN_A_ROUND;
    for (NodeView view : fleet.strains().takeSaturated()) {
      if (room > 0
          && view.record().isAccepting()
          && view.report() != null
          && fleet.strains().gainsByRelief(view)) {
        room -= relieve(view, room, round, started);
      }
    }
  }

  private int relieve(NodeView view, int room, Round round, Consumer<Draft> started) {
    int[] led =
        Arrays.stream(view.entry().partitions())
            .filter(partition -> facts.state.config(partition).primary().equals(view.life()))
            .toArray();
    int wanted = Math.min(room, (led.length + STEP - 1) / STEP);
    double percentEach =
        100.0 / Math.max(led.length, view.entry().partitionCount() / facts.replicas());
    int count = 0;
    // Neighbours share their members, so striding over them spreads the work.
    for (int first = 0; first < STEP; first++) {
      for (int i = first; i < led.length && count < wanted; i += STEP) {
        if (isMovable(led[i], view, round) && tryMove(led[i], view, percentEach, round, started)) {
          count++;
        }
      }
    }
    if (count > 0 && fleet.strains().onRelieved(view)) {
      facts.agenda.reached("manager: a saturated node sheds primaries");
      String reason = view.name() + " cannot keep up, so peers take over some of what it leads";
      facts.agenda.note(Event.Kind.NODE_SATURATED, view.node(), reason);
    }
    return count;
  }

  private boolean isMovable(int partition, NodeView from, Round round) {
    return facts.state.isSettled(partition)
        && !round.drafts.containsKey(partition)
        && !moved.isActive(partition)
        && Objects.requireNonNull(from.report()).busiest().stream()
            .noneMatch(
                load ->
                    load.partition() == partition
                        && load.requestsPerSecond() * HOT_SHARE > from.requestsPerSecond());
  }

  private boolean tryMove(
      int partition, NodeView from, double percent, Round round, Consumer<Draft> started) {
    Config config = facts.state.config(partition);
    int best = NodeIds.NONE;
    double least = (fleet.strains().isFlatOut(from) ? FILLED_PERCENT : EASY_PERCENT) - percent;
    for (Member member : config.members()) {
      double busy = filled.computeIfAbsent(member.node(), node -> busyPercent(node, from));
      if (busy <= least && !facts.cuts.isDoubted(member.node(), config.members())) {
        best = member.node();
        least = busy;
      }
    }
    if (best == NodeIds.NONE || !facts.mayLead(round.draft(partition), best)) {
      return false;
    }
    filled.put(best, least + percent);
    moved.strike(partition);
    handovers.start(round.draft(partition), best);
    started.accept(round.draft(partition));
    return true;
  }

  private double busyPercent(int node, NodeView from) {
    NodeView view = fleet.view(node);
    return fleet.isSteady(view) && fleet.strains().doesBetter(view, from)
        ? Objects.requireNonNull(view.report()).strain().busyPercent()
        : 100;
  }
}
