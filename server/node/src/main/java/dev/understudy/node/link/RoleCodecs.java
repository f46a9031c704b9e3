package dev.understudy.node.link;

import dev.understudy.env.Address;
import dev.understudy.node.link.PeerMessage.Configure;
import dev.understudy.node.link.PeerMessage.Open;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.report.ConfigList;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * The wire forms of the messages that carry a configuration. A failure sends one for each
 * partition, and a derived codec would build its fifteen records by reflection.
 */
final class RoleCodecs {
  private RoleCodecs() {}

  static void encodeConfigure(Configure news, Encoder out) {
    ConfigList.CODEC.encode(List.of(news.config()), out);
    out.putSigned(news.era().epoch()).putSigned(news.era().leap());
    out.putVar(news.addresses().size());
    for (NodeAddress each : news.addresses()) {
      out.putSigned(each.node()).putString(each.address().host()).putVar(each.address().port());
    }
  }

  static Configure decodeConfigure(Decoder in) {
    List<Config> configs = ConfigList.CODEC.decode(in);
    if (configs.size() != 1) {
      throw new MalformedException("a peer passes on " + configs.size() + " configurations as one");
    }
    Era era = new Era(in.getSigned(), in.getSigned());
    List<NodeAddress> addresses = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      addresses.add(
          new NodeAddress((int) in.getSigned(), new Address(in.getString(), in.getVarInt())));
    }
    return new Configure(configs.get(0), era, addresses);
  }

  static void encodeOpen(Open open, Encoder out) {
    encodeConfigure(open.news(), out.putSigned(open.ticket()).putBoolean(open.forEvidence()));
  }

  static Open decodeOpen(Decoder in) {
    long ticket = in.getSigned();
    boolean forEvidence = in.getBoolean();
    return new Open(decodeConfigure(in), ticket, forEvidence);
  }
}
