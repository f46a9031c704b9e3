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
import java.util.Arrays;
import java.util.List;

/** Judges nodes by their own reports: stopped disks, limping, leaving, and coming back. */
public final class Vitals {
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** By then its peers may have become as slow, which a node without roles cannot see. */
  private static final long LONGEST_ASIDE_NANOS = 270 * SECOND_NANOS;

  /** At most one node in this many is set aside as slow, so a wrong rule cannot empty the fleet. */
  private static final int SLOW_SHARE = 20;

  private static final long SETTLING_NANOS = 2 * SECOND_NANOS;
  private static final long LONGEST_EXCUSE_NANOS = 30 * SECOND_NANOS;
  private static final long LEAST_COUNTED_NANOS = SECOND_NANOS / 5;

  private final Fleet fleet;
  private final Suspicions suspicions;
  private final Agenda agenda;
  private final Backoff slowness;

  public Vitals(Fleet fleet, Suspicions suspicions) {
    this.fleet = fleet;
    this.suspicions = suspicions;
    this.agenda = fleet.agenda;
    slowness = new Backoff(agenda, 10 * SECOND_NANOS, LONGEST_ASIDE_NANOS);
    // A node without roles looks well, and the last leader may only just have set it aside.
    for (NodeView view : fleet.views()) {
      if (view.health() == Health.SLOW) {
        slowness.strike(view.node());
      }
    }
  }

  public void onReport(NodeView view, ReportMessage.Report report) {
    boolean first = view.report == null;
    remember(view, report);
    fleet.strains().onReport(view, first);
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
    if (before == null || before.syncedVersion() < view.entry.lastChange()) {
      view.reconfiguredNanos = now;
    }
    if (before == null || !report.strain().limping()) {
      view.soundNanos = now;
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
    boolean limping = report.strain().limping();
    if (view.health() == Health.SLOW) {
      if (!slowness.isActive(view.node())
          && (!limping || agenda.now() - view.changedNanos >= LONGEST_ASIDE_NANOS)) {
        fleet.judge(view, Health.UP, Event.Kind.NODE_BACK, "is tried again after being slow");
      }
    } else if (limping && hasNoExcuse(view)) {
      long millis = report.syncNanos() / 1_000_000;
      setAside(
          view,
          Event.Kind.DISK_SLOW,
          "takes " + millis + " ms to sync, several times as long as its peers");
    } else if (((report.strain().late() && hasNoExcuse(view))
            || fleet.strains().failsAsBackup(view))
        && canBeReplaced(view)) {
      setAside(
          view, Event.Kind.NODE_SATURATED, "is so far behind that its peers' writes wait for it");
    }
  }

  private void setAside(NodeView view, Event.Kind kind, String reason) {
    if (hasRoomForSlow(view)) {
      agenda.reached("manager: a limping node is set aside");
      slowness.strike(view.node());
      fleet.judge(view, Health.SLOW, kind, reason);
    }
  }

  /**
   * A healthy loop is slow too while it takes thousands of roles, as after a failure or a start.
   */
  private boolean hasNoExcuse(NodeView view) {
    long now = agenda.now();
    return (now - view.reconfiguredNanos >= SETTLING_NANOS
            || now - view.soundNanos >= LONGEST_EXCUSE_NANOS)
        && isWaitedFor(view);
  }

  /** One that is only catching up, or opening a new cluster's partitions, holds nobody up. */
  private boolean isWaitedFor(NodeView view) {
    return fleet.views().stream()
            .anyMatch(each -> each.report != null && each.report.requests() > 0)
        && Arrays.stream(view.entry.partitions())
            .anyMatch(partition -> fleet.state.config(partition).member(view.node()) != null);
  }

  private boolean canBeReplaced(NodeView view) {
    return fleet.views().stream()
            .filter(each -> each.record.isAccepting())
            .mapToInt(each -> NodeIds.machine(each.node()))
            .filter(machine -> machine != NodeIds.machine(view.node()))
            .distinct()
            .count()
        >= fleet.state.plan().replicas();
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
