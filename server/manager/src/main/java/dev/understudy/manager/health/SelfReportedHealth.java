package dev.understudy.manager.health;

import static dev.understudy.env.Nanos.SECOND;

import dev.understudy.manager.state.Health;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.StoppedReplica;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;

/** Judges nodes by their own reports: stopped disks, limping, leaving, and coming back. */
public final class SelfReportedHealth {
  private static final long LEAST_COUNTED_NANOS = SECOND / 5;

  /** A fresh copy on a failing disk looks whole until it is read. */
  private static final long STORE_DOUBT_NANOS = 60 * SECOND;

  private final Fleet fleet;
  private final Suspicions suspicions;
  private final Agenda agenda;

  public SelfReportedHealth(Fleet fleet, Suspicions suspicions) {
    this.fleet = fleet;
    this.suspicions = suspicions;
    this.agenda = fleet.agenda;
    fleet.overloadedMachines().inherit();
  }

  public void onReport(NodeView view, ReportMessage.Report report) {
    ReportMessage.Report before = view.report;
    remember(view, report);
    fleet.witness(new Mark(view.life(), report.markPosition()));
    for (CopyProgress copy : report.copies()) {
      if (copy.stuck() && fleet.state.hasConfig(copy.partition())) {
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
      boolean moved = agenda.now() - view.changedNanos >= SECOND || !suspicions.isAccused(view);
      if (moved && agenda.now() >= view.heldDownUntilNanos) {
        fleet.judge(view, Health.UP, Event.Kind.NODE_BACK, "is back");
        fleet.overloadedMachines().onBack(view);
      }
    } else if (report.leaving()) {
      if (health != Health.LEAVING) {
        fleet.judge(view, Health.LEAVING, Event.Kind.NODE_LEAVING, "is about to stop");
      }
    } else if (!view.life().isLogKeeper()) {
      fleet.overloadedMachines().onReport(view, before);
    }
  }

  /** How soon the node should report again: sooner while a verdict may be about to change. */
  public long intervalNanos(NodeView view) {
    if (view.health() == Health.DOWN || view.health() == Health.LEAVING) {
      return SECOND / 2;
    }
    return fleet.reportIntervalNanos();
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
                + " holds committed writes of "
                + fleet.state.nameOf(partition)
                + " that conflict with its primary's; they are kept");
      }
    }
    for (StoppedReplica stopped : report.stopped()) {
      if (stopped.hasFailedARead()) {
        view.storeDoubtedUntilNanos = now + STORE_DOUBT_NANOS;
      }
      boolean isNew =
          before == null
              || before.stopped().stream()
                  .noneMatch(each -> each.partition() == stopped.partition());
      if (isNew && !isLeftover(view, stopped.partition())) {
        agenda.note(
            Event.Kind.ALARM,
            view.node(),
            view.name()
                + " has stopped its replica of "
                + fleet.state.nameOf(stopped.partition())
                + ": "
                + stopped.reason());
      }
    }
    report.holdbacks().stream()
        .filter(each -> !each.canRun())
        .forEach(each -> agenda.review(fleet.state.numberOf(each.partition())));
    view.report = report;
    view.reportedNanos = now;
  }

  private boolean isLeftover(NodeView view, int partition) {
    return fleet.state.hasConfig(partition) && !fleet.state.config(partition).names(view.node());
  }

  /** Reports that were sent apart can arrive together, which would make any rate of them. */
  private static void countRequests(NodeView view, long total, long now) {
    if (view.report != null) {
      if (now - view.countedNanos < LEAST_COUNTED_NANOS) {
        return;
      }
      double requests = (double) Math.max(0, total - view.countedRequests);
      view.requestsPerSecond = Math.round(requests * SECOND / (now - view.countedNanos));
    }
    view.countedRequests = total;
    view.countedNanos = now;
  }
}
