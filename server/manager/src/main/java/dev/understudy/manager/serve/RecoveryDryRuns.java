package dev.understudy.manager.serve;

import dev.understudy.manager.health.Fleet;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The latest dry runs of each partition, which are all that an operator can have agreed to. Each is
 * known by the managers' version when it was answered, so none is mistaken for a later, poorer one.
 */
final class RecoveryDryRuns {
  private static final int KEPT = 4;

  private final Map<Integer, TreeMap<Long, Offer>> byPartition = new TreeMap<>();
  private final Map<Integer, Long> lapsedThrough = new TreeMap<>();
  private final Set<Integer> open = new TreeSet<>();

  /**
   * What a dry run promised to keep, of a partition with that floor.
   *
   * @param silent the members that the leader was not hearing at that time
   */
  record Offer(EntryId kept, EntryId floor, List<Integer> silent, long nanos) {
    /**
     * A risen floor shows that the partition has had a primary since. Members that were only frozen
     * go on with the same floor, and may save a write before they report that they serve.
     */
    boolean standsFor(Config config, Fleet fleet) {
      return config.evidence().floor().equals(floor)
          && silent.stream()
              .map(fleet::find)
              .noneMatch(node -> node == null || fleet.wasHeardSince(node, nanos));
    }

    /** A log that ends in a later term need not hold the entries that were named. */
    boolean isMetBy(EntryId end) {
      return kept.index() == 0 || (end.term() == kept.term() && end.index() >= kept.index());
    }
  }

  void add(long version, Inspection dryRun, List<Integer> silent, long nanos) {
    TreeMap<Long, Offer> offers =
        byPartition.computeIfAbsent(dryRun.config.partition(), unused -> new TreeMap<>());
    open.add(dryRun.config.partition());
    offers.merge(
        version,
        new Offer(dryRun.kept(), dryRun.config.evidence().floor(), silent, nanos),
        (one, other) -> RecoverableReach.BY_END.compare(one.kept, other.kept) < 0 ? other : one);
    if (offers.size() > KEPT) {
      offers.pollFirstEntry();
    }
  }

  boolean haveAllLapsed() {
    return open.isEmpty();
  }

  /** Ends the partition's dry runs so far. They are still listed, so that a command can say so. */
  void lapse(int partition) {
    TreeMap<Long, Offer> offers = byPartition.get(partition);
    if (offers != null && open.remove(partition)) {
      lapsedThrough.put(partition, offers.lastKey());
    }
  }

  /** Null if there was none, or it has lapsed. */
  @Nullable Offer find(long version, int partition) {
    TreeMap<Long, Offer> offers = byPartition.get(partition);
    return offers == null || version <= lapsedThrough.getOrDefault(partition, 0L)
        ? null
        : offers.get(version);
  }

  List<Integer> partitionsAt(long version) {
    return byPartition.entrySet().stream()
        .filter(each -> each.getValue().containsKey(version))
        .map(Map.Entry::getKey)
        .toList();
  }
}
