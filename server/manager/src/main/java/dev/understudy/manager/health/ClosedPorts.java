package dev.understudy.manager.health;

import dev.understudy.manager.work.Backoff;
import java.util.stream.Stream;

/**
 * Nodes that take no new connections. They can be backups, but no client reaches them. Only a
 * client's need shows that, so each is tried as a primary again, ever more rarely.
 */
public final class ClosedPorts {

  private final Fleet fleet;
  private final Backoff penalties;

  ClosedPorts(Fleet fleet) {
    this.fleet = fleet;
    penalties = Backoff.untilMended(fleet.agenda);
  }

  void onReported(NodeView view) {
    if (!includes(view.node())) {
      fleet.agenda.reached("manager: a node takes no new connections");
      penalties.strike(view.node());
      fleet.agenda.reviewAll(view.entry);
    }
  }

  public boolean includes(int node) {
    return penalties.isActive(node);
  }

  public Stream<String> warnings() {
    return fleet.views().stream()
        .filter(view -> includes(view.node()))
        .map(
            view ->
                view.name()
                    + " has lately taken no new connections: check its firewall and its certificate");
  }
}
