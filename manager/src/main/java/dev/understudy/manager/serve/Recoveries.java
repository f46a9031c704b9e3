package dev.understudy.manager.serve;

import dev.understudy.manager.decide.Planner;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.report.ReportMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Forced recovery: asks the live nodes what they hold, says what would be lost, and only then acts.
 */
final class Recoveries {
  private static final long INSPECTION_NANOS = 500_000_000L;

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final Planner planner;
  private final StatusView view;
  private final Set<Inspection> inspections = new LinkedHashSet<>();

  /** The latest dry run of each partition, which is all that an operator has agreed to. */
  private final Map<Integer, Offer> offers = new HashMap<>();

  /** An empty start ends at entry 0 of term 0. */
  private record Offer(long version, long lastTerm, long lastIndex) {}

  private static final class Inspection {
    final Config config;
    final Map<Member, ReportMessage.Holding> holdings = new LinkedHashMap<>();

    Inspection(Config config) {
      this.config = config;
    }
  }

  Recoveries(ClusterState state, Agenda agenda, Fleet fleet, Planner planner, StatusView view) {
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
    this.planner = planner;
    this.view = view;
  }

  void start(OperatorMessage.Recover request, Consumer<Reply> reply) {
    int partition = request.partition();
    Config config = state.config(partition);
    long accepted = request.acceptLossAt();
    if (accepted != 0 && config.forcedAt() > accepted) {
      int source = config.primary().node();
      reply.accept(new Recovery(partition, accepted, true, source, "It has been recovered."));
    } else if (view.isLed(config)) {
      reply.accept(new Refused("partition " + partition + " has a live primary"));
    } else if (accepted != 0 && accepted != config.version()) {
      reply.accept(changed(partition));
    } else {
      Inspection inspection = new Inspection(config);
      inspections.add(inspection);
      for (int node : config.nodes()) {
        NodeLink link = fleet.link(fleet.view(node));
        if (link != null) {
          link.send(new ReportMessage.Inspect(partition));
        }
      }
      agenda.after(INSPECTION_NANOS, () -> conclude(inspection, accepted != 0, reply));
    }
  }

  void onHolding(NodeView node, ReportMessage.Holding holding) {
    for (Inspection inspection : inspections) {
      if (inspection.config.partition() == holding.partition() && node.health().isAlive()) {
        inspection.holdings.put(node.life(), holding);
      }
    }
  }

  private void conclude(Inspection inspection, boolean act, Consumer<Reply> reply) {
    inspections.remove(inspection);
    Config config = inspection.config;
    Optional<Map.Entry<Member, ReportMessage.Holding>> best =
        inspection.holdings.entrySet().stream()
            .filter(each -> each.getValue().usable())
            .max(
                Map.Entry.comparingByValue(
                    Comparator.comparingLong(ReportMessage.Holding::lastTerm)
                        .thenComparingLong(ReportMessage.Holding::lastIndex)));
    Member host = best.map(Map.Entry::getKey).orElseGet(() -> emptyHost(inspection));
    if (host.equals(Member.NOBODY)) {
      reply.accept(new Refused("no live node can take partition " + config.partition()));
      return;
    }
    int source = best.isPresent() ? host.node() : NodeIds.NONE;
    String loss =
        best.map(each -> lossAfter(each.getKey(), each.getValue()))
                .orElse("No live node has a usable copy: it would start EMPTY, losing every write.")
            + absentees(inspection);
    Recovery outcome = new Recovery(config.partition(), config.version(), act, source, loss);
    Offer offer =
        best.map(Map.Entry::getValue)
            .map(held -> new Offer(config.version(), held.lastTerm(), held.lastIndex()))
            .orElse(new Offer(config.version(), 0, 0));
    if (!act) {
      offers.put(config.partition(), offer);
      reply.accept(outcome);
    } else if (!offer.equals(offers.get(config.partition()))) {
      // The version stays the same when a node that is no member stops, or is slow to answer.
      reply.accept(changed(config.partition()));
    } else {
      planner.force(
          config.partition(),
          config.version(),
          host,
          done -> reply.accept(done ? outcome : changed(config.partition())));
    }
  }

  /** One of the partition's own nodes if it can be, or else the emptiest. */
  private Member emptyHost(Inspection inspection) {
    return inspection.holdings.keySet().stream()
        .findFirst()
        .or(
            () ->
                fleet.views().stream()
                    .filter(node -> node.record().isAccepting() && fleet.isInTouch(node))
                    .min(Comparator.comparingInt(node -> node.entry().partitionCount()))
                    .map(NodeView::life))
        .orElse(Member.NOBODY);
  }

  private static String lossAfter(Member source, ReportMessage.Holding holding) {
    return "It would go on from the copy on "
        + NodeIds.processName(source.node())
        + ", whose log ends at entry "
        + holding.lastIndex()
        + ". Every write acknowledged after that entry would be lost.";
  }

  private static String absentees(Inspection inspection) {
    List<String> absent =
        inspection.config.nodes().stream()
            .filter(node -> inspection.holdings.keySet().stream().noneMatch(m -> m.node() == node))
            .map(NodeIds::processName)
            .toList();
    return absent.isEmpty()
        ? ""
        : " No answer came from "
            + String.join(", ", absent)
            + ", which may hold more; whatever is there would be discarded.";
  }

  private static Refused changed(int partition) {
    return new Refused("partition " + partition + " has changed since the dry run; repeat it");
  }
}
