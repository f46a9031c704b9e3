package dev.understudy.raft;

import dev.understudy.env.Address;
import java.util.List;

/**
 * Who this manager is.
 *
 * @param id its number, which its directory records
 * @param address where the other managers reach it
 * @param managers every manager of a new cluster, this one included; later only a hint
 * @param init whether to create a cluster. That happens only if every listed manager answers that
 *     it has never been in one, so the flag is harmless on a restarted or wiped manager. It is
 *     enough for one of them to be given it.
 */
public record RaftOptions(int id, Address address, List<Address> managers, boolean init, int zone) {
  /** More managers than this only slow the group down. */
  public static final int MAX_MANAGERS = 9;

  public RaftOptions {
    managers = List.copyOf(managers);
    if (id < 0) {
      throw new IllegalArgumentException("a manager's number cannot be negative: " + id);
    }
    if (managers.size() > MAX_MANAGERS) {
      throw new IllegalArgumentException("a cluster has at most " + MAX_MANAGERS + " managers");
    }
    if (managers.stream().distinct().count() < managers.size()) {
      throw new IllegalArgumentException("an address appears twice in " + managers);
    }
    if (init && !managers.contains(address)) {
      throw new IllegalArgumentException(
          "to create a cluster, the managers " + managers + " must include this one, " + address);
    }
  }

  /** In zone 0. */
  public RaftOptions(int id, Address address, List<Address> managers, boolean init) {
    this(id, address, managers, init, 0);
  }
}
