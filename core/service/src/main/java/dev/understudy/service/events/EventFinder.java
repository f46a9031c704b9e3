package dev.understudy.service.events;

import static dev.understudy.service.events.EventRows.HEAD;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.api.Cursor;
import dev.understudy.api.Rows;
import dev.understudy.service.events.EventPage.Verdict;
import dev.understudy.service.events.EventRows.FeedHead;
import dev.understudy.service.events.EventRows.Linked;
import dev.understudy.service.rows.SystemRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the events for one answer in a partition's rows. */
public final class EventFinder {
  /** Callers wait behind an answer, so it ends with the event that brings it to this size. */
  private static final int ENOUGH_BYTES = 128 << 10;

  /** An event that is passed over counts as so many of those. */
  private static final int PASSED_BYTES = 8;

  private final SystemRows groups;
  private final Predicate<String> isOwnKey;
  private final boolean mayStopShort;
  private int bytes;

  public EventFinder(SystemRows groups, Predicate<String> isOwnKey, boolean mayStopShort) {
    this.isOwnKey = isOwnKey;
    this.mayStopShort = mayStopShort;
    this.groups = groups;
  }

  public static List<EventPage> answer(
      EventQuery query, SystemRows groups, Predicate<String> isOwnKey) {
    EventFinder finder = new EventFinder(groups, isOwnKey, query.takesUnfinished());
    for (EventQuery.Part part : query.parts()) {
      if (part.key() != null) {
        groups.expect(EventRows.groupOf(part.key().getBytes(UTF_8)), HEAD);
      }
    }
    List<EventPage> pages = new ArrayList<>();
    for (EventQuery.Part part : query.parts()) {
      if (finder.hasRoom()) {
        Cursor after = part.after();
        if (after != null && after.serial() == 0 && after.millis() > 0) {
          after = SplitClockEvents.placeOf(finder.head().doubts(), after);
        }
        pages.add(
            part.key() == null
                ? finder.ofFeed(after, part.limit())
                : finder.ofKey(part.key(), after, part.limit()));
      }
    }
    return pages;
  }

  private FeedHead head() {
    return FeedHead.of(groups.system(EventRows.feed()).get(HEAD));
  }

  private EventPage ofKey(String key, @Nullable Cursor after, int limit) {
    Rows rows = groups.system(EventRows.groupOf(key.getBytes(UTF_8)));
    Cursor latest = EventRows.latestIn(rows.get(HEAD));
    if (after == null) {
      return new EventPage(Verdict.HOLDS, List.of(), latest);
    }
    List<Linked> found =
        latest.isAfter(after) ? linkedIn(rows, key, after, EventRows.END, limit) : List.of();
    Verdict verdict = verdictOn(after, found.isEmpty() ? latest : found.get(0).previous());
    return new EventPage(
        verdict,
        verdict == Verdict.HOLDS ? found.stream().map(Linked::event).toList() : List.of(),
        latest);
  }

  /** A key's events between two cursors, whatever has been removed there. */
  public List<StoredEvent> keptOfKey(String key, Cursor after, Cursor through, int limit) {
    Rows rows = groups.system(EventRows.groupOf(key.getBytes(UTF_8)));
    return through.isAfter(after)
        ? linkedIn(rows, key, after, EventRows.nameOf(through), limit).stream()
            .map(Linked::event)
            .toList()
        : List.of();
  }

  private List<Linked> linkedIn(Rows rows, String key, Cursor after, byte[] end, int limit) {
    List<Linked> found = new ArrayList<>();
    rows.ascend(
        EventRows.nameAfter(after),
        end,
        (name, row) -> {
          Linked next = EventRows.eventIn(key, name, row);
          found.add(next);
          return hasRoomAfter(next.event()) && found.size() < limit;
        });
    return found;
  }

  /** Takes the last event that there has been before those that are kept behind the cursor. */
  private Verdict verdictOn(Cursor after, Cursor previous) {
    if (after.equals(previous) || after.equals(Cursor.OLDEST)) {
      return Verdict.HOLDS;
    } else if (OldestCursor.isOne(after)) {
      return previous.equals(EventRows.START)
              || OldestCursor.cameTooLateFor(after, previous, head())
          ? Verdict.HOLDS
          : Verdict.TOO_OLD;
    } else if (previous.isAfter(after)) {
      return Verdict.TOO_OLD;
    }
    return after.serial() == 0 ? Verdict.HOLDS : Verdict.LOST;
  }

  private EventPage ofFeed(@Nullable Cursor after, int limit) {
    Rows feed = groups.system(EventRows.feed());
    FeedHead head = head();
    Verdict verdict =
        after == null || feed.get(EventRows.nameOf(after)) != null
            ? Verdict.HOLDS
            : verdictOn(after, head.expired());
    return after == null || verdict != Verdict.HOLDS
        ? new EventPage(verdict, List.of(), head.latest())
        : keptOfFeed(after, limit);
  }

  /** The first of all keys' events behind a cursor, whatever has been removed there. */
  public EventPage keptOfFeed(Cursor after, int limit) {
    Rows feed = groups.system(EventRows.feed());
    FeedHead head = head();
    if (!head.latest().isAfter(after)) {
      return new EventPage(Verdict.HOLDS, List.of(), head.latest());
    }
    List<StoredEvent> events = new ArrayList<>();
    Cursor passed = after.isAfter(head.expired()) ? after : head.expired();
    while (events.isEmpty() && passed != null) {
      if (mustStopShort()) {
        return new EventPage(Verdict.HOLDS, events, head.latest(), passed);
      }
      passed = addFromFeed(feed, passed, limit, events);
    }
    return new EventPage(Verdict.HOLDS, events, head.latest());
  }

  /** The cursor of a partition's last event, kept or not. */
  public static Cursor latestIn(SystemRows groups) {
    return FeedHead.of(groups.system(EventRows.feed()).get(HEAD)).latest();
  }

  /** That of the first that is kept behind a cursor, if there is one. */
  public static @Nullable Cursor firstAfter(SystemRows groups, Cursor after) {
    Rows feed = groups.system(EventRows.feed());
    // A scan would have to pass the deletions of all that have expired.
    Cursor expired = FeedHead.of(feed.get(HEAD)).expired();
    List<Cursor> first = new ArrayList<>(1);
    feed.ascend(
        EventRows.nameAfter(after.isAfter(expired) ? after : expired),
        EventRows.END,
        (name, key) -> !first.add(EventRows.cursorIn(name)));
    return first.isEmpty() ? null : first.get(0);
  }

  /** Returns the last event that it has looked at, or null if there was none. */
  private @Nullable Cursor addFromFeed(
      Rows feed, Cursor after, int limit, List<StoredEvent> events) {
    record Listed(byte[] name, byte[] key) {}
    List<Listed> listed = new ArrayList<>();
    Cursor[] passed = new Cursor[1];
    feed.ascend(
        EventRows.nameAfter(after),
        EventRows.END,
        (name, key) -> {
          passed[0] = EventRows.cursorIn(name);
          if (isOwnKey.test(new String(key, UTF_8))) {
            return listed.add(new Listed(name, key)) && listed.size() < limit;
          }
          // A divided partition's feed still lists the keys that went elsewhere.
          bytes += mayStopShort ? PASSED_BYTES : 0;
          return !mustStopShort();
        });
    listed.forEach(each -> groups.expect(EventRows.groupOf(each.key), each.name));

    for (Listed each : listed) {

      byte[] row = groups.system(EventRows.groupOf(each.key)).get(each.name);

      if (row == null) {
        // Its key has been erased.
        bytes += mayStopShort ? PASSED_BYTES : 0;
      } else {
        StoredEvent event = EventRows.eventIn(new String(each.key, UTF_8), each.name, row).event();
        events.add(event);
        if (!hasRoomAfter(event)) {
          break;
        }
      }
    }
    return passed[0];
  }

  private boolean mustStopShort() {
    return mayStopShort && bytes >= ENOUGH_BYTES;
  }

  /** Counts an event of the answer. */
  public boolean hasRoomAfter(StoredEvent event) {
    bytes += event.weightBytes();
    return hasRoom();
  }

  public boolean hasRoom() {
    return bytes < ENOUGH_BYTES;
  }
}
