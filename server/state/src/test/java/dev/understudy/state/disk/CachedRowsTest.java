package dev.understudy.state.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.state.cache.Arena;
import dev.understudy.state.cache.RowCache;
import dev.understudy.state.rows.Miss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cache over a store, checked against sorted maps while its pages split, move and go. */
class CachedRowsTest {
  private static final int PARTITIONS = 3;

  private final World world = new World(1);
  private final Environment env = world.add("node").start();
  private final EmulatedStore store = new EmulatedStore();
  private final Map<List<Integer>, TreeMap<byte[], byte[]>> model = new HashMap<>();
  private Arena arena = new Arena(1 << 20, false);
  private int misses;

  CachedRowsTest() {
    store.open(env, () -> {});
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAsSortedMapsDo(long seed) {
    Random random = new Random(seed * 7919);
    arena = new Arena(8L << 10 << random.nextInt(9), random.nextBoolean());
    List<CachedRows> partitions =
        IntStream.range(0, PARTITIONS).mapToObj(area -> open(area, random.nextBoolean())).toList();
    int groups = 1 << random.nextInt(8);
    int keys = 4 << random.nextInt(9);
    int writeBackOdds = 4 << random.nextInt(9);
    for (int step = 0; step < 10_000; step++) {
      int area = random.nextInt(PARTITIONS);
      CachedRows partition = partitions.get(area);
      int group = random.nextInt(1 + random.nextInt(groups));
      // Most keys lie in a window that moves, as a queue's do.
      Supplier<byte[]> key = keysOf(random, group, step / 8 * (group % 2), keys);
      act(
          random,
          partition,
          partition.rows(("group " + group).repeat(group % 5).concat("" + group).getBytes(UTF_8)),
          model.computeIfAbsent(
              List.of(area, group), any -> new TreeMap<>(Arrays::compareUnsigned)),
          key);
      if (random.nextInt(writeBackOdds) == 0) {
        writeBack(partition);
        assertEquals(0, partition.dirtyBytes());
      }
      assertTrue(partition.dirtyBytes() >= 0);
    }
  }

  @Test
  void aGroupThatHasBeenReadOnceTakesNewRowsAndListsThemWithoutTheStore() {
    CachedRows before = open(0, false);
    LongStream.range(0, 20).forEach(id -> before.rows(new byte[1]).put(Rows.key(id), new byte[99]));
    writeBack(before);

    CachedRows partition = open(0, true);
    Rows rows = partition.rows(new byte[1]);
    while (misses == 0) {
      partition.forget();
      call(partition, () -> scan(rows, Rows.key(0), Rows.key(19), true, 20));
    }
    misses = 0;
    for (long id = 20; id < 2000; id++) {
      long newest = id;
      rows.put(Rows.key(newest), new byte[99]);
      rows.delete(Rows.key(newest - 20));
      assertEquals(
          40, call(partition, () -> scan(rows, Rows.key(0), Rows.key(newest), true, 99)).size());
      assertTrue(partition.dirtyBytes() < 5000, "rows that came and went left tombstones");
    }
    assertEquals(0, misses);
  }

  @Test
  void theCacheStaysWithinItsLimitAndKeepsWhatIsReadBeforeWhatIsOnlyWritten() {
    CachedRows primary = open(0, false);
    CachedRows backup = open(1, false);
    for (long step = 0; step < 40_000; step++) {
      byte[] read = Rows.key(step % 1000);
      call(primary, () -> primary.rows(read).get(read));
      primary.rows(read).put(read, new byte[200]);
      backup.rows(Rows.key(step)).put(read, new byte[200]);
      if (step % 100 == 0) {
        writeBack(primary);
        writeBack(backup);
      }
      assertTrue(arena.usedBytes() <= 1 << 20, arena.usedBytes() + " bytes");
    }
    assertEquals(0, misses);
  }

  @Test
  void summariesOutlastTheRowsBehindThem() {
    CachedRows partition = open(0, false);
    for (int round = 0; round < 3; round++) {
      for (long group = 0; group < 1000; group++) {
        Rows rows = partition.rows(Rows.key(group));
        call(partition, () -> rows.get(Rows.key(0)));
        rows.put(Rows.key(0), new byte[40]);
        LongStream.rangeClosed(1, 20).forEach(id -> rows.put(Rows.key(id), new byte[200]));
        writeBack(partition);
      }
      // A new group's absence has to be read too.
      misses = round == 0 ? 0 : misses;
    }
    assertTrue(misses < 100, misses + " misses");
  }

  private CachedRows open(int area, boolean isStored) {
    return new CachedRows(
        new RowCache(arena, 1, !isStored),
        new StoredRows(store, area, isStored),
        new Fetches(env, store));
  }

  private void writeBack(CachedRows partition) {
    store.write(partition::addChangesTo);
    partition.onWrittenBack();
  }

  private static Supplier<byte[]> keysOf(Random random, int group, int lowest, int count) {
    return () -> {
      byte[] number = Rows.key(lowest + random.nextInt(count));
      return switch (group % 3 == 2 ? random.nextInt(4) : 0) {
        case 0 -> number;
        case 1 -> Arrays.copyOfRange(number, 5, 5 + random.nextInt(6));
        case 2 -> Arrays.copyOf(number, 8 + random.nextInt(20));
        default -> new byte[random.nextInt(30) == 0 ? 3000 : random.nextInt(12)];
      };
    };
  }

  private void act(
      Random random,
      CachedRows partition,
      Rows rows,
      TreeMap<byte[], byte[]> expected,
      Supplier<byte[]> keys) {
    byte[] key = keys.get();
    byte[] other = keys.get();
    int choice = random.nextInt(100);
    if (choice < 45) {
      byte[] value = new byte[random.nextInt(random.nextInt(100) == 0 ? 40_000 : 200)];
      random.nextBytes(value);
      rows.put(key, value);
      expected.put(key, value);
    } else if (choice < 70) {
      byte[] gone = choice < 55 && !expected.isEmpty() ? expected.firstKey() : key;
      rows.delete(gone);
      expected.remove(gone);
    } else if (choice < 71) {
      rows.deleteRange(key, other);
      between(expected, key, other).clear();
    } else if (choice < 85) {
      assertArrayEquals(expected.get(key), call(partition, () -> rows.get(key)));
    } else {
      boolean descending = random.nextBoolean();
      int limit = 1 << random.nextInt(9);
      NavigableMap<byte[], byte[]> range = between(expected, key, other);
      List<byte[]> wanted = new ArrayList<>();
      (descending ? range.descendingMap() : range)
          .entrySet().stream()
              .limit(limit)
              .forEach(row -> wanted.addAll(List.of(row.getKey(), row.getValue())));
      assertArrayEquals(
          wanted.toArray(),
          call(partition, () -> scan(rows, key, other, descending, limit)).toArray());
    }
  }

  private static NavigableMap<byte[], byte[]> between(
      TreeMap<byte[], byte[]> rows, byte[] from, byte[] to) {
    return Arrays.compareUnsigned(from, to) > 0
        ? new TreeMap<>(Arrays::compareUnsigned)
        : rows.subMap(from, true, to, true);
  }

  private static List<byte[]> scan(
      Rows rows, byte[] from, byte[] to, boolean descending, int limit) {
    List<byte[]> found = new ArrayList<>();
    Rows.Visitor visitor =
        (key, value) -> found.addAll(List.of(key, value)) && found.size() < 2 * limit;
    if (descending) {
      rows.descend(from, to, visitor);
    } else {
      rows.ascend(from, to, visitor);
    }
    return found;
  }

  /** Runs a read as the worker would, again after each miss. */
  private <T> T call(CachedRows partition, Supplier<T> read) {
    for (int attempt = 0; ; attempt++) {
      partition.mayMiss = attempt < 3;
      try {
        T result = read.get();
        partition.afterCall();
        return result;
      } catch (Miss miss) {
        misses++;
        partition.afterCall();
        boolean[] fetched = {false};
        miss.fetch(() -> fetched[0] = true);
        world.await(() -> fetched[0], Duration.ofSeconds(1));
        miss.deliver();
      }
    }
  }
}
