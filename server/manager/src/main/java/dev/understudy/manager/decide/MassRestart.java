package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Member;

/**
 * Notices when restarted nodes register by the hundred, and holds back the partitions that have
 * heard from only some of their members. The others are probably still in the queue: a review would
 * have to be repeated for each, and might give up on one just before it comes.
 */
final class MassRestart {
  private static final int LEAST_NODES = 200;

  /** A pause this long between two registrations ends a crowd. */
  private static final long GAP_NANOS = 200_000_000L;

  /** Twice the pace at which nodes are let in, so that only nodes in a crash loop take longer. */
  private static final long LONGEST_NANOS_PER_NODE = 1_000_000L;

  private final PartitionFacts facts;
  private final Agenda agenda;
  private long firstNanos;
  private long lastNanos;
  private int nodes;
  private boolean present;

  MassRestart(PartitionFacts facts) {
    this.facts = facts;
    this.agenda = facts.agenda;
  }

  /** A node that has restarted is being registered in this round. */
  void onReturn(NodeView view, Round round) {
    long now = agenda.now();
    if (!present && now - lastNanos > GAP_NANOS) {
      firstNanos = now;
      nodes = 0;
    }
    lastNanos = now;
    if ((++nodes == LEAST_NODES || agenda.rarely("manager: a few restarts count as a crowd"))
        && !present) {
      present = true;
      agenda.after(GAP_NANOS, this::endIfDue);
    }
    round.afterCommit.add(() -> agenda.release(view.entry().partitions()));
  }

  private void endIfDue() {
    long limitNanos = firstNanos + facts.fleet.views().size() * LONGEST_NANOS_PER_NODE;
    long leftNanos = Math.min(lastNanos + GAP_NANOS, limitNanos) - agenda.now();
    if (leftNanos > 0) {
      agenda.after(leftNanos, this::endIfDue);
    } else {
      present = false;
      agenda.releaseAll();
    }
  }

  /** Whether some members are back and others are missing, with none known to have kept running. */
  boolean isAwaitedBy(int partition) {
    if (!present) {
      return false;
    }
    boolean restarted = false;
    boolean missing = false;
    for (Member member : facts.state.config(partition).members()) {
      boolean heard = facts.fleet.wasHeardSince(facts.view(member), firstNanos);
      if (heard && facts.isRunning(member)) {
        return false;
      }
      restarted |= !facts.isRunning(member);
      missing |= !heard;
    }
    return restarted && missing;
  }
}
