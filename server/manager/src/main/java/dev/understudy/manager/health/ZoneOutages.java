package dev.understudy.manager.health;

import dev.understudy.manager.state.NodeRecord;
import dev.understudy.protocol.NodeIds;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Knows which zones are out: one of several zones, most of whose machines are down. A zone's outage
 * ends sooner than copying all that it holds would, so its replicas are waited for far longer.
 */
public final class ZoneOutages {
  /** An hour, with the default delay. */
  private static final int DELAYS_FOR_A_ZONE = 60;

  private final Fleet fleet;
  private final Set<Integer> out = new TreeSet<>();
  private final Map<Integer, Long> endedNanos = new TreeMap<>();
  private boolean stale = true;

  ZoneOutages(Fleet fleet) {
    this.fleet = fleet;
  }

  /**
   * When a replica that is missing on that node since that time should be copied to another.
   *
   * @param cutOff whether the node's zone is cut from the primary's, and so is out for this
   *     partition
   */
  public long copyDueNanos(NodeView view, boolean cutOff, long missingSinceNanos, long delayNanos) {
    int zone = view.record.rack().zone();
    // A zone's machines come back one by one, so the last of them get the usual time from the end.
    return cutOff || outZones().contains(zone)
        ? missingSinceNanos
            + Math.min(delayNanos, Long.MAX_VALUE / 2 / DELAYS_FOR_A_ZONE) * DELAYS_FOR_A_ZONE
        : Math.max(missingSinceNanos, endedNanos.getOrDefault(zone, 0L)) + delayNanos;
  }

  /** Names them for an operator. */
  public Stream<String> warnings() {
    return outZones().stream()
        .map(
            zone ->
                "zone %d is out. Its replicas are copied to other zones after %d times copy_delay, or once its nodes are drained"
                    .formatted(zone, DELAYS_FOR_A_ZONE));
  }

  /** An outage begins unnoticed until someone asks, since a failover has more urgent work. */
  void onChanged() {
    stale = true;
    if (!out.isEmpty()) {
      fleet.agenda.after(0, this::outZones);
    }
  }

  private Set<Integer> outZones() {
    if (stale) {
      stale = false;
      Set<Integer> now = survey();
      out.stream().filter(zone -> !now.contains(zone)).forEach(this::onEnded);
      out.clear();
      out.addAll(now);
    }
    return out;
  }

  private Set<Integer> survey() {
    Map<Integer, Integer> machines = new TreeMap<>();
    Map<Integer, Integer> down = new TreeMap<>();
    for (NodeView view : fleet.views()) {
      NodeRecord record = view.record;
      if (NodeIds.loop(record.node()) == 0) {
        machines.merge(record.rack().zone(), 1, Integer::sum);
        down.merge(record.rack().zone(), record.health().isAlive() ? 0 : 1, Integer::sum);
      }
    }
    Set<Integer> found = new TreeSet<>();
    down.forEach(
        (zone, count) -> {
          if (machines.size() > 1 && count > 1 && 2 * count > machines.getOrDefault(zone, 0)) {
            found.add(zone);
          }
        });
    return found;
  }

  void onEnded(int zone) {
    endedNanos.put(zone, fleet.agenda.now());
    for (NodeView view : fleet.views()) {
      if (view.record.rack().zone() == zone && !view.health().isAlive()) {
        fleet.agenda.reviewGradually(view.entry);
      }
    }
  }
}
