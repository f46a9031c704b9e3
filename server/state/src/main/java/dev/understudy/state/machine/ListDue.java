package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.OverdueCounts;
import java.util.List;

/**
 * Reads at most so many items of the work that is due through a time. The result is a {@link
 * Found}. It does not wait for a commit, since the commands are logged behind all that it has seen.
 *
 * @param fromMillis the index has nothing earlier. A store may be slow to pass deleted rows.
 */
public record ListDue(long fromMillis, long throughMillis, int most) implements SystemCommand {
  /**
   * What to log now.
   *
   * @param commands encoded system commands
   * @param firstMillis the time of the index's first item
   * @param nextMillis when to look again, if no write brings earlier work
   * @param isPaused whether only a {@link ListDueMessages} finds work, until an operator says so
   */
  public record Found(
      List<byte[]> commands,
      long firstMillis,
      long nextMillis,
      OverdueCounts setbacks,
      boolean isPaused) {
    public static final Codec<Found> CODEC = Records.codec(Found.class);
  }
}
