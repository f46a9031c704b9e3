package dev.understudy.client;

import dev.understudy.api.Cursor;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.events.WatchMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a client has asked a primary to push: the keys of one hash, of which there is one, mostly.
 */
final class Topic {
  private static final long KEEPING_NANOS = 2_000_000_000L;

  final WatchedPartition partition;
  final long hash;
  final List<PageRequest> waits = new ArrayList<>(1);

  /** Whether the primary has taken it, in the term that the client follows. */
  boolean isWatched;

  boolean isListedAsIdle;

  /** Whether it has had a wait since it was listed. */
  boolean wasUsed;

  /** Until then its pushes are kept, since a reader has been seen to miss one. */
  private long keepsUntilNanos = Long.MIN_VALUE;

  private @Nullable String endKey;

  /** That key's latest event, if every later one will be pushed. */
  private @Nullable Cursor end;

  Topic(WatchedPartition partition, long hash) {
    this.partition = partition;
    this.hash = hash;
  }

  void add(PageRequest wait) {
    wait.topic = this;
    wait.place = waits.size();
    waits.add(wait);
  }

  void remove(PageRequest wait) {
    PageRequest last = waits.remove(waits.size() - 1);
    if (last != wait) {
      last.place = wait.place;
      waits.set(last.place, last);
    }
    if (waits.isEmpty()) {
      partition.all.onIdle(this);
    }
  }

  /** Readers may add and remove waits meanwhile. */
  List<PageRequest> currentWaits() {
    return List.copyOf(waits);
  }

  boolean endsAt(@Nullable String key, @Nullable Cursor cursor) {
    Cursor exact = Cursor.OLDEST.equals(cursor) ? EventRows.START : cursor;
    return end != null && end.equals(exact) && Objects.equals(key, endKey);
  }

  void setEnd(@Nullable String key, Cursor latest) {
    endKey = key;
    end = latest;
  }

  /** A reader's cursor is not that of the latest event. */
  void onBehind() {
    if (end != null) {
      keepsUntilNanos = partition.all.env.nanos() + KEEPING_NANOS;
    }
  }

  void onPushed(WatchMessage.Pushed pushed) {
    if (pushed.isErasure()) {
      end = null;
    } else if (isWatched) {
      setEnd(pushed.key(), pushed.latest());
    }
    long now = partition.all.env.nanos();
    if (pushed.isErasure()) {
      partition.all.recent.forget(pushed.key());
    } else if (waits.isEmpty() || now < keepsUntilNanos) {
      partition.all.recent.add(pushed, now);
    }
    currentWaits().forEach(wait -> wait.onPushed(pushed));
  }

  void onPushesBroken() {
    isWatched = false;
    end = null;
    waits.forEach(PageRequest::onPushesBroken);
  }
}
