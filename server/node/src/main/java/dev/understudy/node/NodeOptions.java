package dev.understudy.node;

import dev.understudy.env.Address;
import dev.understudy.log.LogSettings;
import dev.understudy.protocol.Rack;
import dev.understudy.state.StateSettings;
import java.util.List;

/**
 * How one node runs.
 *
 * @param node its id, from {@link NodeIds#of}
 * @param loops how many its process runs
 * @param address where others reach it
 * @param balancesByWait whether it moves its own primaries to where calls would wait less. In the
 *     emulator that cuts the longest waits beside slow and returning machines. It is off until it
 *     has also won on real nodes, at their peak too, and the stories of the rules that it replaces
 *     hold with it. Turn it on, for the managers too, to try it on a fleet with noisy hosts. See
 *     journal/one-rule-for-slow-machines.md.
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
    boolean balancesByWait) {
  public NodeOptions(
      int node,
      int loops,
      Rack rack,
      Address address,
      List<Address> managers,
      Timing timing,
      LogSettings log,
      StateSettings state) {
    this(node, loops, rack, address, managers, timing, log, state, false);
  }
}
