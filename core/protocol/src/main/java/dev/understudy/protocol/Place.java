package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A write's place in a chain of calls on one key, which must take effect in order although they are
 * open together. It is not logged: the primary runs a write only behind the one before, and the log
 * keeps that order.
 *
 * @param key its {@linkplain Partitioning#hashOf hash}
 * @param leads whether the one before is known to be settled, or there is none
 * @param reads whether the command is a read. Its result is logged like a write's, since a retry
 *     that ran it again could see the writes behind it.
 * @param condition null at the first feature level
 */
public record Place(
    long chain,
    long key,
    long position,
    boolean leads,
    boolean reads,
    @Nullable Condition condition) {
  /** The chain of a write that no other will follow. */
  public static final long ALONE = 0;

  void encode(Encoder out) {
    out.putLong(chain).putLong(key).putVar(position).putBoolean(leads).putBoolean(reads);
    if (condition != null) {
      condition.encode(out);
    }
  }

  static Place decode(Decoder in, boolean conditional) {
    return new Place(
        in.getLong(),
        in.getLong(),
        in.getVar(),
        in.getBoolean(),
        in.getBoolean(),
        conditional ? Condition.decode(in) : null);
  }
}
