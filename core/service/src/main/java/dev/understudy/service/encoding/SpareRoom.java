package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.Encoder;
import org.jspecify.annotations.Nullable;

/** An encoder for each thread to use again, so that a value is not copied each time it doubles. */
public final class SpareRoom {
  private static final int KEPT_BYTES = 64 << 10;

  /** It is empty while the encoder is in use, so a use that fails or nests does no harm. */
  private final ThreadLocal<@Nullable Encoder[]> spare =
      ThreadLocal.withInitial(() -> new Encoder[1]);

  private final int limit;

  /** Its encoders have that limit. */
  public SpareRoom(int limit) {
    this.limit = limit;
  }

  /** It is empty. */
  public Encoder take() {
    @Nullable Encoder[] holder = spare.get();
    Encoder out = holder[0];
    holder[0] = null;
    return out == null ? new Encoder(64, limit) : out;
  }

  /** Takes an encoder back, and returns a copy of what it held. */
  public byte[] finish(Encoder out) {
    byte[] bytes = out.toBytes();
    if (out.array().length <= KEPT_BYTES) {
      out.clear();
      spare.get()[0] = out;
    }
    return bytes;
  }
}
