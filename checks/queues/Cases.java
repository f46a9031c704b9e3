import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What is done to a fleet. The names and the noise are those of checks/bench/waits. */
final class Cases {
  private static final int FAULT_MS = 4000;

  record Case(double share, Consumer<Fleet> prepare) {}

  static final Map<String, Case> ALL = new LinkedHashMap<>();

  static {
    add("quiet", 0.57, fleet -> {});
    add("busy", 0.92, fleet -> {});
    add("overloaded", 1.1, fleet -> {});
    add("noise", 0.57, Cases::noise);
    add("zone+noise", 0.57, fleet -> kill(noise(fleet), zone(fleet), 20, 10_000));
    add("syncs-node", 0.57, fleet -> slowSyncs(fleet, some(fleet)));
    add("syncs-zone", 0.57, fleet -> slowSyncs(fleet, zone(fleet)));
    add("pauses-node", 0.57, fleet -> pauses(fleet, some(fleet)));
    add("pauses-zone", 0.57, fleet -> pauses(fleet, zone(fleet)));
    add("slow-for-a-while", 0.57, Cases::slowForAWhile);
    add("roll", 0.55, Cases::roll);
    add("kill", 0.7, fleet -> kill(fleet, some(fleet), 20, 4000));
    add("power-loss", 0.7, fleet -> kill(fleet, some(fleet), 260, 4000));
    add("even", 0.5, fleet -> {});
    add("hot", 0.5, fleet -> skew(fleet, false));
    add("costly", 0.5, fleet -> skew(fleet, true));
  }

  private Cases() {}

  private static void add(String name, double share, Consumer<Fleet> prepare) {
    ALL.put(name, new Case(share, prepare));
  }

  private static List<Node> zone(Fleet fleet) {
    return fleet.nodes.stream().filter(node -> node.id % 3 == 1).toList();
  }

  /** One node, or one in 48 of a large fleet, as a rack of one zone would be. */
  private static List<Node> some(Fleet fleet) {
    return fleet.nodes.stream().filter(node -> node.id % 48 == 1).toList();
  }

  private static double logUniform(Fleet fleet, double low, double high) {
    return Math.exp(fleet.random.nextDouble(Math.log(low), Math.log(high)));
  }

  private static void bursts(Fleet fleet, List<Node> nodes, int from, int gap, int low, int high) {
    for (double at = from + gap * fleet.random.nextExponential(); at < fleet.endMs; ) {
      double end = at + logUniform(fleet, low, high);
      for (Node node : nodes) {
        node.stops.set((int) at, (int) end);
      }
      at = end + gap * fleet.random.nextExponential();
    }
  }

  private static Fleet noise(Fleet fleet) {
    fleet.nodes.forEach(node -> bursts(fleet, List.of(node), 0, 3000, 5, 300));
    for (int each = 0; each < Math.max(1, fleet.nodes.size() / 16); each++) {
      for (double at = 0; (at += fleet.random.nextDouble(2000)) < fleet.endMs; ) {
        Node node = fleet.nodes.get(fleet.random.nextInt(fleet.nodes.size()));
        double lost = fleet.random.nextDouble(0.2, 0.6);
        for (double end = at + logUniform(fleet, 2000, 20_000); at < end; ) {
          double length = logUniform(fleet, 5, 50);
          node.stops.set((int) at, (int) (at + length));
          at += length / lost;
        }
      }
    }
    return fleet;
  }

  private static void kill(Fleet fleet, List<Node> nodes, int noticedMs, int awayMs) {
    fleet.at(FAULT_MS, () -> nodes.forEach(node -> node.die(FAULT_MS + noticedMs)));
    fleet.at(FAULT_MS + awayMs, () -> nodes.forEach(node -> node.start(fleet.now)));
  }

  private static void slowSyncs(Fleet fleet, List<Node> nodes) {
    fleet.measuredFrom = FAULT_MS + 2000;
    fleet.at(FAULT_MS, () -> nodes.forEach(node -> node.syncMs = 45));
  }

  private static void pauses(Fleet fleet, List<Node> nodes) {
    fleet.measuredFrom = FAULT_MS + 2000;
    bursts(fleet, nodes, FAULT_MS, 500, 50, 200);
  }

  private static void slowForAWhile(Fleet fleet) {
    fleet.at(FAULT_MS, () -> some(fleet).forEach(node -> node.speed = 0.4));
    fleet.at(fleet.endMs / 2, () -> some(fleet).forEach(node -> node.speed = 1));
  }

  /** A turn every 12 s, each of which takes a ninth of the fleet, from one zone. */
  private static void roll(Fleet fleet) {
    for (Node node : fleet.nodes) {
      int at = 500 + node.id % 9 * 12_000;
      fleet.at(at, () -> node.leaving = true);
      fleet.at(at + 500, () -> node.die(fleet.now));
      fleet.at(at + 2000, () -> node.start(fleet.now));
    }
  }

  /** Every fourth node leads two slices that each take 40% of it, by many calls or costly ones. */
  private static void skew(Fleet fleet, boolean costly) {
    fleet.measuredFrom = FAULT_MS;
    int heavy = fleet.nodes.size() / 2;
    double usual = 1 - heavy * (costly ? 0.4 : 0.8) / (fleet.share * fleet.nodes.size());
    double times = 0.4 / (fleet.share * Node.RUN / fleet.evenShare());
    fleet.slices.forEach(slice -> slice.rate = usual);
    for (int each = 0; each < heavy; each++) {
      Node node = fleet.nodes.get(each / 2 * 4);
      List<Slice> led = node.slices.stream().filter(it -> it.primary == node).toList();
      Slice slice = led.get(each % 2 * led.size() / 2);
      slice.rate = costly ? 1 : times;
      slice.weight = costly ? times : 1;
    }
  }
}
