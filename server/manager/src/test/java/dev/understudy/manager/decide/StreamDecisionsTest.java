package dev.understudy.manager.decide;

import dev.understudy.manager.ClusterPlan;

/** The managers decide for a stream as for a lone partition, and it stays the same stream. */
class StreamDecisionsTest extends DecisionsTest {
  @Override
  ClusterPlan plan(int nodes) {
    return new ClusterPlan(100, 3, nodes, 1, 8, 1);
  }
}
