package dev.understudy.manager.placement;

import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The first placement of a new cluster. Partitions are dealt to a small number of copysets, so a
 * node has few peers however many partitions it holds. The same input must give the same layout in
 * every release, as a manager that replays its log works it out anew.
 */
public final class Layout {
  /** A count is raised until the nodes divide evenly: 4,000 nodes get 9 copysets of three each. */
  public static final int DEFAULT_COPYSETS = 8;

  /** The copyset count that gives each partition nodes of its own, drawn at random. */
  public static final int RANDOM = 0;

  private static final long SEED = 0x5EED;

  private final int[][] copysets;
  private final byte[] primaryPositions;
  private final Map<Integer, int[]> corrections = new HashMap<>();

  private Layout(int[][] copysets, int partitions) {
    this.copysets = copysets;
    this.primaryPositions = new byte[partitions];
  }

  /** With fewer machines than replicas, a partition gets one member on each machine. */
  public static Layout of(List<Site> sites, int partitions, int replicas, int copysetsPerNode) {
    if (sites.isEmpty() || partitions < 1 || replicas < 1 || copysetsPerNode < 0) {
      throw new IllegalArgumentException("a layout needs a node, a partition and a replica");
    }
    List<Site> sorted = sites.stream().sorted(Comparator.comparingInt(Site::node)).toList();
    int size = Math.min(replicas, distinct(sorted, site -> NodeIds.machine(site.node())));
    Layout layout = new Layout(draw(sorted, size, partitions, copysetsPerNode), partitions);
    layout.appointPrimaries(sorted);
    if (!layout.isEven(sorted.size())) {
      layout.correct(sorted, size, copysetsPerNode);
    }
    return layout;
  }

  /** The nodes of a partition, its primary first. */
  public int[] members(int partition) {
    int[] corrected = corrections.isEmpty() ? null : corrections.get(partition);
    if (corrected != null) {
      return corrected.clone();
    }
    int[] copyset = copysets[copysetOf(partition)];
    int[] members = new int[copyset.length];
    Arrays.setAll(members, i -> copyset[(primaryPositions[partition] + i) % copyset.length]);
    return members;
  }

  private boolean isEven(int nodes) {
    Map<Integer, Integer> counts = new HashMap<>();
    Arrays.stream(copysets)
        .flatMapToInt(Arrays::stream)
        .forEach(node -> counts.merge(node, 1, Integer::sum));
    return counts.size() == nodes
        && Collections.min(counts.values()).equals(Collections.max(counts.values()))
        && primaryPositions.length / copysets.length >= 10;
  }

  /**
   * Racks of unequal size, or few partitions, can leave a node too full. Making the balancer's
   * moves now spares a new cluster from starting with copies.
   */
  private void correct(List<Site> sites, int size, int copysetsPerNode) {
    Placement placement = new Placement(primaryPositions.length, size, copysetsPerNode);
    sites.forEach(site -> placement.setNode(site.node(), site.rack(), Placement.Use.UP));
    for (int partition = 0; partition < primaryPositions.length; partition++) {
      int[] members = members(partition);
      placement.setPartition(partition, members[0], members);
    }
    for (boolean moved = true; moved; ) {
      moved = false;
      for (Move move : placement.corrections()) {
        moved = true;
        int[] members =
            Arrays.stream(members(move.partition()))
                .map(
                    node ->
                        node == move.from() ? move.to() : node == move.to() ? move.from() : node)
                .toArray();
        corrections.put(move.partition(), members);
        placement.setPartition(move.partition(), members[0], members);
      }
    }
  }

  /** Consecutive partitions share a copyset, which keeps pages of routes small. */
  private int copysetOf(int partition) {
    int each = primaryPositions.length / copysets.length;
    int withOneMore = primaryPositions.length % copysets.length;
    return Math.max(partition / (each + 1), (partition - withOneMore) / each);
  }

  private static int[][] draw(List<Site> sites, int size, int partitions, int copysetsPerNode) {
    // Whole rounds only, or the nodes of the last round would hold a copyset's worth more.
    List<List<Site>> lanes = lanes(sites, size);
    int rounds = copysetsPerNode;
    for (int lane = 0; lane < lanes.size(); ) {
      boolean whole = (long) rounds * lanes.get(lane).size() % size == 0;
      rounds += whole ? 0 : 1;
      lane = whole ? lane + 1 : 0;
    }
    long wanted = copysetsPerNode == RANDOM ? partitions : (long) rounds * sites.size() / size;
    int[][] copysets = new int[(int) Math.max(1, Math.min(partitions, wanted))][];
    Random random = new Random(SEED);
    List<CopysetDraw> draws =
        lanes.stream()
            .map(lane -> new CopysetDraw(lane, random, copysetsPerNode != RANDOM))
            .toList();
    long[] credit = new long[lanes.size()];
    for (int i = 0; i < copysets.length; i++) {
      int next = 0;
      for (int lane = 0; lane < credit.length; lane++) {
        credit[lane] += lanes.get(lane).size();
        next = credit[lane] > credit[next] ? lane : next;
      }
      credit[next] -= sites.size();
      copysets[i] = draws.get(next).next(size);
    }
    return copysets;
  }

  /**
   * Groups the nodes by loop number, so that a loop's batches go to one loop of each peer. Loops
   * that too few machines, racks or zones run are put with the lowest.
   */
  private static List<List<Site>> lanes(List<Site> sites, int size) {
    TreeMap<Integer, List<Site>> byLoop = new TreeMap<>();
    sites.forEach(
        site ->
            byLoop.computeIfAbsent(NodeIds.loop(site.node()), loop -> new ArrayList<>()).add(site));
    int zonesNeeded = Math.min(size, distinct(sites, site -> site.rack().zone()));
    int racksNeeded = Math.min(size, distinct(sites, Site::rack));
    List<List<Site>> lanes = new ArrayList<>();
    for (List<Site> lane : byLoop.values()) {
      if (lane.size() >= size
          && distinct(lane, site -> site.rack().zone()) >= zonesNeeded
          && distinct(lane, Site::rack) >= racksNeeded) {
        lanes.add(lane);
      } else if (lanes.isEmpty()) {
        return List.of(sites);
      } else {
        lanes.get(0).addAll(lane);
      }
    }
    return lanes;
  }

  private static int distinct(List<Site> sites, Function<Site, ?> property) {
    return (int) sites.stream().map(property).distinct().count();
  }

  /**
   * Members take turns to lead a copyset's partitions, so a failed node's primaries fall to all its
   * peers. Then primaries move while one move can make the counts more even.
   */
  private void appointPrimaries(List<Site> sites) {
    int[] ids = sites.stream().mapToInt(Site::node).toArray();
    int[][] seats = new int[copysets.length][];
    Arrays.setAll(
        seats,
        c -> Arrays.stream(copysets[c]).map(node -> Arrays.binarySearch(ids, node)).toArray());
    int[] led = new int[ids.length];
    for (int partition = 0; partition < primaryPositions.length; partition++) {
      int[] members = seats[copysetOf(partition)];
      primaryPositions[partition] = (byte) (partition % members.length);
      led[members[primaryPositions[partition]]]++;
    }
    for (boolean moved = true; moved; ) {
      moved = false;
      for (int partition = primaryPositions.length - 1; partition >= 0; partition--) {
        int[] members = seats[copysetOf(partition)];
        for (int position = 0; position < members.length; position++) {
          int primary = members[primaryPositions[partition]];
          if (led[primary] - led[members[position]] >= 2) {
            led[primary]--;
            led[members[position]]++;
            primaryPositions[partition] = (byte) position;
            moved = true;
          }
        }
      }
    }
  }
}
