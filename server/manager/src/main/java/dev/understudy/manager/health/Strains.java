package dev.understudy.manager.health;

import dev.understudy.manager.work.Agenda;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.report.Strain;
import dev.understudy.protocol.report.Strain.Level;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** What the reports say of who has too much work, and of who could take more. */
public final class Strains {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final long BUSY_INTERVAL_NANOS = SECOND_NANOS / 4;
  private static final long ONSET_NANOS = SECOND_NANOS / 2;
  private static final long RESTED_NANOS = SECOND_NANOS;

  private static final long RECOVERED_NANOS = 3 * SECOND_NANOS;
  private static final int FLAT_OUT_PERCENT = 97;
  private static final int CLEAR_PERCENT = 8;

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
      if (view.saturatedNanos == 0 || agenda.now() - view.saturatedNanos >= RECOVERED_NANOS) {
        view.saturatedSinceNanos = agenda.now();
      }
      view.saturatedNanos = agenda.now();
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

  /** Whether a peer has lately had no queue, or else clearly more time than the saturated node. */
  public boolean doesBetter(NodeView peer, NodeView than) {
    if (peer.report == null
        || than.report == null
        || peer.report.strain().isAtLeast(Level.SATURATED)) {
      return false;
    }
    return peer.behindNanos == 0
        || agenda.now() - peer.behindNanos >= RESTED_NANOS
        || (isFlatOut(than)
            && peer.report.strain().busyPercent() <= FLAT_OUT_PERCENT - CLEAR_PERCENT);
  }

  /** Whether most of its peers do better. If not, the fleet is too busy and not the node. */
  public boolean gainsByRelief(NodeView view) {
    List<NodeView> peers = peersOf(view);
    long better = peers.stream().filter(peer -> doesBetter(peer, view)).count();
    // When the load rises everywhere, the first to say so sees peers that have yet to.
    boolean mayBeFirst =
        agenda.now() - view.saturatedSinceNanos < ONSET_NANOS && better < peers.size();
    return 2 * better > peers.size()
        && !mayBeFirst
        && !areAllSwamped()
        && takesRequests(view, peers);
  }

  /** This goes by the whole fleet, since a node that holds up its peers also burdens them. */
  boolean gainsByAbsence(NodeView view) {
    return 2 * count(each -> isBelow(each, Level.SATURATED)) > fleet.views().size()
        && !areAllSwamped()
        && takesRequests(view, peersOf(view));
  }

  /** Under a burst each node rests now and then, as it waits for another, so one look won't do. */
  private boolean areAllSwamped() {
    long sinceNanos = agenda.now() - RECOVERED_NANOS;
    long spared =
        count(
            each ->
                isBelow(each, Level.BEHIND)
                    && (each.saturatedNanos == 0 || each.saturatedNanos < sinceNanos));
    return 4 * spared <= fleet.views().size();
  }

  private long count(Predicate<NodeView> test) {
    return fleet.views().stream().filter(test).count();
  }

  private static boolean isBelow(NodeView view, Level level) {
    return view.report != null && !view.report.strain().isAtLeast(level);
  }

  /** Nothing is gained without any, as when nodes are busy opening a new cluster's partitions. */
  private static boolean takesRequests(NodeView view, List<NodeView> peers) {
    return view.requestsPerSecond > 0
        || peers.stream().anyMatch(peer -> peer.requestsPerSecond > 0);
  }

  private List<NodeView> peersOf(NodeView view) {
    return fleet.peersOf(view).stream().map(fleet::view).toList();
  }

  /** Whether it has had hardly any rest for seconds, or holds up writes already. */
  public boolean isFlatOut(NodeView view) {
    return view.report != null
        && (view.report.strain().busyPercent() >= FLAT_OUT_PERCENT
            || view.report.strain().isAtLeast(Level.HOLDS_UP));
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
