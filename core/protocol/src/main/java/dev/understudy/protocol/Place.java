package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;

/**
 * A write's place in a chain of calls on one key, which must take effect in order although they are
 * open together. It is not logged: the primary runs a write only behind the one before, and the log
 * keeps that order.
 *
 * @param key its {@linkplain Partitioning#hashOf hash}
 * @param leads whether the one before is known to have taken effect or closed the key, or there is
 *     none
 * @param reads whether the command is a read. Its result is logged like a write's, since a retry
 *     that ran it again could see the writes behind it.
 */
public record Place(long chain, long key, long position, boolean leads, boolean reads) {
  /** The chain of a write that no other will follow. */
  public static final long ALONE = 0;

  void encode(Encoder out) {
    out.putLong(chain).putLong(key).putVar(position).putBoolean(leads).putBoolean(reads);
  }

  static Place decode(Decoder in) {
    return new Place(in.getLong(), in.getLong(), in.getVar(), in.getBoolean(), in.getBoolean());
  }
}
