package dev.understudy.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides which accepted connections one loop keeps, so that no crowd of clients can leave it
 * without room for its peers, or without descriptors for its files.
 *
 * <p>Linux gives out the lowest free descriptor. So a connection's own number shows how many the
 * whole process is using, and refusing the high numbers keeps those free. A few connections need
 * leave only a few, or a store with many files would shut everybody out.
 */
final class Admission {
  private static final int LEAST_STRANGERS = 1024;
  private static final long LARGEST_RESERVE = 4096;
  private static final String FEW_DESCRIPTORS = "too few file descriptors are left (ulimit -n)";

  /** Of all loops, since they share the descriptors. */
  private static final AtomicInteger ACCEPTED = new AtomicInteger();

  private static final AtomicInteger CLIENTS = new AtomicInteger();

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
    int accepted = ACCEPTED.incrementAndGet();
    boolean scarce = connection.descriptor() >= descriptors - Math.min(reserve, accepted);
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
    } else if (connection.descriptor() >= descriptors - Math.min(2 * reserve, 3L * CLIENTS.get())) {
      connection.reject(FEW_DESCRIPTORS);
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
