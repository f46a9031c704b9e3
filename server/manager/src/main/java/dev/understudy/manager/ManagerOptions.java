package dev.understudy.manager;

import dev.understudy.env.Address;
import dev.understudy.raft.RaftOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one manager is started.
 *
 * @param managers every manager of a new cluster, this one included; later only a hint
 * @param init what to create, or null to only join. Nothing is created unless every listed manager
 *     is blank, so it is harmless on a restart. It is enough for one manager to be given it.
 */
public record ManagerOptions(
    int id,
    Address address,
    List<Address> managers,
    @Nullable ClusterPlan init,
    Policy policy,
    int zone) {

  public ManagerOptions {
    managers = new RaftOptions(id, address, managers, init != null).managers();
  }

  /** With the default policy, in zone 0. */
  public ManagerOptions(
      int id, Address address, List<Address> managers, @Nullable ClusterPlan init) {
    this(id, address, managers, init, Policy.DEFAULTS, 0);
  }

  RaftOptions raft() {
    return new RaftOptions(id, address, managers, init != null, zone);
  }
}
