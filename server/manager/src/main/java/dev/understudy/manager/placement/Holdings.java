package dev.understudy.manager.placement;

import dev.understudy.manager.index.NodeMap;
import dev.understudy.manager.placement.Placement.Use;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who holds and leads each partition, indexed by node and by copyset, in 20 bytes a partition. */
final class Holdings {
  static final int END = -1;

  final int replicas;
  final Racks racks = new Racks();
  final Disks disks = new Disks();

  private final NodeMap<Holder> nodes = new NodeMap<>();
  private final Map<List<Integer>, Copyset> copysets = new HashMap<>();

  private final CrowdedCopysets sharingZones = new CrowdedCopysets(Copyset::zones);
  private final CrowdedCopysets sharingRacks = new CrowdedCopysets(Copyset::racks);

  private int partitions;
  private long weight;
  private final Map<Integer, Double> loads = new HashMap<>();
  private @Nullable Copyset[] copysetOf = {};
  private int[] primaryOf = {};
  private int[] weightOf = {};
  private int[] next = {};
  private int[] previous = {};

  /** A copyset's partitions mostly move one after another, and to the same place. */
  private @Nullable Copyset lastJoined;

  Holdings(int numbers, int replicas) {
    this.replicas = replicas;
    makeRoom(numbers);
  }

  private void makeRoomFor(int partition) {
    if (partition >= copysetOf.length) {
      makeRoom(partition + partition / 8 + 64);
    }
  }

  private void makeRoom(int numbers) {
    int before = copysetOf.length;
    copysetOf = Arrays.copyOf(copysetOf, numbers);
    primaryOf = Arrays.copyOf(primaryOf, numbers);
    weightOf = Arrays.copyOf(weightOf, numbers);
    next = Arrays.copyOf(next, numbers);
    previous = Arrays.copyOf(previous, numbers);
    Arrays.fill(primaryOf, before, numbers, NodeIds.NONE);
    Arrays.fill(weightOf, before, numbers, 1);
  }

  void remove(int partition) {
    setPrimary(partition, NodeIds.NONE);
    loads.remove(partition);
    unlink(partition, copyset(partition));
    copysetOf[partition] = null;
    partitions--;
    weight -= weightOf[partition];
  }

  /** A node that was never described counts as down. */
  Holder node(int id) {
    Holder known = nodes.get(id);
    return known == null ? nodes.add(id, new Holder(id)) : known;
  }

  Collection<Holder> nodes() {
    return nodes.values();
  }

  void setNode(int id, Rack rack, Use use) {
    Holder node = node(id);
    racks.remove(node);
    if (!node.rack.equals(rack)) {
      node.copysets.forEach(this::forgetCrowding);
      node.rack = rack;
      node.copysets.forEach(this::noteCrowding);
    }
    node.use = use;
    racks.add(node);
  }

  void setPrimary(int partition, int primary) {
    if (primaryOf[partition] != primary) {
      lead(partition, -1);
      primaryOf[partition] = primary;
      lead(partition, 1);
    }
  }

  int primary(int partition) {
    return primaryOf[partition];
  }

  /** Its primary's load is measured apart, and does not change with it. */
  void setLoad(int partition, double load) {
    loads.compute(partition, (key, old) -> load == 0 ? null : load);
  }

  /** It is 0 for all but the busiest partitions of each node. */
  double load(int partition) {
    return loads.isEmpty() ? 0 : loads.getOrDefault(partition, 0.0);
  }

  /** The partitions that a node leads and whose loads are known, busiest first. */
  List<Integer> busiestLedBy(Holder node) {
    List<Integer> led = new ArrayList<>();
    for (Copyset copyset : node.copysets) {
      for (int partition = copyset.first; partition != END; partition = next[partition]) {
        if (primaryOf[partition] == node.id && load(partition) > 0) {
          led.add(partition);
        }
      }
    }
    led.sort(Comparator.comparingDouble(partition -> -load(partition)));
    return led;
  }

  Copyset copyset(int partition) {
    return Objects.requireNonNull(copysetOf[partition]);
  }

  boolean isHeldBy(int partition, Holder node) {
    Copyset copyset = partition >= 0 && partition < copysetOf.length ? copysetOf[partition] : null;
    return copyset != null && copyset.holders.contains(node);
  }

  void setHolders(int partition, List<Integer> ids) {
    setHolders(partition, ids.stream().mapToInt(Integer::intValue).toArray());
  }

  /** The ids must be sorted and distinct. */
  void setHolders(int partition, int[] ids) {
    makeRoomFor(partition);
    Copyset old = copysetOf[partition];
    partitions += old == null ? 1 : 0;
    weight += old == null ? weightOf[partition] : 0;
    if (old != null) {
      if (old.consistsOf(ids)) {
        return;
      }
      unlink(partition, old);
    }
    Copyset copyset = lastJoined;
    if (copyset == null || copyset.first == END || !copyset.consistsOf(ids)) {
      copyset = copysets.computeIfAbsent(Arrays.stream(ids).boxed().toList(), this::create);
      lastJoined = copyset;
    }
    copysetOf[partition] = copyset;
    previous[partition] = END;
    next[partition] = copyset.first;
    if (copyset.first != END) {
      previous[copyset.first] = partition;
    }
    copyset.first = partition;
    count(partition, copyset, 1);
  }

  /** The partition after this one in its copyset, or {@link #END}. */
  int next(int partition) {
    return next[partition];
  }

  int partitions() {
    return partitions;
  }

  /** It is 1 unless this comes before the holders. */
  void setWeight(int partition, int itsWeight) {
    makeRoomFor(partition);
    if (copysetOf[partition] == null) {
      weightOf[partition] = itsWeight;
    }
  }

  int weight(int partition) {
    return weightOf[partition];
  }

  /** That of a usual stream or partition, and so about the least that a move changes. */
  int usualWeight() {
    return (int) Math.max(1, weight / Math.max(1, partitions));
  }

  /** Around what each of so many nodes would hold of that weight. */
  Band band(long total, int nodes) {
    return Band.around((double) total / nodes, usualWeight());
  }

  Band evenBand() {
    return band(weight * replicas, racks.nodes());
  }

  /** The copysets that share a zone or a rack although enough are up to span more. */
  List<Copyset> needlesslyCrowded() {
    return Stream.concat(
            sharingZones.spanningFewerThan(racks.zones().size()),
            sharingRacks.spanningFewerThan(racks.count()))
        .distinct()
        .toList();
  }

  private void lead(int partition, int sign) {
    if (primaryOf[partition] != NodeIds.NONE) {
      Holder primary = node(primaryOf[partition]);
      primary.primaries += sign;
      primary.carried = Math.min(primary.carried, primary.primaries);
      primary.load += sign * load(partition);
    }
  }

  private Copyset create(List<Integer> ids) {
    Copyset copyset = new Copyset(ids, ids.stream().map(this::node).toList());
    copyset.holders.forEach(holder -> holder.copysets.add(copyset));
    noteCrowding(copyset);
    return copyset;
  }

  IntStream partitionsInFewerZonesThan(int zones) {
    return sharingZones.spanningFewerThan(zones).flatMapToInt(this::numbersIn);
  }

  IntStream partitionsInFewerRacksThan(int count) {
    return sharingRacks.spanningFewerThan(count).flatMapToInt(this::numbersIn);
  }

  private IntStream numbersIn(Copyset copyset) {
    return IntStream.iterate(copyset.first, number -> number != END, number -> next[number]);
  }

  private void noteCrowding(Copyset copyset) {
    sharingZones.addIfCrowded(copyset);
    sharingRacks.addIfCrowded(copyset);
  }

  private void forgetCrowding(Copyset copyset) {
    sharingZones.remove(copyset);
    sharingRacks.remove(copyset);
  }

  private void unlink(int partition, Copyset copyset) {
    if (previous[partition] == END) {
      copyset.first = next[partition];
    } else {
      next[previous[partition]] = next[partition];
    }
    if (next[partition] != END) {
      previous[next[partition]] = previous[partition];
    }
    count(partition, copyset, -1);
    if (copyset.first == END) {
      copysets.remove(copyset.ids);
      copyset.holders.forEach(holder -> holder.copysets.remove(copyset));
      forgetCrowding(copyset);
    }
  }

  private void count(int partition, Copyset copyset, int change) {
    for (Holder holder : copyset.holders) {
      holder.replicas += change;
      holder.held += change * weightOf[partition];
      racks.changed(holder);
    }
  }
}
