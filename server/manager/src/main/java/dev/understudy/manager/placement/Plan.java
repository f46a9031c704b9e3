package dev.understudy.manager.placement;

import dev.understudy.manager.placement.Placement.Use;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Moves being chosen. Each is applied to the index at once, so the next sees it, and undone later.
 */
final class Plan {
  /** Bounds a call's work when the manager calls nearly every partition immovable. */
  private static final int MAX_PROBES = 200_000;

  private final Holdings holdings;
  private final int limit;
  private final boolean isLayout;
  private final IntPredicate movable;
  private final IntPredicate calm;
  private final Map<Integer, Move> moves = new LinkedHashMap<>();
  private final List<Runnable> undo = new ArrayList<>();
  private int probes;

  /** For a layout, whose moves need no copies. */
  Plan(Holdings holdings) {
    this(holdings, Integer.MAX_VALUE, any -> true, any -> true, true);
  }

  Plan(Holdings holdings, int limit, IntPredicate movable, IntPredicate calm) {
    this(holdings, limit, movable, calm, false);
  }

  private Plan(
      Holdings holdings, int limit, IntPredicate movable, IntPredicate calm, boolean isLayout) {
    this.isLayout = isLayout;
    this.calm = calm;
    this.holdings = holdings;
    this.limit = limit;
    this.movable = movable;
  }

  boolean isOpen() {
    return moves.size() < limit && probes < MAX_PROBES;
  }

  boolean mayMove(int partition) {
    probes++;
    return !moves.containsKey(partition) && movable.test(partition);
  }

  /** Whether the copyset is whole, with none of its nodes down. */
  boolean isHealthy(Copyset copyset) {
    probes++;
    return copyset.holders.size() <= holdings.replicas
        && copyset.holders.stream().noneMatch(holder -> holder.use == Use.DOWN);
  }

  /** Whether a node may be given a replica that could as well stay where it is. */
  boolean takes(Holder node) {
    return calm.test(node.id);
  }

  /**
   * Moves one of the copyset's partitions, if any may move that is wanted, and leaves the receiver
   * within that fill.
   */
  boolean copy(Copyset copyset, Holder from, Holder to, IntPredicate wanted, double mostFill) {
    if (!isLayout && to.crowding(copyset.holders) == Crowding.SAME_MACHINE) {
      return false; // Both would hold it until the copy is whole, and only one of them may.
    }
    IntPredicate fits = holdings.disks.fitting(copyset.holders, to, mostFill);
    int partition = firstMovable(copyset, wanted.and(fits));
    if (partition != Holdings.END) {
      copy(partition, from, to);
    }
    return partition != Holdings.END;
  }

  /** Of the copyset's partitions that are wanted, or {@link Holdings#END}. */
  int firstMovable(Copyset copyset, IntPredicate wanted) {
    for (int each = copyset.first;
        each != Holdings.END && probes < MAX_PROBES;
        each = holdings.next(each)) {
      if (!wanted.test(each)) {
        probes++;
      } else if (mayMove(each)) {
        return each;
      }
    }
    return Holdings.END;
  }

  void copy(int partition, Holder from, Holder to) {
    List<Integer> ids = holdings.copyset(partition).ids;
    moves.put(partition, new Move(partition, from.id, to.id));
    undo.add(() -> holdings.setHolders(partition, ids));
    holdings.setHolders(
        partition, ids.stream().map(id -> id == from.id ? to.id : id).sorted().toList());
  }

  void handOver(int partition, Holder to) {
    int from = holdings.primary(partition);
    moves.put(partition, new Move(partition, from, to.id));
    undo.add(() -> holdings.setPrimary(partition, from));
    holdings.setPrimary(partition, to.id);
  }

  /** Restores the index, since the manager may not make every move. */
  List<Move> finish() {
    undo.forEach(Runnable::run);
    return List.copyOf(moves.values());
  }
}
