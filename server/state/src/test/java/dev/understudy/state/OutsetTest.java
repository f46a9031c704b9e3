package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Cursor;
import dev.understudy.api.Rows;
import dev.understudy.service.events.EventFinder;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventPage.Verdict;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.EventWriter;
import dev.understudy.service.events.OldestCursor;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.archive.ChangedRows;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A reader that began at the oldest event is owed what was there, however long events are kept. */
class OutsetTest {
  private static final long SECOND = 1000;
  private static final long DAY = 86_400 * SECOND;

  private final Map<byte[], Rows> groups = new TreeMap<>(Arrays::compare);
  private final SystemRows rows =
      group -> groups.computeIfAbsent(group, absent -> new ChangedRows());

  @Test
  void aLongerTimeMakesNoneTooOld() {
    emit("alice", SECOND, DAY);
    new EventWriter(rows)
        .expire(DAY + 2 * SECOND, DAY + 2 * SECOND, (key, event, overdueMillis) -> true);
    emit("bob", DAY, DAY + 9 * SECOND);

    assertEquals(
        List.of(Verdict.HOLDS, Verdict.HOLDS), verdictsOn(OldestCursor.at(DAY + 5 * SECOND)));
  }

  @Test
  void aShorterTimeHidesNoGap() {
    emit("alice", DAY, DAY);
    emit("bob", SECOND, DAY + 9 * SECOND);
    new EventWriter(rows)
        .expire(DAY + 9 * SECOND, DAY + 9 * SECOND, (key, event, overdueMillis) -> true);

    assertEquals(
        List.of(Verdict.TOO_OLD, Verdict.TOO_OLD), verdictsOn(OldestCursor.at(DAY + 5 * SECOND)));
  }

  private void emit(String key, long keepMillis, long atMillis) {
    new EventWriter(rows)
        .emit(key.getBytes(StandardCharsets.UTF_8), new byte[1], keepMillis, atMillis, atMillis, 0);
  }

  private List<Verdict> verdictsOn(Cursor outset) {
    var parts =
        List.of(new EventQuery.Part("alice", outset, 9), new EventQuery.Part(null, outset, 9));
    return EventFinder.answer(new EventQuery(parts, true), rows, key -> true).stream()
        .map(EventPage::verdict)
        .toList();
  }
}
