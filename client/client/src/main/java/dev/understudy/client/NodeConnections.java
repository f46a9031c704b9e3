package dev.understudy.client;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.routes.Routes;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A client's links to nodes, of which there is a limited number. */
final class NodeConnections {
  private static final int FEW_DIALS = 32;
  private static final long HANDSHAKE_NANOS = 10_000_000;
  private static final long MOST_SLACK_NANOS = 8_000_000_000L;

  /** While other nodes wait for a place, a link keeps its own for this long. */
  private static final long TURN_NANOS = 100_000_000;

  /** After this, calls that are still open on a link whose turn is over are sent again later. */
  private static final long DRAIN_NANOS = 6_000_000_000L;

  /** The same after a turn that ended so. Any longer, and other nodes would wait over 15 s. */
  private static final long LONG_DRAIN_NANOS = 12_000_000_000L;

  final Environment env;
  final ClusterClock clusterClock;
  final NodeConnection.Listener listener;
  final RetryPace pace = new RetryPace();
  final Redials redials = new Redials();

  /** The time of the latest call or tick, which saves reading the clock for each answer. */
  long recentNanos;

  /** How many links wait for the outcome of their first dial. */
  int firstDials;

  private final Switchboard switchboard;
  private final Routes routes;
  private final int limit;
  private final Map<Integer, NodeConnection> leastRecentFirst =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Set<Integer> waitingNodes = new LinkedHashSet<>();
  private final Set<Integer> cutShortNodes = new LinkedHashSet<>();
  private final Set<NodeConnection> leaving = new LinkedHashSet<>();
  private final ArrayDeque<NodeConnection> due = new ArrayDeque<>();
  private final Runnable sendDue = this::sendDue;

  NodeConnections(
      Environment env,
      Switchboard switchboard,
      Routes routes,
      ClusterClock clusterClock,
      int limit,
      NodeConnection.Listener listener) {
    this.env = env;
    this.clusterClock = clusterClock;
    this.switchboard = switchboard;
    this.routes = routes;
    this.limit = limit;
    this.listener = listener;
  }

  /** Every node has a build of this level, even one that has yet to greet. */
  int enabledLevel() {
    return switchboard.heardLevel();
  }

  /** The link to a node, or null if there is no such node or every allowed link is busy. */
  @Nullable NodeConnection to(int node) {
    NodeConnection link = leastRecentFirst.get(node);
    if (link == null && node != NodeIds.NONE && hasRoom()) {
      link = add(node);
    }
    return link;
  }

  @Nullable NodeConnection existing(int node) {
    return leastRecentFirst.get(node);
  }

  List<NodeConnection> someThatAreWell(int most) {
    return leastRecentFirst.values().stream().filter(NodeConnection::isWell).limit(most).toList();
  }

  List<NodeConnection> suspected() {
    return leastRecentFirst.values().stream().filter(NodeConnection::isSuspected).toList();
  }

  private boolean hasRoom() {
    return waitingNodes.isEmpty() && (leastRecentFirst.size() < limit || evict());
  }

  private NodeConnection add(int node) {
    NodeConnection link = new NodeConnection(this, node);
    leastRecentFirst.put(node, link);
    return link;
  }

  /** As {@link #to}, but a node that finds every link busy queues for a place. */
  @Nullable NodeConnection claim(int node) {
    NodeConnection link = to(node);
    if (link == null && node != NodeIds.NONE) {
      waitingNodes.add(node);
    }
    return link;
  }

  /** Drains the oldest links, and gives their places to the nodes that have waited longest. */
  void rotate(long now) {
    if (waitingNodes.isEmpty()) {
      return;
    }
    boolean sparesSlow =
        2 * leastRecentFirst.values().stream().filter(this::isSlow).count() <= limit;
    List<NodeConnection> oldest =
        leastRecentFirst.values().stream()
            .filter(link -> !link.isLeaving() && now - link.madeNanos >= TURN_NANOS)
            .filter(link -> !sparesSlow || !isSlow(link))
            .sorted(Comparator.comparingLong(link -> link.madeNanos))
            .limit(waitingNodes.size() - leaving.size())
            .toList();
    for (NodeConnection link : oldest) {
      link.leavesNanos = now + (cutShortNodes.remove(link.node) ? LONG_DRAIN_NANOS : DRAIN_NANOS);
      leaving.add(link);
    }
    for (NodeConnection link : List.copyOf(leaving)) {
      if (link.openCalls == 0 || now >= link.leavesNanos) {
        if (link.openCalls > 0) {
          cutShortNodes.add(link.node);
        }
        leaving.remove(link);
        leastRecentFirst.remove(link.node);
        link.close();
        int next = waitingNodes.iterator().next();
        waitingNodes.remove(next);
        add(next).keptUntilNanos = now + TURN_NANOS;
        listener.onLost(link, false, "the client is at its limit of connections");
      }
    }
  }

  /** Such a link need not take turns while half of the places are left for that. */
  private boolean isSlow(NodeConnection link) {
    return link.openCalls > 0 && cutShortNodes.contains(link.node);
  }

  private boolean evict() {
    for (Iterator<NodeConnection> links = leastRecentFirst.values().iterator(); links.hasNext(); ) {
      NodeConnection link = links.next();
      if (link.isIdle() && recentNanos >= link.keptUntilNanos) {
        link.close();
        links.remove();
        return true;
      }
    }
    return false;
  }

  @Nullable Address addressOf(int node) {
    return routes.address(node);
  }

  Channel<CallMessage> dial(Address address, Channel.Handler<CallMessage> handler) {
    Channel<CallMessage> channel =
        switchboard.connect(address, Hello.Purpose.CALLS, CallMessage.CODEC, handler);
    channel.receivePieces();
    channel.send(new CallMessage.AskForSuspects());
    return channel;
  }

  /**
   * How much longer a first dial may take because of the others. A cold client shares its one
   * thread among their handshakes, and dialling again would only add to them.
   */
  long firstDialSlackNanos() {
    return Math.min(MOST_SLACK_NANOS, Math.max(0, firstDials - FEW_DIALS) * HANDSHAKE_NANOS);
  }

  /** Follows the number of calls that are open. */
  void onOpenCalls(int count) {
    switchboard.gatherFor(pace.gatherNanos(count, leastRecentFirst.size()));
  }

  /** Lets the link send from its outbox at the end of this turn. */
  void sendSoon(NodeConnection link) {
    if (!link.outbox.isDue && !link.outbox.isEmpty()) {
      link.outbox.isDue = true;
      if (due.isEmpty()) {
        env.atEndOfTurn(sendDue);
      }
      due.add(link);
    }
  }

  private void sendDue() {
    long now = env.nanos();
    recentNanos = now;
    for (NodeConnection link = due.poll(); link != null; link = due.poll()) {
      link.outbox.isDue = false;
      if (!link.isLeaving()) {
        link.outbox.send(link, now);
      }
    }
  }

  void close() {
    sendDue();
    leastRecentFirst.values().forEach(NodeConnection::close);
  }
}
