package dev.understudy.state.runs;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Remains;
import dev.understudy.emulator.World;
import dev.understudy.env.Work;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import dev.understudy.state.Stop;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.Changes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** One lone partition that is large enough for several pieces of the usual size. */
final class PieceRig implements Host.Events {
  static final int USERS = 480;
  static final int ROWS = 100;
  static final int ROW_BYTES = 1000;
  static final long PAYLOAD_BYTES = (long) USERS * ROWS * ROW_BYTES;

  private static final String[] WORDS =
      "see you at the station tomorrow after work did anyone bring lunch".split(" ", -1);

  final World world;
  final Machine machine;
  int level = Levels.THIRD;
  RunEngine engine;
  RunState state;

  PieceRig(World world, int level) {
    this.world = world;
    this.level = level;
    machine = world.add("node" + world.machines().size());
    start();
  }

  void start() {
    StateSettings settings =
        StateSettings.DEFAULTS.withWriteBackBytes(4 << 20).withCacheBytes(1 << 20);
    engine =
        new RunEngine(
            new Host(machine.start(), new ScriptedService(), settings, Observer.NONE, this),
            new DiskStore(1));
    TreeMap<Integer, Position> found = await(engine::open);
    state = engine.attach(0, found.getOrDefault(0, Position.EMPTY));
  }

  static byte[] groupOf(int user) {
    return "user-%04d".formatted(user).getBytes(StandardCharsets.UTF_8);
  }

  static byte[] noise(long seed) {
    byte[] bytes = new byte[ROW_BYTES];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  static byte[] text(long seed) {
    Random random = new Random(seed);
    StringBuilder text = new StringBuilder();
    while (text.length() < ROW_BYTES) {
      text.append(WORDS[random.nextInt(WORDS.length)]).append(' ');
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  void change(Consumer<Changes> change) {
    Changes changes = new Changes();
    change.accept(changes);
    Entry bare = new Entry(1, state.appliedIndex() + 1, 0, 0, null);
    state.apply(bare.withEffect(changes.toEffect(new byte[0])), null);
    world.runFor(ofMillis(20));
    world.await(() -> !engine.isSaturated(), ofMinutes(1));
  }

  void write(int user, LongFunction<byte[]> values) {
    change(
        changes ->
            IntStream.range(0, ROWS)
                .forEach(
                    row ->
                        changes.put(
                            groupOf(user), Rows.key(row), values.apply((long) user * ROWS + row))));
  }

  /** Writes every user, in no order, and leaves time for the merges. */
  void fill(LongFunction<byte[]> values) {
    IntStream.range(0, USERS).forEach(step -> write(step * 7 % USERS, values));
    world.runFor(ofMinutes(2));
  }

  /** A checksum of all rows, as an export gives them. */
  long checksum() {
    CRC32C sum = new CRC32C();
    Snapshots.Export export = await(state::export);
    for (byte[] block = next(export); block != null; block = next(export)) {
      assertTrue(block.length > 0, "the export failed");
      sum.update(block);
    }
    export.close();
    return sum.getValue();
  }

  /** It is empty after a failure. */
  byte[] next(Snapshots.Export export) {
    return await(then -> export.next(then, () -> then.accept(new byte[0])));
  }

  long writtenBytes() {
    return machine.count(Work.DISK_BYTE);
  }

  long storedBytes() {
    return machine.drive().list().values().stream().mapToLong(Long::longValue).sum();
  }

  boolean isOnDisk(byte[] bytes) {
    return Remains.of(bytes, machine.drive()).isFound();
  }

  <T> T await(Consumer<Consumer<T>> call) {
    List<T> answers = new ArrayList<>();
    call.accept(answers::add);
    world.await(() -> !answers.isEmpty(), ofMinutes(1));
    return answers.get(0);
  }

  @Override
  public int level() {
    return level;
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {}

  @Override
  public void onDamaged(int partition, String reason) {
    throw new AssertionError(reason);
  }

  @Override
  public void onHealth(int partition, Stop stop) {}
}
