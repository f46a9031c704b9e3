package dev.understudy.manager.state;

import dev.understudy.env.Address;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Rack;
import java.util.List;

/** A {@link NodeRecord} as formats 2 and 3 store it. Format 3 lists the zones apart. */
record StoredNode(
    Member life,
    int rack,
    Address address,
    List<Mark> earlierBoots,
    List<Long> provenBoots,
    int schema,
    Health health,
    boolean draining) {

  static StoredNode of(NodeRecord node) {
    return new StoredNode(
        node.life(),
        node.rack().number(),
        node.address(),
        node.earlierBoots(),
        node.provenBoots(),
        node.schema(),
        node.health(),
        node.draining());
  }

  NodeRecord inZone(int zone) {
    return new NodeRecord(
        life, new Rack(zone, rack), address, earlierBoots, provenBoots, schema, health, draining);
  }
}
