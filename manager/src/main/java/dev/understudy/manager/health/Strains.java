package dev.understudy.manager.health;

import dev.understudy.manager.work.Agenda;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.report.Strain;
import dev.understudy.protocol.report.Strain.Level;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What the reports say of who has too much work, and of who could take more. */
public final class Strains {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final long BUSY_INTERVAL_NANOS = SECOND_NANOS / 4;
  private static final long RESTED_NANOS = SECOND_NANOS;

  private final Fleet fleet;
  private final Agenda agenda;
  private final Set<Integer> busy = new HashSet<>();
  private final Set<NodeView> saturated = new LinkedHashSet<>();
  private final Backoff relieved;

  Strains(Fleet fleet) {
    this.fleet = fleet;
    agenda = fleet.agenda;
    relieved = new Backoff(agenda, 5 * SECOND_NANOS, 60 * SECOND_NANOS);
  }

  void onReport(NodeView view, Strain strain) {
    if (strain.isAtLeast(Level.BUSY)) {
      busy.add(view.node());
      view.busyNanos = agenda.now();
    } else {
      busy.remove(view.node());
    }
    if (strain.isAtLeast(Level.BEHIND)) {
      view.behindNanos = agenda.now();
    }
    if (strain.isAtLeast(Level.SATURATED)) {
      saturated.add(view);
      agenda.wake();
    } else {
      saturated.remove(view);
    }
  }

  /** Busy nodes report sooner, which at most doubles the fleet's reports. */
  long intervalNanos(NodeView view, long usualNanos, int fleetSize) {
    return busy.contains(view.node())
        ? Math.max(BUSY_INTERVAL_NANOS, usualNanos * busy.size() / fleetSize)
        : usualNanos;
  }

  /** The nodes that have said once more, since the last call, that they cannot keep up. */
  public List<NodeView> takeSaturated() {
    List<NodeView> taken = List.copyOf(saturated);
    saturated.clear();
    return taken;
  }

  /** Whether it has lately done all its work in time, however busy that has kept it. */
  public boolean keepsUp(NodeView view) {
    return view.report != null
        && !view.report.strain().isAtLeast(Level.BEHIND)
        && (view.behindNanos == 0 || agenda.now() - view.behindNanos >= RESTED_NANOS);
  }

  /**
   * Whether most of its peers keep up. If not, the fleet is too busy and not the node. Nor is
   * anything gained without requests, as when nodes are busy opening a new cluster's partitions.
   */
  public boolean gainsByRelief(NodeView view) {
    List<NodeView> peers = fleet.peersOf(view).stream().map(fleet::view).toList();
    return 2 * peers.stream().filter(this::keepsUp).count() > peers.size()
        && (view.requestsPerSecond > 0
            || peers.stream().anyMatch(peer -> peer.requestsPerSecond > 0));
  }

  /** Whether it should get no role for the mere sake of even counts. */
  public boolean isFull(NodeView view) {
    return busy.contains(view.node())
        || (view.busyNanos != 0 && agenda.now() - view.busyNanos < RESTED_NANOS)
        || relieved.isActive(view.node());
  }

  /** Keeps its roles from coming back soon, for longer each time. Returns whether that is news. */
  public boolean onRelieved(NodeView view) {
    boolean news = !relieved.isActive(view.node());
    if (news) {
      relieved.strike(view.node());
    }
    return news;
  }
}
