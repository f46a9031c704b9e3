package dev.understudy.manager.placement;

import java.util.ArrayList;
import java.util.List;

/** A set of nodes that hold some partitions together. */
final class Copyset {
  final List<Integer> ids;
  final List<Holder> holders;

  /** The head of its list of partitions, which {@link Holdings} links. */
  int first = Holdings.END;

  Copyset(List<Integer> ids, List<Holder> holders) {
    this.ids = ids;
    this.holders = holders;
  }

  boolean consistsOf(int[] sortedIds) {
    boolean same = sortedIds.length == holders.size();
    for (int i = 0; same && i < sortedIds.length; i++) {
      same = holders.get(i).id == sortedIds[i];
    }
    return same;
  }

  List<Holder> without(Holder leaver) {
    List<Holder> rest = new ArrayList<>(holders);
    rest.remove(leaver);
    return rest;
  }

  int racks() {
    return (int) holders.stream().map(holder -> holder.rack).distinct().count();
  }

  int zones() {
    return (int) holders.stream().mapToInt(holder -> holder.rack.zone()).distinct().count();
  }
}
