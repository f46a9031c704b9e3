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
final class Links {
  /** No call waits longer than this for others to share its frame. */
  private static final long LONGEST_GATHER_NANOS = 1_000_000;

  final Environment env;
  final Link.Listener listener;
  final Pace pace = new Pace();
  final Redials redials = new Redials();

  /** The time of the latest call or tick, which saves reading the clock for each answer. */
  long recentNanos;

  private final Switchboard switchboard;
  private final Routes routes;
  private final int limit;
  private final Map<Integer, Link> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);
  private final ArrayDeque<Link> due = new ArrayDeque<>();
  private final ArrayDeque<Link> gathering = new ArrayDeque<>();
  private final Runnable sendDue = this::sendDue;

  Links(
      Environment env, Switchboard switchboard, Routes routes, int limit, Link.Listener listener) {
    this.env = env;
    this.switchboard = switchboard;
    this.routes = routes;
    this.limit = limit;
    this.listener = listener;
  }

  /** The link to a node, or null if there is no such node or every allowed link is busy. */
  @Nullable Link to(int node) {
    Link link = leastRecentFirst.get(node);
    if (link == null && node != NodeIds.NONE && (leastRecentFirst.size() < limit || evict())) {
      link = new Link(this, node);
      leastRecentFirst.put(node, link);
    }
    return link;
  }

  private boolean evict() {
    for (Iterator<Link> links = leastRecentFirst.values().iterator(); links.hasNext(); ) {
      Link link = links.next();
      if (link.isIdle()) {
        link.close();
        links.remove();
        return true;
      }
    }
    return false;
  }

  /** Null if the node's address is not known. */
  @Nullable Channel<CallMessage> dial(Link link) {
    Address address = routes.address(link.node);
    return address == null
        ? null
        : switchboard.connect(address, Hello.Purpose.CALLS, CallMessage.CODEC, link);
  }

  /** Lets the link send from its outbox at the end of this turn, or once it has gathered more. */
  void sendSoon(Link link) {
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
    for (Link link = due.poll(); link != null; link = due.poll()) {
      link.outbox.isDue = false;
      if (link.outbox.isWorthAFrame()) {
        link.outbox.send(link, now);
      } else if (!link.outbox.isGathering) {
        link.outbox.isGathering = true;
        if (gathering.isEmpty()) {
          env.schedule(LONGEST_GATHER_NANOS, this::sendGathered);
        }
        gathering.add(link);
      }
    }
  }

  private void sendGathered() {
    long now = env.nanos();
    recentNanos = now;
    for (Link link = gathering.poll(); link != null; link = gathering.poll()) {
      link.outbox.isGathering = false;
      link.outbox.send(link, now);
    }
  }

  void close() {
    sendDue();
    sendGathered();
    leastRecentFirst.values().forEach(Link::close);
  }
}
