package dev.understudy.client;

import java.time.Duration;

/**
 * A client's limits.
 *
 * @param timeoutNanos how long a call is retried; {@link Long#MAX_VALUE} is until it is answered
 * @param maxOpenCalls further calls are refused at once
 * @param maxOpenBytes the same, for the size of their commands
 * @param maxConnections beyond this many nodes, the idle connections used longest ago are closed
 * @param loadAllRoutes whether to load every route at the start, and so need no manager later.
 *     Otherwise a manager is asked for each partition at its first use.
 * @param cluster the id of the only cluster to talk to, or 0 for the one that most of the given
 *     managers are in
 */
public record ClientSettings(
    long timeoutNanos,
    int maxOpenCalls,
    long maxOpenBytes,
    int maxConnections,
    boolean loadAllRoutes,
    long cluster) {
  public static final ClientSettings DEFAULTS =
      new ClientSettings(Duration.ofSeconds(30).toNanos(), 1 << 20, 256L << 20, 4096, true);

  public ClientSettings {
    if (timeoutNanos <= 0 || maxOpenCalls <= 0 || maxOpenBytes <= 0 || maxConnections <= 0) {
      throw new IllegalArgumentException("a client's time-out and limits must be positive");
    }
  }

  public ClientSettings(
      long timeoutNanos,
      int maxOpenCalls,
      long maxOpenBytes,
      int maxConnections,
      boolean loadAllRoutes) {
    this(timeoutNanos, maxOpenCalls, maxOpenBytes, maxConnections, loadAllRoutes, 0);
  }

  /** Names the cluster by the id that {@code status} shows. */
  public ClientSettings withCluster(String id) {
    if (!id.matches("[0-9a-fA-F]{16}") || id.matches("0+")) {
      throw new IllegalArgumentException(
          "'" + id + "' is not a cluster's id, which `status` shows as 16 hexadecimal digits");
    }
    long named = Long.parseUnsignedLong(id, 16);
    return new ClientSettings(
        timeoutNanos, maxOpenCalls, maxOpenBytes, maxConnections, loadAllRoutes, named);
  }

  public ClientSettings withTimeoutNanos(long nanos) {
    return new ClientSettings(
        nanos, maxOpenCalls, maxOpenBytes, maxConnections, loadAllRoutes, cluster);
  }

  public ClientSettings withLoadAllRoutes(boolean all) {
    return new ClientSettings(
        timeoutNanos, maxOpenCalls, maxOpenBytes, maxConnections, all, cluster);
  }
}
