package dev.understudy.client;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A client's links to nodes, of which there is a limited number. */
final class NodeConnections {
  private static final int FEW_DIALS = 32;
  private static final long HANDSHAKE_NANOS = 10_000_000;
  private static final long MOST_SLACK_NANOS = 8_000_000_000L;

  final Environment env;
  final NodeConnection.Listener listener;
  final Pace pace = new Pace();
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
  private final ArrayDeque<NodeConnection> due = new ArrayDeque<>();
  private final Runnable sendDue = this::sendDue;

  NodeConnections(
      Environment env,
      Switchboard switchboard,
      Routes routes,
      int limit,
      NodeConnection.Listener listener) {
    this.env = env;
    this.switchboard = switchboard;
    this.routes = routes;
    this.limit = limit;
    this.listener = listener;
  }

  /** The link to a node, or null if there is no such node or every allowed link is busy. */
  @Nullable NodeConnection to(int node) {
    NodeConnection link = leastRecentFirst.get(node);
    if (link == null && node != NodeIds.NONE && (leastRecentFirst.size() < limit || evict())) {
      link = new NodeConnection(this, node);
      leastRecentFirst.put(node, link);
    }
    return link;
  }

  private boolean evict() {
    for (Iterator<NodeConnection> links = leastRecentFirst.values().iterator(); links.hasNext(); ) {
      NodeConnection link = links.next();
      if (link.isIdle()) {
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
    return switchboard.connect(address, Hello.Purpose.CALLS, CallMessage.CODEC, handler);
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
      link.outbox.send(link, now);
    }
  }

  void close() {
    sendDue();
    leastRecentFirst.values().forEach(NodeConnection::close);
  }
}
