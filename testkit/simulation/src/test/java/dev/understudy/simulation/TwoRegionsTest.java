package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.state.standby.PromotionStakes;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two clusters under faults. {@code -Dstandby.from=M -Dstandby.seeds=N} searches further. */
@Order(0)
class TwoRegionsTest extends RegionsStories {
  static LongStream seeds() {
    return LongStream.rangeClosed(
        Long.getLong("standby.from", 1), Long.getLong("standby.seeds", 24));
  }

  private TwoRegions drawn(long seed) {
    TwoRegions regions = regions(seed, 1 + (int) (seed % 4), 1 + (int) (seed % 3));
    regions.world.takeRareBranches(regions.random.nextBoolean());
    return regions;
  }

  private static void followUnderFaults(TwoRegions regions) {
    regions.run(ofMillis(regions.random.nextInt(6000)));
    regions.startFaults();
    regions.finishAfterInterruptions(regions.enlist(false));
    regions.startFaults();
    regions.run(ofSeconds(15));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPlannedSwitchLosesNothing(long seed) {
    try (TwoRegions regions = drawn(seed)) {
      TokenUsers users = new TokenUsers(regions);
      LongSupplier copied = users.repeatableWrite(0);
      assertEquals(1, copied.getAsLong());
      followUnderFaults(regions);
      LongSupplier logged = users.repeatableWrite(1);
      assertEquals(1, logged.getAsLong());
      regions.finishAfterInterruptions(regions.switchOver());
      regions.run(ofSeconds(2));
      assertEquals(List.of(1L, 1L), List.of(copied.getAsLong(), logged.getAsLong()));
      users.assertNothingLost();
    }
  }

  /**
   * At some of these moments, the standby has all but the writes that came just before the seal.
   */
  @Test
  void norDoesOneWhoseLastWritesAreHeldUp() {
    for (int millis = 0; millis <= 120; millis += 10) {
      try (TwoRegions regions = regions(millis, 1, 1)) {
        TokenUsers users = new TokenUsers(regions);
        regions.finish(regions.enlist(false));
        regions.run(ofSeconds(1));
        List<String> outcome = regions.start(regions.switchOver());
        regions.await("the source closes", () -> regions.count("a partition is sealed") > 0);
        regions.run(ofMillis(millis));
        regions.world.cut(nodesOf(regions.source), nodesOf(regions.standby));
        regions.run(ofSeconds(2));
        regions.world.heal();
        regions.await("the command ends", () -> !outcome.isEmpty());
        regions.finish(regions.switchOver());
        regions.run(ofSeconds(2));
        users.assertNothingLost();
      }
    }
  }

  private static List<Machine> nodesOf(TwoRegions.Region region) {
    return region.cluster.nodes.stream().flatMap(node -> node.loops.stream()).toList();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aForcedOneLosesOnlyWhatItSays(long seed) {
    try (TwoRegions regions = drawn(seed)) {
      TokenUsers users = new TokenUsers(regions);
      followUnderFaults(regions);
      Runnable heal = regions.cutRegions();
      regions.endFaults();
      regions.run(ofSeconds(2));
      PromotionStakes stakes = regions.stakes();
      regions.startFaults();
      regions.finishAfterInterruptions(regions.force());
      regions.standby.awaitStatus(
          "it serves",
          status -> status.serving() >= status.partitions() - stakes.unusable().size());
      heal.run();
      regions.standby.awaitStatus(
          "the source hears of it",
          status -> status.standby().succeeding() + status.standby().copying() == 0);
      regions.run(ofSeconds(5));
      regions.finish(regions.force());
      regions.source.awaitStatus(
          "the source stops", status -> status.standby().sealed() == status.partitions());
      long toldMillis = users.wallMillis();
      regions.source.cluster.nodes.forEach(node -> node.hold(Machine::kill));
      regions.source.cluster.nodes.forEach(Host::release);
      regions.run(ofSeconds(5));
      assertTrue(regions.attempt(regions.giveUp()).contains("for good"));
      users.assertLostOnly(stakes, toldMillis);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void switchesHoldWithWrongClocksAndRecoveries(long seed) {
    try (TwoRegions regions = drawn(seed)) {
      TokenUsers users = new TokenUsers(regions);
      for (TwoRegions.Region region : List.of(regions.source, regions.standby)) {
        Machine wrong = region.cluster.nodes.get(regions.random.nextInt(3)).loops.get(0);
        Duration error = ofSeconds(regions.random.nextInt(-90, 90));
        regions.world.after(ofSeconds(regions.random.nextInt(20)), () -> wrong.clock().jump(error));
      }
      regions.finish(regions.enlist(false));
      regions.run(ofSeconds(5));
      regions.standby.loseAllAndRecover();
      regions.run(ofSeconds(15));
      if (regions.random.nextBoolean()) {
        regions.finishAfterInterruptions(regions.switchOver());
        regions.source.loseAllAndRecover();
        // A feed that reads in tiny pages from the other region is slower than the writers.
        users.stop();
        regions.run(ofSeconds(30));
        users.assertNothingLost();
      } else {
        regions.world.cut(regions.standby.primaryOf(0).loops, regions.source.machines);
        regions.run(ofMillis(regions.random.nextInt(2000)));
        regions.cutRegions();
        regions.run(ofSeconds(3));
        PromotionStakes stakes = regions.stakes();
        assertEquals(List.of(), stakes.unusable(), "seed " + seed);
        regions.finishAfterInterruptions(regions.force());
        regions.world.heal();
        regions.standby.awaitStatus(
            "the source stops", status -> !status.warnings().toString().contains("old cluster"));
        long toldMillis = users.wallMillis();
        regions.run(ofSeconds(2));
        regions.source.loseAllAndRecover();
        users.assertLostOnly(stakes, toldMillis);
      }
      assertTrue(
          regions.stations(regions.source).stream()
              .allMatch(each -> each.isSucceededBy(regions.standby.address)),
          "seed " + seed);
    }
  }

  @Test
  void theLagGrowsWhileANodeOfTheStandbyIsSilent() {
    try (TwoRegions regions = regions(1, 4, 2)) {
      regions.finish(regions.enlist(false));
      regions.run(ofSeconds(5));
      List<Machine> silent = regions.standby.cluster.nodes.get(0).loops;
      regions.world.cut(silent, regions.source.machines);
      regions.standby.cluster.managers.forEach(host -> regions.world.cut(silent, host.loops));
      regions.run(ofSeconds(20));
      assertTrue(regions.standby.status().standby().lagMillis() >= 20_000);
    }
  }

  @Test
  void aCutThatOutlastsTheLogCostsACopyAndShowsAsLag() {
    try (TwoRegions regions = regions(1, 3, 2)) {
      regions.finish(regions.enlist(false));
      TokenUsers users = new TokenUsers(regions);
      regions.run(ofSeconds(5));
      assertTrue(regions.standby.status().standby().lagMillis() < 500);
      Runnable heal = regions.cutRegions();
      regions.run(ofSeconds(15));
      assertTrue(regions.standby.status().standby().lagMillis() > 10_000);
      assertEquals(0, regions.count("a standby takes a full copy"));
      heal.run();
      regions.standby.awaitStatus("it catches up", status -> status.standby().lagMillis() < 500);
      assertTrue(regions.count("a standby takes a full copy") > 0);
      regions.finish(regions.switchOver());
      regions.run(ofSeconds(2));
      users.assertNothingLost();
      assertTrue(users.longestWaitNanos < ofSeconds(2).toNanos(), users.longestWaitNanos + " ns");
    }
  }

  @Test
  void aForcedOneSendsAgainWhatWasSettledThoughItsDeliveryIsLost() {
    try (TwoRegions regions = regions(1, 4, 2)) {
      regions.finish(regions.enlist(false));
      TokenUsers users = new TokenUsers(regions);
      regions.run(ofSeconds(3));
      Machine unheard = regions.source.cluster.nodes.get(0).loops.get(0);
      regions.world.cut(List.of(unheard), regions.standby.machines);
      regions.run(ofSeconds(1));
      regions.cutRegions();
      regions.run(ofSeconds(2));
      PromotionStakes stakes = regions.stakes();
      assertFalse(stakes.losesMessages());
      regions.finish(regions.force());
      regions.world.heal();
      regions.source.awaitStatus(
          "the source stops", status -> status.standby().sealed() == status.partitions());
      users.assertLostOnly(stakes, users.wallMillis());
    }
  }

  @Test
  void theSourceServesAgainIfTheStandbyFailsBeforeItHasEverything() {
    try (TwoRegions regions = regions(1, 2, 1)) {
      TokenUsers users = new TokenUsers(regions);
      regions.finish(regions.enlist(false));
      List<String> outcome = regions.start(regions.switchOver());
      regions.await("the source closes", () -> regions.count("a partition is sealed") > 0);
      regions.standby.cluster.nodes.forEach(node -> node.hold(Machine::kill));
      regions.await("the command ends", () -> !outcome.isEmpty());
      assertTrue(outcome.get(0).contains("The source serves again"), outcome.get(0));
      assertEquals(1, users.repeatableWrite(0).getAsLong());

      regions.standby.cluster.nodes.forEach(Host::release);
      long seals = regions.count("a partition is sealed");
      regions.start(regions.switchOver());
      regions.await(
          "the source closes again", () -> regions.count("a partition is sealed") > seals);
      regions.finish(regions.giveUp());
      assertEquals(2, users.repeatableWrite(0).getAsLong());
      regions.finish(regions.switchOver());
      users.assertNothingLost();
    }
  }

  @Test
  void itKeepsWritesThatARecoveredSourceHasLostUntilThatIsAccepted() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      TokenUsers users = new TokenUsers(regions);
      users.stop();
      regions.finish(regions.enlist(false));
      assertEquals(1, users.repeatableWrite(0).getAsLong());
      regions.run(ofSeconds(5));
      regions.source.loseAllAndRecover();

      regions.standby.awaitStatus("it notices", status -> status.standby().forked() == 1);
      assertTrue(regions.attempt(regions.switchOver()).contains("have not caught up"));
      assertEquals(0, regions.count("a standby takes a full copy"));
      regions.finish(regions.enlist(true));
      assertEquals(1, regions.count("a standby takes a full copy"));
      regions.finish(regions.switchOver());
      assertEquals(1, users.repeatableWrite(0).getAsLong());
    }
  }
}
