package dev.understudy.cli.cluster;

import dev.understudy.env.Address;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.process.options.StoreKind;
import dev.understudy.process.support.Ranges;
import dev.understudy.protocol.NodeIds;
import dev.understudy.settings.Tuning;
import dev.understudy.workload.scenario.ProcessId;
import dev.understudy.workload.scenario.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which processes a cluster has, and on which machine and port each runs. Every machine computes
 * the same answer from the same options.
 *
 * @param zones 0, as in a file from before there were zones, stands for 1
 * @param hosts every machine, as {@code HOST} or {@code HOST/RACK}
 * @param managerHosts how many of the first hosts run managers and no nodes
 * @param index this machine's place among the hosts
 * @param httpPort the first of the machine's HTTP ports, or 0 for none
 */
public record ClusterLayout(
    int nodes,
    int racks,
    int zones,
    int managers,
    int partitions,
    int replicas,
    int loops,
    int port,
    int httpPort,
    List<String> hosts,
    int managerHosts,
    int index) {
  public static final List<String> LOOPBACK = List.of("127.0.0.1");

  public ClusterLayout {
    Ranges.require("--nodes", nodes, 1, 1_000_000);
    Ranges.require("--racks", racks, 1, nodes);
    zones = Ranges.require("--zones", zones == 0 ? 1 : zones, 1, racks);
    Ranges.require("--managers", managers, 1, 9);
    Ranges.require("--partitions", partitions, 1, ClusterPlan.MAX_PARTITIONS);
    Ranges.require("--replicas", replicas, 1, ClusterPlan.MAX_REPLICAS);
    Ranges.require("--loops", loops, 1, NodeIds.MAX_LOOPS);
    Ranges.require("--port", port, 1, 65_535);
    Ranges.require("--http-port", httpPort, 0, 65_535);
    Ranges.require("--manager-hosts", managerHosts, 0, Math.min(managers, hosts.size() - 1));
    Ranges.require("--index", index, 0, hosts.size() - 1);
    if (nodes < replicas) {
      throw new IllegalArgumentException(
          replicas + " replicas need as many nodes: raise --nodes or lower --replicas");
    }
  }

  /** A manager would say the same, but only in its log, and it does not know the store. */
  public void warnIfCrowded(Settings settings, StoreKind store) {
    ClusterPlan plan = Tuning.plan(settings, partitions, replicas, nodes * loops);
    (store == StoreKind.DISK ? plan : plan.withoutStreams().with(0))
        .warningOfCrowding(nodes * loops)
        .ifPresent(text -> System.err.println("Warning: " + text));
  }

  /** One process of this machine. The rack of a manager is -1, and an HTTP port of 0 is none. */
  public record Place(ProcessId machine, int zone, int rack, int port, int httpPort) {}

  public ClusterLayout withNodes(int count) {
    return new ClusterLayout(
        count,
        racks,
        zones,
        managers,
        partitions,
        replicas,
        loops,
        port,
        httpPort,
        hosts,
        managerHosts,
        index);
  }

  public String host() {
    return hostName(index);
  }

  public List<Address> managerAddresses() {
    return IntStream.range(0, managers)
        .mapToObj(id -> new Address(hostName(hostOfManager(id)), port + id))
        .toList();
  }

  /** The cluster's address, as {@code --cluster} takes it. */
  public String address() {
    return managerAddresses().stream().map(Address::toString).collect(Collectors.joining(","));
  }

  /**
   * This machine's processes, managers first. More nodes never change the places of earlier ones.
   */
  public List<Place> places() {
    List<Place> places = new ArrayList<>();
    for (int id = 0; id < managers; id++) {
      if (hostOfManager(id) == index) {
        places.add(
            new Place(
                new ProcessId(ProcessId.Role.MANAGER, id),
                id % zones,
                -1,
                port + id,
                httpPortAt(id)));
      }
    }
    List<List<Integer>> hostsByRack = hostsByRack();
    int local = 0;
    for (int id = 0; id < nodes; id++) {
      List<Integer> candidates = hostsByRack.get(id % racks);
      if (candidates.get(id / racks % candidates.size()) == index) {
        int first = port + managers + local * loops;
        Ranges.require("the last port", first + loops - 1, 1, 65_535);
        places.add(
            new Place(
                new ProcessId(ProcessId.Role.NODE, id),
                id % racks % zones,
                id % racks,
                first,
                httpPortAt(managers + local)));
        local++;
      }
    }
    return places;
  }

  private int httpPortAt(int offset) {
    return httpPort == 0 ? 0 : httpPort + offset;
  }

  private int hostOfManager(int id) {
    return id % (managerHosts == 0 ? hosts.size() : managerHosts);
  }

  private String hostName(int at) {
    return hosts.get(at).split("/", -1)[0];
  }

  /** Hosts with no stated rack are dealt to the racks in turn, and shared if there are too few. */
  private List<List<Integer>> hostsByRack() {
    int count = hosts.size() - managerHosts;
    List<List<Integer>> byRack =
        Stream.<List<Integer>>generate(ArrayList::new).limit(racks).toList();
    boolean stated = hosts.stream().anyMatch(host -> host.contains("/"));
    for (int turn = 0; turn < (stated ? count : Math.max(count, racks)); turn++) {
      int at = managerHosts + turn % count;
      byRack.get(stated ? statedRack(hosts.get(at)) : turn % racks).add(at);
    }
    if (byRack.contains(List.<Integer>of())) {
      throw new IllegalArgumentException(
          "no host is in rack " + byRack.indexOf(List.<Integer>of()));
    }
    return byRack;
  }

  private int statedRack(String host) {
    if (!host.matches("[^/]+/[0-9]{1,7}")) {
      throw new IllegalArgumentException(
          "'" + host + "' is not HOST/RACK; state every node host's rack, or none");
    }
    return Ranges.require(
        "the rack of " + host,
        Integer.parseInt(host.substring(host.indexOf('/') + 1)),
        0,
        racks - 1);
  }
}
