package dev.understudy.client;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Finds the lanes that have waited too long, at a cost that follows the calls that have changed.
 */
final class OverdueLanes {
  private static final long STALLED_AFTER_NANOS = 40_000_000;

  /** Asking is cheap and moves no call, so it can start long before a failure is certain. */
  private static final long SEEK_AFTER_NANOS = 200_000_000;

  /** The table of lanes is scanned when a link is lost, so it shrinks to this after a burst. */
  private static final int KEPT_LANE_SLOTS = 4096;

  final DueLanes agenda = new DueLanes();

  private final Int2ObjectHashMap<Lane> lanes;
  private final NodeConnections links;
  private final Shedder shedder;

  /** The links at which lanes rest for as long as the backlog there is being worked off. */
  private final Set<NodeConnection> backlogs = new LinkedHashSet<>();

  private boolean wasShedding;

  OverdueLanes(Int2ObjectHashMap<Lane> lanes, NodeConnections links, Shedder shedder) {
    this.lanes = lanes;
    this.links = links;
    this.shedder = shedder;
  }

  /** Drops the idle lanes, notes the stalled ones, and returns those that need attention. */
  List<Lane> sweep(long now) {
    List<Lane> troubled = new ArrayList<>();
    for (Lane lane : takeDueLanes(now)) {
      if (!lane.isWaiting(now)) {
        lanes.remove(lane.partition, lane);
        continue;
      }
      if (lane.stallIfQuietSince(now - beyondUsual(STALLED_AFTER_NANOS, lane))) {
        links.sendSoon(Objects.requireNonNull(lane.target));
      }
      if (needsSearch(lane, now)
          || (lane.hasUnsent() && lane.turn == null)
          || isOutOfTime(lane, now)) {
        troubled.add(lane);
        agenda.rest(lane, now, now);
      } else {
        rest(lane, now);
      }
      shedder.look(lane, now);
    }
    if (lanes.capacity() > Math.max(KEPT_LANE_SLOTS, 16 * lanes.size())) {
      lanes.compact();
    }
    return troubled;
  }

  private List<Lane> takeDueLanes(long now) {
    boolean backlogHalted = backlogs.removeIf(link -> !link.worksOffBacklog(now));
    for (NodeConnection link : backlogs) {
      Lane first = link.outbox.firstLane();
      if (first != null) {
        shedder.look(first, now);
      }
    }
    boolean beganShedding = !wasShedding && shedder.sheds(now);
    wasShedding = shedder.sheds(now);
    long quietNanos =
        Math.min(links.pace.beyondUsual(STALLED_AFTER_NANOS), QuietLanes.LONGEST_NANOS);
    agenda.wakeQuiet(now - quietNanos);
    return agenda.take(backlogHalted || beganShedding ? Long.MAX_VALUE : now);
  }

  /** Leaves an untroubled lane alone until time by itself could change that. */
  private void rest(Lane lane, long now) {
    NodeConnection link = lane.target;
    boolean inBacklog = link != null && link.worksOffBacklog(now);
    if (inBacklog) {
      backlogs.add(link);
    }
    long untilNanos = now;
    if (!lane.isEmpty() && (inBacklog || !lane.hasUnsent())) {
      long calmNanos =
          lane.calmUntilNanos(
              beyondUsual(STALLED_AFTER_NANOS, lane), beyondUsual(SEEK_AFTER_NANOS, lane), now);
      untilNanos = Math.min(calmNanos, shedder.patientUntilNanos(lane, now));
    }
    agenda.rest(lane, untilNanos, now);
  }

  /** A queue can form at a node sooner than a client with few calls learns what is usual. */
  private long beyondUsual(long nanos, Lane lane) {
    return links.pace.beyondUsual(nanos, lane.target == null ? 0 : lane.target.outbox.queueNanos());
  }

  boolean needsSearch(Lane lane, long now) {
    return lane.doubtsRoute || lane.isLate(now - beyondUsual(SEEK_AFTER_NANOS, lane), now);
  }

  boolean isOutOfTime(Lane lane, long now) {
    return !lane.isEmpty() && now - lane.oldest().madeNanos >= shedder.timeoutNanos();
  }
}
