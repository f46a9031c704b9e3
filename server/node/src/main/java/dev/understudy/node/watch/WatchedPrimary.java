package dev.understudy.node.watch;

import dev.understudy.node.replica.due.PrimaryTerm;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The watched partitions of one primary, so that a pulse asks once for all of a stream's. */
final class WatchedPrimary {
  final Set<PartitionWatchers> partitions = new LinkedHashSet<>(0);

  /** That of any of them. */
  private final PrimaryTerm primaryTerm;

  /** Its members', as of the last pulse. */
  private List<Integer> machines;

  WatchedPrimary(PrimaryTerm primaryTerm) {
    this.primaryTerm = primaryTerm;
    machines = primaryTerm.machines();
  }

  /** Has the watchers check their route, if it may have a successor or has a new backup. */
  void beforePulse(long lastNanos, long nowNanos) {
    List<Integer> former = machines;
    machines = primaryTerm.machines();
    if (!primaryTerm.wasSolePrimaryAt(lastNanos, nowNanos) || !former.containsAll(machines)) {
      partitions.forEach(PartitionWatchers::doubt);
    }
  }
}
