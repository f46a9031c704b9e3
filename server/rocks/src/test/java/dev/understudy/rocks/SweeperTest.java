package dev.understudy.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.state.DiskStore;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store that nobody writes to any more still gives up what has been deleted. */
class SweeperTest {
  private static final int ROWS = 4000;
  private static final byte[] SECRET = "what a user wrote".getBytes(ISO_8859_1);

  @TempDir Path directory;

  @Test
  void aDeletedRangeIsFreedAndItsNeighboursStay() throws Exception {
    try (EngineRig rig = filled()) {
      List<DiskStore.Range> half = List.of(new DiskStore.Range(Rows.key(0), Rows.key(ROWS / 2)));
      long before = tableBytes();
      assertTrue(Math.abs(rig.store.estimatedBytes(half)[0] - before / 2) < before / 10);
      rig.store.write(batch -> batch.deleteRange(half.get(0).from(), half.get(0).to()));
      await(() -> tableBytes() < before * 6 / 10);
      assertArrayEquals(new byte[1000], rig.store.get(Rows.key(ROWS / 2)));
    }
  }

  @Test
  void oneDeletedRowIsGoneOnceThePeriodHasPassed() throws Exception {
    try (EngineRig rig = filled()) {
      rig.store.write(batch -> batch.put(Rows.key(7), SECRET));
      flush(rig);
      rig.store.write(batch -> batch.delete(Rows.key(7)));
      flush(rig);
      assertTrue(hasSecret());
      long longAgo = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
      tables().forEach(table -> table.setLastModified(longAgo));
      await(() -> !hasSecret());
      assertArrayEquals(new byte[1000], rig.store.get(Rows.key(8)));
    }
  }

  @Test
  void anIdleEngineFlushesItsLastChange() {
    try (EngineRig rig = new EngineRig(EngineRig.Kind.EMULATED, directory)) {
      rig.apply(EngineRig.entry(1));
      rig.world.await(() -> rig.durable.index() == 1, Duration.ofSeconds(21));
    }
  }

  private EngineRig filled() {
    EngineRig rig = new EngineRig(EngineRig.Kind.ROCKS, directory);
    rig.store.write(
        batch ->
            LongStream.range(0, ROWS).forEach(row -> batch.put(Rows.key(row), new byte[1000])));
    flush(rig);
    return rig;
  }

  private static void flush(EngineRig rig) {
    assertNull(rig.<IOException>await(then -> rig.store.flush(then::accept)));
  }

  private static void await(Callable<Boolean> reached) throws Exception {
    for (int tries = 0; !reached.call(); tries++) {
      assertTrue(tries < 600, "a minute has passed");
      Thread.sleep(100);
    }
  }

  private List<File> tables() {
    return Arrays.asList(directory.toFile().listFiles((in, name) -> name.endsWith(".sst")));
  }

  private long tableBytes() {
    return tables().stream().mapToLong(File::length).sum();
  }

  private boolean hasSecret() throws IOException {
    try {
      for (File table : tables()) {
        if (Files.readString(table.toPath(), ISO_8859_1).contains(new String(SECRET, ISO_8859_1))) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException replacedMeanwhile) {
      return hasSecret();
    }
  }
}
