package dev.understudy.simulation;

import dev.understudy.simulation.check.Conditions;

/** What the faults have done to a cluster. */
record Circumstances(Cluster cluster, int minCopies) implements Conditions {
  @Override
  public boolean isIntact(int node) {
    return cluster.node(node).isIntact();
  }

  @Override
  public boolean areAllIntactBut(int node) {
    return cluster.nodes.stream()
        .allMatch(host -> host.equals(cluster.node(node)) || host.isIntact());
  }

  @Override
  public boolean isOut(int node) {
    return cluster.node(node).isOut();
  }

  @Override
  public boolean hasHadPlannedStop() {
    return cluster.nodes.stream().anyMatch(host -> host.wasAskedToLeave);
  }

  @Override
  public boolean hasManagerQuorum() {
    return cluster.managers.stream().filter(host -> host.isIntact() && !host.unseated).count()
        > cluster.managers.size() / 2;
  }

  @Override
  public boolean hasEnoughNodes() {
    return cluster.nodes.stream().filter(Host::isHealthy).count() >= minCopies;
  }
}
