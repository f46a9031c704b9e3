package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Rows;
import dev.understudy.service.events.EventWriter;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.archive.ChangedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LongKeysExpiryTest {
  private static final long LATER_MILLIS = 1_000_000;

  private final Map<byte[], Rows> groups = new TreeMap<>(Arrays::compare);
  private final SystemRows rows =
      group -> groups.computeIfAbsent(group, absent -> new ChangedRows());

  @Test
  void oneEntryNamesOnlyAFewLongKeys() {
    for (int i = 0; i < 100; i++) {
      byte[] key = Arrays.copyOf(Rows.key(i), 40_000);
      new EventWriter(rows).emit(key, new byte[1], 1000, 1000, 1000, 0);
    }
    int entries = 0;
    for (; isDue() && entries < 100; entries++) {
      new EventWriter(rows).expire(LATER_MILLIS, LATER_MILLIS, (key, event, overdueMillis) -> true);
    }

    assertEquals(50, entries);
  }

  private boolean isDue() {
    List<DueIndex.Item> items = new ArrayList<>();
    new DueIndex(rows.system(DueIndex.group())).visitFrom(0, items::add);
    return items.stream().anyMatch(item -> item.atMillis() <= LATER_MILLIS);
  }
}
