package dev.understudy.env;

import java.util.AbstractList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster's managers and its id, as {@code ID@HOST:PORT,...}. It is a list, so that the id goes
 * wherever a program passes its managers.
 */
public final class ClusterAddress extends AbstractList<Address> {
  private final long cluster;
  private final List<Address> managers;

  /** The id 0 means whichever cluster answers there. */
  public ClusterAddress(long cluster, List<Address> managers) {
    this.cluster = cluster;
    this.managers = List.copyOf(managers);
  }

  /** Reads an id as {@code status} shows it. */
  public static long parseId(String id) {
    if (!id.matches("[0-9a-fA-F]{16}") || id.matches("0+")) {
      throw new IllegalArgumentException(
          "'" + id + "' is not a cluster's id, which `status` shows as 16 hexadecimal digits");
    }
    return Long.parseUnsignedLong(id, 16);
  }

  /** The id that came with those managers or beside them, or 0. Throws if the two differ. */
  public static long idOf(List<Address> managers, long beside) {
    long own = managers instanceof ClusterAddress address ? address.cluster : 0;
    if (own != 0 && beside != 0 && own != beside) {
      throw new IllegalArgumentException(
          "the address names cluster %016x, but the id %016x was also given"
              .formatted(own, beside));
    }
    return own != 0 ? own : beside;
  }

  @Override
  public Address get(int position) {
    return managers.get(position);
  }

  @Override
  public int size() {
    return managers.size();
  }

  /** The id in an address. Throws {@link IllegalArgumentException} if it has none. */
  public static long idIn(String address) {
    long cluster = idOf(Address.parseAll(address), 0);
    if (cluster == 0) {
      throw new IllegalArgumentException("the address lacks its cluster's id");
    }
    return cluster;
  }

  /**
   * The address with those managers. As many earlier ones stay, since whoever names them may be
   * behind.
   */
  public static String including(String address, List<Address> heard) {
    List<Address> known = Address.parseAll(address);
    if (known.containsAll(heard)) {
      return address;
    }
    Stream<Address> all = Stream.concat(heard.stream(), known.stream()).distinct();
    return new ClusterAddress(idIn(address), all.limit(2L * heard.size()).toList()).toString();
  }

  @Override
  public String toString() {
    return (cluster == 0 ? "" : "%016x@".formatted(cluster))
        + managers.stream().map(Address::toString).collect(Collectors.joining(","));
  }
}
