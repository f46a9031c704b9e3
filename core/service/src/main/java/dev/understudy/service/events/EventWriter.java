package dev.understudy.service.events;

import static dev.understudy.service.events.EventRows.HEAD;

import dev.understudy.api.Cursor;
import dev.understudy.api.Rows;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.service.events.EventRows.FeedHead;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.RowLimits;
import dev.understudy.service.rows.SystemRows;
import java.util.ArrayList;
import java.util.List;

/** Adds a partition's events, and removes them when they are old. */
public final class EventWriter {
  /**
   * A serial counts the events of a millisecond, and ends in so many random numbers. So a history
   * that replaces another has other cursors, even if its clock repeats the time.
   */
  public static final long MARKS = 1_000_000;

  /** Callers' writes wait behind so many removals. */
  private static final int MOST_EXPIRED = 512;

  private static final int ENOUGH_EXPIRED_KEY_BYTES = 64 << 10;

  /** Events outstay their time by up to this, so that one write removes many. */
  private static final long LONGEST_GRACE_MILLIS = 10_000;

  private final SystemRows groups;
  private final Rows feed;

  /** Those who may still need an event whose time is over. */
  @FunctionalInterface
  public interface Readers {
    /** The event is removed if this is true. Otherwise it stays for now, as do all later ones. */
    boolean letGo(byte[] key, Cursor event, long overdueMillis);
  }

  public EventWriter(SystemRows groups) {
    this.groups = groups;
    feed = groups.system(EventRows.feed());
  }

  /**
   * Takes the key in UTF-8, and the time and the seed of the write.
   *
   * @param dateMillis that time, or the earlier one while the clocks are split
   */
  public void emit(
      byte[] key, byte[] value, long keepMillis, long wallMillis, long dateMillis, long seed) {
    requireFits(key, value);
    Rows own = groups.system(EventRows.groupOf(key));
    Cursor previous = EventRows.latestIn(own.get(HEAD));
    FeedHead head = FeedHead.of(feed.get(HEAD));
    long lastMillis = head.latest().millis();
    List<SplitClockEvents> doubts = SplitClockEvents.asOf(head.doubts(), wallMillis);
    boolean isInDoubt = Math.max(dateMillis, lastMillis) < wallMillis;
    // A doubt begins with a date of its own, so that it covers no earlier event.
    long leastMillis =
        isInDoubt && !SplitClockEvents.isAbout(doubts, lastMillis) ? lastMillis + 1 : 0;
    Cursor cursor = cursorAfter(head.latest(), Math.max(leastMillis, dateMillis), seed);
    doubts =
        isInDoubt ? SplitClockEvents.with(doubts, lastMillis, cursor.millis(), wallMillis) : doubts;
    byte[] name = EventRows.nameOf(cursor);
    own.put(name, EventRows.rowOf(previous, value));
    own.put(HEAD, name);
    feed.put(name, key);
    long dueMillis = head.dueMillis();
    if (dueMillis == DueIndex.NEVER) {
      dueMillis = dueMillisOf(cursor.millis(), keepMillis);
    } else if (keepMillis < head.keepMillis()) {
      dueMillis = Math.max(0, wallMillis);
    }
    dueMillis =
        isInDoubt ? Math.min(dueMillis, Math.max(0, dateMillis) + LONGEST_GRACE_MILLIS) : dueMillis;
    long sinceMillis = keepMillis == head.keepMillis() ? head.keepSinceMillis() : wallMillis;
    setHead(
        new FeedHead(
            cursor,
            head.expired(),
            keepMillis,
            dueMillis,
            sinceMillis,
            head.removedMillis(),
            doubts));
    if (dueMillis != head.dueMillis()) {
      moveDue(head.dueMillis(), dueMillis);
    }
  }

  /** As {@link #emit}, for an erased event of a service, unless the key has never had one. */
  public void emitBlank(byte[] key, String service, long wallMillis, long dateMillis, long seed) {
    if (groups.system(EventRows.groupOf(key)).get(HEAD) != null) {
      byte[] blank = new TaggedValue(service, new byte[0]).encode();
      emit(key, blank, FeedHead.of(feed.get(HEAD)).keepMillis(), wallMillis, dateMillis, seed);
    }
  }

  /** For how long the partition keeps the events that it holds, or 0 if it holds none. */
  public long keepMillisOfHeld() {
    FeedHead head = FeedHead.of(feed.get(HEAD));
    return head.dueMillis() == DueIndex.NEVER ? 0 : head.keepMillis();
  }

  public static void requireFits(byte[] key, byte[] value) {
    RowLimits.requireAtMost(key.length, StoredEvent.MOST_KEY_BYTES, "a key with events");
    RowLimits.requireAtMost(value.length, StoredEvent.MOST_VALUE_BYTES, "an event");
  }

  private static Cursor cursorAfter(Cursor latest, long wallMillis, long seed) {
    long mark = Math.floorMod(seed, MARKS);
    return wallMillis > latest.millis()
        ? new Cursor(wallMillis, MARKS + mark)
        : new Cursor(latest.millis(), (latest.serial() / MARKS + 1) * MARKS + mark);
  }

  private static long dueMillisOf(long oldestMillis, long keepMillis) {
    return oldestMillis + keepMillis + Math.min(LONGEST_GRACE_MILLIS, keepMillis / 4) + 1;
  }

  /**
   * Removes the first of the events whose time is over by then.
   *
   * @param wallMillis the time of this write, which is the later one while the clocks are split
   */
  public void expire(long nowMillis, long wallMillis, Readers readers) {
    FeedHead head = FeedHead.of(feed.get(HEAD));
    List<SplitClockEvents> doubts = SplitClockEvents.asOf(head.doubts(), wallMillis);
    record Old(byte[] name, byte[] key) {}
    List<Old> old = new ArrayList<>();
    long[] dueMillis = {DueIndex.NEVER};
    int[] keyBytes = {0};
    feed.ascend(
        EventRows.nameAfter(head.expired()),
        EventRows.END,
        (name, key) -> {
          long emittedMillis = SplitClockEvents.latestMillis(doubts, EventRows.cursorIn(name));
          if (old.size() < MOST_EXPIRED
              && keyBytes[0] < ENOUGH_EXPIRED_KEY_BYTES
              && emittedMillis + head.keepMillis() < nowMillis) {
            long overdueMillis = nowMillis - emittedMillis - head.keepMillis();
            if (readers.letGo(key, EventRows.cursorIn(name), overdueMillis)) {
              keyBytes[0] += key.length;
              return old.add(new Old(name, key));
            }
            dueMillis[0] = nowMillis + LONGEST_GRACE_MILLIS;
          } else {
            dueMillis[0] = dueMillisOf(emittedMillis, head.keepMillis());
          }
          return false;
        });
    old.forEach(each -> groups.system(EventRows.groupOf(each.key)).delete(each.name));
    old.forEach(each -> feed.delete(each.name));
    Cursor expired =
        old.isEmpty() ? head.expired() : EventRows.cursorIn(old.get(old.size() - 1).name);
    if (doubts.stream().anyMatch(splitClockEvents -> splitClockEvents.untilMillis() > nowMillis)) {
      // The sooner a write meets the time that wins, the less late those events go.
      dueMillis[0] = Math.min(dueMillis[0], nowMillis + LONGEST_GRACE_MILLIS);
    }
    long removedMillis = old.isEmpty() ? head.removedMillis() : wallMillis;
    setHead(
        new FeedHead(
            head.latest(),
            expired,
            head.keepMillis(),
            dueMillis[0],
            head.keepSinceMillis(),
            removedMillis,
            doubts));
    // Even to the same time, since a primary looks again only for an item that is put.
    moveDue(head.dueMillis(), dueMillis[0]);
  }

  private void setHead(FeedHead head) {
    feed.put(HEAD, FeedHead.CODEC.toBytes(head));
  }

  private void moveDue(long fromMillis, long toMillis) {
    DueIndex due = new DueIndex(groups.system(DueIndex.group()));
    if (fromMillis != DueIndex.NEVER) {
      due.remove(new DueIndex.Item(fromMillis, EventRows.feed(), HEAD));
    }
    if (toMillis != DueIndex.NEVER) {
      due.add(new DueIndex.Item(toMillis, EventRows.feed(), HEAD));
    }
  }
}
