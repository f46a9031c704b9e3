package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;

/**
 * How a partition remembers request ids from some entry on.
 *
 * @param areSecond false only in logs from before release 0.4, whose ids follow the first rules
 * @param followsDoubt whether its stream has begun a term on what may be less than was committed,
 *     since the partition's previous entry. The partition then keeps that entry as a landmark.
 */
public record IdRules(int windowMillis, boolean areSecond, boolean followsDoubt) {
  /** A time that is further ahead of the cluster's comes from a wrong clock. */
  public static final int FUTURE_MILLIS = 10_000;

  private static final int SECOND = 1;
  private static final int FOLLOWS_DOUBT = 2;

  public IdRules(int windowMillis, boolean areSecond) {
    this(windowMillis, areSecond, false);
  }

  void encode(Encoder out) {
    out.putInt(windowMillis).putByte((areSecond ? SECOND : 0) | (followsDoubt ? FOLLOWS_DOUBT : 0));
  }

  static IdRules decode(Decoder in) {
    int windowMillis = in.getInt();
    int flags = in.getByte();
    return new IdRules(windowMillis, (flags & SECOND) != 0, (flags & FOLLOWS_DOUBT) != 0);
  }
}
