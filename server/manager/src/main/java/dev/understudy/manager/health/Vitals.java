package dev.understudy.manager.health;

import dev.understudy.manager.state.Health;
import dev.understudy.manager.work.Agenda;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.StoppedReplica;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.Strain;
import java.util.List;
import java.util.Objects;

/**
 * Judges nodes by their own reports: stopped and slow disks, overload, leaving, and coming back.
 */
public final class Vitals {
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** A disk is slow when its syncs take this long, and this many times as long as its peers'. */
  private static final long SLOW_SYNC_NANOS = 50_000_000L;

  private static final int SLOW_FACTOR = 5;
  private static final long SLOW_FOR_NANOS = 3 * SECOND_NANOS;

  /** At most one node in this many is set aside as slow, so overload cannot empty the fleet. */
  private static final int SLOW_SHARE = 20;

  private static final long LEAST_COUNTED_NANOS = SECOND_NANOS / 5;

  private final Fleet fleet;
  private final Suspicions suspicions;
  private final Agenda agenda;
  private final Backoff slowness;

  public Vitals(Fleet fleet, Suspicions suspicions) {
    this.fleet = fleet;
    this.suspicions = suspicions;
    this.agenda = fleet.agenda;
    slowness = new Backoff(agenda, 10 * SECOND_NANOS, 270 * SECOND_NANOS);
  }

  public void onReport(NodeView view, ReportMessage.Report report) {
    remember(view, report);
    fleet.strains().onReport(view, report.strain());
    fleet.witness(new Mark(view.life(), report.markPosition()));
    for (CopyProgress copy : report.copies()) {
      if (copy.stuck() && fleet.state.hasPartition(copy.partition())) {
        agenda.review(copy.partition());
      }
    }
    Health health = view.health();
    if (report.diskStopped()) {
      if (health != Health.DOWN) {
        fleet.judge(view, Health.DOWN, Event.Kind.DISK_STOPPED, "says that its disk has stopped");
      }
    } else if (health == Health.DOWN) {
      // While peers still complain, its roles are given a moment to move.
      boolean moved =
          agenda.now() - view.changedNanos >= SECOND_NANOS || !suspicions.isAccused(view);
      if (moved && agenda.now() >= view.heldDownUntilNanos) {
        fleet.judge(view, Health.UP, Event.Kind.NODE_BACK, "is back");
      }
    } else if (report.leaving()) {
      if (health != Health.LEAVING) {
        fleet.judge(view, Health.LEAVING, Event.Kind.NODE_LEAVING, "is about to stop");
      }
    } else {
      judgeSpeed(view, report);
    }
  }

  /** How soon the node should report again: sooner while a verdict may be about to change. */
  public long intervalNanos(NodeView view) {
    if (view.health() == Health.DOWN || view.health() == Health.LEAVING) {
      return SECOND_NANOS / 2;
    }
    long usualNanos = view.slowSinceNanos != 0 ? SECOND_NANOS : fleet.reportIntervalNanos();
    return fleet.strains().intervalNanos(view, usualNanos, fleet.views().size());
  }

  private void remember(NodeView view, ReportMessage.Report report) {
    long now = agenda.now();
    ReportMessage.Report before = view.report;
    countRequests(view, report.requests(), now);
    // The totals in the first report of an older life were counted by earlier leaders.
    if (before != null || view.registeredHere) {
      fleet.copiesReceived +=
          report.copiesReceived() - (before == null ? 0 : before.copiesReceived());
      fleet.bytesReceived += report.bytesReceived() - (before == null ? 0 : before.bytesReceived());
    }
    for (int partition : report.diverged()) {
      if (before == null || !before.diverged().contains(partition)) {
        agenda.note(
            Event.Kind.ALARM,
            view.node(),
            view.name()
                + " holds committed writes of partition "
                + partition
                + " that conflict with its primary's; they are kept");
      }
    }
    for (StoppedReplica stopped : report.stopped()) {
      if (before == null
          || before.stopped().stream().noneMatch(each -> each.partition() == stopped.partition())) {
        agenda.note(
            Event.Kind.ALARM,
            view.node(),
            view.name()
                + " has stopped its replica of partition "
                + stopped.partition()
                + ": "
                + stopped.reason());
      }
    }
    view.report = report;
  }

  /** Reports that were sent apart can arrive together, which would make any rate of them. */
  private static void countRequests(NodeView view, long total, long now) {
    if (view.report != null) {
      if (now - view.countedNanos < LEAST_COUNTED_NANOS) {
        return;
      }
      double requests = (double) Math.max(0, total - view.countedRequests);
      view.requestsPerSecond = Math.round(requests * SECOND_NANOS / (now - view.countedNanos));
    }
    view.countedRequests = total;
    view.countedNanos = now;
  }

  private void judgeSpeed(NodeView view, ReportMessage.Report report) {
    long syncNanos = report.syncNanos();
    if (view.health() == Health.SLOW) {
      // With no roles it may have no syncs to measure, so after a while it is simply tried again.
      if (!slowness.isActive(view.node())) {
        view.slowSinceNanos = 0;
        fleet.judge(view, Health.UP, Event.Kind.NODE_BACK, "is tried again after being slow");
      }
    } else if (report.strain().isAtLeast(Strain.Level.HOLDS_UP)
        && hasRoomForSlow(view)
        && fleet.strains().gainsByAbsence(view)) {
      agenda.reached("manager: a saturated node is set aside");
      slowness.strike(view.node());
      String reason = "is so far behind that its peers' writes wait for it";
      fleet.judge(view, Health.SLOW, Event.Kind.NODE_SATURATED, reason);
    } else if (syncNanos < SLOW_SYNC_NANOS || syncNanos / SLOW_FACTOR < peersSyncNanos(view)) {
      view.slowSinceNanos = 0;
    } else if (view.slowSinceNanos == 0) {
      view.slowSinceNanos = agenda.now();
    } else if (agenda.now() - view.slowSinceNanos >= SLOW_FOR_NANOS && hasRoomForSlow(view)) {
      agenda.reached("manager: a slow disk is set aside");
      slowness.strike(view.node());
      String reason =
          "takes " + syncNanos / 1_000_000 + " ms to sync, several times as long as its peers";
      fleet.judge(view, Health.SLOW, Event.Kind.DISK_SLOW, reason);
    }
  }

  /** The median, or forever if no peer has reported. */
  private long peersSyncNanos(NodeView view) {
    long[] times =
        fleet.peersOf(view).stream()
            .map(fleet::view)
            // A dead peer's last figure may date from before every disk became slow.
            .filter(peer -> peer.health().isAlive() && fleet.isInTouch(peer))
            .map(peer -> peer.report)
            .filter(Objects::nonNull)
            .mapToLong(ReportMessage.Report::syncNanos)
            .sorted()
            .toArray();
    return times.length == 0 ? Long.MAX_VALUE : times[times.length / 2];
  }

  /** A machine's loops share its disk, so the first that is set aside makes room for the rest. */
  private boolean hasRoomForSlow(NodeView view) {
    List<Integer> slowMachines =
        fleet.views().stream()
            .filter(each -> each.health() == Health.SLOW)
            .map(each -> NodeIds.machine(each.node()))
            .toList();
    return slowMachines.size() < Math.max(1, fleet.views().size() / SLOW_SHARE)
        || slowMachines.contains(NodeIds.machine(view.node()));
  }
}
