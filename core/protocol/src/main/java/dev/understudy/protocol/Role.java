package dev.understudy.protocol;

import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's part among others. The managers keep it, since a partition forgets its own when it is
 * emptied.
 *
 * @param version orders a cluster's roles. It is 0 until its managers have recorded one.
 * @param standbys the ids of the clusters that may follow it and stop it. It is null if an earlier
 *     release may have enlisted some.
 * @param source the cluster that it follows, until all of it has been opened
 * @param inherited those that the source had yet to stop when it was enlisted
 * @param ownAddress where earlier clusters are to send callers, once it has been promoted
 * @param unstopped the earlier clusters that may still serve
 * @param successor the address of the cluster that has taken over for good, or empty
 * @param isGivenUp whether its closed partitions may be emptied, so that none may be promoted
 */
public record Role(
    long version,
    @Nullable List<Long> standbys,
    @Nullable Elder source,
    List<Elder> inherited,
    String ownAddress,
    List<Elder> unstopped,
    String successor,
    boolean isGivenUp) {
  public static final Role UNKNOWN = new Role(0, null, null, List.of(), "", List.of(), "", false);
  public static final Role NEW = new Role(1, List.of(), null, List.of(), "", List.of(), "", false);

  /**
   * A cluster that had the keys earlier.
   *
   * @param heirs the ids of those that had them in between
   */
  public record Elder(String address, int partitions, List<Long> heirs) {
    public Elder(String address, int partitions) {
      this(address, partitions, List.of());
    }

    public Elder passedOnBy(long heir) {
      return new Elder(
          address, partitions, Stream.concat(heirs.stream(), Stream.of(heir)).toList());
    }

    Elder withManagersOf(String heard) {
      return ClusterAddress.idIn(heard) == ClusterAddress.idIn(address)
          ? new Elder(ClusterAddress.including(address, Address.parseAll(heard)), partitions, heirs)
          : this;
    }

    boolean isAmong(List<Elder> others) {
      return others.stream()
          .anyMatch(other -> ClusterAddress.idIn(other.address) == ClusterAddress.idIn(address));
    }
  }

  public boolean isKnown() {
    return version != 0;
  }

  /** Whether it is known to have no standby, so that no node may stop it. */
  public boolean isGuarded() {
    return !mayHaveStandby(any -> true);
  }

  public boolean mayHaveStandby(LongPredicate hasId) {
    return standbys == null || standbys.stream().anyMatch(hasId::test);
  }

  /** Where the cluster with that address was last known to be. */
  public String latestAddressOf(String address) {
    return Stream.concat(Stream.ofNullable(source), unstopped.stream())
        .map(Elder::address)
        .filter(each -> ClusterAddress.idIn(each) == ClusterAddress.idIn(address))
        .findFirst()
        .orElse(address);
  }

  public boolean mustStop(String address) {
    return new Elder(address, 0).isAmong(unstopped);
  }

  public Role orIfLater(@Nullable Role other) {
    return other != null && other.version > version ? other : this;
  }

  /** What an operator should know. */
  public List<String> warnings() {
    return unstopped.stream()
        .map(
            each ->
                "the old cluster %s has yet to be stopped, and may still serve. If it is gone for good, use `promote --forget`"
                    .formatted(each.address))
        .toList();
  }
}
