package dev.understudy.manager.placement;

import dev.understudy.manager.placement.Placement.Use;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Plays the manager's part: keeps each partition's members, primary first, and makes the moves. */
final class ModelFleet {
  final Map<Integer, Rack> rackOf = new TreeMap<>();
  final int[][] members;
  final Placement placement;
  int copies;

  ModelFleet(List<Site> sites, int partitions, int replicas, int copysets) {
    placement = new Placement(partitions, replicas, copysets);
    sites.forEach(site -> add(site.node(), site.rack()));
    Layout layout = Layout.of(sites, partitions, replicas, copysets);
    members = new int[partitions][];
    for (int partition = 0; partition < partitions; partition++) {
      set(partition, layout.members(partition));
    }
  }

  static List<Site> sites(int machines, int racks, int loops) {
    return IntStream.range(0, machines * loops)
        .mapToObj(i -> new Site(NodeIds.of(i / loops, i % loops), Rack.of(i / loops % racks)))
        .toList();
  }

  void add(int node, int rack) {
    add(node, Rack.of(rack));
  }

  void add(int node, Rack rack) {
    rackOf.put(node, rack);
    placement.setNode(node, rack, Use.UP);
  }

  int rack(int node) {
    return Objects.requireNonNull(rackOf.get(node)).number();
  }

  void set(int partition, int[] nodes) {
    members[partition] = nodes;
    placement.setPartition(partition, nodes[0], nodes);
  }

  /** Drops the nodes from their partitions, and returns those partitions. */
  List<Integer> fail(IntPredicate lost) {
    List.copyOf(rackOf.keySet()).stream()
        .filter(lost::test)
        .forEach(node -> placement.setNode(node, rackOf.remove(node), Use.DOWN));
    List<Integer> hit = new ArrayList<>();
    for (int partition = 0; partition < members.length; partition++) {
      int[] rest = Arrays.stream(members[partition]).filter(lost.negate()).toArray();
      if (rest.length < members[partition].length) {
        hit.add(partition);
        set(
            partition,
            lost.test(members[partition][0]) ? ledBy(placement.choosePrimary(rest), rest) : rest);
      }
    }
    // Copies are admitted in no particular order.
    Collections.shuffle(hit, new Random(1));
    return hit;
  }

  void repair(List<Integer> partitions) {
    partitions.forEach(
        partition ->
            set(
                partition,
                plus(
                    members[partition],
                    placement.chooseHolder(partition, members[partition], node -> true))));
  }

  /** Makes moves, a batch at a time with the last batch still under way, until none is proposed. */
  void settle() {
    List<Move> underWay = List.of();
    for (int round = 0; round < 10_000; round++) {
      List<Move> moves = placement.moves(40, partition -> true);
      underWay.forEach(this::finishCopy);
      if (moves.isEmpty() && underWay.isEmpty()) {
        return;
      }
      for (Move move : moves) {
        int[] old = members[move.partition()];
        set(move.partition(), plus(old, move.to()));
      }
      underWay = moves;
    }
    throw new AssertionError("the moves never end");
  }

  private void finishCopy(Move move) {
    int[] old = members[move.partition()];
    int[] rest = Arrays.stream(old).filter(node -> node != move.from()).toArray();
    set(
        move.partition(),
        old[0] == move.from() ? ledBy(placement.choosePrimary(rest), rest) : rest);
    copies++;
  }

  IntSummaryStatistics replicas() {
    return count(Integer.MAX_VALUE);
  }

  IntSummaryStatistics primaries() {
    return count(1);
  }

  IntSummaryStatistics peers() {
    Map<Integer, Set<Integer>> peers = new HashMap<>();
    for (int[] nodes : members) {
      for (int node : nodes) {
        Arrays.stream(nodes).forEach(peers.computeIfAbsent(node, key -> new HashSet<>())::add);
      }
    }
    return peers.values().stream().mapToInt(set -> set.size() - 1).summaryStatistics();
  }

  /** The fewest racks that any partition spans. */
  long leastRacks() {
    return Arrays.stream(members)
        .mapToLong(nodes -> Arrays.stream(nodes).mapToObj(rackOf::get).distinct().count())
        .min()
        .orElseThrow();
  }

  long leastZones() {
    return Arrays.stream(members)
        .mapToLong(
            nodes -> Arrays.stream(nodes).map(node -> rackOf.get(node).zone()).distinct().count())
        .min()
        .orElseThrow();
  }

  long leastMachines() {
    return Arrays.stream(members)
        .mapToLong(nodes -> Arrays.stream(nodes).map(NodeIds::machine).distinct().count())
        .min()
        .orElseThrow();
  }

  private IntSummaryStatistics count(int leading) {
    Map<Integer, Integer> counts = new HashMap<>();
    Arrays.stream(members)
        .forEach(
            nodes ->
                Arrays.stream(nodes)
                    .limit(leading)
                    .forEach(node -> counts.merge(node, 1, Integer::sum)));
    return rackOf.keySet().stream()
        .mapToInt(node -> counts.getOrDefault(node, 0))
        .summaryStatistics();
  }

  private static int[] plus(int[] nodes, int more) {
    return IntStream.concat(Arrays.stream(nodes), IntStream.of(more)).toArray();
  }

  private static int[] ledBy(int primary, int[] nodes) {
    return IntStream.concat(IntStream.of(primary), Arrays.stream(nodes)).distinct().toArray();
  }
}
