package dev.understudy.rocks;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.state.DiskStore;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flipped bits in RocksDB's files give no wrong answer, and do not keep the node from starting. */
class DamageTest {
  private static final int ENTRIES = 600;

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
  void tablesWhoseListIsMissingAreSetAsideAndNotDeleted() throws IOException {
    try (EngineRig rig = filledAndCrashed()) {
      Path table = largest(".sst").getFileName();
      Files.delete(parent.resolve("store/CURRENT"));
      rig.start();
      assertEquals(Position.EMPTY, rig.durable);
      assertTrue(Files.exists(parent.resolve("store-damaged-1").resolve(table)));
    }
  }

  @Test
  void damageThatOnlyACompactionFindsCostsOnlyItsOwnPartition() throws IOException {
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
      assertEquals(1, rig.damage.size());
      assertTrue(Files.isDirectory(parent.resolve("store-damaged-1")));

      long applied = neighbour.appliedIndex();
      neighbour.checkpoint();
      rig.world.await(() -> rig.durable.index() == applied, Duration.ofDays(30));
      rig.crash();
      rig.start();
      assertEquals(Position.EMPTY, rig.durable);
      assertEquals(applied, rig.engine.attach(2, Position.EMPTY).appliedIndex());
    }
  }

  @Test
  void tablesWhoseListIsCutShortAreNotDeleted() throws IOException {
    filledAndCrashed().close();
    Path table = largest(".sst").getFileName();
    Path whole = parent.resolve("store");
    String list = Files.readString(whole.resolve("CURRENT")).strip();
    byte[] bytes = Files.readAllBytes(whole.resolve(list));
    for (int length = bytes.length - 1; length > 0; length -= 16) {
      Path store = Files.createDirectory(parent.resolve("cut-" + length));
      for (String name : List.of("CURRENT", table.toString())) {
        Files.copy(whole.resolve(name), store.resolve(name));
      }
      Files.write(store.resolve(list), Arrays.copyOf(bytes, length));
      new EngineRig(EngineRig.Kind.ROCKS, store).close();
      assertTrue(
          Files.exists(store.resolve(table))
              || Files.exists(Path.of(store + "-damaged-1").resolve(table)),
          "cut to " + length);
    }
  }

  @Test
  void aStoreThatReopensWithoutItsLatestBatchesIsNotRead() throws IOException {
    try (EngineRig rig = filledAndCrashed()) {
      rig.start();
      rig.apply(EngineRig.entry(ENTRIES + 1));
      rig.checkpoint();
      Path store = parent.resolve("store");
      Files.move(store, parent.resolve("away"));
      Files.createDirectory(store);
      // Closing the database writes its list of tables, so only the second try finds none at all.
      assertThrows(DiskStore.Failure.class, rig.store::resume);
      Files.move(store, parent.resolve("closed"));
      Files.createDirectory(store);

      String why = assertThrows(DiskStore.Failure.class, rig.store::resume).getMessage();
      assertTrue(why.contains("lost rows that it had flushed"), why);
      assertTrue(
          assertThrows(DiskStore.Failure.class, () -> rig.store.get(Rows.key(1))).isDamage());
    }
  }

  @Test
  void aFlushThatFailsIsMadeUpForOnceTheCauseHasPassed() throws IOException {
    Path store = parent.resolve("store");
    try (EngineRig rig = new EngineRig(EngineRig.Kind.ROCKS, store)) {
      for (int round = 1; round <= 2; round++) {
        for (int count = 0; count < ENTRIES; count++) {
          rig.apply(EngineRig.entry(rig.state.appliedIndex() + 1));
        }
        byte[] right = rig.readEverything();
        rig.engine.attach(EngineRig.PARTITION + 1, Position.EMPTY);
        rig.engine.erase(EngineRig.PARTITION + 1);
        Files.move(store, parent.resolve("away"));
        IOException failure = rig.await(then -> rig.engine.syncErasures(EngineRig.PARTITION + 1, then::accept));
        assertNotNull(failure);
        rig.world.runFor(Duration.ofSeconds(3));
        Files.move(parent.resolve("away"), store);
        rig.world.runFor(Duration.ofSeconds(3));
        assertArrayEquals(right, rig.readEverything());
        rig.checkpoint();
        rig.crash();
        rig.start();
        assertEquals((long) round * ENTRIES, rig.durable.index());
        assertArrayEquals(right, rig.readEverything());
      }
    }
  }

  /** Most of a table is rows, so half of the flips aim at its end: index, filter and footer. */
  @Test
  void noFlippedBitInAnyFileGivesAWrongAnswerOrStopsTheNode() throws IOException {
    byte[] right;
    try (EngineRig rig = filledAndCrashed()) {
      rig.start();
      right = rig.readEverything();
    }
    Map<String, byte[]> files = new TreeMap<>();
    try (Stream<Path> list = Files.list(parent.resolve("store"))) {
      for (Path file :
          list.filter(file -> file.getFileName().toString().matches("CURRENT|MANIFEST.*|.*sst"))
              .toList()) {
        files.put(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
    List<String> names = List.copyOf(files.keySet());
    Random random = new Random(1);
    int noticed = 0;
    for (int flip = 0; flip < 60; flip++) {
      Path store = Files.createDirectories(parent.resolve("flip-" + flip));
      String victim = names.get(flip % names.size());
      int length = files.get(victim).length;
      int at = length - 1 - random.nextInt(Math.min(length, 50 << random.nextInt(12)));
      for (String name : names) {
        byte[] bytes = files.get(name).clone();
        if (name.equals(victim)) {
          bytes[at] ^= (byte) (1 << random.nextInt(8));
        }
        Files.write(store.resolve(name), bytes);
      }
      try (EngineRig rig = new EngineRig(EngineRig.Kind.ROCKS, store)) {
        // An older state is right too: the log brings it up to date, or else a copy replaces it.
        boolean older = rig.durable.index() < ENTRIES;
        for (long index = rig.durable.index() + 1;
            index <= ENTRIES && rig.damage.isEmpty();
            index++) {
          rig.apply(EngineRig.entry(index));
        }
        byte[] found = rig.readEverything();
        assertArrayEquals(rig.damage.isEmpty() ? right : new byte[0], found, victim + " at " + at);
        noticed += older || !rig.damage.isEmpty() ? 1 : 0;
      }
    }
    assertTrue(noticed > 0);
  }

  /** RocksDB opens only some of its tables at the start, so there are many. */
  @ParameterizedTest
  @ValueSource(strings = {"deleted", "emptied", "halved", "zeroed"})
  void anyTableThatAPowerLossSpoilsIsDamage(String how) throws IOException {
    int tables = 40;
    for (int victim : new int[] {0, tables / 2, tables - 1}) {
      Path store = parent.resolve("store-" + victim);
      try (EngineRig rig = new EngineRig(EngineRig.Kind.ROCKS, store)) {
        for (int table = 0; table < tables; table++) {
          DiskStore.Load load = rig.store.load();
          load.put(Rows.key(table), new byte[100]);
          load.seal();
          load.commit();
        }
        rig.crash();
        try (Stream<Path> files = Files.list(store)) {
          spoil(
              files.filter(file -> file.toString().endsWith(".sst")).sorted().toList().get(victim),
              how);
        }
        rig.start();
        if (!Files.exists(Path.of(store + "-damaged-1"))) {
          assertTrue(
              assertThrows(DiskStore.Failure.class, () -> rig.store.get(Rows.key(victim)))
                  .isDamage());
        }
      }
    }
  }

  private static void spoil(Path file, String how) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    switch (how) {
      case "deleted" -> Files.delete(file);
      case "emptied" -> Files.write(file, new byte[0]);
      case "halved" -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
      default -> Files.write(file, new byte[bytes.length]);
    }
  }

  private EngineRig filledAndCrashed() {
    EngineRig rig = new EngineRig(EngineRig.Kind.ROCKS, parent.resolve("store"));
    for (int index = 1; index <= ENTRIES; index++) {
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreWithUnlistedTablesIsKeptAsFoundOnlyIfItMayBeNeeded(boolean needed) throws IOException {
    try (EngineRig rig = filledAndCrashed()) {
      Path table = largest(".sst");
      Files.copy(table, table.resolveSibling("000999.sst"));
      rig.start();
      rig.store.settleLeftovers(needed);
      rig.world.runFor(Duration.ofSeconds(1));
      assertEquals(ENTRIES, rig.durable.index());
      Path kept = parent.resolve("store-damaged-1");
      assertEquals(needed, Files.exists(kept));
      assertEquals(needed, Files.exists(kept.resolve("000999.sst")));
      assertEquals(needed, Files.exists(kept.resolve(table.getFileName())));
    }
  }

  @Test
  void aKillBetweenTheRenamesOfAMendLosesNoRow() throws IOException {
    try (EngineRig rig = filledAndCrashed()) {
      Files.move(parent.resolve("store"), parent.resolve("store-replacement"));
      assertEquals(List.of(parent.resolve("store")), StoreDirectories.in(parent, 4));
      rig.start();
      assertEquals(ENTRIES, rig.durable.index());
    }
  }
}
