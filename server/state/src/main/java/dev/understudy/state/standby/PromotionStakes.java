package dev.understudy.state.standby;

import dev.understudy.protocol.Role;
import dev.understudy.protocol.Standby;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.Station;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a standby holds, and so what a forced promotion would lose.
 *
 * @param closed how many of its partitions are yet to be promoted
 * @param throughMillis those have every write that the source acknowledged before this time
 * @param unusable those that have no whole copy. The time says nothing of them.
 * @param unpacking those of them that will have one soon, without the source
 * @param schemas what a service must be able to run, to read the rows
 * @param losesMessages whether a delivery that is lost may not be made again
 */
public record PromotionStakes(
    String source,
    int sourcePartitions,
    int closed,
    long throughMillis,
    List<Integer> unusable,
    List<Integer> unpacking,
    List<byte[]> schemas,
    boolean losesMessages) {

  /** Throws {@link IllegalArgumentException} unless the cluster is or was a standby. */
  public static PromotionStakes of(List<Station> stations) {
    return of(stations, Role.UNKNOWN);
  }

  /** The same, with the source where that role has it. */
  public static PromotionStakes of(List<Station> stations, Role role) {
    Mirrored first =
        stations.stream().map(Station::mirrored).filter(Objects::nonNull).findFirst().orElse(null);
    boolean anyFollows = stations.stream().anyMatch(each -> each.mode() == Mode.STANDBY);
    int closed = 0;
    long throughMillis = Long.MAX_VALUE;
    List<Integer> unusable = new ArrayList<>();
    Set<byte[]> schemas = new TreeSet<>(Arrays::compare);
    for (int partition = 0; partition < stations.size(); partition++) {
      Station station = stations.get(partition);
      Mirrored mirrored = station.mirrored();
      if (first == null || station.mode() == Mode.RESTORING || station.mode() == Mode.SEALED) {
        throw new IllegalArgumentException(
            "this cluster is no standby: partition " + partition + " follows no other");
      } else if (mirrored == null && anyFollows) {
        // It was emptied where the managers keep no role.
        closed++;
        unusable.add(partition);
      } else if (mirrored != null && station.mode() == Mode.STANDBY) {
        closed++;
        schemas.add(station.schema());
        if (mirrored.isUsable()) {
          throughMillis = Math.min(throughMillis, mirrored.throughMillis());
        } else {
          unusable.add(partition);
        }
      }
    }
    long deliveredMillis = deliveredMillis(stations);

    return new PromotionStakes(
        role.latestAddressOf(Objects.requireNonNull(first).source()),
        first.sourcePartitions(),
        closed,
        throughMillis,
        unusable,
        unusable.stream().filter(each -> stations.get(each).isUnpacking()).toList(),
        List.copyOf(schemas),
        !unusable.isEmpty()
            || usable(stations).anyMatch(each -> each.keptSinceMillis() > deliveredMillis));
  }

  /** The usable partitions have every message that was delivered before this time. */
  private static long deliveredMillis(List<Station> stations) {
    return usable(stations).mapToLong(Mirrored::throughMillis).min().orElse(0)
        - Standby.MOST_SKEW_MILLIS;
  }

  private static Stream<Mirrored> usable(List<Station> stations) {
    return stations.stream()
        .map(Station::mirrored)
        .filter(Objects::nonNull)
        .filter(Mirrored::isUsable);
  }
}
