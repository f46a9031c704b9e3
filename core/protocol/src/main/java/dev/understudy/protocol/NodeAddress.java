package dev.understudy.protocol;

import dev.understudy.env.Address;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/** Where a node listens. */
public record NodeAddress(int node, Address address) {
  public static void encode(List<NodeAddress> all, Encoder out) {
    out.putVar(all.size());
    for (NodeAddress each : all) {
      out.putSigned(each.node).putString(each.address.host()).putSigned(each.address.port());
    }
  }

  public static List<NodeAddress> decode(Decoder in) {
    List<NodeAddress> all = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      int node = (int) in.getSigned();
      all.add(new NodeAddress(node, new Address(in.getString(), (int) in.getSigned())));
    }
    return all;
  }
}
