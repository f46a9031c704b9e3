package dev.understudy.rocks;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.runtime.SetupException;
import dev.understudy.service.Services;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.StoreFiles;
import dev.understudy.state.snapshot.SnapshotReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Stores in the format of the releases become a disk store, whatever stops that on its way. */
class MigrationTest implements Host.Events {
  private static final int SECOND_AREA = 1 << 30;
  private static final int KILLED = 128 + 9;
  private static final int ROWS = 3000;
  private static final Map<Integer, Long> ALL = Map.of(1, 10L, 2, 20L, 5, 50L);

  @TempDir Path node;
  private final List<String> notes = new ArrayList<>();
  private Path loop;

  @BeforeEach
  void writeStores() throws Exception {
    loop = Files.createDirectory(node.resolve("loop-0"));
    writeStore("store-0-of-2", Map.of(1, 10L, 2, 7L, 2 + SECOND_AREA, 20L, 3, 0L));
    writeStore("store-1-of-2", Map.of(5, 50L));
  }

  /** Each area gets a table of its own, whose rows follow from its index. */
  private void writeStore(String name, Map<Integer, Long> areas) throws RocksDBException {
    RocksDB.loadLibrary();
    try (Options options = new Options().setCreateIfMissing(true);
        FlushOptions flush = new FlushOptions();
        RocksDB db =
            RocksDB.open(
                options
                    .setCompressionType(CompressionType.NO_COMPRESSION)
                    .setDisableAutoCompactions(true),
                loop.resolve(name).toString())) {
      for (Map.Entry<Integer, Long> area : new TreeMap<>(areas).entrySet()) {
        long index = area.getValue();
        db.put(
            RocksKeys.position(area.getKey()),
            new Encoder(16).putVar(2).putVar(index).putLong(1).toBytes());
        db.put(RocksKeys.ids(area.getKey()), new byte[0]);
        for (int row = 0; row < ROWS; row++) {
          ByteBuffer key = ByteBuffer.allocate(16).put(RocksKeys.beforeRows(area.getKey()));
          key.putChar((char) 1).put((byte) (row / 100)).putLong(row);
          db.put(key.array(), valueOf(index, row));
        }
        db.flush(flush);
      }
    }
  }

  private static byte[] valueOf(long index, long row) {
    byte[] value = new byte[200];
    new Random(index * ROWS + row).nextBytes(value);
    return value;
  }

  private void migrate() {
    Migration.run(loop, notes::add);
  }

  @Test
  void everyFinishedStateIsTakenAndTheOldStoresGo() throws IOException {
    migrate();
    assertHolds(ALL);
    assertEquals(
        List.of("lock", "store-list", "store-runs-1"),
        Directories.names(loop).stream().sorted().toList());
    migrate();
    assertEquals(1, notes.size());
  }

  @Test
  void aKillWhileRowsAreWrittenStartsItAnew() throws IOException {
    Files.writeString(loop.resolve("store-runs-1"), "torn");
    Files.writeString(loop.resolve("store-runs-2"), "torn");
    Files.writeString(loop.resolve(Migration.DONE + ".new"), "torn");
    migrate();
    assertHolds(ALL);
  }

  @Test
  void aKillWhileTheOldStoresAreDeletedLosesNothing() throws Exception {
    migrate();
    Files.move(loop.resolve(StoreFiles.LIST), loop.resolve(Migration.DONE));
    writeStore("store-1-of-2", Map.of(5, 50L));
    Files.delete(loop.resolve("store-1-of-2/CURRENT"));
    migrate();
    assertHolds(ALL);
    assertFalse(Files.exists(loop.resolve("store-1-of-2")));
  }

  /** Each start gets a step further than the last before it is killed. */
  @Test
  void aProcessThatIsKilledAgainAndAgainLosesNothing() throws Exception {
    Map<Integer, Long> many = new TreeMap<>();
    IntStream.range(10, 80).forEach(partition -> many.put(partition, 100L + partition));
    writeStore("store-1-of-2", many);
    Path oldTable =
        loop.resolve("store-1-of-2")
            .resolve(Directories.tables(loop.resolve("store-1-of-2")).get(0));

    killOnce(() -> Files.exists(loop.resolve("store-runs-1")));
    killOnce(() -> Files.exists(loop.resolve("store-runs-2")));
    killOnce(() -> Files.exists(loop.resolve(Migration.DONE + ".new")));
    killOnce(() -> Files.exists(loop.resolve(Migration.DONE)));
    killOnce(() -> Files.notExists(loop.resolve("store-0-of-2/CURRENT")));
    killOnce(() -> Files.notExists(oldTable));
    migrate();
    many.putAll(ALL);
    assertHolds(many);
  }

  private void killOnce(BooleanSupplier reached) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(
                java, "-Xmx256m", "-cp", classPath, Child.class.getName(), node.toString())
            .redirectErrorStream(true)
            .redirectOutput(node.resolve("output").toFile())
            .start();
    while (process.isAlive() && !reached.getAsBoolean()) {
      Thread.onSpinWait();
    }
    int code = process.destroyForcibly().waitFor();
    assertTrue(code == 0 || code == KILLED, Files.readString(node.resolve("output")));
  }

  /** Migrates the node in the directory that it is given. */
  static final class Child {
    private Child() {}

    public static void main(String[] arguments) {
      Migration.run(Path.of(arguments[0], "loop-0"), note -> {});
    }
  }

  @Test
  void aDamagedBlockCostsItsPartitionAndTheOldStoreIsKept() throws IOException {
    Path store = loop.resolve("store-0-of-2");
    Path table = store.resolve(Directories.tables(store).stream().sorted().toList().get(0));
    byte[] bytes = Files.readAllBytes(table);
    bytes[bytes.length / 2] ^= 1;
    Files.write(table, bytes);
    migrate();
    assertHolds(Map.of(2, 20L, 5, 50L));
    assertEquals(4, Directories.tables(loop.resolve("store-0-of-2-damaged-1")).size());
  }

  @Test
  void tablesWithoutTheirListAreKept() throws IOException {
    Files.delete(loop.resolve("store-0-of-2/CURRENT"));
    migrate();
    assertHolds(Map.of(5, 50L));
    assertEquals(4, Directories.tables(loop.resolve("store-0-of-2-damaged-1")).size());
  }

  @Test
  void aStoreWithUnlistedTablesIsTakenAndKept() throws IOException {
    Files.writeString(loop.resolve("store-1-of-2/000099.sst"), "perhaps the latest rows");
    migrate();
    assertHolds(ALL);
    assertTrue(Files.exists(loop.resolve("store-1-of-2-damaged-1/000099.sst")));
  }

  @Test
  void aMendedStoreCountsInPlaceOfTheDamagedOne() throws Exception {
    writeStore("store-1-of-2-replacement", Map.of(7, 70L));
    migrate();
    assertHolds(Map.of(1, 10L, 2, 20L, 7, 70L));
  }

  @Test
  void storesThatDoNotBelongTogetherAreRefused() throws Exception {
    migrate();
    writeStore("store", Map.of(7, 70L));
    assertThrows(SetupException.class, this::migrate);
    writeStore("store-1-of-3", Map.of(7, 70L));
    assertThrows(IllegalArgumentException.class, this::migrate);
    assertHolds(ALL);
  }

  private void assertHolds(Map<Integer, Long> indexes) throws IOException {
    World world = new World(1);
    Machine machine = world.add("node");
    for (String name : Directories.names(loop)) {
      if (Files.isRegularFile(loop.resolve(name))) {
        machine.drive().write(name, Files.readAllBytes(loop.resolve(name)));
      }
    }
    Host host =
        new Host(
            machine.start(),
            Services.bind(StoredInbox.class),
            StateSettings.DEFAULTS,
            Observer.NONE,
            this);
    RunEngine engine = new RunEngine(host, new DiskStore(1));
    TreeMap<Integer, Position> found = await(world, engine::open);
    assertEquals(indexes.keySet(), found.keySet());
    found.forEach(
        (partition, position) -> {
          assertEquals(new Position(indexes.get(partition), 1), position);
          assertRows(
              world,
              await(world, engine.attach(partition, position)::export),
              new SnapshotReader(host.identity(partition, position)));
        });
  }

  private static void assertRows(World world, Snapshots.Export export, SnapshotReader reader) {
    long[] next = {0};
    while (!reader.isComplete()) {
      byte[] block = await(world, then -> export.next(then, () -> {}));
      reader.add(
          block,
          0,
          block.length,
          (name, count, bytes) ->
              (key, value) -> {
                assertArrayEquals(new byte[] {(byte) (next[0] / 100)}, name);
                assertEquals(next[0], Rows.number(key));
                assertArrayEquals(valueOf(export.index(), next[0]++), value);
              });
    }
    assertEquals(ROWS, next[0]);
  }

  private static <T> T await(World world, Consumer<Consumer<T>> call) {
    List<T> answers = new ArrayList<>();
    call.accept(answers::add);
    world.await(() -> !answers.isEmpty(), Duration.ofMinutes(1));
    return answers.get(0);
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {}

  @Override
  public void onDamaged(int partition, String reason) {
    throw new AssertionError(reason);
  }
}
