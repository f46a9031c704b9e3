package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.state.archive.LogLinks;
import dev.understudy.state.archive.LogMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two clusters never serve one key, whatever their partitions forget. */
class ClusterRoleTest extends RegionsStories {
  private static final TypedMethod NOTE = TwoRegions.SERVICE.contract().method("note");

  /** Returns how many writes the key has had, or 0 if this one has failed. */
  private static long write(TwoRegions regions, TwoRegions.Region through) {
    List<Long> counts = new ArrayList<>();
    regions
        .clientOf(through)
        .write(
            "0",
            NOTE.encode(0, "list", 1L),
            (outcome, body) ->
                counts.add(
                    outcome == Outcome.OK ? (Long) Objects.requireNonNull(NOTE.decode(body)) : 0L));
    regions.await("a write ends", () -> !counts.isEmpty());
    return counts.get(0);
  }

  private TwoRegions following(int factor) {
    TwoRegions regions = regions(1, 1, factor);
    assertEquals(1, write(regions, regions.source));
    regions.finish(regions.enlist(false));
    return regions;
  }

  private static void awaitEndOfWarning(TwoRegions.Region promoted) {
    promoted.awaitStatus(
        "the old cluster stops", status -> !status.warnings().toString().contains("old cluster"));
  }

  private static void rebuildManagers(TwoRegions regions, TwoRegions.Region region) {
    region.cluster.managers.forEach(manager -> manager.hold(Machine::wipe));
    region.cluster.managers.forEach(Host::release);
    regions.run(ofSeconds(10));
    region.ask(
        new OperatorMessage.RebuildManagers(region.cluster.managerAddresses, true),
        OperatorMessage.Progress.class);
    regions.run(ofSeconds(20));
    region.awaitStatus(
        "the nodes register", status -> status.nodesUp() == region.cluster.nodes.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveredOldClusterStillSendsCallersOn(boolean rebuilds) {
    try (TwoRegions regions = following(2)) {
      regions.finish(regions.switchOver());
      regions.run(ofSeconds(1));
      if (rebuilds) {
        rebuildManagers(regions, regions.source);
      }
      regions.source.loseAllAndRecover();
      assertEquals(2, write(regions, regions.source));
    }
  }

  @Test
  void soDoesOneWhoseManagersAreImagesFromBeforeItsStandby() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      assertEquals(1, write(regions, regions.source));
      List<Host> managers = regions.source.cluster.managers;
      List<Drive.Snapshot> images =
          managers.stream().map(each -> each.loops.get(0).drive().snapshot()).toList();
      regions.finish(regions.enlist(false));
      regions.finish(regions.switchOver());
      regions.run(ofSeconds(3));
      managers.forEach(
          each -> each.hold(machine -> machine.rollback(images.get(managers.indexOf(each)))));
      managers.forEach(Host::release);
      regions.run(ofSeconds(20));

      regions.source.loseAllAndRecover();
      assertEquals(2, write(regions, regions.source));
      String warnings = regions.source.steadyStatus().warnings().toString();
      assertTrue(
          warnings.contains(regions.standby.address) && !warnings.contains("--give-up"), warnings);
    }
  }

  @Test
  void aRecoveredStandbyStaysClosedAndFollowsAgain() {
    try (TwoRegions regions = following(2)) {
      regions.standby.loseAllAndRecover();
      assertEquals(0, write(regions, regions.standby));
      regions.finish(regions.switchOver());
      assertEquals(2, write(regions, regions.standby));
    }
  }

  @Test
  void aPromotedClusterThatIsEmptiedStillStopsTheOldOneWhichRemembersThat() {
    try (TwoRegions regions = following(1)) {
      Runnable heal = regions.cutRegions();
      regions.finish(regions.force());
      regions.standby.loseAllAndRecover();
      heal.run();
      awaitEndOfWarning(regions.standby);
      assertEquals(1, write(regions, regions.source));
      regions.run(ofSeconds(3));
      regions.source.loseAllAndRecover();
      assertEquals(2, write(regions, regions.source));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDutyToStopTheOldClusterPassesOnWithASecondSwitch(boolean isForced) {
    try (TwoRegions regions = following(1)) {
      regions.source.cluster.nodes.forEach(node -> node.hold(Machine::kill));
      regions.finish(regions.force());
      TwoRegions.Region third = regions.addRegion(2);
      regions.finish(TwoRegions.enlist(third, regions.standby, false));
      regions.finish(
          isForced ? TwoRegions.force(third) : TwoRegions.switchOver(regions.standby, third));
      regions.run(ofSeconds(5));
      regions.standby.cluster.nodes.forEach(node -> node.hold(Machine::kill));
      assertEquals(2, write(regions, third));
      // What the second cluster has sent last must not be what stops the first.
      regions.run(ofSeconds(2));
      regions.source.cluster.nodes.forEach(Host::release);
      awaitEndOfWarning(third);
      assertEquals(3, write(regions, regions.source));
    }
  }

  private static void upgrade(TwoRegions regions, TwoRegions.Region region) {
    for (Host host :
        Stream.concat(region.cluster.managers.stream(), region.cluster.nodes.stream()).toList()) {
      host.hold(Machine::kill);
      host.loops.forEach(loop -> loop.install(Levels.SECOND));
      host.release();
      regions.run(ofSeconds(3));
    }
  }

  private static void awaitSecondLevel(TwoRegions.Region region) {
    region.awaitStatus("the level rises", status -> status.featureLevel() == Levels.SECOND);
  }

  @Test
  void aSourceThatIsUpgradedFirstKeepsItsLevelForItsStandby() {
    try (TwoRegions regions =
        new TwoRegions(1, 1, 1, TwoRegions.SERVICE, TwoRegions.scenario(), Levels.FIRST)) {
      regions.finish(regions.enlist(false));
      regions.operator.install(Levels.SECOND);
      upgrade(regions, regions.source);
      regions.run(ofSeconds(60));
      assertEquals(Levels.FIRST, regions.source.status().featureLevel());
      assertTrue(regions.source.status().warnings().toString().contains("a standby"));
      upgrade(regions, regions.standby);
      awaitSecondLevel(regions.source);
      assertTrue(regions.standby.status().standby().lagMillis() < 5000);
    }
  }

  @Test
  void upgradedManagersLearnTheRolesFromThePartitions() {
    try (TwoRegions regions =
        new TwoRegions(1, 1, 1, TwoRegions.SERVICE, TwoRegions.scenario(), Levels.FIRST)) {
      assertEquals(1, write(regions, regions.source));
      regions.finish(regions.enlist(false));
      regions.world.install(Levels.SECOND);
      regions.operator.install(Levels.SECOND);
      for (TwoRegions.Region region : List.of(regions.standby, regions.source)) {
        upgrade(regions, region);
        awaitSecondLevel(region);
      }
      regions.standby.loseAllAndRecover();
      assertEquals(0, write(regions, regions.standby));
      regions.finish(regions.force());
      awaitEndOfWarning(regions.standby);
      assertEquals(2, write(regions, regions.source));
      assertEquals(3, write(regions, regions.standby));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void ofTwoSwitchesAtOnceOneGetsAllPartitions(long seed) {
    try (TwoRegions regions = regionsApart(seed, 6, TwoRegions.scenario())) {
      List<TwoRegions.Region> rivals = List.of(regions.standby, regions.addRegion(6));
      rivals.forEach(rival -> regions.finish(TwoRegions.enlist(rival, regions.source, false)));
      List<String> outcomes = new ArrayList<>();
      List<Machine> operators = rivals.stream().map(rival -> rival.add("operator")).toList();
      Host last = regions.source.primaryOf(5);
      for (int at = 0; at < 2; at++) {
        long closings = 6L * (at + 1);
        TwoRegions.switchOver(regions.source, rivals.get(at))
            .start(operators.get(at).start(), () -> outcomes.add(""), outcomes::add);
        regions.await(
            "it closes the source", () -> regions.count("a partition is sealed") >= closings);
        regions.run(ofMillis(10));
        operators.get(at).pause();
      }
      regions.run(ofMillis(500));
      regions.world.cut(List.of(operators.get(0)), last.loops);
      operators.get(0).resume();
      regions.await("a seal is final", () -> regions.count("a partition is sealed") > 12);
      operators.get(1).resume();
      regions.run(ofSeconds(2));
      regions.world.heal();
      regions.await("both end", () -> outcomes.size() == 2);
      assertEquals(1, outcomes.stream().filter(String::isEmpty).count(), outcomes.toString());
    }
  }

  @Test
  void aClusterThatNeverHadAStandbyYieldsToNone() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      int primary =
          regions
              .source
              .ask(new OperatorMessage.AskPartition(0), OperatorMessage.PartitionStatus.class)
              .primary();
      Address node =
          regions
              .source
              .ask(new OperatorMessage.AskNodes(primary, null, 1), OperatorMessage.Nodes.class)
              .nodes()
              .get(0)
              .address();
      List<LogMessage> answers = new ArrayList<>();
      regions.start(
          (env, done, failed) ->
              new LogLinks(env, new Switchboard(env, 0, Member.NOBODY))
                  .ask(
                      node,
                      tag -> new LogMessage.Succeeded(tag, 0, regions.standby.address, List.of()),
                      LogLinks.PATIENCE_NANOS,
                      answers::add));
      regions.await("it answers", () -> !answers.isEmpty());
      assertEquals("", regions.stations(regions.source).get(0).successor());
    }
  }
}
