package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.protocol.report.ReportMessage;
import java.util.List;

/**
 * Tells the managers which of them this node reaches, while that is not all. A leader that is cut
 * off from nodes cannot know that they need it, but its followers can.
 */
final class Reach {
  private static final long RECHECK_NANOS = 100_000_000L;

  /** Longer than any gap between two repeats of a petition. */
  private static final long WAITING_NANOS = 600_000_000L;

  private final Environment env;
  private final List<ManagerLink> links;
  private ReportMessage.Reach told = new ReportMessage.Reach(List.of(), false);
  private boolean toldOfLoss;
  private long toldNanos;
  private long waitingUntilNanos;
  private boolean recheckDue;

  /** The list is the group's own, and changes with it. */
  Reach(Environment env, List<ManagerLink> links) {
    this.env = env;
    this.links = links;
  }

  /** Something waits for the leader, and has not been answered at the first try. */
  void checkWhileWaiting() {
    checkWhileWaiting(0);
  }

  /** The same, if the next try comes only after that time. */
  void checkWhileWaiting(long pauseNanos) {
    waitingUntilNanos = Math.max(waitingUntilNanos, env.nanos() + pauseNanos + WAITING_NANOS);
    check();
  }

  void check() {
    List<ManagerLink> reached = links.stream().filter(link -> !link.isOutOfReach()).toList();
    boolean loss = reached.size() < links.size();
    if (!loss && !toldOfLoss) {
      return;
    }
    long now = env.nanos();
    ReportMessage.Reach reach =
        new ReportMessage.Reach(
            reached.stream().map(ManagerLink::manager).toList(), now < waitingUntilNanos);
    if (!reach.equals(told) || now - toldNanos >= reach.lapseNanos() / 4) {
      reached.forEach(link -> link.send(reach));
      told = reach;
      toldNanos = now;
    }
    toldOfLoss = loss;
    // A connection that only lost a few packets must not stay accused until the next report.
    boolean mayRecover = links.stream().anyMatch(link -> link.isOpen() && !reached.contains(link));
    if (!recheckDue && (mayRecover || (loss && reach.waiting()))) {
      recheckDue = true;
      env.schedule(
          RECHECK_NANOS,
          () -> {
            recheckDue = false;
            check();
          });
    }
  }
}
