package dev.understudy.manager.state;

import dev.understudy.env.Address;
import dev.understudy.env.MachineSigns;
import dev.understudy.manager.placement.Placement;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Standing;
import java.util.List;

/**
 * What the managers have committed about a node.
 *
 * @param life its registered disk and boot
 * @param earlierBoots where its earlier boots ended, as its disk had it at registration
 * @param provenBoots its earlier boots after which every restart came with proof
 * @param schema a position in the cluster's list of schemas
 */
public record NodeRecord(
    Member life,
    Rack rack,
    Address address,
    List<Mark> earlierBoots,
    List<Long> provenBoots,
    int schema,
    Health health,
    boolean draining,
    MachineSigns machine) {
  /** That of a node whose machine is not known. */
  public NodeRecord(
      Member life,
      Rack rack,
      Address address,
      List<Mark> earlierBoots,
      List<Long> provenBoots,
      int schema,
      Health health,
      boolean draining) {
    this(
        life,
        rack,
        address,
        earlierBoots,
        provenBoots,
        schema,
        health,
        draining,
        MachineSigns.UNKNOWN);
  }

  public int node() {
    return life.node();
  }

  /** The standing of this node in a configuration that names that life. */
  public Standing standingOf(Member named) {
    return Standing.of(named, life, provenBoots);
  }

  public NodeRecord withHealth(Health verdict) {
    return new NodeRecord(
        life, rack, address, earlierBoots, provenBoots, schema, verdict, draining, machine);
  }

  public NodeRecord withDraining(boolean drain) {
    return new NodeRecord(
        life, rack, address, earlierBoots, provenBoots, schema, health, drain, machine);
  }

  public NodeRecord on(MachineSigns signs) {
    return new NodeRecord(
        life, rack, address, earlierBoots, provenBoots, schema, health, draining, signs);
  }

  /** Whether it may be given more to do. */
  public boolean isAccepting() {
    return health == Health.UP && !draining;
  }

  public Placement.Use use() {
    return isAccepting()
        ? Placement.Use.UP
        : health == Health.UP ? Placement.Use.DRAINING : Placement.Use.DOWN;
  }
}
