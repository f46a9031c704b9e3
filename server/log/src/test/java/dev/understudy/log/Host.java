package dev.understudy.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One emulated machine with a log, and a record of what the log has said. */
final class Host implements NodeLog.Listener, Observer {
  static final int NODE = 7;
  static final Duration PATIENCE = Duration.ofSeconds(30);

  final World world;
  final Machine machine;
  final Drive drive;
  final List<Integer> checkpointsWanted = new ArrayList<>();
  final List<Integer> durable = new ArrayList<>();
  final List<Integer> damaged = new ArrayList<>();
  final Map<Integer, Long> logged = new TreeMap<>();
  boolean isSpare;
  private final LogSettings settings;
  private @Nullable NodeLog log;

  Host(long seed, LogSettings settings) {
    this.settings = settings;
    world = new World(seed);
    machine = world.add("host");
    drive = machine.drive();
  }

  /** The one entry that a partition can have at an index and term. */
  static Entry entry(int partition, long index, long term) {
    Random random = new Random(partition * 1_000_003L + index * 7919 + term);
    byte[] command = new byte[random.nextInt(50) == 0 ? random.nextInt(3000) : random.nextInt(100)];
    random.nextBytes(command);
    return new Entry(term, index, index, 1, new Write(partition, index, 5, 0, command));
  }

  NodeLog log() {
    return Objects.requireNonNull(log);
  }

  PartitionLog partition(int partition) {
    return log().partition(partition);
  }

  void beginOpening(int node) {
    log = null;
    machine.start(
        env ->
            SharedLog.open(
                env,
                node,
                settings,
                this,
                (cluster, answer) -> answer.accept(isSpare),
                opened -> {
                  log = opened;
                  opened.listen(this);
                }));
  }

  Host open() {
    beginOpening(NODE);
    world.await(() -> log != null, PATIENCE);
    return this;
  }

  /** Tries to open, and gives the reason for which the process halted, or null if it did not. */
  @Nullable String tryOpening(int node) {
    beginOpening(node);
    world.await(() -> log != null || !machine.isRunning(), PATIENCE);
    return log == null ? machine.haltReason() : null;
  }

  void append(int partition, int count) {
    PartitionLog target = partition(partition);
    for (int i = 0; i < count; i++) {
      target.append(entry(partition, target.lastIndex() + 1, 1));
    }
  }

  void sync() {
    world.runFor(Duration.ofNanos(1));
    world.await(() -> log().stalledNanos() == 0, PATIENCE);
  }

  void settle() {
    world.runFor(Duration.ofSeconds(1));
  }

  List<Entry> read(int partition, long from, int maxBytes) {
    List<List<Entry>> answer = new ArrayList<>();
    partition(partition).read(from, maxBytes, answer::add);
    world.await(() -> !answer.isEmpty(), PATIENCE);
    return answer.get(0);
  }

  /** Reads all that the partition holds, checks each entry, and says how many there were. */
  int verify(int partition) {
    PartitionLog target = partition(partition);
    int count = 0;
    for (long next = target.baseIndex() + 1; next <= target.lastIndex(); ) {
      for (Entry entry : read(partition, next, 1 << 20)) {
        check(partition, next++, entry);
        count++;
      }
      next = Math.max(next, target.baseIndex() + 1);
    }
    return count;
  }

  void check(int partition, long index, Entry entry) {
    Entry expected = entry(partition, index, entry.term());
    assertEquals(index, entry.index());
    assertArrayEquals(
        Objects.requireNonNull(expected.write()).command(),
        Objects.requireNonNull(entry.write()).command());
  }

  /** The files that hold batches, oldest first. */
  List<String> segments() {
    return drive.list().keySet().stream()
        .filter(name -> name.startsWith("log-") && drive.read(name).length > 0)
        .filter(
            name ->
                Batch.at(drive.read(name), 0, drive.read(name).length, Segment.numberOf(name))
                    != null)
        .toList();
  }

  /** Spoils every stored copy of an entry, beyond what the log puts right. */
  void damage(int partition, long index) {
    flipBits(partition, index, 2);
  }

  void flipBits(int partition, long index, int bits) {
    String command = latin(Objects.requireNonNull(entry(partition, index, 1).write()).command());
    for (String name : segments()) {
      String content = latin(drive.read(name));
      for (int at = content.indexOf(command); at >= 0; at = content.indexOf(command, at + 1)) {
        for (int bit = 0; bit < bits; bit++) {
          drive.flipBit(name, at + bit);
        }
      }
    }
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  @Override
  public void onLogged(int partition, long index, long term) {
    logged.put(partition, index);
  }

  @Override
  public void onDurable(int partition) {
    durable.add(partition);
  }

  @Override
  public void onCheckpointWanted(int partition) {
    checkpointsWanted.add(partition);
  }

  @Override
  public void onDamaged(int partition) {
    damaged.add(partition);
  }
}
