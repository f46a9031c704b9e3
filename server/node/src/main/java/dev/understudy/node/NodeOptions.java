package dev.understudy.node;

import dev.understudy.env.Address;
import dev.understudy.log.LogSettings;
import dev.understudy.node.session.StartCheck;
import dev.understudy.protocol.Rack;
import dev.understudy.state.StateSettings;
import java.util.List;

/**
 * How one node runs.
 *
 * @param node its id, from {@link NodeIds#of}
 * @param loops how many its process runs
 * @param address where others reach it
 */
public record NodeOptions(
    int node,
    int loops,
    Rack rack,
    Address address,
    List<Address> managers,
    Timing timing,
    LogSettings log,
    StateSettings state,
    StartCheck.Policy startCheck) {
  public NodeOptions(
      int node,
      int loops,
      Rack rack,
      Address address,
      List<Address> managers,
      Timing timing,
      LogSettings log,
      StateSettings state) {
    this(node, loops, rack, address, managers, timing, log, state, StartCheck.Policy.IGNORE);
  }
}
