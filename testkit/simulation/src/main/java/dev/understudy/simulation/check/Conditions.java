package dev.understudy.simulation.check;

import java.util.List;
import java.util.function.IntPredicate;

/** What the faults have done to the machines and their links, which decides where P4 applies. */
public interface Conditions {
  /** Every node's id. */
  List<Integer> nodes();

  /** Whether the node runs, and is at worst somewhat slow. */
  boolean works(int node);

  /** Whether the node is stopped, frozen, cut off from all, or cannot write. */
  boolean isOut(int node);

  boolean areLinked(int node, int other);

  /** For each majority of the managers that could decide now, the nodes that reach all of it. */
  List<IntPredicate> majorities();

  /** Whether the managers have yet to hear the node since they could last have been restored. */
  boolean isUnheard(int node);

  /** Whether a failure has to be got over on very slow disks, or through heavy packet loss. */
  boolean isHampered();

  /**
   * How much longer a full copy between those nodes takes at present, for lost packets and slow
   * syncs.
   */
  default long copyDelayNanos(int source, int learner) {
    return 0;
  }

  /** When the node last stopped working, or met a new fault while it worked. */
  long failedNanos(int node);

  /** The same for the leading manager. */
  long leaderFailedNanos();
}
