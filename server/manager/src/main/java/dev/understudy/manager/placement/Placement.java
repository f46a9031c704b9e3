package dev.understudy.manager.placement;

import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.report.DiskUse;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An index of who holds what, and the choices that follow from it. It is soft state: a manager
 * rebuilds it from the configurations. A choice takes time in proportion to a node's copysets, not
 * to the fleet. Record each choice with {@link #setPartition} before asking for the next.
 */
public final class Placement {
  /** What a node may be given. */
  public enum Use {
    UP,
    DOWN,
    DRAINING
  }

  private final Holdings holdings;
  private final HolderChoice choice;
  private final LoadMoves loadMoves;

  /** For each copy that was proposed or is under way, the node that will be dropped at its end. */
  private final Map<Integer, Integer> leavers = new HashMap<>();

  private List<Move> proposed = List.of();
  private final Set<Integer> started = new LinkedHashSet<>();

  /** It takes a stream as one partition, and makes room for higher numbers when they come. */
  public Placement(int partitions, int replicas, int copysetsPerNode) {
    holdings = new Holdings(partitions, replicas);
    choice = new HolderChoice(holdings, copysetsPerNode);
    loadMoves = new LoadMoves(holdings, choice);
  }

  /** Adds a node or changes it. A node that has been removed is simply down. */
  public void setNode(int node, Rack rack, Use use) {
    holdings.setNode(node, rack, use);
  }

  /**
   * Records a partition's holders, each once: its members, stand-in and learners, not its formers.
   *
   * @param primary its primary, or {@link NodeIds#NONE}
   */
  public void setPartition(int partition, int primary, int[] holders) {
    int[] ids = holders.clone();
    Arrays.sort(ids);
    if (!leavers.isEmpty()) {
      // A move under way counts as made, or its donor would be asked to give again.
      Integer leaver = leavers.get(partition);
      if (leaver != null
          && ids.length > holdings.replicas
          && Arrays.binarySearch(ids, leaver) >= 0) {
        ids = Arrays.stream(ids).filter(id -> id != leaver).toArray();
        started.add(partition);
      } else if (started.remove(partition)) {
        leavers.remove(partition);
      }
    }
    holdings.setHolders(partition, ids);
    holdings.setPrimary(partition, primary);
  }

  /** Says what a stream counts for in evening out. It must come before its first holders. */
  public void setWeight(int stream, int partitions) {
    holdings.setWeight(stream, partitions);
  }

  /** Forgets a stream or partition that has ended. */
  public void remove(int partition) {
    leavers.remove(partition);
    started.remove(partition);
    holdings.remove(partition);
  }

  /** The numbers whose replicas share a zone, though so many could keep them apart. */
  public IntStream sharingAZone(int zones) {
    return holdings.partitionsInFewerZonesThan(Math.min(zones, holdings.replicas));
  }

  /** The same for racks. */
  public IntStream sharingARack(int racks) {
    return holdings.partitionsInFewerRacksThan(Math.min(racks, holdings.replicas));
  }

  /** Takes what each node leads now as what it has shown that it can carry. */
  public void noteWhatEachCarries() {
    int even = holdings.partitions() / Math.max(1, holdings.racks.nodes());
    for (Holder node : holdings.nodes()) {
      node.carried = Math.min(node.primaries, even);
    }
  }

  /** Notes that a node has given primaries away for its wait, or has since asked for some. */
  public void setHasShed(int node, boolean hasShed) {
    holdings.node(node).hasShed = hasShed;
  }

  /** Takes what a node last said of its disk, which is null if that does not tell its space. */
  public void setDisk(int node, @Nullable DiskUse use) {
    holdings.disks.onReport(holdings.node(node), use);
  }

  /** Whether a node lacks the room to catch up on all that it has. */
  public boolean isOutgrown(int node) {
    return holdings.disks.isOutgrown(holdings.node(node));
  }

  /** About what a node that has been away would gain by catching up. */
  public long missedBytes(int node) {
    return holdings.disks.missedBytes(holdings.node(node));
  }

  /** Whether partitions have shrunk so far that new copies would end a node's lack of space. */
  public boolean gainsRoomByCopies(int node, int partition, int[] holders) {
    List<Holder> others = Arrays.stream(holders).mapToObj(holdings::node).toList();
    return holdings.disks.gainsRoomByCopies(holdings.node(node), partition, others);
  }

  /** Has disks judged as they will be once each replica has grown by so much. */
  public void expectGrowth(long bytes) {
    holdings.disks.growthBytes = bytes;
  }

  /** Whether a node's disk can take a copy of a partition that those nodes hold. */
  public boolean hasRoom(int node, int partition, int[] holders) {
    List<Holder> others = Arrays.stream(holders).mapToObj(holdings::node).toList();
    long bytes = holdings.disks.bytesOf(partition, others);
    return holdings.disks.fits(holdings.node(node), bytes, Disks.FULL);
  }

  /** Moves a node's load towards a measurement, by a weight from 0 to 1. */
  public void blendNodeLoad(int node, long workMicros, double weight) {
    Holder holder = holdings.node(node);
    holder.load = blend(holder.load, workMicros, weight);
  }

  /** The same for a partition, whose calls are among its primary's. */
  public void blendPartitionLoad(int partition, long workMicros, double weight) {
    holdings.setLoad(partition, blend(holdings.load(partition), workMicros, weight));
  }

  private static double blend(double known, long measured, double weight) {
    return known == 0 ? measured : known + weight * (measured - known);
  }

  /**
   * Decides which nodes are to be relieved of load.
   *
   * @param isBusy whether a node has little time to spare
   * @param hasLasted asked of each node that is hot now
   * @param onCool told of each node that is not
   */
  public void markHot(IntPredicate isBusy, IntPredicate hasLasted, IntConsumer onCool) {
    double hotLoad = loadMoves.hotLoad();
    for (Holder node : holdings.nodes()) {
      if (node.load > hotLoad && isBusy.test(node.id)) {
        node.hot = hasLasted.test(node.id);
      } else {
        node.hot = false;
        onCool.accept(node.id);
      }
    }
  }

  /** The candidate that should lead: one that is up and has most room. NONE if there is none. */
  public int choosePrimary(int[] candidates) {
    Holder best = null;
    for (int id : candidates) {
      Holder node = holdings.node(id);
      if (best == null || Holder.FITTEST_TO_LEAD_FIRST.compare(node, best) < 0) {
        best = node;
      }
    }
    return best == null ? NodeIds.NONE : best.id;
  }

  /**
   * A node that is up and allowed, and has room, to hold a replica or stand in beside those
   * staying; or NONE. It is never on one of their machines, and in one of their zones or racks only
   * if no other will do.
   */
  public int chooseHolder(int partition, int[] staying, IntPredicate allowed) {
    return chooseHolder(partition, staying, allowed, node -> 0);
  }

  /**
   * The same, but of places that are as safe it takes one with the least backlog. That adds peers
   * for good, so a node that is merely busy should have a backlog of 0.
   */
  public int chooseHolder(
      int partition, int[] staying, IntPredicate allowed, IntUnaryOperator backlog) {
    List<Holder> others = Arrays.stream(staying).mapToObj(holdings::node).toList();
    long bytes = holdings.disks.bytesOf(partition, others);
    Holder best = null;
    Holder next = choice.choose(others, Crowding.ANY, bytes, node -> allowed.test(node.id));
    while (next != null) {
      best = next;
      int toBeat = backlog.applyAsInt(best.id);
      Predicate<Holder> sooner =
          node -> backlog.applyAsInt(node.id) < toBeat && allowed.test(node.id);
      next = toBeat == 0 ? null : choice.choose(others, best.crowding(others), bytes, sooner);
    }
    return best == null ? NodeIds.NONE : best.id;
  }

  /** The size of a usual replica, or 0 if no node has told its space. */
  public long usualBytes() {
    return holdings.disks.usualBytes();
  }

  /**
   * Up to {@code limit} moves, at most one a partition, among the movable partitions, most urgent
   * first. Any of them may be ignored. A call looks at every node once.
   */
  public List<Move> moves(int limit, IntPredicate movable) {
    return moves(limit, movable, node -> true, true);
  }

  /**
   * The same, with more said of the fleet.
   *
   * @param calm the nodes that may be given a replica which could as well stay where it is
   * @param evenOut whether replicas may be copied just to even out their numbers
   */
  public List<Move> moves(int limit, IntPredicate movable, IntPredicate calm, boolean evenOut) {
    for (Move move : proposed) {
      if (!started.contains(move.partition())) {
        leavers.remove(move.partition());
      }
    }
    Plan plan =
        new Plan(
            holdings,
            limit,
            partition -> !started.contains(partition) && movable.test(partition),
            calm);
    ReplicaMoves replicas = new ReplicaMoves(holdings, choice, plan, loadMoves.heavyLoad());
    replicas.drain();
    new SpaceMoves(holdings, choice, plan).relieve();
    loadMoves.relieve(plan);
    replicas.spread();
    if (evenOut) {
      replicas.balance();
    }
    proposed = plan.finish();
    proposed.forEach(move -> leavers.put(move.partition(), move.from()));
    return proposed;
  }

  /** For a layout. In a move between two holders, they change places. */
  List<Move> corrections() {
    Plan plan = new Plan(holdings);
    new FirstPrimaries(holdings, plan).balance();
    ReplicaMoves replicas = new ReplicaMoves(holdings, choice, plan, 0);
    replicas.spread();
    replicas.balance();
    return plan.finish();
  }
}
