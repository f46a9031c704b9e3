package dev.understudy.workload.load;

import java.util.List;
import java.util.Map;

/**
 * A workload that is the client side of a program: ordinary code that calls the service, waits for
 * each answer and reacts to it. Each method runs as an {@link Actor}, and fails the run by
 * throwing. All clients share one instance, so keep state in local variables or in the service.
 *
 * @param <S> the service's interface
 */
public interface Application<S> extends Workload {
  /** Sets up one user, before all else. */
  default void prepare(Actor<S> actor) {}

  /**
   * One thing that a user does. They begin at the scenario's {@code rate}, or {@code in_flight} at
   * a time.
   */
  void act(Actor<S> actor);

  /**
   * Runs on each client until the check is over, and again after a kill, as a relay or a device
   * would.
   */
  default void serve(Actor<S> actor) {}

  /**
   * Asserts what must hold of all keys in the end. It is tried each second until it returns, and
   * fails the run if it still throws after 30 s.
   */
  default void check(Actor<S> actor) {}

  /** The kinds of action, one of which is the {@link Actor#operation} of each. */
  @Override
  default Map<String, Double> mix() {
    return Map.of("act", 1.0);
  }

  /** The kind of action that bursts use. */
  @Override
  default String filler() {
    return mix().keySet().stream().sorted().findFirst().orElseThrow();
  }

  /** Never called, since the actors make the requests. */
  @Override
  default Call call(String operation, Draw draw) {
    throw new UnsupportedOperationException("an application's requests come from its actors");
  }

  @Override
  default List<Call> readBack(Draw draw) {
    return List.of();
  }
}
