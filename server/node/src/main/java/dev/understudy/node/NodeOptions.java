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
 *     emulator that cuts the longest wait beside a returning zone from up to 6 s to 0.7 s. It is
 *     off since it still moves roles among equal nodes near their peak. Turn it on, for the
 *     managers too, where a few costly keys or a lost zone overload some primaries. See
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
