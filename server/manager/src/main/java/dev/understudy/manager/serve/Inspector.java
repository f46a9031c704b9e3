package dev.understudy.manager.serve;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the nodes what they hold of some partitions, for as long as any of them is answering. */
final class Inspector {
  static final long CHECK_NANOS = 500_000_000L;

  /** Outlasts a collector's pause and a redial. */
  private static final long PATIENCE_NANOS = 3_000_000_000L;

  /** More at a time would keep a node's loop from its calls and heartbeats. */
  private static final int MOST_OPEN_QUESTIONS = 500;

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final ConfigPusher pusher;
  private final long ledSinceNanos;

  /** For each inspection that is under way, by node. */
  private final List<Map<Integer, Interview>> inspecting = new ArrayList<>();

  /** By node, the partitions that it is asked about even if it holds nothing of them. */
  private final Map<Integer, Set<Integer>> witnessed = new TreeMap<>();

  Inspector(ClusterState state, Agenda agenda, Fleet fleet, ConfigPusher pusher) {
    this.pusher = pusher;
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
    ledSinceNanos = agenda.now();
  }

  void alsoAsk(int partition, Collection<Integer> nodes) {
    nodes.forEach(
        node -> witnessed.computeIfAbsent(node, unused -> new TreeSet<>()).add(partition));
  }

  /** Nothing may be decided on an inspection that has {@link Inspection#overdue} nodes. */
  void inspect(Collection<Integer> partitions, Consumer<List<Inspection>> then) {
    Map<Integer, Config> asked = new TreeMap<>();
    partitions.stream()
        .filter(state::hasConfig)
        .forEach(each -> asked.put(each, state.config(each)));
    Map<Integer, Inspection> found = new TreeMap<>();
    Map<Integer, Interview> interviews = new TreeMap<>();
    fleet
        .viewsWithLogKeepers()
        .forEach(view -> interviews.put(view.node(), new Interview(view.node(), found)));
    agenda
        .walk()
        .through(
            List.copyOf(asked.keySet()),
            partition -> {
              Inspection inspection = new Inspection(Objects.requireNonNull(asked.get(partition)));
              found.put(partition, inspection);
              inspection.config.nodes().stream()
                  .map(interviews::get)
                  .filter(Objects::nonNull)
                  .forEach(interview -> interview.subjects.add(inspection));
            },
            () -> {
              inspecting.add(interviews);
              await(interviews, () -> then.accept(List.copyOf(found.values())));
            });
  }

  private void await(Map<Integer, Interview> interviews, Runnable then) {
    for (Interview interview : interviews.values()) {
      if (!agenda.rarely("manager: a node is inspected late")) {
        interview.ask();
      }
    }
    agenda.after(
        CHECK_NANOS,
        () -> {
          List<Interview> owed = interviews.values().stream().filter(Interview::isOwed).toList();
          if (owed.stream().allMatch(Interview::hasStalled)) {
            inspecting.remove(interviews);
            owed.forEach(Interview::giveUp);
            interviews.values().forEach(Interview::passOverAStoppedDisk);
            then.run();
          } else {
            await(interviews, then);
          }
        });
  }

  void onStock(NodeView node, ReportMessage.Stock stock) {
    for (Map<Integer, Interview> interviews : inspecting) {
      Interview interview = interviews.get(node.node());
      if (interview != null) {
        interview.alsoAskAbout(stock.partitions());
        interview.ask();
      }
    }
  }

  void onHolding(NodeView node, ReportMessage.Holding holding) {
    for (Map<Integer, Interview> interviews : inspecting) {
      Interview interview = interviews.get(node.node());
      if (interview != null) {
        interview.onAnswer(node, holding);
      }
    }
  }

  /**
   * A verdict alone does not tell. Peers call a busy node down, and nobody misses a dead one that
   * has no peers.
   */
  private boolean isUp(NodeView view) {
    if (!view.health().isAlive()) {
      return fleet.link(view) != null && fleet.isHeard(view);
    }
    long lately = agenda.now() - fleet.reportIntervalNanos() - PATIENCE_NANOS;
    return ledSinceNanos > lately || fleet.wasHeardSince(view, lately);
  }

  /** No partition could go on there. */
  private static boolean hasStoppedDisk(NodeView view) {
    ReportMessage.Report report = view.report();
    return report != null && report.diskStopped();
  }

  /**
   * The questions for one node, which answers them in order. Only it knows what it still keeps of
   * partitions that have let it go, or that the managers have forgotten.
   */
  private final class Interview {
    private final int node;
    private final Map<Integer, Inspection> all;
    private final List<Inspection> subjects = new ArrayList<>();
    private @Nullable NodeLink askedOn;
    private int asked;
    private int answered;
    private long progressNanos = agenda.now();

    private boolean knowsStock;

    Interview(int node, Map<Integer, Inspection> all) {
      this.node = node;
      this.all = all;
    }

    void alsoAskAbout(Collection<Integer> partitions) {
      if (!knowsStock) {
        knowsStock = true;
        progressNanos = agenda.now();
        Stream.concat(partitions.stream(), witnessed.getOrDefault(node, Set.of()).stream())
            .distinct()
            .map(all::get)
            .filter(each -> each != null && !each.config.names(node))
            .forEach(subjects::add);
      }
    }

    void ask() {
      NodeView view = fleet.find(node);
      NodeLink link = view == null ? null : fleet.link(view);
      if (view == null || link == null) {
        return;
      }
      if (link != askedOn) {
        if (askedOn != null && !askedOn.life().equals(link.life())) {
          subjects.forEach(each -> each.forget(node));
          answered = 0;
        }
        askedOn = link;
        asked = answered;
        pusher.hurry(view);
        if (state.level() < Levels.SECOND) {
          alsoAskAbout(all.keySet());
        } else if (!knowsStock) {
          link.send(new ReportMessage.AskStock());
        }
      }
      while (asked < Math.min(subjects.size(), answered + MOST_OPEN_QUESTIONS)) {
        link.send(new ReportMessage.Inspect(subjects.get(asked++).config.partition()));
      }
    }

    void onAnswer(NodeView view, ReportMessage.Holding holding) {
      if (answered == asked || subjects.get(answered).config.partition() != holding.partition()) {
        return;
      }
      subjects.get(answered).add(view.life(), holding);
      progressNanos = agenda.now();
      if (++answered == asked) {
        ask();
      }
    }

    boolean isOwed() {
      NodeView view = fleet.find(node);
      return (!knowsStock || answered < subjects.size()) && view != null && isUp(view);
    }

    boolean hasStalled() {
      return agenda.now() - progressNanos > fleet.reportIntervalNanos() + PATIENCE_NANOS;
    }

    void passOverAStoppedDisk() {
      NodeView view = fleet.find(node);
      if (view != null && hasStoppedDisk(view)) {
        subjects.forEach(each -> each.passOver(node));
      }
    }

    void giveUp() {
      alsoAskAbout(all.keySet());
      subjects.subList(answered, subjects.size()).forEach(each -> each.overdue.add(node));
    }
  }
}
