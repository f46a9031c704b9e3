package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.Setbacks;
import java.util.List;

/**
 * Reads at most so many items of the work that is due through a time. The result is a {@link
 * Found}. It does not wait for a commit, since the commands are logged behind all that it has seen.
 *
 * @param fromMillis the index has nothing earlier. A store may be slow to pass deleted rows.
 * @param held through this key, the index has only what a pause holds back
 */
public record ListDue(long fromMillis, long throughMillis, int most, byte[] held)
    implements SystemCommand {
  public ListDue(long fromMillis, long throughMillis, int most) {
    this(fromMillis, throughMillis, most, new byte[0]);
  }

  /**
   * What to log now.
   *
   * @param commands encoded system commands
   * @param firstMillis the time of the index's first item
   * @param nextMillis when to look again, if no write brings earlier work
   * @param isPaused whether only messages are to run until an operator says so
   * @param held for the next listing
   */
  public record Found(
      List<byte[]> commands,
      long firstMillis,
      long nextMillis,
      Setbacks setbacks,
      boolean isPaused,
      byte[] held) {
    public static final Codec<Found> CODEC = Records.codec(Found.class);
  }
}
