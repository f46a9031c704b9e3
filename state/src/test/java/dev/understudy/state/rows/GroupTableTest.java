package dev.understudy.state.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class GroupTableTest {
  private static final byte[] NAME = {1};

  @Test
  void randomKeysSplitAndMergePagesWhileFrozenViewsStayTheSame() {
    for (int seed = 0; seed < 6; seed++) {
      Random random = new Random(seed);
      GroupTable table = new GroupTable(seed);
      TreeMap<String, String> model = new TreeMap<>();
      for (int putShare : new int[] {90, 50, 5, 70, 0}) {
        RowSource frozen = table.freeze();
        Map<String, String> before = new TreeMap<>(model);
        for (int step = 0; step < 15_000; step++) {
          byte[] name = {(byte) (random.nextBoolean() ? 0 : random.nextInt(256))};
          byte[] key = Rows.key(random.nextInt(name[0] == 0 ? 2000 : 3));
          if (random.nextInt(100) < putShare) {
            byte[] value = new byte[random.nextInt(random.nextInt(500) == 0 ? 70_000 : 150)];
            random.nextBytes(value);
            table.rows(name).put(key, value);
            model.put(hex(name) + hex(key), hex(value));
          } else {
            table.rows(name).delete(key);
            model.remove(hex(name) + hex(key));
          }
        }
        assertEquals(before, contents(frozen), "seed " + seed);
        table.thaw();
        assertEquals(model, contents(table.freeze()), "seed " + seed);
        table.thaw();
      }
    }
  }

  @Test
  void aMillionRowsTakeLittleMoreThanTheirBytesAndGiveItBack() {
    GroupTable table = new GroupTable(0);
    long empty = table.memoryBytes();
    Rows rows = table.rows(NAME);
    for (long row = 0; row < 1_000_000; row++) {
      rows.put(Rows.key(row * 0x9E3779B97F4A7C15L), Rows.key(row));
    }
    assertTrue(table.memoryBytes() < 1_000_000 * 40, "took " + table.memoryBytes());
    for (long row = 0; row < 1_000_000; row++) {
      assertEquals(row, Rows.number(rows.get(Rows.key(row * 0x9E3779B97F4A7C15L))));
      rows.delete(Rows.key(row * 0x9E3779B97F4A7C15L));
    }
    assertEquals(empty, table.memoryBytes());
  }

  @Test
  void theStoreRefusesChangesFromReadsAndVisitorsAndOversizedRows() {
    GuardedStore store = new GuardedStore(new GroupTable(0));
    Rows rows = store.rows("user");
    assertThrows(IllegalStateException.class, () -> rows.put(NAME, NAME));
    store.setWritable(true);
    rows.put(NAME, NAME);
    Rows.Visitor deleting =
        (key, value) -> {
          rows.delete(key);
          return true;
        };
    assertThrows(IllegalStateException.class, () -> rows.ascend(NAME, NAME, deleting));
    assertThrows(IllegalArgumentException.class, () -> rows.put(new byte[1 << 16], NAME));
    assertThrows(IllegalArgumentException.class, () -> store.rows("x".repeat(1 << 16)));
    rows.delete(NAME);
    assertNull(rows.get(NAME));
  }

  private static Map<String, String> contents(RowSource source) {
    TreeMap<String, String> rows = new TreeMap<>();
    source.giveTo(
        new RowSource.Taker() {
          private String group = "";

          @Override
          public void group(byte[] name) {
            group = hex(name);
          }

          @Override
          public void row(byte[] key, int at, int length, byte[] value, int start, int size) {
            String name = group + HexFormat.of().formatHex(key, at, at + length);
            assertNull(rows.ceilingKey(name), "rows come in order");
            rows.put(name, HexFormat.of().formatHex(value, start, start + size));
          }

          @Override
          public boolean isFull() {
            return false;
          }
        });
    return rows;
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
