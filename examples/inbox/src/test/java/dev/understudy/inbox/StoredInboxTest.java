package dev.understudy.inbox;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.understudy.api.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredInboxTest {
  private final Map<String, TreeRows> groups = new HashMap<>();
  private int rowsTouched;

  private Inbox inbox(int keep) {
    return new StoredInbox(group -> groups.computeIfAbsent(group, name -> new TreeRows()), keep);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 40})
  void agreesWithAPlainList(int keep) {
    Inbox inbox = inbox(keep);
    List<Message> held = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(keep);
    long newest = 0;
    for (int step = 0; step < 20_000; step++) {
      long id = newest + 2 - random.nextInt(2 * keep + 4);
      int choice = random.nextInt(10);
      if (choice < 6) {
        held.add(0, new Message(++newest, "m" + step, false));
        held.subList(Math.min(keep, held.size()), held.size()).clear();
        assertEquals(newest, inbox.append("u", "m" + step));
      } else if (choice < 8) {
        held.replaceAll(m -> new Message(m.id(), m.body(), m.read() || m.id() <= id));
        assertEquals(held.stream().filter(m -> !m.read()).count(), inbox.markRead("u", id));
      } else {
        assertEquals(held.removeIf(m -> m.id() == id), inbox.delete("u", id));
      }
      int limit = random.nextInt(keep + 2);
      assertEquals(held.subList(0, Math.min(limit, held.size())), inbox.list("u", limit));
      assertEquals(held.stream().filter(m -> !m.read()).count(), inbox.unread("u"));
    }
  }

  @Test
  void extremeIdsTouchNothing() {
    Inbox inbox = inbox(10);
    inbox.append("u", "a");
    assertFalse(inbox.delete("u", 0));
    assertFalse(inbox.delete("u", Long.MIN_VALUE));
    assertEquals(1, inbox.markRead("u", Long.MIN_VALUE));
    assertEquals(0, inbox.markRead("u", Long.MAX_VALUE));
    inbox.append("u", "b");
    assertEquals(1, inbox.unread("u"));
    assertEquals(2, inbox.list("u", Integer.MAX_VALUE).size());
    assertEquals(List.of(), inbox.list("nobody", 5));
  }

  @Test
  void aFullInboxCostsAFewRowsACall() {
    Inbox inbox = inbox(1000);
    for (int i = 0; i < 1500; i++) {
      inbox.append("u", "m");
    }
    rowsTouched = 0;
    inbox.append("u", "m");
    inbox.markRead("u", 1200);
    inbox.delete("u", 900);
    inbox.unread("u");
    inbox.list("u", 20);
    assertEquals(4 + 2 + 4 + 1 + 21, rowsTouched);
  }

  private final class TreeRows implements Rows {
    private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public byte @Nullable [] get(byte[] key) {
      rowsTouched++;
      return rows.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      rowsTouched++;
      rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      rowsTouched++;
      rows.remove(key);
    }

    @Override
    public void ascend(byte[] from, byte[] to, Visitor visitor) {
      visit(rows.subMap(from, true, to, true), visitor);
    }

    @Override
    public void descend(byte[] from, byte[] to, Visitor visitor) {
      visit(rows.subMap(from, true, to, true).descendingMap(), visitor);
    }

    private void visit(Map<byte[], byte[]> range, Visitor visitor) {
      for (Map.Entry<byte[], byte[]> row : range.entrySet()) {
        rowsTouched++;
        if (!visitor.visit(row.getKey(), row.getValue())) {
          return;
        }
      }
    }
  }
}
