package dev.understudy.manager.health;

import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Pairs of zones that cannot reach each other. Once most machines of both have shown it, it holds
 * for all of them, until a greeting gets across. Trying each partition again and again, as for a
 * cut between two nodes, would keep the whole cluster changing.
 */
final class ZoneCuts {
  /** Partitions are also reviewed as soon as a cut ends. */
  private static final long RECHECK_NANOS = 10_000_000_000L;

  private static final int GREETED_MACHINES = 3;

  private final Fleet fleet;
  private final Agenda agenda;
  private final Set<Pair> cut = new LinkedHashSet<>();

  /** When each machine was last an end of a cut between the two zones. */
  private final Map<Pair, Map<Integer, Long>> ends = new LinkedHashMap<>();

  private int surveys;

  private record Pair(int low, int high) {
    static Pair of(NodeView one, NodeView other) {
      return new Pair(Math.min(zoneOf(one), zoneOf(other)), Math.max(zoneOf(one), zoneOf(other)));
    }

    @Override
    public String toString() {
      return "zones " + low + " and " + high;
    }
  }

  ZoneCuts(Fleet fleet) {
    this.fleet = fleet;
    this.agenda = fleet.agenda;
  }

  /** Notes a cut between two live nodes. */
  void note(NodeView one, NodeView other) {
    Pair pair = Pair.of(one, other);
    if (pair.low == pair.high || cut.contains(pair)) {
      return;
    }
    Map<Integer, Long> machines = ends.computeIfAbsent(pair, unused -> new HashMap<>());
    machines.values().removeIf(nanos -> agenda.now() - nanos > RackCuts.MEMORY_NANOS);
    int before = machines.size();
    Stream.of(one, other).forEach(end -> machines.put(NodeIds.machine(end.node()), agenda.now()));
    if (machines.size() > before
        && areMostOf(pair.low, machines.keySet())
        && areMostOf(pair.high, machines.keySet())) {
      agenda.reached("manager: a cut between two zones");
      agenda.note(Event.Kind.CUT, other.node(), one.node(), pair + " cannot reach each other");
      ends.remove(pair);
      cut.add(pair);
      nodesOf(pair.low).forEach(view -> agenda.reviewAll(view.entry));
      survey(pair);
    }
  }

  boolean separate(int one, int other) {
    NodeView first = cut.isEmpty() ? null : fleet.find(one);
    NodeView second = first == null ? null : fleet.find(other);
    return first != null && second != null && cut.contains(Pair.of(first, second));
  }

  /** When to look again whether the two nodes are still separated, or 0 if they are not. */
  long untilNanos(int one, int other) {
    // All reviews of a partition name the same time, or each would start a chain of its own.
    return separate(one, other) ? (agenda.now() / RECHECK_NANOS + 2) * RECHECK_NANOS : 0;
  }

  void onSurveyed(NodeView asked, ReportMessage.Surveyed answer) {
    for (int node : answer.reached()) {
      NodeView reached = fleet.find(node);
      if (reached != null && cut.remove(Pair.of(asked, reached))) {
        agenda.reached("manager: a cut between two zones ends");
        fleet.zoneOutages().onEnded(zoneOf(asked));
        fleet.zoneOutages().onEnded(zoneOf(reached));
        nodesOf(zoneOf(asked)).forEach(view -> agenda.reviewGradually(view.entry));
        fleet.reviewStarved();
      }
    }
  }

  Stream<String> warnings() {
    return cut.stream().map(pair -> pair + " cannot reach each other");
  }

  /** Nodes take turns, so that a fault of one does not keep the cut from ending. */
  private void survey(Pair pair) {
    if (!cut.contains(pair)) {
      return;
    }
    List<NodeView> askers = nodesOf(pair.low).filter(fleet::isInTouch).toList();
    List<NodeView> far = nodesOf(pair.high).filter(fleet::isInTouch).toList();
    List<NodeView> targets = new ArrayList<>();
    for (int i = 0; i < Math.min(GREETED_MACHINES, far.size()); i++) {
      targets.add(far.get((surveys + i) % far.size()));
    }
    if (!askers.isEmpty()) {
      fleet.survey(askers.get(surveys % askers.size()), targets);
    }
    surveys++;
    agenda.after(ReportMessage.Survey.ANSWER_NANOS, () -> survey(pair));
  }

  private boolean areMostOf(int zone, Set<Integer> machines) {
    List<Integer> all = nodesOf(zone).map(view -> NodeIds.machine(view.node())).distinct().toList();
    long named = all.stream().filter(machines::contains).count();
    return named > 1 && 2 * named > all.size();
  }

  private Stream<NodeView> nodesOf(int zone) {
    return fleet.views().stream().filter(view -> zoneOf(view) == zone);
  }

  private static int zoneOf(NodeView view) {
    return view.record.rack().zone();
  }
}
