package dev.understudy.workload.load;

import dev.understudy.workload.check.Invariants;
import java.util.List;
import java.util.Map;

/**
 * Says what requests a service gets, and what must hold of the answers. All clients share one
 * instance, on several threads, so it must keep no state of its own.
 */
public interface Workload extends Invariants {
  /** The operations that a scenario's {@code mix} may name, with their weights if it has none. */
  Map<String, Double> mix();

  /** The operation that adds data, which {@code preload} and bursts use. */
  String filler();

  /** Makes the request for an operation. */
  Call call(String operation, Draw draw);

  /** The reads that show what was saved for a user, made at the end if the user was written. */
  List<Call> readBack(Draw draw);
}
