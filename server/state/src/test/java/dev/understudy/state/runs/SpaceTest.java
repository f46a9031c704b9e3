package dev.understudy.state.runs;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Remains;
import dev.understudy.emulator.World;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Work;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.Changes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the disk store writes, and when it gives space back, with no log that asks for anything. */
class SpaceTest implements Host.Events {
  private static final int PARTITIONS = 8;
  private static final int ROWS = 1000;
  private static final byte[] GROUP = {1};

  private final World world = new World(1);
  private final Machine machine = world.add("node");
  private final RunEngine engine;

  SpaceTest() {
    StateSettings settings = StateSettings.DEFAULTS.withWriteBackBytes(1 << 20);
    Host host = new Host(machine.start(), new ScriptedService(), settings, Observer.NONE, this);
    engine = new RunEngine(host, new DiskStore(1));
    engine.open(found -> {});
    world.runFor(ofSeconds(1));
  }

  private void change(int partition, Consumer<Changes> change) {
    Changes changes = new Changes();
    change.accept(changes);
    LiveState state = engine.attach(partition, Position.EMPTY);
    Effect effect = changes.toEffect(new byte[0]);
    state.apply(new Entry(1, state.appliedIndex() + 1, 0, 0, null).withEffect(effect), null);
    world.runFor(ofMillis(1));
  }

  /** It takes as much room when it is compressed. */
  private static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  /** Returns what is stored once all has settled. */
  private long fill() {
    for (int row = 0; row < ROWS * PARTITIONS; row++) {
      byte[] key = Rows.key(row / PARTITIONS);
      change(row % PARTITIONS, changes -> changes.put(GROUP, key, new byte[500]));
    }
    world.runFor(ofSeconds(200));
    return storedBytes();
  }

  private long storedBytes() {
    return machine.drive().list().values().stream().mapToLong(Long::longValue).sum();
  }

  @Test
  void aFlushThatWritesWaitForPassesOtherBulkWork() {
    fill();
    machine.drive().slow(ofMillis(800));
    for (int sync = 0; sync < 20; sync++) {
      engine.host.env().disk().syncDirectory(Lane.BULK, failure -> {});
    }
    for (int row = 0; row < ROWS && !engine.isSaturated(); row++) {
      byte[] key = Rows.key(row);
      change(row % PARTITIONS, changes -> changes.put(GROUP, key, noise(20_000)));
    }
    assertTrue(engine.isSaturated());
    world.runFor(ofSeconds(3));
    assertFalse(engine.isSaturated());
  }

  private void lineUpLargeMerges(int partitions, int readMillis) {
    for (int row = 0; row < 180 * partitions; row++) {
      byte[] key = Rows.key(row / partitions);
      change(row % partitions, changes -> changes.put(GROUP, key, noise(100_000)));
    }
    world.runFor(ofSeconds(200));
    machine.slowBlockingReads(ofMillis(readMillis).toNanos());
    for (int partition = partitions - 1; partition >= 0; partition--) {
      change(partition, changes -> changes.deleteRange(GROUP, Rows.key(0), Rows.key(70)));
      engine.attach(partition, Position.EMPTY).checkpoint();
    }
  }

  @Test
  void aPartitionWhoseRunsPileUpPassesALineOfLargeMerges() {
    lineUpLargeMerges(40, 20);
    RunState busy = (RunState) engine.attach(0, Position.EMPTY);
    long mostRuns = 0;
    for (int flush = 0; flush < 400; flush++) {
      byte[] key = Rows.key(1000 + flush % 20);
      change(0, changes -> changes.put(GROUP, key, noise(1 << 20)));
      world.runFor(ofMillis(500));
      mostRuns =
          Math.max(
              mostRuns,
              busy.shard.runs().tiers.stream().filter(tier -> tier.bytes > 4 << 20).count());
    }
    assertTrue(mostRuns < 17, mostRuns + " runs");
  }

  @Test
  void aBusyPartitionBehindALineOfLargeMergesHoldsNoWritesBack() {
    lineUpLargeMerges(PARTITIONS, 50);
    for (int flush = 0; flush < 40; flush++) {
      change(0, changes -> changes.put(GROUP, GROUP, new byte[500]));
      engine.attach(0, Position.EMPTY).checkpoint();
      world.runFor(ofSeconds(1));
      int runs = ((RunState) engine.attach(0, Position.EMPTY)).shard.runs().tiers.size();
      assertTrue(runs < 16, runs + " runs");
    }
  }

  @Test
  void erasedPartitionsSpaceReturnsWithinAMinute() {
    fill();
    long kept = IntStream.range(0, 4).mapToLong(engine::storedBytes).sum();
    IntStream.range(4, PARTITIONS).forEach(engine::erase);
    world.runFor(ofSeconds(60));
    assertTrue(kept >= 4 * ROWS * 500 && storedBytes() < kept * 1.2, storedBytes() + " " + kept);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void theSpaceOfManyDeletedRowsReturnsWithinTwoMinutes(boolean asRange, boolean isOneAway) {
    long full = fill();
    if (isOneAway) {
      engine.shards().forEach(Shard::addFloor);
    }
    for (int partition = 0; partition < PARTITIONS; partition++) {
      change(
          partition,
          changes -> {
            if (asRange) {
              changes.deleteRange(GROUP, Rows.key(0), Rows.key(899));
            } else {
              IntStream.range(0, 900).forEach(row -> changes.delete(GROUP, Rows.key(row)));
            }
          });
    }
    world.runFor(ofMinutes(2));
    assertTrue(storedBytes() < full / 5, storedBytes() + " of " + full);
  }

  @ParameterizedTest
  @CsvSource({"false, 400", "true, 400", "true, 900"})
  void soDoesThatOfRowsAsShortAsTheirDeletions(boolean isOneAway, int deletedPerMille) {
    int rows = 20_000;
    change(
        0,
        changes ->
            IntStream.range(0, rows).forEach(row -> changes.put(GROUP, Rows.key(row), noise(1))));
    world.runFor(ofSeconds(200));
    long full = storedBytes();
    if (isOneAway) {
      engine.shards().forEach(Shard::addFloor);
    }

    change(
        0,
        changes ->
            IntStream.range(0, rows * deletedPerMille / 1000)
                .forEach(row -> changes.delete(GROUP, Rows.key(row))));
    world.runFor(ofMinutes(2));

    assertTrue(storedBytes() < full * 3 / 4, storedBytes() + " of " + full);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesThatOfAFewLargeRowsAmongManySmallOnes(boolean byEmptying) {
    for (int user = 0; user < 80; user++) {
      byte[] group = Rows.key(user);
      change(
          user % 2,
          changes -> {
            IntStream.range(0, 200).forEach(row -> changes.put(group, Rows.key(row), new byte[20]));
            changes.put(group, Rows.key(100), noise(100_000));
          });
    }
    world.runFor(ofSeconds(200));
    long full = storedBytes();

    for (int user = 0; user < 80; user++) {
      byte[] group = Rows.key(user);
      change(
          user % 2,
          byEmptying
              ? changes -> changes.put(group, Rows.key(100), new byte[0])
              : changes -> changes.delete(group, Rows.key(100)));
    }
    world.runFor(ofMinutes(2));

    assertTrue(storedBytes() < full / 5, storedBytes() + " of " + full);
  }

  @Test
  void allOfAnIdleWorkersChangesReachTheFilesWithinAboutAMinute() {
    List<RunState> states =
        IntStream.range(0, 200).mapToObj(each -> engine.attach(each, Position.EMPTY)).toList();
    states.forEach(
        state -> change(state.partition, changes -> changes.put(GROUP, GROUP, noise(5000))));

    world.runFor(ofSeconds(70));

    assertEquals(0, states.stream().filter(state -> state.storedBytes() == 0).count());
  }

  @Test
  void overwrittenRowsAreMergedAwayBeforeTheDiskIsFull() {
    machine.drive().resize(40 << 20);
    int rows = 0;
    for (; machine.drive().space().freeBytes() > 10 << 20; rows++) {
      putLargeRow(rows);
    }
    Random random = new Random(1);
    for (int write = 0; write < 2 * rows; write++) {
      putLargeRow(random.nextInt(rows));
      engine.giveBackSpace();
    }
    double fullest = machine.drive().takeFullest();
    assertTrue(fullest < 0.97, fullest + " full");
  }

  private void putLargeRow(int row) {
    change(row % 64, changes -> changes.put(GROUP, Rows.key(row), noise(10_000)));
    world.runFor(ofMillis(20));
  }

  @Test
  void oneDeletedRowLeavesTheDiskWithinAWeekAndThenNothingIsWritten() {
    change(3, changes -> changes.put(GROUP, GROUP, "secret".getBytes(StandardCharsets.UTF_8)));
    fill();
    change(3, changes -> changes.delete(GROUP, GROUP));
    assertTrue(isSecretOnDisk());
    world.runFor(ofDays(7));
    assertFalse(isSecretOnDisk());
    long written = machine.count(Work.DISK_BYTE);
    world.runFor(ofDays(7));
    assertEquals(written, machine.count(Work.DISK_BYTE));
  }

  private boolean isSecretOnDisk() {
    return Remains.of("secret".getBytes(StandardCharsets.UTF_8), machine.drive()).isFound();
  }

  @Test
  void checkpointsThatOutrunASlowDiskHoldNoWritesBack() {
    machine.drive().slow(ofMillis(100));
    for (int row = 0; row < 3 * ROWS; row++) {
      byte[] key = Rows.key(row);
      change(0, changes -> changes.put(GROUP, key, key));
      engine.attach(0, Position.EMPTY).checkpoint();
      assertFalse(engine.isSaturated(), "at row " + row);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 900, 1024})
  void neitherMergesNorMemtablesUseUpWhatIsLeftOfADisk(int leftKilobytes) {
    machine.drive().resize(4 << 20);
    for (int row = 0; machine.drive().space().freeBytes() > leftKilobytes << 10; row++) {
      byte[] key = Rows.key(row);
      change(row % 64, changes -> changes.put(GROUP, key, new byte[500]));
    }
    world.runFor(ofDays(2));
    double fullest = machine.drive().takeFullest();
    assertTrue(fullest < 0.97, fullest + " full");
  }

  @Test
  void aRowIsWrittenAboutFourTimes() {
    Random random = new Random(1);
    int rows = 60_000;
    for (int row = 0; row < rows; row++) {
      byte[] key = Rows.key(random.nextInt(3 * ROWS));
      change(row % PARTITIONS, changes -> changes.put(GROUP, key, new byte[500]));
    }
    double times = machine.count(Work.DISK_BYTE) / (rows * 500.0);
    assertTrue(times > 1 && times < 4.5, times + " times");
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
