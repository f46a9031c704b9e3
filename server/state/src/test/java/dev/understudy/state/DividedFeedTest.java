package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import dev.understudy.api.Cursor;
import dev.understudy.api.Rows;
import dev.understudy.service.events.EventFinder;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.EventWriter;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.archive.ChangedRows;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The feed of a partition that was divided lists the events of the other parts too. */
class DividedFeedTest {
  private final Map<byte[], Rows> groups = new TreeMap<>(Arrays::compare);
  private final SystemRows rows =
      group -> groups.computeIfAbsent(group, absent -> new ChangedRows());

  @Test
  void aReadPassesOverOnlySoManyAndTheNextGoesOn() {
    for (int at = 0; at <= 50_000; at++) {
      byte[] key = (at < 50_000 ? "other" : "own").getBytes(StandardCharsets.UTF_8);
      new EventWriter(rows).emit(key, new byte[1], 1000, 1 + at, 1 + at, 0);
    }
    EventPage page = read(Cursor.OLDEST);
    assertNotNull(page.unfinishedAt());
    while (page.unfinishedAt() != null) {
      page = read(page.unfinishedAt());
    }
    assertEquals(List.of("own"), page.events().stream().map(StoredEvent::key).toList());
  }

  private EventPage read(Cursor after) {
    EventQuery query = new EventQuery(List.of(new EventQuery.Part(null, after, 1000)), true);
    return EventFinder.answer(query, rows, "own"::equals).get(0);
  }
}
