package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cold call reads about what it needs, however large the rows are. */
class ColdLargeRowsTest {
  private static final int LARGE = 600_000;
  private static final int COUNT = 24;
  private static final BoundService SERVICE = Services.bind(InAStore.class);

  interface Attic {
    @Write
    void put(@Key String key, int from, int count, int bytes);

    @Write
    void clear(@Key String key);

    /** Returns how many rows it has seen. */
    @Read
    int first(@Key String key, int most);
  }

  static final class InAStore implements Attic {
    private final Store store;

    InAStore(Store store) {
      this.store = store;
    }

    @Override
    public void put(String key, int from, int count, int bytes) {
      byte[] value = new byte[bytes];
      new SplittableRandom(from).nextBytes(value);
      IntStream.range(from, from + count)
          .forEach(row -> store.own("rows").put(Rows.key(row), value));
    }

    @Override
    public void clear(String key) {
      store.own("rows").deleteRange(Rows.key(0), Rows.key(Long.MAX_VALUE));
    }

    @Override
    public int first(String key, int most) {
      int[] seen = {0};
      store.own("rows").ascend(Rows.key(0), Rows.key(Long.MAX_VALUE), (k, v) -> ++seen[0] < most);
      return seen[0];
    }
  }

  /** The large rows take nearly twice the cache, and are spread over so many keys. */
  private static HeapRig withColdRows(int keys) {
    HeapRig rig = HeapRig.onDisks(SERVICE, 1);
    rig.call("put", "small", 0, 100, 10);
    IntStream.range(0, COUNT).forEach(row -> rig.call("put", "k" + row % keys, row, 1, LARGE));
    rig.run(90);
    rig.state = rig.state.withCacheBytes(8 << 20);
    rig.restartAll(SERVICE);
    rig.slowStores(Duration.ofMillis(5));
    return rig;
  }

  private static void assertReadsUnder(HeapRig rig, double rows, Runnable calls) {
    long before = readBytes(rig);
    calls.run();
    double read = (readBytes(rig) - before) / (double) LARGE;
    assertTrue(read < rows, "it read " + read + " rows");
  }

  private static long readBytes(HeapRig rig) {
    return rig.nodes.stream().mapToLong(node -> node.drive().blockingReadBytes()).sum();
  }

  @Test
  void aScanForOneRowAfterALongOneOfSmallRows() {
    try (HeapRig rig = withColdRows(1)) {
      assertEquals(100, rig.call("first", "small", 100));
      assertReadsUnder(rig, 2, () -> assertEquals(1, rig.call("first", "k0", 1)));
    }
  }

  @Test
  void aDeleteOfARange() {
    try (HeapRig rig = withColdRows(1)) {
      assertReadsUnder(rig, 2, () -> rig.call("clear", "k0"));
      assertEquals(0, rig.call("first", "k0", 100));
    }
  }

  @Test
  void manyCallsAtOnceTakeTurns() {
    try (HeapRig rig = withColdRows(COUNT)) {
      assertEquals(1, rig.call("first", "small", 1));
      rig.slowStores(Duration.ofMillis(100));
      long before = readBytes(rig);
      List<CompletableFuture<Object>> reads =
          IntStream.range(0, COUNT).mapToObj(key -> rig.send("first", "k" + key, 1)).toList();

      while (!reads.stream().allMatch(CompletableFuture::isDone)) {
        rig.world.runFor(Duration.ofMillis(10));
        long answered = reads.stream().filter(CompletableFuture::isDone).count();
        long ahead = (readBytes(rig) - before) / LARGE - answered;
        assertTrue(ahead < COUNT / 3, ahead + " rows were read for calls that had no answer");
      }

      reads.forEach(read -> assertEquals(1, read.join()));
    }
  }
}
