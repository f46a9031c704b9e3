package dev.understudy.manager.serve;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.report.ReportMessage.Holding;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest dry runs of each partition, which are all that an operator can have agreed to. Each is
 * known by the managers' version when it was answered, so none is mistaken for a later, poorer one.
 */
final class Offers {
  private static final int KEPT = 4;

  private final Map<Integer, TreeMap<Long, Offer>> byPartition = new TreeMap<>();

  /** What a dry run promised to keep, of a partition with that floor. */
  record Offer(Holding kept, EntryId floor) {
    /** A risen floor shows that the partition has had a primary since. */
    boolean standsFor(Config config) {
      return config.evidence().floor().equals(floor);
    }

    /** A log that ends in a later term need not hold the entries that were named. */
    boolean isMetBy(Holding held) {
      return !kept.usable()
          || (held.usable()
              && held.lastTerm() == kept.lastTerm()
              && held.lastIndex() >= kept.lastIndex());
    }
  }

  void add(long version, Inspection dryRun) {
    TreeMap<Long, Offer> offers =
        byPartition.computeIfAbsent(dryRun.config.partition(), unused -> new TreeMap<>());
    offers.merge(
        version,
        new Offer(dryRun.best(), dryRun.config.evidence().floor()),
        (one, other) -> Inspection.BY_END.compare(one.kept, other.kept) < 0 ? other : one);
    if (offers.size() > KEPT) {
      offers.pollFirstEntry();
    }
  }

  @Nullable Offer find(long version, int partition) {
    TreeMap<Long, Offer> offers = byPartition.get(partition);
    return offers == null ? null : offers.get(version);
  }

  List<Integer> partitionsAt(long version) {
    return byPartition.keySet().stream().filter(each -> find(version, each) != null).toList();
  }
}
