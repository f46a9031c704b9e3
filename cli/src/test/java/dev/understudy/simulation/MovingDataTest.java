package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.backup.EmulatedBackup;
import dev.understudy.emulator.Machine;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.ResumeTimers;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.reach.Primaries;
import dev.understudy.state.standby.PromotionStakes;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each seed moves a busy cluster's data to another, by a restore or a switch. It draws faults,
 * wrong clocks, a recovery, a `for-each` and an import, and judges by what the clients were told.
 * {@code -Dmoving.from=M -Dmoving.to=N} searches further.
 */
class MovingDataTest {
  private static final Schema SCHEMA = TwoRegions.SERVICE.description();

  /** A cluster with one wrong clock keeps the time to within this. */
  private static final long SKEW_MILLIS = 50;

  /** Planted bugs rely on what these stand for. */
  private static final long LAST_SEED_WITHOUT_CONSUMERS = 16;

  private static final long LAST_SEED_WITHOUT_ERASURES = 20;

  private static final long FIRST_SEED_WITH_STREAMS = 23;

  private static final long LAST_SEED_WITHOUT_IMPORTS = 30;

  @TempDir private Path directory;
  private TwoRegions regions;
  private Random random;
  private TokenUsers users;
  private TokenJob job;
  private @Nullable TokenConsumers consumers;
  private @Nullable TokenErasures erasures;
  private @Nullable TokenImport lines;

  static LongStream seeds() {
    return LongStream.rangeClosed(Long.getLong("moving.from", 1), Long.getLong("moving.to", 33));
  }

  private void begin(long seed) {
    Scenario base = TwoRegions.scenario();
    regions =
        new TwoRegions(
            seed,
            1 + (int) (seed % 5),
            1 + (int) (seed % 3),
            TwoRegions.SERVICE,
            seed >= FIRST_SEED_WITH_STREAMS ? TwoRegions.withStreams(base) : base);
    random = regions.random;
    regions.world.takeRareBranches(random.nextBoolean());
    users = new TokenUsers(regions);
    job = new TokenJob(regions);
    consumers = seed > LAST_SEED_WITHOUT_CONSUMERS ? new TokenConsumers(regions) : null;
    erasures = seed > LAST_SEED_WITHOUT_ERASURES ? new TokenErasures(regions) : null;
    lines = seed > LAST_SEED_WITHOUT_IMPORTS ? new TokenImport(regions) : null;
    for (TwoRegions.Region region : List.of(regions.source, regions.standby)) {
      perhapsSetWrong(region.cluster.nodes.get(random.nextInt(3)).loops.get(0));
    }
    runUpTo(6000);
  }

  private void finishAndCheck(TokenConsumers.Move move, long throughMillis) {
    job.finishAndCheck(users);
    if (lines != null) {
      lines.finishAndCheck(users);
    }
    if (consumers != null) {
      consumers.finishAndCheck(users, move);
    }
    if (erasures != null) {
      erasures.finishAndCheck(throughMillis);
    }
  }

  private void startJobs() {
    job.startIn(regions.source);
    if (lines != null) {
      lines.startIn(regions.source);
    }
  }

  private void interruptJobs() {
    job.interrupt();
    if (lines != null) {
      lines.interrupt();
    }
  }

  @AfterEach
  void close() {
    regions.close();
  }

  private boolean perhapsSetWrong(Machine machine) {
    boolean isWrong = random.nextInt(3) == 0;
    if (isWrong) {
      Duration error = ofMillis(random.nextInt(-20_000, 90_000));
      regions.world.after(ofSeconds(random.nextInt(25)), () -> machine.clock().jump(error));
    }
    return isWrong;
  }

  private void runUpTo(int millis) {
    regions.run(ofMillis(random.nextInt(millis)));
  }

  private void workUnderFaults() {
    regions.startFaults();
    runUpTo(15_000);
    for (int left = random.nextInt(3); left > 0; left--) {
      startJobs();
      runUpTo(1000);
      interruptJobs();
    }
    regions.endFaults();
    runUpTo(8000);
  }

  /** The reader misses one node for a while, so that its partitions end at different moments. */
  private void fallBehindInPart(List<Machine> readers) {
    List<Host> nodes = regions.source.cluster.nodes;
    regions.world.cut(nodes.get(random.nextInt(nodes.size())).loops, readers);
    startJobs();
    runUpTo(2500);
    interruptJobs();
  }

  /** Those readers then reach at most the primary of one other partition. */
  private void recoverInSource(List<Machine> unaware) {
    regions.source.awaitStatus("it is whole", status -> status.underReplicated() == 0);
    regions.source.steadyStatus();
    int partition = random.nextInt(regions.source.partitions);
    List<Integer> emptied = regions.source.loseMembers(partition);
    List<Host> unreached = new ArrayList<>(regions.source.cluster.nodes);
    IntStream.range(0, regions.source.partitions)
        .filter(each -> !emptied.contains(each))
        .limit(1)
        .forEach(survivor -> unreached.remove(regions.source.primaryOf(survivor)));
    unreached.forEach(node -> regions.world.cut(node.loops, unaware));
    regions.source.recover(emptied);
    runUpTo(4000);
  }

  /** What the source's readers go through before it is lost. */
  private void drawLastMoments(List<Machine> readers) {
    // Only then can a partition be recovered while another goes on.
    boolean hasSpareNode = regions.source.cluster.nodes.size() > 3;
    if (random.nextInt(4) < (hasSpareNode ? 3 : 1)) {
      recoverInSource(random.nextInt(3) == 0 ? List.of() : readers);
    }
    fallBehindInPart(readers);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoreHasWhatItNames(long seed) throws IOException {
    begin(seed);
    Machine archiver = regions.standby.add("archiver");
    boolean isClockWrong = perhapsSetWrong(archiver);
    List<Position> starts =
        regions.stations(regions.source).stream().map(Station::position).toList();
    Instant at = null;
    long endMillis;
    try (EmulatedBackup backup =
        new EmulatedBackup(
            archiver.start(),
            regions.source.address,
            SCHEMA,
            starts,
            users.wallMillis(),
            directory)) {
      regions.await("the backup is complete", backup::isComplete);
      workUnderFaults();
      drawLastMoments(List.of(archiver));
      archiver.kill();
      endMillis = backup.throughMillis();
      if (random.nextBoolean()) {
        at = Instant.ofEpochMilli(random.nextLong(backup.savedByMillis(), endMillis) + 1);
      }
    }
    regions.world.heal();
    users.stop();

    EmulatedBackup.Restore restore;
    try {
      restore = EmulatedBackup.Restore.of(directory, SCHEMA, regions.standby.partitions, at);
    } catch (IllegalArgumentException refusal) {
      String text = "seed " + seed + ": " + refusal.getMessage();
      assertTrue(
          at != null
              && (text.contains("had fallen behind")
                  || (isClockWrong && text.contains("a clock was wrong"))),
          text);
      at = null;
      restore = EmulatedBackup.Restore.of(directory, SCHEMA, regions.standby.partitions, null);
    }
    List<List<RestoreStep>> steps = restore.steps();
    regions.finish(sending(partition -> steps.get(partition).subList(0, 1)));
    regions.startFaults();
    regions.finishAfterInterruptions(sending(steps::get));
    regions.finish(sending(partition -> List.of(new ResumeTimers())));
    regions.source.cluster.nodes.forEach(node -> node.hold(Machine::kill));

    users.moveToRestored();
    users.assertRetriesRunNothing();
    users.assertRestored(
        restore.throughMillis(), at == null ? Long.MAX_VALUE : at.toEpochMilli() + SKEW_MILLIS);
    long askedMillis = at == null ? endMillis : at.toEpochMilli();
    assertTrue(
        isClockWrong || restore.throughMillis() >= askedMillis - SKEW_MILLIS,
        "seed " + seed + ": it falls short by " + (askedMillis - restore.throughMillis()));
    finishAndCheck(TokenConsumers.Move.RESTORE, restore.throughMillis());
  }

  /** Writes each partition's commands in their order. */
  private TwoRegions.Command sending(IntFunction<List<? extends SystemCommand>> commands) {
    return (env, done, failed) -> {
      Primaries primaries = regions.standby.primaries(env);
      Runnable all = done;
      for (int at = 0; at < regions.standby.partitions; at++) {
        int partition = at;
        List<SystemCommand> lastFirst = new ArrayList<>(commands.apply(partition));
        Collections.reverse(lastFirst);
        for (SystemCommand command : lastFirst) {
          Runnable rest = all;
          all = () -> primaries.write(partition, command, result -> rest.run(), failed);
        }
      }
      all.run();
    };
  }

  private void follow() {
    regions.startFaults();
    regions.finishAfterInterruptions(regions.enlist(false));
    workUnderFaults();
    if (random.nextInt(4) == 0) {
      regions.standby.awaitStatus("it is whole", status -> status.underReplicated() == 0);
      regions.standby.steadyStatus();
      regions.standby.recover(regions.standby.loseMembers(0));
      regions.finish(regions.enlist(false));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPlannedSwitchKeepsAllThatTheSourceHas(long seed) {
    begin(seed);
    follow();
    boolean recovers = random.nextInt(3) == 0;
    if (recovers) {
      recoverInSource(List.of());
      regions.finishAfterInterruptions(regions.enlist(true));
    }
    long recoveredMillis = users.wallMillis();
    regions.startFaults();
    startJobs();
    regions.finishAfterInterruptions(regions.switchOver());
    users.stop();
    users.assertRetriesRunNothing();
    // A feed that reads in tiny pages from the other region is slower than the writers.
    regions.run(ofSeconds(30));
    if (recovers) {
      users.assertLostOnly(
          new PromotionStakes("", 0, 0, 0, List.of(), List.of(), List.of(), true), recoveredMillis);
    } else {
      users.assertNothingLost();
    }
    finishAndCheck(TokenConsumers.Move.PLANNED, Long.MAX_VALUE);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aForcedSwitchLosesOnlyWhatItNames(long seed) {
    begin(seed);
    follow();
    regions.finish(regions.enlist(false));
    drawLastMoments(regions.standby.cluster.nodes.stream().map(node -> node.loops.get(0)).toList());
    regions.cutRegions();
    regions.run(ofSeconds(3));
    PromotionStakes stakes = regions.stakes();
    assertEquals(List.of(), stakes.unusable(), "seed " + seed);
    regions.startFaults();
    regions.finishAfterInterruptions(regions.force());
    regions.world.heal();
    regions.standby.awaitStatus(
        "the source stops", status -> !status.warnings().toString().contains("old cluster"));
    long toldMillis = users.wallMillis();
    regions.run(ofSeconds(1));
    users.stop();
    users.assertRetriesRunNothing();
    users.assertLostOnly(stakes, toldMillis);
    finishAndCheck(TokenConsumers.Move.FORCED, stakes.throughMillis());
  }
}
