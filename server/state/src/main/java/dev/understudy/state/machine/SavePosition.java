package dev.understudy.state.machine;

import dev.understudy.api.Cursor;
import dev.understudy.service.consumers.GroupPosition;
import dev.understudy.service.consumers.GroupRow;
import dev.understudy.service.consumers.GroupRows;
import dev.understudy.service.events.EventFinder;
import dev.understudy.service.rows.SystemRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores how far a consumer group has come, and which events it sets aside or no longer keeps so.
 * It does nothing if the group has been destroyed since. Its result is empty.
 *
 * @param toldDropped consumers have heard of so many events that expired unread
 * @see GroupRow
 */
public record SavePosition(
    String group,
    long createdIndex,
    GroupPosition position,
    long knownCluster,
    long heardRecoveries,
    long toldDropped,
    List<Outcome> outcomes)
    implements SystemCommand {
  /**
   * What has become of an event that has kept failing, or was retried after that.
   *
   * @param failure null if it has been acknowledged
   */
  public record Outcome(String key, Cursor cursor, boolean wasRetry, @Nullable String failure) {}

  public byte[] runOn(SystemRows store) {
    GroupRows rows = new GroupRows(store, group);
    GroupRow row = rows.get();
    if (row != null && row.createdIndex() == createdIndex) {
      rows.put(new GroupRow(createdIndex, row.settings(), position, knownCluster, heardRecoveries));
      if (toldDropped > 0) {
        rows.onToldOfDropped(toldDropped);
      }
      outcomes.forEach(outcome -> save(outcome, rows, store));
    }
    return new byte[0];
  }

  /** An event that has been discarded, erased or counted as expired meanwhile stays gone. */
  private static void save(Outcome outcome, GroupRows rows, SystemRows store) {
    String failure = outcome.failure;
    if (failure == null) {
      rows.remove(outcome.key, outcome.cursor);
    } else if (!outcome.wasRetry) {
      new EventFinder(store, key -> true, false)
          .keptOfKey(outcome.key, GroupPosition.before(outcome.cursor), outcome.cursor, 1)
          .forEach(event -> rows.setAside(event, failure));
    } else if (rows.noteOf(outcome.key, outcome.cursor) != null) {
      rows.put(new GroupRows.Note(outcome.key, outcome.cursor, failure, false));
    }
  }
}
