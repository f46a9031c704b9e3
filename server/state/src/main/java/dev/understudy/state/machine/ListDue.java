package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.List;

/** Reads the first of the work that is due through that time. The result is a {@link Found}. */
public record ListDue(long throughMillis) implements SystemCommand {
  /**
   * What to log now.
   *
   * @param commands encoded system commands
   * @param nextMillis when to look again, if no write brings earlier work
   */
  public record Found(List<byte[]> commands, long nextMillis) {
    public static final Codec<Found> CODEC = Records.codec(Found.class);
  }
}
