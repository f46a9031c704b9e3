package dev.understudy.service.events;

import static dev.understudy.service.events.EventRows.HEAD;

import dev.understudy.api.Cursor;
import dev.understudy.api.Rows;
import dev.understudy.service.DueIndex;
import dev.understudy.service.events.EventRows.FeedHead;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds a partition's events, and removes them when they are old. */
public final class EventWriter {
  /**
   * A serial counts the events of a millisecond, and ends in so many random numbers. So a history
   * that replaces another has other cursors, even if its clock repeats the time.
   */
  private static final long MARKS = 1_000_000;

  /** Callers' writes wait behind so many removals. */
  private static final int MOST_EXPIRED = 512;

  /** Events outstay their time by up to this, so that one write removes many. */
  private static final long LONGEST_GRACE_MILLIS = 10_000;

  private final Function<byte[], Rows> groups;
  private final Sink sink;
  private final byte[] feed = EventRows.feed();

  /** Takes the changes. Nothing is read once the first has been made. */
  @FunctionalInterface
  public interface Sink {
    /** With null it deletes the row. */
    void set(byte[] group, byte[] name, byte @Nullable [] value);
  }

  public EventWriter(Function<byte[], Rows> groups, Sink sink) {
    this.groups = groups;
    this.sink = sink;
  }

  /** Takes the key in UTF-8, and the time and the seed of the write. */
  public void emit(byte[] key, byte[] value, long keepMillis, long wallMillis, long seed) {
    requireFits(key, value);
    byte[] group = EventRows.groupOf(key);
    Cursor previous = EventRows.latestIn(groups.apply(group).get(HEAD));
    FeedHead head = FeedHead.of(groups.apply(feed).get(HEAD));
    Cursor cursor = cursorAfter(head.latest(), wallMillis, seed);
    byte[] name = EventRows.nameOf(cursor);
    sink.set(group, name, EventRows.rowOf(previous, value));
    sink.set(group, HEAD, name);
    sink.set(feed, name, key);
    long dueMillis = head.dueMillis();
    if (dueMillis == DueIndex.NEVER) {
      dueMillis = dueMillisOf(cursor, keepMillis);
    } else if (keepMillis < head.keepMillis()) {
      dueMillis = Math.max(0, wallMillis);
    }
    setHead(new FeedHead(cursor, head.expired(), keepMillis, dueMillis));
    if (dueMillis != head.dueMillis()) {
      moveDue(head.dueMillis(), dueMillis);
    }
  }

  public static void requireFits(byte[] key, byte[] value) {
    requireAtMost(key, StoredEvent.MOST_KEY_BYTES, "a key with events");
    requireAtMost(value, StoredEvent.MOST_VALUE_BYTES, "an event");
  }

  private static void requireAtMost(byte[] bytes, int limit, String what) {
    if (bytes.length > limit) {
      throw new IllegalArgumentException(
          what + " may take " + limit + " bytes, but this one takes " + bytes.length);
    }
  }

  private static Cursor cursorAfter(Cursor latest, long wallMillis, long seed) {
    long mark = Math.floorMod(seed, MARKS);
    return wallMillis > latest.millis()
        ? new Cursor(wallMillis, MARKS + mark)
        : new Cursor(latest.millis(), (latest.serial() / MARKS + 1) * MARKS + mark);
  }

  private static long dueMillisOf(Cursor oldest, long keepMillis) {
    return oldest.millis() + keepMillis + Math.min(LONGEST_GRACE_MILLIS, keepMillis / 4) + 1;
  }

  /** Removes the first of the events whose time is over by then. */
  public void expire(long nowMillis) {
    Rows rows = groups.apply(feed);
    FeedHead head = FeedHead.of(rows.get(HEAD));
    record Old(byte[] name, byte[] key) {}
    List<Old> old = new ArrayList<>();
    long[] dueMillis = {DueIndex.NEVER};
    rows.ascend(
        EventRows.nameAfter(head.expired()),
        EventRows.END,
        (name, key) -> {
          Cursor cursor = EventRows.cursorIn(name);
          if (old.size() < MOST_EXPIRED && cursor.millis() + head.keepMillis() < nowMillis) {
            return old.add(new Old(name, key));
          }
          dueMillis[0] = dueMillisOf(cursor, head.keepMillis());
          return false;
        });
    old.forEach(each -> sink.set(EventRows.groupOf(each.key), each.name, null));
    old.forEach(each -> sink.set(feed, each.name, null));
    Cursor expired =
        old.isEmpty() ? head.expired() : EventRows.cursorIn(old.get(old.size() - 1).name);
    setHead(new FeedHead(head.latest(), expired, head.keepMillis(), dueMillis[0]));
    // Even to the same time, since a primary looks again only for an item that is put.
    moveDue(head.dueMillis(), dueMillis[0]);
  }

  private void setHead(FeedHead head) {
    sink.set(feed, HEAD, FeedHead.CODEC.toBytes(head));
  }

  private void moveDue(long fromMillis, long toMillis) {
    setDue(fromMillis, null);
    setDue(toMillis, new byte[0]);
  }

  private void setDue(long atMillis, byte @Nullable [] value) {
    if (atMillis != DueIndex.NEVER) {
      sink.set(DueIndex.group(), new DueIndex.Item(atMillis, feed, HEAD).key(), value);
    }
  }
}
