package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;

/**
 * Takes the place of a {@link ListDue} while timers are paused. A message that waited would hold up
 * all later ones from its sender.
 *
 * @param held through this key, the index has only what the pause holds back
 */
public record ListDueMessages(ListDue limits, byte[] held) implements SystemCommand {
  /** What to log now, and the next listing's key. */
  public record Found(ListDue.Found due, byte[] held) {
    public static final Codec<Found> CODEC = Records.codec(Found.class);
  }
}
