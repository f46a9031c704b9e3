package dev.understudy.service.encoding;

import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Encoder;
import org.jspecify.annotations.Nullable;

/** An encoder that one call after another uses for its result, which is then copied only once. */
public final class SpareRoom {
  private static final int KEPT_BYTES = 64 << 10;

  private @Nullable Encoder spare;

  /** It is empty, and valid until the next is taken. */
  public Encoder take() {
    if (spare == null) {
      spare = new Encoder(64, Write.MAX_COMMAND_BYTES);
    }
    spare.clear();
    return spare;
  }

  /** Lets go of an encoder that a long result has made large. */
  public void giveBack(Encoder out) {
    if (out.array().length > KEPT_BYTES) {
      spare = null;
    }
  }
}
