package dev.understudy.manager.serve;

import dev.understudy.manager.decide.Orders;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Asks the live nodes what they hold of some partitions. */
final class Inspector {
  static final long INSPECTION_NANOS = 500_000_000L;

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final Orders orders;
  private final Pusher pusher;
  private final List<Map<Integer, Inspection>> inspecting = new ArrayList<>();

  /** For each partition, the nodes that may hold a forgotten history of it, named or not. */
  private final Map<Integer, Set<Integer>> keepers = new TreeMap<>();

  Inspector(ClusterState state, Agenda agenda, Fleet fleet, Orders orders, Pusher pusher) {
    this.pusher = pusher;
    this.orders = orders;
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
  }

  void alsoAsk(int partition, Collection<Integer> nodes) {
    keepers.computeIfAbsent(partition, unused -> new TreeSet<>()).addAll(nodes);
  }

  void inspect(Collection<Integer> partitions, Consumer<List<Inspection>> then) {
    Map<Integer, Inspection> inspections = new TreeMap<>();
    inspecting.add(inspections);
    for (int partition : partitions) {
      Config config = state.config(partition);
      Set<Integer> asked = new TreeSet<>(config.nodes());
      asked.addAll(orders.unnamedKeepers(partition));
      inspections.put(partition, new Inspection(config, List.copyOf(asked)));
      asked.addAll(keepers.getOrDefault(partition, Set.of()));
      for (int node : asked) {
        NodeView view = fleet.find(node);
        NodeLink link = view == null ? null : fleet.link(view);
        if (view != null && link != null) {
          pusher.hurry(view);
          link.send(new ReportMessage.Inspect(partition));
        }
      }
    }
    agenda.after(
        INSPECTION_NANOS,
        () -> {
          inspecting.remove(inspections);
          then.accept(List.copyOf(inspections.values()));
        });
  }

  void onHolding(NodeView node, ReportMessage.Holding holding) {
    for (Map<Integer, Inspection> inspections : inspecting) {
      Inspection inspection = inspections.get(holding.partition());
      if (inspection != null && node.health().isAlive()) {
        inspection.add(node.life(), holding);
      }
    }
  }
}
