package dev.understudy.runtime.net;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides which accepted connections one loop keeps, so that no crowd of clients can leave it
 * without room for its peers, or without descriptors for its files.
 */
final class ConnectionLimits {
  private static final int LEAST_STRANGERS = 1024;

  /** Of all loops, since they share the descriptors. */
  private static final AtomicInteger ACCEPTED = new AtomicInteger();

  private static final AtomicInteger CLIENTS = new AtomicInteger();

  private final int maxClients;
  private final Descriptors descriptors = new Descriptors();

  /** Those that have yet to say what they are, oldest first. */
  private final Set<NettyConnection> strangers = new LinkedHashSet<>();

  private final Set<NettyConnection> clients = new HashSet<>();

  ConnectionLimits(int maxClients) {
    this.maxClients = maxClients;
  }

  /** The oldest stranger makes room, since a peer greets at once and would be the newest. */
  void onAccepted(NettyConnection connection) {
    int accepted = ACCEPTED.incrementAndGet();
    boolean scarce = descriptors.isScarce(connection.descriptor(), accepted);
    if (!strangers.isEmpty()
        && (scarce || strangers.size() >= Math.max(LEAST_STRANGERS, maxClients))) {
      NettyConnection oldest = strangers.iterator().next();
      strangers.remove(oldest);
      oldest.reject("it has sent no greeting, and others are waiting");
    }
    if (scarce) {
      connection.reject(Descriptors.TOO_FEW);
    } else {
      strangers.add(connection);
    }
  }

  void onGreeted(NettyConnection connection) {
    strangers.remove(connection);
  }

  void onClient(NettyConnection connection) {
    if (clients.size() >= maxClients) {
      connection.reject("at the limit of " + maxClients + " clients (--max-connections)");
    } else if (descriptors.isScarceForClient(connection.descriptor(), CLIENTS.get())) {
      connection.reject(Descriptors.TOO_FEW);
    } else if (clients.add(connection)) {
      CLIENTS.incrementAndGet();
    }
  }

  void onClosed(NettyConnection connection) {
    strangers.remove(connection);
    ACCEPTED.decrementAndGet();
    if (clients.remove(connection)) {
      CLIENTS.decrementAndGet();
    }
  }
}
