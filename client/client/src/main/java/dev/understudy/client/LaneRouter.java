package dev.understudy.client;

import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.routes.Directory;
import dev.understudy.protocol.routes.Routes;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides where a lane's calls go, and whom to ask when that is in doubt. */
final class LaneRouter {
  /**
   * Counts from an overdue ping, about 300 ms into a silence. So a failover, which makes relaying
   * pointless, has usually come first.
   */
  private static final long RELAY_AFTER_NANOS = 650_000_000;

  /** The same if its machine is silent too, which its peers would have acted on much sooner. */
  private static final long RELAY_AROUND_CUT_AFTER_NANOS = 120_000_000;

  /** By then a failover has come, if any can. A node that was a member may still find a way. */
  private static final long RELAY_BY_ANY_AFTER_NANOS = 4_000_000_000L;

  /** Among more, a primary that lives finds a stand-in, which is then a backup to relay through. */
  private static final int FEW_NODES = 8;

  /** A replica holds a question for a second at most, so after this its answer has been lost. */
  private static final long LOCATE_EVERY_NANOS = 1_100_000_000;

  private static final long SHORTEST_LOCATE_GAP_NANOS = 50_000_000;

  /** No primary is replaced much sooner than this. */
  private static final long TRUST_PRIMARY_NANOS = 600_000_000;

  private static final long LOOKUP_EVERY_NANOS = 250_000_000;

  /** Replicas can be reachable and still know nothing new, if they are cut off from the rest. */
  private static final long LOOKUP_ANYWAY_NANOS = 2_000_000_000;

  private final Routes routes;
  private final NodeConnections links;
  private final Directory directory;

  LaneRouter(Routes routes, NodeConnections links, Directory directory) {
    this.routes = routes;
    this.links = links;
    this.directory = directory;
  }

  /**
   * Chooses the lane's target, and takes back the calls that wait elsewhere. Returns the target if
   * it takes calls now.
   */
  @Nullable NodeConnection aim(Lane lane, long now) {
    NodeConnection target = lane.target;
    boolean current = !lane.relayed && lane.aimedAtGeneration == routes.generation();
    return current && target != null && target.isWell() ? target : aimAfresh(lane, now);
  }

  private @Nullable NodeConnection aimAfresh(Lane lane, long now) {
    lane.aimedAtGeneration = routes.generation();
    int node = routes.primary(lane.partition);
    NodeConnection primary = links.claim(node);
    long unreachable = primary == null ? 0 : primary.unreachableNanos(now);
    NodeConnection chosen = primary;
    if (primary == null || !primary.connect(now) || unreachable > 0 || primary.isSuspected()) {
      lane.doubtsRoute = true;
    }
    // Once its peers complain a failover is under way, and every relayed call would add to its
    // work.
    boolean cutOff = primary != null && primary.isCutOff() && !primary.isSuspected();
    if (unreachable >= (cutOff ? RELAY_AROUND_CUT_AFTER_NANOS : RELAY_AFTER_NANOS)) {
      chosen = relay(lane, now);
      chosen =
          chosen == null && unreachable >= RELAY_BY_ANY_AFTER_NANOS ? anyRelay(lane, now) : chosen;
      // Looking at the backups may have evicted the primary's link.
      chosen = chosen == null ? links.to(node) : chosen;
    }
    boolean relayed = chosen != null && chosen.node != node;
    // A relay that has become the primary still holds what it passed to the old one.
    if (chosen != lane.target || node != lane.primary) {
      if (lane.target != null) {
        lane.recall(false);
      }
      // Another relay leads to the same primary, so the pause that it earned still stands.
      if (!relayed || !lane.relayed || node != lane.primary) {
        lane.resume();
      }
      lane.target = chosen;
      lane.primary = node;
    }
    lane.relayed = relayed;
    return chosen != null && chosen.takesCalls(now) ? chosen : null;
  }

  private @Nullable NodeConnection relay(Lane lane, long now) {
    List<Integer> backups = Objects.requireNonNull(routes.route(lane.partition)).backups();
    for (int i = 0; i < backups.size(); i++) {
      NodeConnection link =
          links.to(backups.get(Math.floorMod(lane.relayChoice + i, backups.size())));
      if (link != null && link.takesCalls(now) && link.unreachableNanos(now) == 0) {
        return link;
      }
    }
    return null;
  }

  private @Nullable NodeConnection anyRelay(Lane lane, long now) {
    List<NodeConnection> well =
        links.someThatAreWell(FEW_NODES + 1).stream()
            .sorted(Comparator.comparingInt(link -> link.node))
            .toList();
    if (well.size() > FEW_NODES) {
      return null;
    }
    // A former member was dropped on a complaint, which stands until this client hears from it.
    links.suspected().forEach(link -> link.probe(now));
    return well.isEmpty() ? null : well.get(Math.floorMod(lane.relayChoice, well.size()));
  }

  /** Asks the partition's replicas, or failing them a manager, as far as that is due. */
  void seek(Lane lane, long now) {
    Route route = routes.route(lane.partition);
    int helpers = route == null ? 0 : askReplicas(lane, route, now) - lane.cluelessReplicas;
    long waited = now - lane.waitingSinceNanos();
    long sinceLookup = lane.lastLookupNanos == 0 ? Long.MAX_VALUE : now - lane.lastLookupNanos;
    boolean due =
        helpers <= 0
            ? sinceLookup
                >= Math.min(
                    LOOKUP_ANYWAY_NANOS, links.pace.stretch(LOOKUP_EVERY_NANOS) + waited / 8)
            : Math.min(waited, sinceLookup) >= LOOKUP_ANYWAY_NANOS;
    if (due) {
      lane.lastLookupNanos = now;
      directory.wantRoute(lane.partition);
    }
  }

  /**
   * Asks a primary that is not in doubt for its backups. Returns false if that cannot be sent now.
   */
  boolean refresh(int partition, long now) {
    Route route = routes.route(partition);
    NodeConnection primary = route == null ? null : links.to(route.primary());
    if (route == null || primary == null || !primary.takesCalls(now)) {
      return false;
    }
    // A node would hold a question about its own version, until there is news.
    primary.send(new CallMessage.Locate(partition, 0));
    return true;
  }

  /** Takes a replica's answer that brought nothing newer. */
  void onNoNews(Lane lane, boolean clueless) {
    if (clueless) {
      lane.cluelessReplicas++;
    } else {
      // News is heard at once only while a question is open.
      lane.nextLocateNanos =
          Math.min(lane.nextLocateNanos, lane.lastLocateNanos + shortestLocateGap());
    }
  }

  private long shortestLocateGap() {
    return links.pace.stretch(SHORTEST_LOCATE_GAP_NANOS);
  }

  /** Returns how many of them seem able to answer. */
  private int askReplicas(Lane lane, Route route, long now) {
    NodeConnection primary = links.to(route.primary());
    if (primary != null) {
      primary.probe(now);
    }
    // A primary that answers pings will say itself if it is deposed. Asking its backups about every
    // slow call would multiply the traffic just when the cluster is overloaded.
    boolean merelySlow =
        primary != null
            && !lane.doubtsRoute
            && primary.unreachableNanos(now) == 0
            && primary.wasHeardSince(lane.waitingSinceNanos())
            && now - lane.waitingSinceNanos()
                < links.pace.beyondUsual(links.pace.stretch(TRUST_PRIMARY_NANOS));
    if (merelySlow) {
      return route.backups().size() + 1;
    }
    boolean due = now >= lane.nextLocateNanos;
    int reachable = 0;
    for (int backup : route.backups()) {
      NodeConnection link = links.to(backup);
      if (link != null && link.connect(now)) {
        if (due) {
          link.send(new CallMessage.Locate(lane.partition, route.version()));
          lane.nextLocateNanos = now + Math.max(LOCATE_EVERY_NANOS, shortestLocateGap());
          lane.lastLocateNanos = now;
          lane.cluelessReplicas = 0;
        }
        link.probe(now);
        reachable += link.unreachableNanos(now) == 0 ? 1 : 0;
      }
    }
    return reachable;
  }
}
