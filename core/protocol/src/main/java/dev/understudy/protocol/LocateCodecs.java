package dev.understudy.protocol;

import dev.understudy.protocol.CallMessage.Locate;
import dev.understudy.protocol.CallMessage.Located;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The questions and answers with which each client finds a failed node's partitions. The bytes are
 * those of a derived codec, which released clients use, but take no reflection.
 */
final class LocateCodecs {
  private LocateCodecs() {}

  static void encodeLocate(Locate question, Encoder out) {
    out.putSigned(question.partition()).putSigned(question.knownVersion());
  }

  static Locate decodeLocate(Decoder in) {
    return new Locate((int) in.getSigned(), in.getSigned());
  }

  static void encodeLocated(Located answer, Encoder out) {
    Route route = answer.route();
    out.putSigned(answer.partition()).putBoolean(route != null);
    if (route != null) {
      out.putSigned(route.version()).putSigned(route.primary()).putVar(route.backups().size());
      for (int backup : route.backups()) {
        out.putSigned(backup);
      }
    }
    NodeAddress.encode(answer.addresses(), out);
  }

  static Located decodeLocated(Decoder in) {
    return new Located(
        (int) in.getSigned(), in.getBoolean() ? decodeRoute(in) : null, NodeAddress.decode(in));
  }

  private static Route decodeRoute(Decoder in) {
    long version = in.getSigned();
    int primary = (int) in.getSigned();
    List<Integer> backups = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      backups.add((int) in.getSigned());
    }
    return new Route(version, primary, List.copyOf(backups));
  }
}
