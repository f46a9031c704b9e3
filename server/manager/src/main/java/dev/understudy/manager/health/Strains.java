package dev.understudy.manager.health;

import dev.understudy.protocol.report.Strain;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the nodes that have long had more work than they can do, while their peers had less. The
 * greater the difference, the sooner it counts. The measurements are in
 * journal/busy-is-not-broken.md.
 */
public final class Strains {
  /** A node with less to do than this keeps up. */
  private static final int FLAT_OUT_PERCENT = 90;

  /** Relief aims for this. Even counts do not undo it, since they fill a node no further. */
  public static final int EASY_PERCENT = 70;

  /** Equal machines with equal work differ by this factor for good. */
  private static final double USUAL_RATIO = 1.1;

  /** Peers that are idler than this would make one long call look like a lasting overload. */
  private static final int LEAST_PEERS_PERCENT = 25;

  /**
   * The excess at which a node is overloaded. A healthy one reaches half of it while its code is
   * being compiled or its store compacted.
   */
  private static final double LASTING_SECONDS = 25;

  /** How much more it takes to show that one relief was not enough. */
  private static final double FURTHER_SECONDS = 3;

  private static final double SMOOTHING_SECONDS = 5;

  private final Fleet fleet;
  private final Set<NodeView> overloaded = new LinkedHashSet<>();

  Strains(Fleet fleet) {
    this.fleet = fleet;
  }

  void onReport(NodeView view, boolean first) {
    long now = fleet.agenda.now();
    double seconds = (double) Math.min(now - view.strainedNanos, fleet.reportIntervalNanos()) / 1e9;
    view.strainedNanos = now;
    Strain strain = view.strain();
    double weight = first ? 1 : Math.min(1, seconds / SMOOTHING_SECONDS);
    view.usualPercent += weight * (strain.busyPercent() - view.usualPercent);

    int demand = strain.demandPercent();
    double ratio = demand < FLAT_OUT_PERCENT ? 0 : (double) demand / peersPercent(view);
    view.excessSeconds = first ? 0 : view.excessSeconds + seconds * (ratio - USUAL_RATIO);
    view.excessSeconds = Math.max(0, Math.min(2 * LASTING_SECONDS, view.excessSeconds));
    if (view.excessSeconds >= LASTING_SECONDS && ratio > USUAL_RATIO) {
      overloaded.add(view);
      fleet.agenda.wake();
    } else {
      overloaded.remove(view);
    }
  }

  /** The median demand on its live peers. With none, nobody does better. */
  private int peersPercent(NodeView view) {
    int[] demands =
        fleet.peersOf(view).stream()
            .map(fleet::view)
            .filter(peer -> peer.record().isAccepting() && peer.report != null)
            .mapToInt(peer -> Math.max(LEAST_PEERS_PERCENT, peer.strain().demandPercent()))
            .sorted()
            .toArray();
    return demands.length == 0 ? Integer.MAX_VALUE : demands[demands.length / 2];
  }

  /** The nodes that a report since the last call has shown to be overloaded. */
  public List<NodeView> takeOverloaded() {
    List<NodeView> taken = List.copyOf(overloaded);
    overloaded.clear();
    return taken;
  }

  public void onRelieved(NodeView view) {
    view.excessSeconds = LASTING_SECONDS - FURTHER_SECONDS;
  }

  /**
   * Whether it leads nothing, and has for as long again held up writes most of the time. Its peers
   * do the same work and their primaries' too, so load is not the cause.
   */
  boolean failsAsBackup(NodeView view) {
    return view.excessSeconds >= 2 * LASTING_SECONDS
        && view.entry().primaries() == 0
        && view.strain().fullPercent() > 50;
  }

  /** From how busy on a node gets no role for the mere sake of even counts. */
  public double fullPercent() {
    double mean =
        fleet.views().stream()
            .filter(view -> view.record().isAccepting())
            .mapToDouble(NodeView::usualPercent)
            .average()
            .orElse(0);
    return Math.max(EASY_PERCENT, mean);
  }
}
