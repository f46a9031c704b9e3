package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.shipping.FileExport;
import dev.understudy.state.runs.shipping.FrozenPartition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Drives the disk store through a history that a seed draws: writes to several partitions, which
 * share their runs in half of the histories, checkpoints, copies of rows and of files, erasures,
 * kills, power losses, a full disk and flipped bits. Every answer is the model's, every restart
 * finds the exact state of some entry, and that entry is no older than the engine has promised,
 * unless a bit was flipped. {@code -Dseeds=A..B} tries other histories.
 */
class StoreHistoryTest implements Host.Events {
  private static final int STEPS = 120;

  private static final Duration LIMIT = Duration.ofMinutes(1);

  private final List<Partition> partitions = new ArrayList<>();
  private Random random;
  private World world;
  private Machine machine;
  private StateSettings settings;
  private RunEngine engine;
  private boolean isShared;
  private Shard shard;
  private boolean flipped;

  /** Its entries follow from its number, so the model of any index can be made again. */
  private static final class Partition {
    final int number;
    final long salt;
    LiveState state;
    ModelStore model = new ModelStore();
    long promised;
    boolean damaged;

    Partition(int number, long salt) {
      this.number = number;
      this.salt = salt;
    }

    Entry entry(long index) {
      byte[] command = Rows.key((salt + index) * 0x9E3779B97F4A7C15L);
      return new Entry(1, index, 0, 0, new Write(7, index, 0, index - 1, command));
    }

    void become(LiveState next) {
      state = next;
      damaged = false;
      model = new ModelStore();
      for (long index = 1; index <= next.appliedIndex(); index++) {
        ManyGroupsService.run(model, entry(index).write().command());
      }
    }
  }

  static LongStream histories() {
    String[] ends = System.getProperty("seeds", "1..36").split("\\.\\.", 2);
    return LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[1]));
  }

  @ParameterizedTest
  @MethodSource("histories")
  void everyAnswerIsRightOrTheDamageIsTold(long seed) {
    random = new Random(seed * 7919);
    world = new World(seed);
    world.takeRareBranches(true);
    machine = world.add("node");
    settings =
        StateSettings.DEFAULTS
            .withWriteBackBytes(16L << 10 << random.nextInt(8))
            .withCacheBytes(1 << random.nextInt(24));
    isShared = seed % 2 == 0;
    for (int left = 1 + random.nextInt(6); left > 0; left--) {
      partitions.add(new Partition(3 * partitions.size(), random.nextLong()));
    }
    start();
    for (int step = 0; step < STEPS; step++) {
      step(partitions.get(random.nextInt(partitions.size())), seed % 3 == 0 && step > STEPS / 2);
      partitions.stream().filter(each -> each.damaged).forEach(this::erase);
    }
    restart();
  }

  private void step(Partition partition, boolean mayFlip) {
    int choice = random.nextInt(100);
    if (choice < 50) {
      apply(partition, random.nextInt(1 << random.nextInt(10)));
    } else if (choice < 62) {
      partition.state.checkpoint();
    } else if (choice < 66) {
      checkpoint(partition);
    } else if (choice < 78) {
      world.runFor(Duration.ofNanos(random.nextLong(1L << (18 + random.nextInt(20)))));
    } else if (choice < 84) {
      copy(partition);
    } else if (choice < 86) {
      erase(partition);
    } else if (choice < 89) {
      machine.drive().fill(true);
      partition.state.checkpoint();
      apply(partition, random.nextInt(100));
      world.runFor(Duration.ofMillis(random.nextInt(3000)));
      machine.drive().fill(false);
    } else if (choice < 95) {
      partitions.forEach(each -> each.state.checkpoint());
      world.runFor(Duration.ofNanos(random.nextLong(1L << (16 + random.nextInt(12)))));
      restart();
    } else if (mayFlip) {
      flipped = true;
      machine.drive().corrupt();
    }
  }

  /** Asks again each second, as the log does. */
  private void checkpoint(Partition partition) {
    long index = partition.state.appliedIndex();
    for (int tries = 0; partition.promised < index && !partition.damaged; tries++) {
      assertTrue(tries < 10, "no checkpoint");
      partition.state.checkpoint();
      world.runFor(Duration.ofMillis(tries == 0 ? 50 : 1000));
    }
  }

  private void apply(Partition partition, int count) {
    int[] answered = {0};
    for (int sent = 0; sent < count; sent++) {
      Entry entry = partition.entry(partition.state.appliedIndex() + 1);
      byte[] expected = ManyGroupsService.run(partition.model, entry.write().command());
      partition.state.apply(
          entry,
          (status, result) -> {
            answered[0]++;
            check(partition, expected, status, result);
          });
    }
    world.await(() -> answered[0] == count || partition.damaged, LIMIT);
  }

  private void readEverything(Partition partition) {
    byte[] expected = ManyGroupsService.run(partition.model, ScriptedService.EVERYTHING);
    boolean[] answered = {false};
    partition.state.read(
        ScriptedService.EVERYTHING,
        (status, result) -> {
          check(partition, expected, status, result);
          answered[0] = true;
        });
    // Without its request ids it waits until its owner gives it up.
    world.await(() -> answered[0] || partition.damaged, LIMIT);
  }

  private void check(Partition partition, byte[] expected, Status status, byte[] result) {
    if (status == Status.OK) {
      assertArrayEquals(expected, result, "an answer of partition " + partition.number);
    } else {
      assertTrue(flipped, "partition " + partition.number + " answered " + status);
    }
  }

  /** Exports while writes go on, and later imports that beside a younger state. */
  private void copy(Partition partition) {
    long index = partition.state.appliedIndex();
    Snapshots.Export export = await(partition.state::export);
    for (int tries = 0; export == null && !partition.damaged; tries++) {
      assertTrue(tries < 10, "no export");
      world.runFor(Duration.ofSeconds(1));
      export = await(partition.state::export);
    }
    if (export != null && index > 0 && random.nextBoolean()) {
      List<FrozenPartition> frozen = ((FrozenPartition.Holder) export).frozen();
      byte[] identity = SnapshotBlocks.identityOf(partition.number, new Position(index, 1));
      Snapshots.Export files = FileExport.of(export, frozen, identity, isShared, new byte[0]);
      export = files == null ? export : files;
    }
    List<byte[]> blocks = export == null ? null : drain(partition, export);
    if (blocks == null || index == 0) {
      return;
    }
    assertEquals(index, export.index());
    erase(partition);
    apply(partition, random.nextInt((int) Math.min(index, 50)));
    Snapshots.Import copy = startImport(partition, new Position(index, 1));
    int cut = random.nextInt(3) == 0 ? random.nextInt(blocks.size() + 1) : -1;
    IOException failure = null;
    for (int next = 0; next < blocks.size() && next != cut && failure == null; next++) {
      byte[] block = blocks.get(next);
      failure = await(then -> copy.add(block, then::accept));
    }
    if (cut == blocks.size() && failure == null) {
      copy.finish(unused -> {});
      world.runFor(Duration.ofNanos(random.nextLong(1L << (16 + random.nextInt(10)))));
      restart();
      return;
    }
    failure = cut >= 0 || failure != null ? failure : await(then -> copy.finish(then::accept));
    assertNull(flipped ? null : failure);
    if (cut >= 0 || failure != null) {
      copy.abandon();
    }
    readEverything(partition);
  }

  private Snapshots.Import startImport(Partition partition, Position position) {
    if (!isShared) {
      return engine.startImport(
          partition.number,
          position,
          built -> {
            partition.state.close();
            partition.become(built);
            partition.promised = position.index();
          });
    }
    return RunImport.ofPartition(
        engine,
        partition.number,
        position,
        true,
        (from, made, done) -> {
          engine.erase(partition.number);
          engine.adopt(made);
          from.abandon();
          partition.become(attach(partition, position));
          partition.promised = 0;
          engine.catalog.list(shard, shard.stored(), () -> done.onComplete(null));
        });
  }

  private LiveState attach(Partition partition, Position position) {
    if (!isShared) {
      return engine.attach(partition.number, position);
    }
    RunState state = engine.attachBeside(partition.number, shard);
    shard = state.shard;
    return state;
  }

  /** Null if it failed. */
  private List<byte[]> drain(Partition partition, Snapshots.Export export) {
    List<byte[]> blocks = new ArrayList<>();
    byte[] failed = {};
    while (true) {
      if (random.nextInt(4) == 0 && !partition.damaged) {
        apply(partition, random.nextInt(200));
        partition.state.checkpoint();
        world.runFor(Duration.ofMillis(random.nextInt(500)));
      }
      byte[] block = await(then -> export.next(then, () -> then.accept(failed)));
      if (block == null || block.length == 0) {
        export.close();
        assertTrue(block == null || flipped, "an export failed");
        return block == null ? blocks : null;
      }
      blocks.add(block);
    }
  }

  private void erase(Partition partition) {
    partition.state.close();
    engine.erase(partition.number);
    partition.promised = 0;
    for (int tries = 0;
        this.<IOException>await(then -> engine.syncErasures(then::accept)) != null;
        tries++) {
      assertTrue(tries < 10, "the erasure is never synced");
      world.runFor(Duration.ofSeconds(1));
    }
    partition.become(attach(partition, Position.EMPTY));
  }

  private void restart() {
    if (random.nextBoolean()) {
      machine.kill();
    } else {
      machine.powerLoss();
    }
    start();
  }

  private void start() {
    Host host = new Host(machine.start(), new ManyGroupsService(), settings, Observer.NONE, this);
    engine = new RunEngine(host, new DiskStore(1 + random.nextInt(3)));
    shard = null;
    TreeMap<Integer, Position> found = await(engine::open);
    for (Partition partition : partitions) {
      Position position = found.getOrDefault(partition.number, Position.EMPTY);
      assertTrue(flipped || position.index() >= partition.promised, "a promise was broken");
      partition.promised = position.index();
      partition.become(attach(partition, position));
    }
    partitions.forEach(this::readEverything);
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    List<T> answers = new ArrayList<>();
    call.accept(answers::add);
    world.await(() -> !answers.isEmpty(), LIMIT);
    return answers.get(0);
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {
    partitions.get(partition / 3).promised = position.index();
  }

  @Override
  public void onDamaged(int partition, String reason) {
    assertTrue(flipped, reason);
    partitions.get(partition / 3).damaged = true;
  }
}
