package dev.understudy.manager.serve;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.report.ReportMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Tells leaving nodes when they may stop without anyone waiting for them. */
public final class Departures {
  private static final long CHECK_NANOS = 20_000_000L;

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final Set<NodeView> leaving = new LinkedHashSet<>();

  public Departures(ClusterState state, Agenda agenda, Fleet fleet) {
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
  }

  /** A node has said, perhaps again, that it wants to stop. */
  public void onLeaving(NodeView view) {
    if (leaving.isEmpty()) {
      agenda.after(CHECK_NANOS, this::check);
    }
    leaving.add(view);
  }

  private void check() {
    for (NodeView view : List.copyOf(leaving)) {
      NodeLink link = fleet.link(view);
      ReportMessage.Report report = view.report();
      if (link == null || report == null || !report.leaving()) {
        leaving.remove(view);
      } else if (view.entry().record().health() != Health.UP && !isAwaited(view)) {
        link.send(
            new ReportMessage.MayStop(
                fleet.peersOf(view).stream().filter(this::hasFailed).toList()));
        leaving.remove(view);
      }
    }
    if (!leaving.isEmpty()) {
      agenda.after(CHECK_NANOS, this::check);
    }
  }

  private boolean hasFailed(int node) {
    NodeView view = fleet.view(node);
    ReportMessage.Report last = view.report();
    return !view.health().isAlive() && (last == null || !last.leaving());
  }

  private boolean isAwaited(NodeView view) {
    for (int partition : view.entry().partitions()) {
      Config config = state.config(partition);
      NodeView primary = fleet.find(config.primary().node());
      if (primary == view || config.route().backups().contains(view.node())) {
        // With nobody staying to take the role, as when a whole cluster stops, waiting is useless.
        if (config.solo() != Config.Solo.OFFERED
            && config.members().stream()
                .anyMatch(m -> !m.isLogKeeper() && fleet.view(m.node()).health() == Health.UP)) {
          return true;
        }
      } else if (primary != null
          && primary.ackedVersion() < config.version()
          && !fleet.isMute(primary)) {
        return true;
      }
    }
    return false;
  }
}
