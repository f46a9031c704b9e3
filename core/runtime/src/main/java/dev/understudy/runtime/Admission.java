package dev.understudy.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Decides which accepted connections one loop keeps, so that no crowd of clients can leave it
 * without room for its peers, or without descriptors for its files.
 *
 * <p>Linux gives out the lowest free descriptor. So a connection's own number shows how many the
 * whole process is using, and refusing the high numbers keeps those free.
 */
final class Admission {
  private static final int LEAST_STRANGERS = 1024;
  private static final long LARGEST_RESERVE = 4096;
  private static final String FEW_DESCRIPTORS = "too few file descriptors are left (ulimit -n)";

  private final int maxClients;
  private final long descriptors;
  private final long reserve;

  /** Those that have yet to say what they are, oldest first. */
  private final Set<NettyConnection> strangers = new LinkedHashSet<>();

  private final Set<NettyConnection> clients = new HashSet<>();

  Admission(int maxClients, long descriptors) {
    this.maxClients = maxClients;
    this.descriptors = descriptors;
    reserve = Math.min(LARGEST_RESERVE, descriptors / 4);
  }

  static long descriptorLimit() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getMaxFileDescriptorCount();
  }

  /** The oldest stranger makes room, since a peer greets at once and would be the newest. */
  void onAccepted(NettyConnection connection) {
    boolean scarce = connection.descriptor() >= descriptors - reserve;
    if (!strangers.isEmpty()
        && (scarce || strangers.size() >= Math.max(LEAST_STRANGERS, maxClients))) {
      NettyConnection oldest = strangers.iterator().next();
      strangers.remove(oldest);
      oldest.reject("it has sent no greeting, and others are waiting");
    }
    if (scarce) {
      connection.reject(FEW_DESCRIPTORS);
    } else {
      strangers.add(connection);
    }
  }

  void onGreeted(NettyConnection connection) {
    strangers.remove(connection);
  }

  /** Clients leave a second reserve, for peers and operators. */
  void onClient(NettyConnection connection) {
    if (clients.size() >= maxClients) {
      connection.reject("at the limit of " + maxClients + " clients (--max-connections)");
    } else if (connection.descriptor() >= descriptors - 2 * reserve) {
      connection.reject(FEW_DESCRIPTORS);
    } else {
      clients.add(connection);
    }
  }

  void onClosed(NettyConnection connection) {
    strangers.remove(connection);
    clients.remove(connection);
  }
}
