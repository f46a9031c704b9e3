package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;

/**
 * A write's place in a chain of calls to one partition, which must take effect in order although
 * they are open together. It is not logged: the primary runs a write only behind the one before,
 * and the log keeps that order.
 *
 * @param leads whether the one before is known to have taken effect, or there is none
 * @param reads whether the command is a read. Its result is logged like a write's, since a retry
 *     that ran it again could see the writes behind it.
 */
public record Place(long chain, long position, boolean leads, boolean reads) {
  void encode(Encoder out) {
    out.putLong(chain).putVar(position).putBoolean(leads).putBoolean(reads);
  }

  static Place decode(Decoder in) {
    return new Place(in.getLong(), in.getVar(), in.getBoolean(), in.getBoolean());
  }
}
