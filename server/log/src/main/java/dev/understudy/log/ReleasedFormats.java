package dev.understudy.log;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Records;

/** Reads what only the logs of earlier releases hold. */
final class ReleasedFormats {
  private record WithoutEpoch(int node, long cluster, long salt, int newestSegment) {}

  private ReleasedFormats() {}

  /** The body of formats 1 to 3. */
  static IdentityFile identityWithoutEpoch(Decoder in) {
    WithoutEpoch old = Records.codec(WithoutEpoch.class).decode(in);
    return new IdentityFile(old.node, old.cluster, old.salt, old.newestSegment, 0);
  }
}
