package dev.understudy.state.machine;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.consumers.GroupRows;
import dev.understudy.service.events.EventFinder;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.rows.SystemRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads events that a consumer group is owed: first those of keys that lag behind {@code through},
 * and then up to so many of the feed's behind that.
 */
public record ReadOwed(String group, List<Key> keys, Cursor through, int mostOfFeed)
    implements SystemCommand {
  /** A key's events behind a cursor, or else those of them that are set aside and retried. */
  public record Key(String key, Cursor after, boolean isRetry) {}

  /** What a key has, and whether that is all. */
  public record OfKey(List<StoredEvent> events, boolean isAll) {}

  /**
   * The result.
   *
   * @param keys those of the first keys, as far as there was room
   * @param passed the feed has no other event up to here
   * @param next the first behind that
   */
  public record Found(
      List<OfKey> keys, List<StoredEvent> feed, Cursor passed, @Nullable Cursor next) {
    public static final Codec<Found> CODEC = Records.codec(Found.class);
  }

  public byte[] runOn(SystemRows store, Predicate<String> isOwnKey) {
    EventFinder finder = new EventFinder(store, isOwnKey, true);
    List<OfKey> ofKeys = new ArrayList<>();
    while (ofKeys.size() < keys.size() && finder.hasRoom()) {
      Key key = keys.get(ofKeys.size());
      ofKeys.add(key.isRetry ? retriedOf(key, store, finder) : keptOf(key, finder));
    }
    List<StoredEvent> feed = List.of();
    Cursor passed = through;
    if (mostOfFeed > 0 && finder.hasRoom()) {
      EventPage page = finder.keptOfFeed(through, mostOfFeed);
      feed = page.events();
      passed = page.unfinishedAt() == null ? page.end(through) : page.unfinishedAt();
    }
    return Found.CODEC.toBytes(
        new Found(ofKeys, feed, passed, EventFinder.firstAfter(store, passed)));
  }

  private OfKey keptOf(Key key, EventFinder finder) {
    List<StoredEvent> events =
        finder.keptOfKey(key.key, key.after, through, EventQuery.MOST_EVENTS);
    return new OfKey(events, finder.hasRoom() && events.size() < EventQuery.MOST_EVENTS);
  }

  private OfKey retriedOf(Key key, SystemRows store, EventFinder finder) {
    GroupRows rows = new GroupRows(store, group);
    List<StoredEvent> events = new ArrayList<>();
    for (GroupRows.Note note : rows.notesOf(key.key, key.after)) {
      if (note.isRetried()) {
        events.add(rows.eventOf(note));
        if (!finder.hasRoomAfter(events.get(events.size() - 1))) {
          break;
        }
      }
    }
    return new OfKey(events, finder.hasRoom());
  }
}
