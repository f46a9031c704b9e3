package dev.understudy.node.replica;

import dev.understudy.node.NodeStats;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.PartitionLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Counts what a node's replicas do, for the managers and for monitoring. */
public final class Counters {
  private static final int BUSIEST_REPORTED = 8;

  public long writes;
  long writesUnderThreeCopies;
  public long reads;

  private final Replicas node;
  private final List<Primary> recentlyCalled = new ArrayList<>();
  private long refused;
  private long loadSinceNanos;

  public Counters(Replicas node) {
    this.node = node;
    loadSinceNanos = node.parts.env().nanos();
  }

  public void onRequest(Primary primary) {

    node.host.work.onCall(primary);
    if (primary.recentRequests++ == 0) {
      recentlyCalled.add(primary);
    }
  }

  public void onRefused() {
    refused++;
  }

  /** What the managers want to know, which starts a new period of load counting. */
  public Managers.Vitals vitals() {
    long now = node.parts.env().nanos();
    long periodNanos = Math.max(1, now - loadSinceNanos);
    loadSinceNanos = now;
    List<PartitionLoad> busiest =
        busiestOfRecentlyCalled().stream()
            .map(
                primary ->
                    new PartitionLoad(
                        primary.replica.partition,
                        primary.recentRequests * 1_000_000_000L / periodNanos,
                        List.of(),
                        workOf(primary)))
            .toList();
    node.host.ledLoads.count(recentlyCalled, periodNanos);
    recentlyCalled.forEach(primary -> primary.recentRequests = 0);
    recentlyCalled.clear();
    return new Managers.Vitals(
        node.host.links.isDiskHung(),
        node.gauge().strain(node.host.work.microsPerSecond()),
        node.host.waiting.notServing(),
        writes + reads,
        busiest,
        node.host.divergences.partitions(),
        node.host.stoppedReplicas.report(),
        node.host.waiting.fetching());
  }

  /** Sorting thousands would stop the loop for milliseconds. */
  private List<Primary> busiestOfRecentlyCalled() {
    List<Primary> busiest = new ArrayList<>();
    for (Primary primary : recentlyCalled) {
      int place = busiest.size();
      while (place > 0 && workOf(busiest.get(place - 1)) < workOf(primary)) {
        place--;
      }
      if (place < BUSIEST_REPORTED && primary.isServing()) {
        busiest.add(place, primary);
        busiest.subList(Math.min(busiest.size(), BUSIEST_REPORTED), busiest.size()).clear();
      }
    }
    return busiest;
  }

  private long workOf(Primary primary) {
    return node.host.work.microsPerSecond(primary);
  }

  /** False while its disk has stopped, it hears no peer, or it serves none of what it leads. */
  public boolean isServing() {
    int primaries = node.host.primaries();
    return !node.host.links.isDiskHung()
        && !node.host.links.hearsNoPeer()
        && (primaries == 0 || primaries > node.host.waiting.notServing().size());
  }

  /** A stream counts as its partitions. */
  public NodeStats stats() {
    List<Integer> notServing = node.host.waiting.notServing();
    int held = 0;
    int led = 0;
    int serving = 0;
    for (Replica replica : node.host.assignments.replicas()) {
      int partitions = replica.config().partitions().size();
      held += partitions;
      if (replica.primary() != null) {
        led += partitions;
        serving += Collections.binarySearch(notServing, replica.partition) < 0 ? partitions : 0;
      }
    }
    return new NodeStats(
        held,
        led,
        serving,
        node.host.links.size(),
        writes,
        writesUnderThreeCopies,
        reads,
        refused,
        node.admission.heldBytes(),
        node.parts.log().sizeBytes(),
        node.parts.log().syncNanos(),
        node.parts.state().copies().size());
  }
}
