package dev.understudy.manager.health;

import dev.understudy.manager.state.Health;
import dev.understudy.protocol.report.ReportMessage.StillLate;
import java.util.HashMap;
import java.util.Map;

/**
 * Replaces a node that most of its peers have done without for as long as a dead one is awaited.
 * Its streams would otherwise acknowledge writes on two disks for good.
 */
public final class LateMachines {
  /** A node that has just started is slow for this long, however short the copy delay is. */
  private static final long LEAST_NANOS = 45_000_000_000L;

  private final Fleet fleet;
  private final long patienceNanos;

  /** For each node, when each of its peers last said so. */
  private final Map<Integer, Map<Integer, Long>> saidNanos = new HashMap<>();

  public LateMachines(Fleet fleet, long copyDelayNanos) {
    this.fleet = fleet;
    patienceNanos = Math.max(LEAST_NANOS, copyDelayNanos);
  }

  public void onWord(NodeView peer, StillLate word) {
    NodeView view = fleet.find(word.peer());
    if (view == null || view.health() != Health.UP || word.millis() < patienceNanos / 1_000_000) {
      return;
    }
    long now = fleet.agenda.now();
    Map<Integer, Long> said = saidNanos.computeIfAbsent(view.node(), unused -> new HashMap<>());
    said.put(peer.node(), now);
    said.values().removeIf(nanos -> now - nanos > 2 * StillLate.EVERY_NANOS);
    if (2 * said.size() > fleet.peersOf(view).size()) {
      fleet
          .overloadedMachines()
          .replace(
              view, "has been left out for %d s, and is replaced".formatted(word.millis() / 1000));
    }
  }
}
