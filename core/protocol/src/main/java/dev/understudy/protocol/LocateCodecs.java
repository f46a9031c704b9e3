package dev.understudy.protocol;

import dev.understudy.protocol.CallMessage.Locate;
import dev.understudy.protocol.CallMessage.Located;
import dev.understudy.protocol.CallMessage.StreamLocated;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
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
      encodeRoute(route, out);
    }
    NodeAddress.encode(answer.addresses(), out);
  }

  private static void encodeRoute(Route route, Encoder out) {
    out.putSigned(route.version()).putSigned(route.primary()).putVar(route.backups().size());
    for (int backup : route.backups()) {
      out.putSigned(backup);
    }
  }

  static void encodeStreamLocated(StreamLocated answer, Encoder out) {
    encodeRoute(answer.route(), out);
    NodeAddress.encode(answer.addresses(), out);
    out.putVar(answer.partitions().runs().size());
    for (PartitionRanges.Run run : answer.partitions().runs()) {
      out.putVar(run.first()).putVar(run.count());
    }
  }

  static StreamLocated decodeStreamLocated(Decoder in) {
    Route route = decodeRoute(in);
    List<NodeAddress> addresses = NodeAddress.decode(in);
    List<PartitionRanges.Run> runs = new ArrayList<>();
    for (int left = in.getCount(), before = 0; left > 0; left--) {
      PartitionRanges.Run run = new PartitionRanges.Run(in.getVarInt(), in.getVarInt(), before);
      before += run.count();
      runs.add(run);
    }
    try {
      return new StreamLocated(route, addresses, new PartitionRanges(runs));
    } catch (IllegalArgumentException unsound) {
      throw new MalformedException(String.valueOf(unsound.getMessage()));
    }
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
