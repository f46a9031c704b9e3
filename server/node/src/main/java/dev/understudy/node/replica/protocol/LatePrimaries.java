package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage.Load;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks the managers to replace a stream's primary that two other holders find late. It may be
 * stopped or behind a lossy link, so nothing is asked of it. Its successor then leaves it out like
 * any backup that lags. See journal/leaving-backups-out.md.
 */
final class LatePrimaries {
  private static final long AGAIN_NANOS = 100_000_000L;
  private static final double LEAST_LED_SHARE = 0.75;
  private static final long QUEUE_MARGIN_MICROS = 10_000;

  private final ReplicaHost node;
  private long reviewedNanos;

  private record Case(int primary, int second) {}

  LatePrimaries(ReplicaHost node) {
    this.node = node;
  }

  void onTick(long nowNanos) {
    if (nowNanos - reviewedNanos >= AGAIN_NANOS) {
      review();
    }
  }

  void review() {
    if (!node.parts.timing().leavesOut() || !node.links.latePeers.areAny()) {
      return;
    }
    reviewedNanos = node.parts.clock().turnNanos();
    Map<Case, List<Integer>> cases = new LinkedHashMap<>();
    for (int stream : node.ownership.streams()) {
      Replica replica = node.assignments.replica(stream);
      Primary primary = replica == null ? null : replica.primary();
      if (primary != null && primary.lagging.isAnyLateByHabit()) {
        // A quiet stream gets no ticks, and would leave it out only once it had stalled a write.
        primary.watch();
      }
      int second = replica != null && couldSucceed(replica) ? seconder(replica) : NodeIds.NONE;
      if (replica != null && second != NodeIds.NONE) {
        Case found = new Case(replica.config().primary().node(), second);
        cases.computeIfAbsent(found, unused -> new ArrayList<>()).add(stream);
      }
    }
    cases.forEach(
        (found, streams) -> {
          node.changeCosts.onAsked(streams.size());
          node.parts
              .managers()
              .passOn(new ReportMessage.Depose(found.primary, found.second, streams));
        });
  }

  private boolean couldSucceed(Replica replica) {
    int primary = replica.config().primary().node();
    return primary != NodeIds.NONE
        && primary != node.self.node()
        && replica.isComplete()
        && node.links.to(primary).isLate();
  }

  /** A holder with the state with which the stream could go on; or nobody. */
  private int seconder(Replica replica) {
    Config config = replica.config();
    int primary = config.primary().node();
    Link late = node.links.to(primary);
    for (int holder : config.holderIds()) {
      if (holder != primary
          && NodeIds.machine(holder) != NodeIds.machine(node.self.node())
          && (config.isComplete(holder) || config.former(holder) != null)) {
        Link link = node.links.to(holder);
        if (link.isWell()
            && node.links.latePeers.isAsFar(link, late)
            && !link.isLate()
            && !link.isLossy()
            && !link.findsLate(node.self.node())
            && hasCause(late, link, config.isComplete(holder))) {
          return holder;
        }
      }
    }
    return NodeIds.NONE;
  }

  /**
   * The second holder may lead nothing by which to judge a slow disk, so any peer can confirm it.
   */
  private boolean hasCause(Link late, Link second, boolean isMember) {
    return node.links.latePeers.isLasting(late)
        ? node.links.latePeers.isConfirmed(late)
        : isMember && second.findsLate(late.peer()) && isWorthItForAPause(late, second);
  }

  /**
   * A pause may end at any moment, so it is not worth swamping a successor. If one has no room, the
   * other would have to take all.
   */
  private boolean isWorthItForAPause(Link late, Link second) {
    Load paused = late.load();
    return node.changeCosts.areAffordable()
        && paused != null
        && doesAsWell(node.links.announced(), paused)
        && doesAsWell(second.load(), paused);
  }

  /** One that leads much less is cold or slow, though it may have no queue. */
  private static boolean doesAsWell(@Nullable Load successor, Load paused) {
    return successor != null
        && successor.primaries() >= LEAST_LED_SHARE * paused.primaries()
        && successor.queueMicros() <= 2 * paused.queueMicros() + QUEUE_MARGIN_MICROS;
  }
}
