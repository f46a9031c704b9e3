package dev.understudy.state.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.service.rows.RowLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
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
      if (seed % 3 > 0) {
        table.use(new Slabs());
      }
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
  void keysOfAnyLengthKeepTheirOrderInQueuesAndAtRandom() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      GroupTable table = new GroupTable(seed);
      table.use(new Slabs());
      Rows rows = table.rows(NAME);
      TreeMap<byte[], String> model = new TreeMap<>(Arrays::compareUnsigned);
      int limit = 1 + random.nextInt(400);
      for (int step = 0; step < 4000; step++) {
        byte[] key = seed % 2 == 0 || step % 50 == 0 ? similarKey(random) : Rows.key(step);
        byte[] value = new byte[seed % 4 == 1 ? 100 : random.nextInt(200)];
        random.nextBytes(value);
        assertEquals(model.get(key), hexOrNull(rows.get(key)), "seed " + seed);
        rows.put(key, value);
        model.put(key, hex(value));
        if (model.size() > limit) {
          byte[] near = seed % 3 == 0 ? model.lastKey() : model.ceilingKey(similarKey(random));
          byte[] gone = near == null || seed % 3 == 1 ? model.firstKey() : near;
          rows.delete(gone);
          model.remove(gone);
        }
      }
      byte[] from = similarKey(random);
      byte[] to = new byte[20];
      Arrays.fill(to, (byte) -1);
      List<String> expected = new ArrayList<>();
      model.tailMap(from).forEach((key, value) -> expected.add(hex(key) + " " + value));
      List<String> visited = new ArrayList<>();
      rows.ascend(from, to, (key, value) -> visited.add(hex(key) + " " + hex(value)));
      assertEquals(expected, visited, "seed " + seed);
    }
  }

  /** Such keys often differ only in their length, in trailing zeros or after eight bytes. */
  private static byte[] similarKey(Random random) {
    byte[] key = new byte[random.nextInt(12)];
    for (int at = 0; at < key.length; at++) {
      key[at] = (byte) (random.nextInt(4) == 0 ? random.nextInt(-1, 2) : 0);
    }
    return key;
  }

  private static String hexOrNull(byte[] bytes) {
    return bytes == null ? null : hex(bytes);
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
  void slabsWasteLittleWhileGroupsGrowAndAreGivenUpOnceNoViewHoldsThem() {
    Slabs slabs = new Slabs();
    GroupTable kept = new GroupTable(1);
    GroupTable ended = new GroupTable(2);
    kept.use(slabs);
    ended.use(slabs);
    Random random = new Random(1);
    for (long row = 0; row < 100_000; row++) {
      ended.rows(Rows.key(random.nextInt(2000))).put(Rows.key(row), filled(row));
    }
    assertTrue(slabs.totalBytes() < 1.3 * ended.memoryBytes(), "took " + slabs.totalBytes());

    Map<String, String> before = contents(ended.freeze());
    RowSource frozen = ended.freeze();
    ended.thaw();
    ended.clear();
    for (long row = 0; row < 20_000; row++) {
      kept.rows(Rows.key(random.nextInt(100))).put(Rows.key(row), filled(-row));
    }
    assertEquals(before, contents(frozen));
    ended.thaw();
    kept.clear();
    assertTrue(slabs.totalBytes() < 4 << 20, "kept " + slabs.totalBytes());
  }

  @Test
  void viewsMayEndInAnyOrderAndALongOneHoldsOnlyItsOwnPages() {
    Slabs slabs = new Slabs();
    GroupTable table = new GroupTable(1);
    table.use(slabs);
    Random random = new Random(1);
    List<RowSource> open = new ArrayList<>();
    List<Map<String, String>> expected = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      for (int write = 0; write < 3000; write++) {
        Rows rows = table.rows(Rows.key(random.nextInt(10)));
        rows.delete(Rows.key(random.nextInt(400)));
        rows.put(Rows.key(random.nextInt(400)), filled(random.nextInt()));
      }
      expected.add(contents(table.freeze()));
      table.thaw();
      open.add(table.freeze());
      if (open.size() > 3) {
        int ending = round == 40 ? 0 : 1 + random.nextInt(3);
        assertEquals(expected.remove(ending), contents(open.get(ending)), "round " + round);
        table.thaw(open.remove(ending));
      }
      assertTrue(slabs.totalBytes() < 8 * table.memoryBytes(), "round " + round);
    }
  }

  private static byte[] filled(long number) {
    byte[] value = new byte[200];
    Arrays.fill(value, (byte) number);
    return value;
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

  @Test
  void aScansBoundsMayBeLongerThanAnyKey() {
    GuardedStore store = new GuardedStore(new GroupTable(0));
    store.setWritable(true);
    Rows rows = store.rows("user");
    rows.put(new byte[RowLimits.MAX_KEY_BYTES], NAME);
    rows.put(new byte[] {1}, NAME);
    List<Integer> lengths = new ArrayList<>();
    rows.ascend(new byte[1 << 20], new byte[] {2}, (key, value) -> lengths.add(key.length));
    rows.descend(new byte[0], new byte[1 << 20], (key, value) -> lengths.add(key.length));
    assertEquals(List.of(1, RowLimits.MAX_KEY_BYTES), lengths);
  }
}
