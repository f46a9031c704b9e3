package dev.understudy.raft;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;

/**
 * What a snapshot file covers.
 *
 * @param id random, since two snapshots of one index need not have the same bytes
 */
record Snapshot(long id, long cluster, long index, long term, Membership membership) {
  static final Snapshot NONE = new Snapshot(0, 0, 0, 0, Membership.NONE);

  void encode(Encoder out) {
    out.putSigned(id).putSigned(cluster).putSigned(index).putSigned(term);
    Membership.CODEC.encode(membership, out);
  }

  static Snapshot decode(Decoder in) {
    return new Snapshot(
        in.getSigned(),
        in.getSigned(),
        in.getSigned(),
        in.getSigned(),
        Membership.CODEC.decode(in));
  }
}
