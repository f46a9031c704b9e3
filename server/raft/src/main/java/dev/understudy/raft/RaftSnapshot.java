package dev.understudy.raft;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;

/**
 * What a snapshot file covers.
 *
 * @param id random, since two snapshots of one index need not have the same bytes
 */
record RaftSnapshot(long id, long cluster, long index, long term, Membership membership) {
  static final RaftSnapshot NONE = new RaftSnapshot(0, 0, 0, 0, Membership.NONE);

  void encode(Encoder out) {
    out.putSigned(id).putSigned(cluster).putSigned(index).putSigned(term);
    Membership.CODEC.encode(membership, out);
  }

  static RaftSnapshot decode(Decoder in) {
    return new RaftSnapshot(
        in.getSigned(),
        in.getSigned(),
        in.getSigned(),
        in.getSigned(),
        Membership.CODEC.decode(in));
  }
}
