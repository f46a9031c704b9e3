package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Write;
import dev.understudy.state.DiskStore;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.StateSettings;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.difference.DifferenceBlocks;
import dev.understudy.state.runs.difference.DifferenceImport;
import dev.understudy.state.runs.difference.KeptChanges;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.StoredStream;
import dev.understudy.state.runs.file.Tier;
import dev.understudy.state.runs.shipping.FrozenPartition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two disk stores with shards of their own choosing. One falls behind, and gets differences through
 * merges, power losses and a full disk. It then has exactly the rows of its old position or of the
 * new one. {@code -Dseeds=A..B} tries other histories.
 */
class DifferenceHistoryTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final int STREAM = 100;

  private Random random;
  private World world;
  private int partitions;
  private Side source;
  private Side receiver;

  /** Its entries follow from the partition's number, so any index's rows can be made again. */
  private Entry entry(int partition, long index) {
    long salt = world.seed() * 1_000_003 + partition * 100_003L;
    byte[] command = Rows.key((salt + index) * 0x9E3779B97F4A7C15L);
    return new Entry(1, index, 0, 0, new Write(7, index, 0, index - 1, command));
  }

  private void begin(long seed, int count) {
    random = new Random(seed * 7919);
    world = new World(seed);
    world.takeRareBranches(true);
    partitions = count;
    source = new Side("source");
    receiver = new Side("receiver");
  }

  static LongStream histories() {
    String[] ends = System.getProperty("seeds", "1..24").split("\\.\\.", 2);
    return LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[1]));
  }

  @ParameterizedTest
  @MethodSource("histories")
  void theReceiverHasTheRowsOfItsOldPositionOrOfTheNew(long seed) {
    begin(seed, seed % 3 == 0 ? 1 : 2 + (int) (seed % 5));
    for (int absence = 0; absence < 3; absence++) {
      source.live(1 + random.nextInt(15));
      KeptChanges kept = new KeptChanges(source, new Position(1, 1));
      source.live(random.nextInt(2));
      receiver.follow(source);
      source.live(random.nextInt(25));
      if (random.nextInt(5) == 0) {
        world.runFor(Duration.ofSeconds(1));
        source.machine.clock().jump(Duration.ofHours(13));
        world.runFor(Duration.ofSeconds(25));
      }
      List<Long> before = receiver.indexes();
      List<Long> after = source.indexes();
      List<byte[]> blocks = drain(kept);
      kept.end();
      while (!install(blocks, random.nextInt(2) == 0)) {
        assertTrue(List.of(before, after).contains(receiver.indexes()), "a mix of two states");
        receiver.checkRows();
      }
      assertEquals(after, receiver.indexes());
      receiver.checkRows();
      world.runFor(Duration.ofSeconds(random.nextInt(40)));
      receiver.restart();
      assertEquals(after, receiver.indexes());
      receiver.checkRows();
    }
  }

  @Test
  void theReceiverRewritesNothingThatItHadAndKeepsTheSendersDeadline() {
    begin(1, 1);
    source.apply(0, 8000);
    source.flush();
    KeptChanges kept = new KeptChanges(source, new Position(1, 1));
    receiver.follow(source);
    receiver.flush();
    world.runFor(Duration.ofSeconds(90));
    long hour = source.engine.hour();
    source.apply(0, 20);
    source.flush();
    List.of(source, receiver).forEach(side -> side.machine.clock().jump(Duration.ofHours(5)));
    Run lowest = receiver.states.get(0).shard.runs().lowest().pieces.get(0).run();

    List<byte[]> blocks = drain(kept);
    assertTrue(install(blocks, false));
    world.runFor(Duration.ofSeconds(90));

    List<Tier> tiers = receiver.states.get(0).shard.runs().tiers;
    assertEquals(lowest.file, tiers.get(tiers.size() - 1).pieces.get(0).run().file);
    assertEquals(hour, tiers.get(0).tally().sinceHour());
    receiver.checkRows();
  }

  @Test
  void theDeadlineForErasingOutranksAnAbsentReplica() {
    begin(2, 1);
    source.apply(0, 300);
    source.flush();
    KeptChanges kept = new KeptChanges(source, new Position(1, 1));
    for (int flush = 0; flush < 20; flush++) {
      source.apply(0, 300);
      source.flush();
    }
    world.runFor(Duration.ofSeconds(30));
    assertFalse(kept.isLost());

    source.machine.clock().jump(Duration.ofHours(13));
    world.runFor(Duration.ofSeconds(30));

    assertTrue(kept.isLost());
    assertEquals(1, source.states.get(0).shard.runs().tiers.size());
  }

  /** The base is entry 10 of term 1. Term 3 begins at 13, after a `recover` or a failover. */
  @Test
  void aStateOfAnotherHistoryGetsNone() {
    begin(1, 1);
    KeptChanges kept = new KeptChanges(source, new Position(10, 1));
    kept.onApplied(12, 1);
    kept.onApplied(20, 3);
    LogSummary longer = new LogSummary(List.of(new LogSummary.Run(5, 1)), 15);

    assertTrue(kept.fits(new Snapshots.Held(longer, new EntryId(1, 7))));
    assertTrue(kept.fits(new Snapshots.Held(longer, new EntryId(1, 12))));
    assertFalse(kept.fits(new Snapshots.Held(longer, new EntryId(1, 13))));
    assertFalse(kept.fits(new Snapshots.Held(new LogSummary(longer.runs(), 9), new EntryId(1, 7))));
    List<LogSummary.Run> forked = List.of(new LogSummary.Run(5, 1), new LogSummary.Run(9, 2));
    assertFalse(kept.fits(new Snapshots.Held(new LogSummary(forked, 15), new EntryId(1, 7))));
  }

  /** The source goes on meanwhile. */
  private List<byte[]> drain(KeptChanges kept) {
    Snapshots.Export export = kept.differenceOf(this.<Snapshots.Export>await(source::export));
    List<byte[]> blocks = new ArrayList<>();
    while (true) {
      source.live(random.nextInt(2));
      byte[] block = await(then -> export.next(then, () -> assertTrue(false, "unreadable")));
      if (block == null) {
        export.close();
        return blocks;
      }
      blocks.add(block);
    }
  }

  /** Returns whether it has ended. A fault may come at any step. */
  private boolean install(List<byte[]> blocks, boolean hasFault) {
    receiver.flush();
    Snapshots.Import copy = new DifferenceImport(receiver.engine.host.env(), 0, receiver, 0);
    int faultAt = hasFault ? random.nextInt(blocks.size() + 1) : -1;
    IOException failure = null;
    for (int next = 0; next <= blocks.size() && failure == null; next++) {
      int step = next;
      Consumer<Consumer<IOException>> call =
          then -> {
            if (step < blocks.size()) {
              copy.add(blocks.get(step), then::accept);
            } else {
              copy.finish(then::accept);
            }
          };
      if (next == faultAt && random.nextInt(3) > 0) {
        call.accept(unused -> {});
        world.runFor(Duration.ofNanos(random.nextLong(1L << (18 + random.nextInt(8)))));
        receiver.restart();
        return false;
      } else if (next == faultAt) {
        receiver.machine.drive().fill(true);
      }
      failure = await(call);
    }
    receiver.machine.drive().fill(false);
    assertNull(hasFault ? null : failure);
    copy.abandon();
    return failure == null;
  }

  private StoredStream stream() {
    PartitionRanges all = PartitionRanges.of(IntStream.range(0, partitions).toArray());
    return StoredStream.exactlyAt(STREAM, all, Position.EMPTY);
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    List<T> answers = new ArrayList<>();
    call.accept(answers::add);
    world.await(() -> !answers.isEmpty(), LIMIT);
    return answers.get(0);
  }

  /** A store, whose partitions stand for one lone partition or for a stream. */
  private final class Side implements ShardedState, Host.Events, DifferenceImport.Shelved {
    final Machine machine;
    final List<RunState> states = new ArrayList<>();
    final long[] promised = new long[partitions];
    RunEngine engine;

    Side(String name) {
      machine = world.add(name);
      start();
    }

    void restart() {
      machine.powerLoss();
      start();
    }

    private void start() {
      StateSettings settings =
          StateSettings.DEFAULTS.withWriteBackBytes(16L << 10 << random.nextInt(8));
      Host host = new Host(machine.start(), new ManyGroupsService(), settings, Observer.NONE, this);
      engine = new RunEngine(host, new DiskStore(1 + random.nextInt(3)));
      await(engine::open);
      attach();
    }

    /** A new partition is lone, or joins one of two shards. */
    private void attach() {
      Shard[] shards = new Shard[2];
      states.clear();
      for (int number = 0; number < partitions; number++) {
        int choice = partitions == 1 ? 2 : random.nextInt(5) / 2;
        RunState state =
            choice == 2
                ? engine.attach(number, Position.EMPTY)
                : engine.attachBeside(number, shards[choice]);
        if (choice < 2) {
          shards[choice] = state.shard;
        }
        states.add(state);
        promised[number] = state.appliedIndex();
      }
    }

    void live(int steps) {
      for (int step = 0; step < steps; step++) {
        int partition = random.nextInt(1 + random.nextInt(partitions));
        apply(partition, 1 + random.nextInt(1 << random.nextInt(10)));
        if (random.nextBoolean()) {
          states.get(partition).checkpoint();
          world.runFor(Duration.ofMillis(random.nextInt(300)));
        }
      }
    }

    void apply(int partition, long count) {
      RunState state = states.get(partition);
      int[] answered = {0};
      for (int sent = 0; sent < count; sent++) {
        state.apply(entry(partition, state.appliedIndex() + 1), (status, result) -> answered[0]++);
      }
      world.await(() -> answered[0] == count, LIMIT);
    }

    void follow(Side other) {
      for (int number = 0; number < partitions; number++) {
        apply(number, other.indexes().get(number) - indexes().get(number));
      }
    }

    void flush() {
      states.forEach(RunState::checkpoint);
      world.await(
          () -> states.stream().allMatch(each -> promised[each.partition] == each.appliedIndex()),
          LIMIT);
    }

    List<Long> indexes() {
      return states.stream().map(RunState::appliedIndex).toList();
    }

    void checkRows() {
      for (RunState state : states) {
        ModelStore model = new ModelStore();
        for (long index = 1; index <= state.appliedIndex(); index++) {
          ManyGroupsService.run(model, entry(state.partition, index).write().command());
        }
        byte[] found =
            await(
                then ->
                    state.read(
                        ScriptedService.EVERYTHING, (status, result) -> then.accept(result)));
        assertArrayEquals(
            ManyGroupsService.run(model, ScriptedService.EVERYTHING),
            found,
            "partition " + state.partition);
      }
    }

    @Override
    public void export(Consumer<Snapshots.Export> then) {
      List<RunState> used = states.stream().filter(each -> each.appliedIndex() > 0).toList();
      List<Snapshots.Export> parts = new ArrayList<>();
      for (RunState state : used) {
        state.export(
            part -> {
              parts.add(part);
              if (parts.size() == used.size()) {
                then.accept(
                    new Together(
                        parts,
                        partitions == 1
                            ? SnapshotBlocks.identityOf(0, Position.EMPTY)
                            : stream().identity()));
              }
            });
      }
    }

    @Override
    public Snapshots.Import startImport(List<RunState> under) {
      if (partitions == 1) {
        return engine.startImport(
            new DifferenceBlocks(engine, 0, Position.EMPTY, under),
            built -> {
              states.get(0).close();
              attach();
            });
      }
      return new RunImport(
          engine,
          new DifferenceBlocks(engine, stream(), under),
          (from, made, done) -> {
            engine.catalog.listCopy(from, stream(), made);
            from.endOnceListed(() -> replace(from, made), done);
          });
    }

    private void replace(RunImport from, List<StoredRuns> made) {
      engine.erase(IntStream.range(0, partitions).boxed().toList(), any -> Position.EMPTY);
      made.forEach(engine::adopt);
      engine.catalog.onCopyAdopted(from);
      attach();
    }

    @Override
    public List<Shard> shards() {
      return states.stream().map(state -> state.shard).distinct().toList();
    }

    @Override
    public List<RunState> partitionStates() {
      return states;
    }

    @Override
    public ShardedState state() {
      return this;
    }

    @Override
    public RunEngine engine() {
      return engine;
    }

    @Override
    public void onUnfit() {
      throw new AssertionError("the difference does not fit");
    }

    @Override
    public void onDurable(int partition, Position position, long costBytes) {
      promised[partition] = position.index();
    }

    @Override
    public void onDamaged(int partition, String reason) {
      throw new AssertionError(reason);
    }

    @Override
    public void onReady(int partition) {}

    @Override
    public long appliedIndex() {
      return 0;
    }

    @Override
    public boolean isBusy() {
      return false;
    }

    @Override
    public PartitionLog ownLog() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void apply(Entry entry, Answer answer) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void apply(Entries run) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void read(byte[] command, Answer answer) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void checkpoint() {
      flush();
    }

    @Override
    public void close() {}
  }

  private record Together(List<Snapshots.Export> parts, byte[] identity)
      implements FrozenPartition.Holder {
    @Override
    public List<FrozenPartition> frozen() {
      return parts.stream()
          .flatMap(part -> ((FrozenPartition.Holder) part).frozen().stream())
          .sorted(Comparator.comparingInt(each -> each.state().partition))
          .toList();
    }

    @Override
    public long index() {
      return 0;
    }

    @Override
    public long term() {
      return 0;
    }

    @Override
    public long estimatedBytes() {
      return 0;
    }

    @Override
    public void next(Consumer<byte[]> then, Runnable failed) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
      parts.forEach(Snapshots.Export::close);
    }
  }
}
