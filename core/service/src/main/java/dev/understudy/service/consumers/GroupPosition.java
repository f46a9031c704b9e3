package dev.understudy.service.consumers;

import dev.understudy.api.Cursor;
import java.util.List;

/**
 * How far a group has come in one partition. It is owed every event behind {@code through}, and the
 * earlier ones of the keys that lag. So a key that is stuck holds back no other's position.
 */
public record GroupPosition(Cursor through, List<Owed> lagging) {
  /**
   * A key's events behind a cursor.
   *
   * @param failures how often the event just behind it has failed, so that a new primary counts on
   * @param firstFailedMillis 0 unless it has
   */
  public record Owed(String key, Cursor after, int failures, long firstFailedMillis) {
    public Owed(String key, Cursor after) {
      this(key, after, 0, 0);
    }
  }

  /** The last place before an event. */
  public static Cursor before(Cursor event) {
    return new Cursor(event.millis(), event.serial() - 1);
  }
}
