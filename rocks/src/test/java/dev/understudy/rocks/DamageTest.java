package dev.understudy.rocks;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flipped bits in RocksDB's files give no wrong answer, and do not keep the node from starting. */
class DamageTest {
  @TempDir Path parent;

  @Test
  void aDamagedBlockIsReportedWhenItIsRead() throws IOException {
    try (EngineRig rig = filledAndCrashed()) {
      flipBit(largest(".sst"), 0.4);
      rig.start();
      assertEquals(0, rig.readEverything().length);
      assertEquals(1, rig.damage.size());
    }
  }

  @Test
  void aStoreThatCannotOpenIsSetAside() throws IOException {
    try (EngineRig rig = filledAndCrashed()) {
      Files.delete(largest(".sst"));
      rig.start();
      assertEquals(Position.EMPTY, rig.durable);
      assertTrue(Files.isDirectory(parent.resolve("store-damaged-1")));
      rig.apply(EngineRig.entry(1));
      rig.checkpoint();
    }
  }

  @Test
  void damageThatOnlyACompactionFindsReplacesTheStore() throws IOException {
    try (EngineRig rig = filledAndCrashed()) {
      flipBit(largest(".sst"), 0.4);
      rig.start();
      LiveState neighbour = rig.engine.attach(2, Position.EMPTY);
      for (int index = 1; rig.damage.isEmpty() && index < 2000; index++) {
        long flushed = index;
        neighbour.apply(EngineRig.entry(index), null);
        neighbour.checkpoint();
        rig.world.await(
            () -> rig.durable.index() == flushed || !rig.damage.isEmpty(), Duration.ofDays(30));
      }
      rig.world.runFor(Duration.ofSeconds(1));
      assertTrue(rig.damage.get(0).startsWith("the disk store is damaged"));
      assertTrue(Files.isDirectory(parent.resolve("store-damaged-1")));
    }
  }

  private EngineRig filledAndCrashed() {
    EngineRig rig = new EngineRig(EngineRig.Kind.ROCKS, parent.resolve("store"));
    for (int index = 1; index <= 600; index++) {
      rig.apply(EngineRig.entry(index));
    }
    rig.checkpoint();
    rig.crash();
    return rig;
  }

  private Path largest(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(parent.resolve("store"))) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private static void flipBit(Path file, double share) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) (bytes.length * share)] ^= 1;
    Files.write(file, bytes);
  }
}
