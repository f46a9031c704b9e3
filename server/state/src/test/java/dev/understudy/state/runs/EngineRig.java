package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.api.Rows;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.memory.MemoryEngine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One engine on an emulated machine, with one partition. */
final class EngineRig implements Host.Events {
  static final int PARTITION = 3;

  private static final Duration LIMIT = Duration.ofMinutes(1);

  enum Kind {
    MEMORY,
    DISK
  }

  final World world = new World(1);
  final List<String> damage = new ArrayList<>();
  Position durable = Position.EMPTY;
  LiveState state;
  Engine engine;

  final Machine machine = world.add("node");
  private final Kind kind;

  EngineRig(Kind kind) {
    this.kind = kind;
    start();
  }

  static Entry entry(long index) {
    return new Entry(1, index, 0, 0, new Write(7, index, 0, index - 1, Rows.key(index * 7919)));
  }

  /** Starts a process, whose engine has yet to be opened. */
  Engine launch() {
    StateSettings settings = StateSettings.DEFAULTS.withWriteBackBytes(64 << 10);
    Host host = new Host(machine.start(), new ScriptedService(), settings, Observer.NONE, this);
    return kind == Kind.MEMORY ? new MemoryEngine(host) : new RunEngine(host, new DiskStore(2));
  }

  void start() {
    engine = launch();
    TreeMap<Integer, Position> found = await(engine::open);
    durable = found.getOrDefault(PARTITION, Position.EMPTY);
    state = engine.attach(PARTITION, durable);
  }

  void crash() {
    machine.powerLoss();
  }

  byte[] apply(Entry entry) {
    return await(then -> state.apply(entry, (status, result) -> then.accept(result)));
  }

  byte[] readEverything() {
    return await(
        then -> state.read(ScriptedService.EVERYTHING, (s, result) -> then.accept(result)));
  }

  void checkpoint() {
    long index = state.appliedIndex();
    state.checkpoint();
    world.await(() -> durable.index() == index, LIMIT);
  }

  void erase() {
    state.close();
    engine.erase(PARTITION);
  }

  List<byte[]> drain(Snapshots.Export export) {
    List<byte[]> blocks = new ArrayList<>();
    while (true) {
      byte[] block = await(then -> export.next(then, () -> damage.add("the export failed")));
      if (block == null) {
        export.close();
        return blocks;
      }
      blocks.add(block);
    }
  }

  /** Adds the blocks, but leaves the import unfinished. */
  Snapshots.Import startImport(Position position, List<byte[]> blocks) {
    erase();
    return startImportBeside(position, blocks);
  }

  /** The same, but the present state stays until the import has finished. */
  Snapshots.Import startImportBeside(Position position, List<byte[]> blocks) {
    Snapshots.Import copy =
        engine.startImport(
            PARTITION,
            position,
            built -> {
              state.close();
              state = built;
            });
    for (byte[] block : blocks) {
      assertNull(this.<IOException>await(then -> copy.add(block, then::accept)));
    }
    return copy;
  }

  <T> T await(Consumer<Consumer<T>> call) {
    List<T> answers = new ArrayList<>();
    call.accept(answers::add);
    world.await(() -> !answers.isEmpty(), LIMIT);
    return answers.get(0);
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {
    durable = position;
  }

  @Override
  public void onDamaged(int partition, String reason) {
    damage.add(reason);
    erase();
  }
}
