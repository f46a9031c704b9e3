package dev.understudy.client;

import dev.understudy.env.ClusterAddress;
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
 * @param cluster the id of the only cluster to talk to, or 0 for the one that the address names, or
 *     else that most of its managers are in
 */
public record ClientSettings(
    long timeoutNanos,
    int maxOpenCalls,
    long maxOpenBytes,
    int maxConnections,
    boolean loadAllRoutes,
    long cluster) {
  /** 30 s for a call, 1,048,576 open calls or 256 MiB, and 4,096 connections. */
  public static final ClientSettings DEFAULTS =
      new ClientSettings(Duration.ofSeconds(30).toNanos(), 1 << 20, 256L << 20, 4096, true);

  /** Refuses a time-out or limit that is not positive. */
  public ClientSettings {
    if (timeoutNanos <= 0 || maxOpenCalls <= 0 || maxOpenBytes <= 0 || maxConnections <= 0) {
      throw new IllegalArgumentException("a client's time-out and limits must be positive");
    }
  }

  /** For the cluster that most of the given managers are in. */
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
    long named = ClusterAddress.parseId(id);
    return new ClientSettings(
        timeoutNanos, maxOpenCalls, maxOpenBytes, maxConnections, loadAllRoutes, named);
  }

  /** Changes how long a call is retried. */
  public ClientSettings withTimeoutNanos(long nanos) {
    return new ClientSettings(
        nanos, maxOpenCalls, maxOpenBytes, maxConnections, loadAllRoutes, cluster);
  }

  /** Changes whether every route is loaded at the start. */
  public ClientSettings withLoadAllRoutes(boolean all) {
    return new ClientSettings(
        timeoutNanos, maxOpenCalls, maxOpenBytes, maxConnections, all, cluster);
  }
}
