package dev.understudy.process;

import dev.understudy.process.diagnosis.Diagnosis;
import dev.understudy.process.web.Metrics;
import org.jspecify.annotations.Nullable;

/** What runs on one loop: a node or a manager. Every method is called on that loop. */
public interface ProcessRole {
  /** Whether it has joined the cluster. */
  boolean hasJoined();

  /** Whether a supervisor may go on to start or to replace the next process. */
  boolean isReady();

  /** Whether something is wrong that a restart would mend. */
  default boolean needsRestart() {
    return false;
  }

  /** Why the process must hand over and stop, or null. */
  default @Nullable String doom() {
    return null;
  }

  /** What the cluster was created with, if this is a manager that knows. */
  default FixedSettings fixedSettings() {
    return FixedSettings.NONE;
  }

  /** See {@link dev.understudy.manager.Manager#whenLogKeeperIsNeeded}. */
  default void whenLogKeeperIsNeeded(Runnable start) {}

  /** Hands over what it leads, and calls back. */
  void leave(Runnable mayStop);

  /** Whether it has left with data that no other process has. */
  default boolean hasLeftWithLastCopy() {
    return false;
  }

  void measure(Metrics metrics);

  /** Has a node explain its slow and its sampled calls from now on. */
  default void explainCalls(Diagnosis diagnosis) {}
}
