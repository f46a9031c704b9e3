package dev.understudy.client;

import dev.understudy.api.Cursor;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.events.WatchMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, for a moment, pushes that came while their reader was busy. A read takes a commit's time,
 * in which a busy key gets further events, so a reader that once had to read would never catch up.
 */
final class RecentPushes {
  private static final long KEPT_NANOS = 300_000_000;
  private static final int MOST_BYTES = 8 << 20;
  private static final int PAGE_BYTES = 128 << 10;
  private static final int OVERHEAD_BYTES = 200;

  private final Map<Place, Kept> byPlace = new HashMap<>();
  private final ArrayDeque<Kept> oldestFirst = new ArrayDeque<>();
  private int bytes;

  private record Place(String key, Cursor after) {}

  private record Kept(Place place, StoredEvent event, long nanos) {}

  void add(WatchMessage.Pushed pushed, long nanos) {
    if (pushed.key() == null) {
      return;
    }
    Cursor previous = pushed.previous();
    for (StoredEvent event : pushed.events()) {
      Kept kept = new Kept(new Place(event.key(), previous), event, nanos);
      byPlace.put(kept.place, kept);
      oldestFirst.add(kept);
      bytes += OVERHEAD_BYTES + event.weightBytes();
      previous = event.cursor();
    }
    trim(nanos);
  }

  void forget(@Nullable String key) {
    byPlace.keySet().removeIf(place -> place.key.equals(key));
  }

  void trim(long nanos) {
    while (!oldestFirst.isEmpty()
        && (bytes > MOST_BYTES || nanos - oldestFirst.element().nanos > KEPT_NANOS)) {
      Kept oldest = oldestFirst.remove();
      byPlace.remove(oldest.place, oldest);
      bytes -= OVERHEAD_BYTES + oldest.event.weightBytes();
    }
  }

  /** Those of a key's events that are known to follow a cursor without a gap. */
  List<StoredEvent> after(@Nullable String key, @Nullable Cursor cursor, int limit) {
    if (key == null || cursor == null) {
      return List.of();
    }
    List<StoredEvent> events = new ArrayList<>();
    Kept next = byPlace.get(new Place(key, cursor));
    for (int taken = 0; next != null && events.size() < limit && taken < PAGE_BYTES; ) {
      events.add(next.event);
      taken += next.event.weightBytes();
      next = byPlace.get(new Place(key, next.event.cursor()));
    }
    return events;
  }
}
