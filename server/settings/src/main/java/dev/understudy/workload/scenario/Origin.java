package dev.understudy.workload.scenario;

import java.util.List;
import java.util.Map;

/**
 * The {@code [origin]} table: what a scenario has from a real cluster, beyond its shape and faults.
 *
 * @param service the class, or empty in a scenario that is made up
 * @param settings those of the service
 * @param calls in the order of their times
 */
public record Origin(String service, Map<String, String> settings, List<Call> calls) {
  public static final Origin NONE = new Origin("", Map.of(), List.of());

  /** A write that the cluster logged. Its arguments are a JSON array. */
  public record Call(long atNanos, String op, String args) {}

  public boolean isReal() {
    return !service.isEmpty();
  }

  public Origin withCalls(List<Call> others) {
    return new Origin(service, settings, List.copyOf(others));
  }
}
