package dev.understudy.state.ids;

import dev.understudy.protocol.Effect;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Closes a key to chained writes whose given ids are dated up to a time.
 *
 * @param key its hash
 */
public record Closing(long key, long throughMillis) {
  private static final int RESULT_BYTES = 3 * Long.BYTES;

  /** The one that a logged effect carries, if any. */
  public static @Nullable Closing in(Effect effect) {
    if (effect.kind() != Effect.Kind.EXPIRED || effect.result().length != RESULT_BYTES) {
      return null;
    }
    ByteBuffer behindHorizon = ByteBuffer.wrap(effect.result()).position(Long.BYTES);
    return new Closing(behindHorizon.getLong(), behindHorizon.getLong());
  }

  /** The effect of a write that has expired, and carries this. */
  public Effect toEffect(long horizonMillis) {
    ByteBuffer result = ByteBuffer.allocate(RESULT_BYTES);
    result.putLong(horizonMillis).putLong(key).putLong(throughMillis);
    return new Effect(Effect.Kind.EXPIRED, result.array());
  }
}
