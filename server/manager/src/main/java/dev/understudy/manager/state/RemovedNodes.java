package dev.understudy.manager.state;

import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.Charter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the managers remember of removed nodes and replaced disks, in case one comes back. */
public final class RemovedNodes {
  private static final int KEPT_REPLACED_DISKS = 8;

  /** The last records of the nodes that an operator has removed, until they join anew. */
  private final Map<Integer, NodeRecord> removed = new TreeMap<>();

  private final Map<Integer, List<KnownDisk>> replacedDisks = new TreeMap<>();

  /** An earlier build may have admitted a removed directory, which then counts again. */
  void onRegistered(Member life) {
    NodeRecord last = removed.remove(life.node());
    if (last != null && last.draining()) {
      keep(KnownDisk.removed(last));
    }
    replacedDisks
        .getOrDefault(life.node(), new ArrayList<>(0))
        .removeIf(each -> each.isRemoved() && each.record().life().sameDisk(life));
  }

  void onRemoved(NodeRecord last) {
    removed.put(last.node(), last);
    for (KnownDisk disk :
        Objects.requireNonNullElse(replacedDisks.remove(last.node()), List.<KnownDisk>of())) {
      if (last.draining() || disk.isRemoved()) {
        keep(KnownDisk.removed(disk.record()));
      }
    }
  }

  void keep(KnownDisk disk) {
    List<KnownDisk> disks =
        replacedDisks.computeIfAbsent(disk.record().node(), unused -> new ArrayList<>());
    disks.removeIf(each -> each.record().life().sameDisk(disk.record().life()));
    disks.add(disk);
    List<KnownDisk> mayReturn = disks.stream().filter(each -> !each.isRemoved()).toList();
    if (mayReturn.size() > KEPT_REPLACED_DISKS) {
      disks.remove(mayReturn.get(0));
    }
  }

  /** The last boot that registered with that life's disk, given the node's latest on any disk. */
  public @Nullable KnownDisk lastOnDisk(Member life, @Nullable KnownDisk latest) {
    return Stream.concat(
            Stream.ofNullable(latest), replacedDisks.getOrDefault(life.node(), List.of()).stream())
        .filter(each -> each.record().life().sameDisk(life))
        .findFirst()
        .orElse(null);
  }

  public List<KnownDisk> replacedDisks() {
    return replacedDisks.values().stream().flatMap(List::stream).toList();
  }

  /**
   * Whether an operator has removed that process or its directory, which a supervisor may well
   * start again. A new directory may join under the same number.
   *
   * @param registered whether it says that managers have admitted it
   */
  public boolean wasRemoved(Member life, boolean registered) {
    KnownDisk disk = lastOnDisk(life, null);
    if (disk != null && disk.isRemoved()) {
      return true;
    }
    NodeRecord last = removed.get(life.node());
    if (last == null) {
      return false;
    }
    // Any other that was admitted may have joined since, under managers that are forgotten.
    boolean mayBeEarlier =
        last.life().isLost()
            || last.earlierBoots().stream().anyMatch(earlier -> earlier.member().equals(life));
    // A loop that its process no longer ran was forgotten without a drain, and may return.
    boolean byOperator = last.draining() && last.life().sameDisk(life);
    return byOperator || last.life().equals(life) || (registered && mayBeEarlier);
  }

  /** By node, ascending. */
  List<Charter.Removal> removals() {
    Map<Integer, Integer> disks = new TreeMap<>();
    Stream.concat(
            removed.values().stream().filter(NodeRecord::draining),
            replacedDisks().stream().filter(KnownDisk::isRemoved).map(KnownDisk::record))
        .forEach(last -> disks.merge(last.node(), 1, Integer::sum));
    return disks.entrySet().stream()
        .map(each -> new Charter.Removal(each.getKey(), each.getValue()))
        .toList();
  }

  public Collection<NodeRecord> removedNodes() {
    return Collections.unmodifiableCollection(removed.values());
  }
}
