package dev.understudy.rocks;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadAheadTest {
  @TempDir Path parent;

  @Test
  void aFewSlowLookupsAreNoColdDiskButManyAre() {
    ReadAhead judge = new ReadAhead();
    for (int lookup = 0; lookup < 1000; lookup++) {
      judge.onLookup(0, lookup % 20 == 0 ? 5_000_000 : 5_000);
      assertFalse(judge.isCold(0));
    }
    for (int lookup = 0; lookup < 1000; lookup++) {
      judge.onLookup(0, lookup % 2 == 0 ? 300_000 : 5_000);
    }
    assertTrue(judge.isCold(0));
    assertFalse(judge.isCold(1_000_000_000), "it has been quiet since");
    for (int lookup = 0; lookup < 1000; lookup++) {
      judge.onLookup(0, 5_000);
    }
    assertFalse(judge.isCold(0));
  }

  /** A read of a closed database would end the JVM. */
  @Test
  void aStoreMayBeReplacedWhileItReadsAhead() {
    World world = new World(1);
    AtomicBoolean open = new AtomicBoolean();
    try (RocksStore store = new RocksStore(parent.resolve("store"))) {
      store.open(world.add("node").start(), () -> open.set(true));
      world.await(open::get, Duration.ofSeconds(1));
      for (int round = 0; round < 5; round++) {
        assertNull(store.get(Rows.key(1)));
        store.write(
            batch -> {
              for (long row = 1; row <= 5000; row++) {
                batch.put(Rows.key(row), Rows.key(2 * row));
              }
            });
        for (long row = 1; row <= 500; row++) {
          store.readAhead(Rows.key(row));
          store.readAhead(Rows.key(row), Rows.key(5000), row % 2 == 0, 1000);
        }
        assertArrayEquals(Rows.key(2), store.get(Rows.key(1)));
        store.startOver(List.of());
      }
    }
  }
}
