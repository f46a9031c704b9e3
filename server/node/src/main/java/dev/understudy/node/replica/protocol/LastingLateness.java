package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.protocol.report.ReportMessage.StillLate;
import java.util.Map;
import java.util.TreeMap;

/** Tells the managers of peers that stay late, so that those are replaced in the end. */
final class LastingLateness {
  private final ReplicaHost node;

  /** By peer. Time in which it catches up does not count, as that makes a healthy node slow. */
  private Map<Integer, Long> lateNanos = Map.of();

  private long lookedNanos;

  LastingLateness(ReplicaHost node) {
    this.node = node;
    lookedNanos = node.parts.env().nanos();
  }

  void onTick(long nowNanos) {
    if (!node.parts.timing().leavesOut() || nowNanos - lookedNanos < StillLate.EVERY_NANOS) {
      return;
    }
    lookedNanos = nowNanos;
    Map<Integer, Long> before = lateNanos;
    lateNanos = new TreeMap<>();
    // A node that finds all its peers late is the one at fault.
    if (node.ownership.streams().isEmpty() || node.links.all().stream().allMatch(Link::isLate)) {
      return;
    }
    for (Link link : node.links.all()) {
      if (link.isLate()) {
        long moreNanos = catchesUp(link) ? 0 : StillLate.EVERY_NANOS;
        long nanos = before.containsKey(link.peer()) ? before.get(link.peer()) + moreNanos : 0;
        lateNanos.put(link.peer(), nanos);
        node.parts.managers().passOn(new StillLate(link.peer(), nanos / 1_000_000));
      }
    }
  }

  private boolean catchesUp(Link link) {
    for (int stream : node.ownership.streams()) {
      Primary primary = node.primaryOf(stream);
      Follower follower = primary == null ? null : primary.followers.on(link);
      if (follower != null && (!follower.keepsUp() || follower.fitness() != Fitness.WHOLE)) {
        return true;
      }
    }
    return false;
  }
}
