package dev.understudy.simulation.check;

/** What the faults have done to the machines, which decides where a promise applies. */
public interface Conditions {
  /** Whether the node runs with no fault on it, on a disk that has never been damaged. */
  boolean isIntact(int node);

  /** Whether that holds for every machine but this node's. */
  boolean areAllIntactBut(int node);

  /** Whether the node is stopped, frozen, cut off from all, or cannot write. */
  boolean isOut(int node);

  /** Whether any node has been asked to hand over its roles and stop. */
  boolean hasHadPlannedStop();

  /** Whether a majority of the managers is healthy, on disks that were never damaged. */
  boolean hasManagerQuorum();

  /** Whether a write has the disks that it needs: two, unless one copy is allowed. */
  boolean hasEnoughNodes();
}
