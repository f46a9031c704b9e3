package dev.understudy.manager.serve;

import dev.understudy.manager.placement.Placement;
import dev.understudy.protocol.Rack;
import dev.understudy.raft.Raft;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says where the places of the machines keep replicas or managers from being spread well. */
final class SpreadWarnings {
  /** A node may be forced to hold this much more than an even share before it is worth a word. */
  private static final double TOLERATED_SHARE = 1.5;

  private SpreadWarnings() {}

  /** For the rack of each node, and the zone of each voting manager. */
  static List<String> of(List<Rack> nodes, List<Integer> managerZones, int replicas) {
    Map<Integer, Long> zones = count(nodes, Rack::zone);
    List<String> warnings = new ArrayList<>();
    if (zones.size() < 2) {
      return uneven(count(nodes, rack -> rack), String::valueOf, "racks", replicas);
    }
    if (zones.size() < replicas) {
      warnings.add(
          "%d zones cannot keep %d replicas apart, so the loss of one takes several of a partition's"
              .formatted(zones.size(), replicas));
    }
    count(managerZones, zone -> zone)
        .forEach(
            (zone, managers) -> {
              if (zone != Raft.UNKNOWN_ZONE && 2 * managers >= managerZones.size()) {
                warnings.add(
                    "zone %d has %d of %d managers, so nothing fails over if it is lost"
                        .formatted(zone, managers, managerZones.size()));
              }
            });
    warnings.addAll(uneven(zones, zone -> "zone " + zone, "zones", replicas));
    return warnings;
  }

  /** Counts the partitions that are spread worse than the racks of those nodes allow. */
  static List<String> ofPartitions(List<Rack> nodes, Placement placement, IntUnaryOperator sizeOf) {
    return Stream.of(
            Map.entry(
                "zone", placement.sharingAZone(count(nodes, Rack::zone).size()).map(sizeOf).sum()),
            Map.entry(
                "rack",
                placement.sharingARack(count(nodes, rack -> rack).size()).map(sizeOf).sum()))
        .filter(sharing -> sharing.getValue() > 0)
        .map(
            sharing ->
                "%d partitions have several replicas in one %s, until nodes elsewhere can take them"
                    .formatted(sharing.getValue(), sharing.getKey()))
        .toList();
  }

  /** Keeping replicas apart comes before balance, so the nodes of small places hold more. */
  private static <P> List<String> uneven(
      Map<P, Long> nodesByPlace, Function<P, String> name, String places, int replicas) {
    if (nodesByPlace.size() < 2 || replicas < 2) {
      return List.of();
    }
    List<Map.Entry<P, Long>> bySize = new ArrayList<>(nodesByPlace.entrySet());
    bySize.sort(Collections.reverseOrder(Map.Entry.comparingByValue()));
    long all = bySize.stream().mapToLong(Map.Entry::getValue).sum();
    Map.Entry<P, Long> smallest = bySize.get(bySize.size() - 1);
    // A place with more than its share of the nodes still takes just one replica of a partition.
    long sharing = all;
    int left = Math.min(replicas, bySize.size());
    for (Map.Entry<P, Long> place : bySize) {
      if (left > 1 && place.getValue() * left > sharing) {
        sharing -= place.getValue();
        left--;
      }
    }
    double share = (double) left / sharing * all / replicas;
    return share <= TOLERATED_SHARE
        ? List.of()
        : List.of(
            "the %s are uneven: a node in %s holds %d%% of an even share, to keep replicas apart"
                .formatted(places, name.apply(smallest.getKey()), Math.round(100 * share)));
  }

  private static <T, P> Map<P, Long> count(List<T> items, Function<T, P> place) {
    return items.stream()
        .collect(Collectors.groupingBy(place, TreeMap::new, Collectors.counting()));
  }
}
