package dev.understudy.simulation.faults;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeIds;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.check.BackInTime;
import dev.understudy.simulation.check.Checkers;
import dev.understudy.simulation.check.Conditions;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.scenario.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows who works and who reaches whom, and has P4 judged by that. */
public final class ReachabilityTracker implements Conditions {
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final int EVERY_PARTITION = -1;

  private final World world;
  private final EmulatedCluster cluster;
  private final Checkers checkers;
  private final ManagerDisks managers;
  private final List<Integer> nodes;
  private final Map<Host, Long> failedNanos = new HashMap<>();
  private final Set<Host> working = new HashSet<>();
  private final List<Hindrance> hindrances = new ArrayList<>();

  /**
   * The nodes that doubted managers have yet to hear, and since when each has been in their reach.
   */
  private final Map<Integer, Long> unheard = new HashMap<>();

  private int doubts;
  private long versionBeforeDoubt;
  private List<Integer> majorities = List.of();
  private List<IntPredicate> managed = List.of();
  private long leaderFailedNanos = -1;
  private boolean looking;
  private boolean changed;
  private boolean hasHadFailure;

  /** A moment at which a client's own fault, or a cut, kept it from a partition. */
  private record Hindrance(int client, int partition, long nanos) {
    boolean concerns(int asked) {
      return partition == asked || partition == EVERY_PARTITION;
    }
  }

  public ReachabilityTracker(
      World world, EmulatedCluster cluster, Checkers checkers, DiskHarms harms) {
    this.world = world;
    this.cluster = cluster;
    this.checkers = checkers;
    managers = harms.managers;
    nodes = harms.nodeIds();
  }

  /** These processes are about to meet a fault, or have just stopped or met their damage. */
  public void onFailure(List<Host> hit) {
    if (!looking) {
      looking = true;
      noteWhoWorks();
      world.after(PERIOD, this::look);
    }
    int leader = cluster.managerLeader();
    for (Host host : hit) {
      if (leader >= 0 && cluster.managers.get(leader).equals(host)) {
        leaderFailedNanos = world.nanos();
      }
      // One that was of no use before has not failed anew.
      if (working.contains(host) || ProcessFaults.works(host)) {
        failedNanos.put(host, world.nanos());
      }
    }
    onChange();
  }

  public void onFault(Fault fault) {
    hasHadFailure |= !ProcessFaults.isSlowdown(fault);
  }

  public void onChange() {
    changed = true;
  }

  public void judge(int partition, Request request, List<Long> putOffNanos) {
    Stream<Long> hindered =
        hindrances.stream()
            .filter(each -> each.client == request.client())
            .filter(each -> each.concerns(partition))
            .map(Hindrance::nanos);
    checkers
        .backInTime()
        .judge(partition, request, Stream.concat(hindered, putOffNanos.stream()).sorted().toList());
  }

  /** Whether every client has been owed every answer for the last 15 s. */
  public boolean hasOwedAll() {
    return IntStream.range(0, checkers.configurations().partitions())
        .allMatch(partition -> checkers.backInTime().hasOwed(partition) && wasInReach(partition));
  }

  /** Whether nothing has kept a client from the partition in the last 15 s. */
  public boolean wasInReach(int partition) {
    long from = world.nanos() - BackInTime.LIMIT.toNanos();
    return hindrances.stream().noneMatch(each -> each.nanos >= from && each.concerns(partition));
  }

  /** Whether the partition's members can commit as they are, with no fault on any of them. */
  public boolean canCommit(int partition) {
    Config config = checkers.configurations().of(partition);
    return config != null
        && config.primary().node() != NodeIds.NONE
        && config.allowsCommits()
        && config.members().stream()
            .allMatch(
                member ->
                    cluster.node(member.node()).isRunning()
                        && cluster.node(member.node()).faults.isEmpty()
                        && areLinked(config.primary().node(), member.node()));
  }

  private void look() {
    world.after(PERIOD, this::look);
    world.deliverKeyed();
    List<Integer> now = managers.review();
    changed |= noteWhoWorks() || !now.equals(majorities);
    majorities = now;
    managed =
        now.stream()
            .<IntPredicate>map(set -> node -> managers.reaches(cluster.machine(node), set))
            .toList();
    noteWhoIsHeard();
    checkers.backInTime().look(this, changed, world.nanos());
    changed = false;
    for (int client = 0; client < cluster.clients.size(); client++) {
      noteHindrances(client);
    }
  }

  private void noteWhoIsHeard() {
    if (doubts != managers.doubts()) {
      doubts = managers.doubts();
      for (int partition = 0; partition < checkers.configurations().partitions(); partition++) {
        Config config = checkers.configurations().of(partition);
        versionBeforeDoubt = Math.max(versionBeforeDoubt, config == null ? 0 : config.version());
      }
      nodes.forEach(node -> unheard.put(node, Long.MAX_VALUE));
      IntStream.range(0, cluster.managers.size())
          .forEach(manager -> unheard.put(NodeIds.logKeeperOf(manager), Long.MAX_VALUE));
    }
    changed |= !unheard.isEmpty();
    unheard.replaceAll(
        (node, since) ->
            works(node) && managed.stream().anyMatch(each -> each.test(node))
                ? Math.min(since, world.nanos())
                : Long.MAX_VALUE);
    unheard.values().removeIf(since -> since <= world.nanos() - ManagerDisks.CATCH_UP_NANOS);
  }

  @Override
  public boolean isUnheard(int node) {
    return unheard.getOrDefault(node, 0L) == Long.MAX_VALUE;
  }

  /** Whether the managers have issued it since they could last have been restored. */
  public boolean isSinceTheLastDoubt(Config config) {
    return config.version() > versionBeforeDoubt;
  }

  /** Says whether that has changed. */
  private boolean noteWhoWorks() {
    boolean news = false;
    for (Host node : Stream.concat(cluster.nodes.stream(), cluster.managers.stream()).toList()) {
      if (ProcessFaults.works(node)) {
        news |= working.add(node);
      } else if (working.remove(node)) {
        news = true;
        failedNanos.merge(node, world.nanos() - 1, Math::max);
      }
    }
    return news;
  }

  private void noteHindrances(int client) {
    Host host = cluster.clients.get(client);
    Machine machine = host.loops.get(0);
    if (host.isRunning() && host.faults.isEmpty()) {
      return;
    } else if (!ProcessFaults.works(host)
        || majorities.stream().noneMatch(set -> managers.reaches(machine, set))) {
      hindrances.add(new Hindrance(client, EVERY_PARTITION, world.nanos()));
      return;
    }
    for (int partition = 0; partition < checkers.configurations().partitions(); partition++) {
      Config config = checkers.configurations().of(partition);
      int primary = config == null ? NodeIds.NONE : config.primary().node();
      if (primary != NodeIds.NONE
          && works(primary)
          && !world.areLinked(machine, cluster.machine(primary))) {
        hindrances.add(new Hindrance(client, partition, world.nanos()));
      }
    }
  }

  @Override
  public List<Integer> nodes() {
    return nodes;
  }

  @Override
  public boolean works(int node) {
    return working.contains(cluster.node(node));
  }

  @Override
  public boolean isOut(int node) {
    return cluster.node(node).isOut();
  }

  @Override
  public boolean areLinked(int node, int other) {
    return world.areLinked(cluster.machine(node), cluster.machine(other));
  }

  @Override
  public List<IntPredicate> majorities() {
    return managed;
  }

  @Override
  public boolean isHampered() {
    return hasHadFailure
        && Stream.concat(cluster.managers.stream(), cluster.nodes.stream())
            .anyMatch(ProcessFaults::isHampered);
  }

  @Override
  public long copyDelayNanos(int source, int learner) {
    long bytes = cluster.scenario.fleet().ballastBytes();
    return Stream.of(cluster.node(source), cluster.node(learner))
        .filter(ProcessFaults::works)
        .flatMap(host -> host.faults.stream())
        .mapToLong(
            fault -> ProcessFaults.copyDelayNanos(fault, bytes, world.hardware().latencyNanos()))
        .max()
        .orElse(0);
  }

  @Override
  public long failedNanos(int node) {
    return failedNanos.getOrDefault(cluster.node(node), -1L);
  }

  @Override
  public long leaderFailedNanos() {
    return leaderFailedNanos;
  }
}
