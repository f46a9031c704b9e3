package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.work.Agenda;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.report.ReportMessage;

/** Nodes that cannot fetch or store a partition's full copy, and are passed over for a while. */
final class StuckCopies {

  private final Fleet fleet;
  private final Backoff passedOver;

  StuckCopies(Agenda agenda, Fleet fleet) {
    this.fleet = fleet;
    passedOver = Backoff.untilMended(agenda);
  }

  /** Whether the node says so, and is not passed over yet. */
  boolean isNews(Draft draft, int node) {
    return isReported(draft, node) && !isPassedOver(draft, node);
  }

  /** Whether the node says so, or is too short of space for a copy to be likely to fit. */
  boolean isLikely(Draft draft, int node) {
    ReportMessage.Report report = fleet.view(node).report();
    DiskUse disk = report == null ? null : report.disk();
    return isReported(draft, node)
        || (disk != null
            && (disk.room() != Room.ENOUGH
                || !DiskUse.allowsLearning(disk.freeBytes(), disk.reserveBytes())));
  }

  private boolean isReported(Draft draft, int node) {
    ReportMessage.Report report = fleet.view(node).report();
    return report != null
        && report.copies().stream()
            .anyMatch(copy -> copy.stuck() && copy.partition() == draft.partition);
  }

  void passOver(Draft draft, int node) {
    passedOver.strike(key(draft, node));
  }

  /** Whether it is a member that still lacks the state, and should be replaced. */
  boolean isFillingInVain(Draft draft, int node) {
    return draft.isFilling(node) && isPassedOver(draft, node);
  }

  long untilNanos(Draft draft, int node) {
    return passedOver.untilNanos(key(draft, node));
  }

  private boolean isPassedOver(Draft draft, int node) {
    return passedOver.isActive(key(draft, node));
  }

  /** A machine's loops share its disk and its firewall. */
  private static long key(Draft draft, int node) {
    return Backoff.key(draft.partition, NodeIds.machine(node));
  }
}
