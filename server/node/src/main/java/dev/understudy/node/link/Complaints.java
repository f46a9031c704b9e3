package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.node.Timing;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.operations.Span;
import java.util.ArrayList;
import java.util.List;

/** Tells the managers which peers this node suspects, the moment that changes. */
final class Complaints {
  private final Links links;
  private final Environment env;
  private final NodeClock clock;
  private final Timing timing;
  private final Managers managers;
  private List<Suspicion> reported = List.of();

  Complaints(Links links) {
    this.links = links;
    env = links.env;
    clock = links.clock;
    timing = links.timing;
    managers = links.managers;
  }

  boolean include(int peer) {
    for (Suspicion suspicion : reported) {
      if (suspicion.suspect() == peer) {
        return true;
      }
    }
    return false;
  }

  /** Reports the complaints as of that time, and looks again if one falls due before the tick. */
  void review(long awake) {
    if (links.log.self().isLogKeeper()) {
      // It would count against the last node that has the state.
      return;
    }
    List<Suspicion> suspicions = new ArrayList<>();
    long nextAt = Long.MAX_VALUE;
    for (Link link : links.all()) {
      Suspicion.Reason reason = link.watch.complaint(awake);
      if (reason == null) {
        nextAt = Math.min(nextAt, link.watch.complaintDueAt());
        long earlyAt = link.watch.earlyComplaintDueAt(awake);
        if (earlyAt > awake) {
          nextAt = Math.min(nextAt, earlyAt);
        } else if (!links.silenceTimeout.doubtsItself()) {
          reason = Suspicion.Reason.UNREACHABLE;
        }
      }
      if (reason == null && link.isPortClosed()) {
        reason = Suspicion.Reason.CLOSED;
      }
      if (reason != null) {
        suspicions.add(
            new Suspicion(
                link.peer(), reason, link.remote().equals(Member.NOBODY) ? null : link.remote()));
      }
    }
    if (!suspicions.equals(reported)) {
      suspicions.forEach(suspicion -> noteIfNew(suspicion.suspect(), awake));
      boolean isNews = !suspicions.equals(reported.stream().filter(this::isOfAPeer).toList());
      reported = suspicions;
      managers.suspect(suspicions, isNews);
    }
    if (nextAt < clock.awakeNanos() + timing.tickNanos()) {
      reviewAt(nextAt, nextAt - awake);
    }
  }

  private boolean isOfAPeer(Suspicion suspicion) {
    Link link = links.existing(suspicion.suspect());
    return link != null && link.isNeeded();
  }

  private void noteIfNew(int suspect, long awake) {
    if (!include(suspect)) {
      long wallMillis = env.wallMillis();
      long silentMillis = (awake - links.to(suspect).watch.heardAt()) / 1_000_000;
      managers.noteStep(Span.Step.LAST_HEARD, wallMillis - silentMillis);
      managers.noteStep(Span.Step.DETECTED, wallMillis);
      links.listener.onSuspected(suspect);
    }
  }

  private void reviewAt(long awake, long delayNanos) {
    long tickedAt = clock.awakeNanos();
    long dueNanos = env.nanos() + delayNanos;
    env.schedule(
        delayNanos,
        () -> {
          // After a pause of its own, this node has yet to read what its peers said meanwhile.
          if (clock.awakeNanos() == tickedAt && env.nanos() - dueNanos < timing.tickNanos()) {
            review(awake);
          }
        });
  }
}
