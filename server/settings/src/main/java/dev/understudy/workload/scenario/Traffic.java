package dev.understudy.workload.scenario;

import java.util.Map;

/**
 * The {@code [workload]} table.
 *
 * @param rate requests a second in all, or 0 in a closed loop
 * @param inFlight open requests in all, or 0 in an open loop
 * @param timeoutNanos the clients' time-out, or 0 if they retry until they are answered
 * @param mix weights by operation, in the order written. Empty for the workload's own mix.
 */
public record Traffic(
    int users,
    double zipf,
    int clients,
    double rate,
    int inFlight,
    long timeoutNanos,
    long warmupNanos,
    long durationNanos,
    int minBodyBytes,
    int maxBodyBytes,
    Map<String, Double> mix,
    int keep,
    int preload) {
  /** The same in an open loop at that rate, and for that long. */
  public Traffic atRate(double perSecond, long forNanos) {
    return new Traffic(
        users,
        zipf,
        clients,
        perSecond,
        0,
        timeoutNanos,
        warmupNanos,
        forNanos,
        minBodyBytes,
        maxBodyBytes,
        mix,
        keep,
        preload);
  }
}
