package dev.understudy.state.engine;

import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;

/**
 * Whose log a stored state goes with. An index and a term cannot say that, since young clusters
 * have the same ones.
 */
public record Owner(long cluster, int node) {
  /** Of a state that an earlier release stored, or that was made outside any cluster. */
  public static final Owner UNKNOWN = new Owner(0, NodeIds.NONE);

  public static Owner decode(Decoder in) {
    return new Owner(in.getLong(), in.getInt());
  }

  public Encoder encode(Encoder out) {
    return out.putLong(cluster).putInt(node);
  }

  @Override
  public String toString() {
    int loop = NodeIds.loop(node);
    return NodeIds.processName(node)
        + (loop == 0 ? "" : " (loop " + loop + ")")
        + (cluster == 0 ? "" : " of cluster %016x".formatted(cluster));
  }
}
