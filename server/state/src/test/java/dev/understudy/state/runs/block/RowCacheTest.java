package dev.understudy.state.runs.block;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the cache claims to know is what a plain map holds, and it knows what was read. */
class RowCacheTest {
  private final RowCache cache = new RowCache(new BlockCache(0));
  private final Random random = new Random(1);
  private int answered;

  /** A group whose truth is a map. */
  private final class Model implements RowCache.Group {
    private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final int hash;
    private final byte[] name;

    Model(int hash, int name) {
      this.hash = hash;
      this.name = Rows.key(name);
    }

    @Override
    public long owner() {
      return 1;
    }

    @Override
    public int hash() {
      return hash;
    }

    @Override
    public byte[] key() {
      return name;
    }

    void set(byte[] key, byte @Nullable [] value) {
      rows.compute(key, (same, old) -> value);
      cache.onChanged(this, KeyBound.before(key), value, 0, value == null ? 0 : value.length);
    }

    void get(byte[] key) {
      byte[] value = cache.get(this, KeyBound.before(key));
      if (value == RowCache.UNKNOWN) {
        cache.learn(this, KeyBound.before(key), rows.get(key));
      } else {
        answered++;
        assertArrayEquals(rows.get(key), value);
      }
    }

    /** Returns whether the cache had all of it. */
    boolean scan(KeyBound low, KeyBound high, boolean descending, int most) {
      List<Map.Entry<byte[], byte[]>> all = new ArrayList<>();
      var range = rows.subMap(low.key(), !low.after, high.key(), high.after);
      all.addAll((descending ? range.descendingMap() : range).entrySet());
      RowCache.Stretch known = new RowCache.Stretch(most);
      cache.scan(this, descending ? high : low, descending ? low : high, descending, known);
      for (int i = 0; i < known.count; i++) {
        assertArrayEquals(all.get(i).getKey(), known.rows[2 * i]);
        assertArrayEquals(all.get(i).getValue(), known.rows[2 * i + 1]);
      }
      assertTrue(!known.reachesLimit || known.count == all.size());
      if (known.reachesLimit || known.isFull()) {
        answered++;
        return true;
      }
      byte[] last = all.size() < most ? null : all.get(most - 1).getKey();
      boolean isTop = rows.tailMap(high.key(), !high.after).isEmpty();
      cache.learn(
          this,
          descending && last != null ? KeyBound.before(last) : low,
          !descending && last != null ? KeyBound.after(last) : isTop ? null : high,
          found(all.subList(0, Math.min(most, all.size()))));
      return false;
    }
  }

  private static FoundRows found(List<Map.Entry<byte[], byte[]>> rows) {
    FoundRows found = new FoundRows();
    for (Map.Entry<byte[], byte[]> row : rows) {
      int length = row.getValue().length;
      byte[] bytes = new byte[Item.size(row.getKey().length, length)];
      int at = Item.begin(bytes, 0, Item.ROW, KeyBound.before(row.getKey()), length);
      System.arraycopy(row.getValue(), 0, bytes, at, length);
      Item item = new Item();
      item.read(bytes, 0);
      found.add(item);
    }
    return found;
  }

  /** Many share their first eight bytes, or are the start of another. */
  private byte[] anyKey() {
    byte[] key = new byte[new int[] {0, 1, 2, 8, 9, 10}[random.nextInt(6)]];
    for (int at = Math.max(0, key.length - 2); at < key.length; at++) {
      key[at] = (byte) (85 * random.nextInt(4));
    }
    return key;
  }

  private byte[] value(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  private KeyBound anyCut() {
    return random.nextBoolean() ? KeyBound.before(anyKey()) : KeyBound.after(anyKey());
  }

  /** The longer values overflow groups and make the ring go round. Some groups share a hash. */
  @ParameterizedTest
  @ValueSource(ints = {2, 300, 3000, 20_000})
  void everyAnswerIsTheMaps(int longestValue) {
    List<Model> groups = new ArrayList<>();
    for (int name = 0; name < 40; name++) {
      groups.add(new Model(name % 37, name));
    }
    for (int step = 0; step < 100_000; step++) {
      Model group = groups.get(random.nextInt(1 + random.nextInt(groups.size())));
      int choice = random.nextInt(1000);
      if (choice < 200) {
        group.set(anyKey(), value(random.nextInt(1 + random.nextInt(longestValue))));
      } else if (choice < 400) {
        group.set(anyKey(), null);
      } else if (choice < 600) {
        group.get(anyKey());
      } else if (choice < 990) {
        KeyBound low = anyCut();
        KeyBound high = anyCut();
        if (low.compareTo(high) < 0) {
          group.scan(low, high, random.nextBoolean(), 1 + random.nextInt(12));
        }
      } else {
        group.rows.tailMap(anyKey()).clear();
        cache.forget(group);
      }
    }
    assertTrue(answered > 2000, answered + " answers");
  }

  private int missesOfNewestPage(int keep) {
    Model group = new Model(1, 1);
    int misses = 0;
    for (int id = 1; id <= 3000; id++) {
      group.set(Rows.key(id), value(30 + random.nextInt(300)));
      group.set(Rows.key(Math.max(0, id - keep)), null);
      KeyBound oldest = KeyBound.before(Rows.key(Math.max(0, id - keep) + 1));
      misses += group.scan(oldest, KeyBound.after(Rows.key(id)), true, 20) ? 0 : 1;
    }
    return misses;
  }

  @Test
  void aShortQueueIsReadFromTheLayersOnce() {
    assertEquals(1, missesOfNewestPage(20));
  }

  @Test
  void soIsALongOnesNewestPageUntilItsRoomIsFull() {
    int misses = missesOfNewestPage(1000);
    assertTrue(misses < 3000 / 40, misses + " misses");
  }

  @Test
  void aRowThatNobodyReadTakesNoRoom() {
    Model group = new Model(1, 1);
    group.get(Rows.key(0));
    group.set(Rows.key(1), value(10));
    assertSame(RowCache.UNKNOWN, cache.get(group, KeyBound.before(Rows.key(1))));
  }
}
