/** What a node measures of itself, and what its peers have last heard of that. */
final class Gauge {
  /** A turn of an idle loop. Turns grow with the load, as each takes what came during the last. */
  private static final double TURN_MS = 2;

  /** The share of a core that its work would take, and the share that it gets. */
  double demand;

  double capacity = 1;

  /** How long calls wait in its queue and for its disk. */
  double delayMs;

  int led;

  Gauge copy() {
    Gauge copy = new Gauge();
    copy.demand = demand;
    copy.capacity = capacity;
    copy.delayMs = delayMs;
    copy.led = led;
    return copy;
  }

  double load(double moreDemand) {
    return (demand + moreDemand) / Math.max(0.01, capacity);
  }

  /** What a call would wait there, if the node had that much more to do. */
  double waitMs(double moreDemand, double fullest) {
    double load = load(moreDemand);
    return delayMs + TURN_MS * Math.max(1, load) / (1 - Math.min(fullest, load));
  }
}
