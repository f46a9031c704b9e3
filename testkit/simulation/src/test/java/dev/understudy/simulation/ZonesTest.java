package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.copyReceived;
import static dev.understudy.simulation.Seen.decided;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Eighteen nodes and three managers in three zones. A missing replica is usually copied after 2 s.
 */
class ZonesTest {
  private static Story inThreeZones(long seed) {
    return inThreeZones(seed, "1ms", "2s");
  }

  private static Story inThreeZones(long seed, String zoneLatency, String copyDelay) {
    return new Story(
        seed,
        "fleet.zone_latency",
        zoneLatency,
        "fleet.nodes",
        18,
        "fleet.racks",
        6,
        "fleet.zones",
        3,
        "fleet.partitions",
        96,
        "settings.copy_delay",
        copyDelay);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLostZoneIsWaitedForAndTakenBackWithoutACopy(int lost) {
    try (Story story = inThreeZones(1)) {
      StoryOperator operator = new StoryOperator(story);
      assertEquals(List.of(), operator.status().warnings());
      zone(story, lost).forEach(Machine::isolate);
      story.run(ofSeconds(30));

      assertEquals(96, operator.status().serving());
      assertWarns(operator, "zone " + lost + " is out");

      story.world.heal();
      operator.awaitWhole();
      assertEquals(0, story.count(copyReceived()));
    }
  }

  /** Connections come back one by one, each at its next attempt. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 10_300, 10_600, 10_900, 11_200, 11_500})
  void aZoneThatComesBackMovesNoLeadership(int awayMillis) {
    try (Story story = inThreeZones(1)) {
      int leader = story.cluster.managerLeader();
      zone(story, (leader + 1) % 3).forEach(Machine::isolate);
      story.run(ofMillis(awayMillis));
      long elections = story.count(decided(Event.Kind.MANAGER_ELECTED));

      story.world.heal();
      story.run(ofSeconds(10));

      assertEquals(elections, story.count(decided(Event.Kind.MANAGER_ELECTED)));
    }
  }

  /** Its nodes reach the managers before their peers, and take 40 ms to answer a probe. */
  @Test
  void aZoneThatComesBackIsNotGivenUpAgain() {
    try (Story story = inThreeZones(1, "20ms", "2s")) {
      int leader = story.cluster.managerLeader();
      List<Machine> away = zone(story, (leader + 1) % 3).subList(0, 6);
      List<Machine> peers = story.nodes().stream().filter(each -> !away.contains(each)).toList();
      Runnable mendPeers = story.world.cut(away, peers);
      Runnable mendManagers = story.world.cut(away, story.managers());
      story.run(ofSeconds(10));
      long verdicts = story.count(decided(Event.Kind.NODE_SILENT));

      mendManagers.run();
      story.awaitEvent(decided(Event.Kind.NODE_BACK));
      story.run(ofMillis(500));
      mendPeers.run();
      new StoryOperator(story).awaitWhole();

      assertEquals(verdicts, story.count(decided(Event.Kind.NODE_SILENT)));
    }
  }

  @Test
  void aZoneThatStaysAwayIsMadeGoodInTheOthers() {
    try (Story story = inThreeZones(1)) {
      zone(story, 1).forEach(Machine::isolate);
      story.run(ofSeconds(118));
      assertEquals(0, story.count(copyReceived()));

      new StoryOperator(story).awaitWhole();
    }
  }

  @Test
  void aSingleNodeIsStillReplacedSoonAndInItsZone() {
    try (Story story = inThreeZones(1)) {
      story.node(story.primary()).isolate();
      story.run(ofSeconds(3));
      new StoryOperator(story).awaitWhole();

      assertEquals(
          3, story.config().members().stream().map(each -> each.node() % 3).distinct().count());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aCutBetweenTwoZonesIsDecidedOnceAndCostsNoCopy(int whole) {
    try (Story story = inThreeZones(1)) {
      StoryOperator operator = new StoryOperator(story);
      Runnable mend = story.world.cut(zone(story, (whole + 1) % 3), zone(story, (whole + 2) % 3));
      story.run(ofSeconds(10));
      long changes = operator.status().reconfigurations();
      story.run(ofSeconds(30));

      assertEquals(changes, operator.status().reconfigurations());
      assertEquals(96, operator.status().serving());
      assertEquals(0, story.count(decided(Event.Kind.NODE_STALLED)));
      assertWarns(operator, "zones ");

      mend.run();
      operator.awaitWhole();
      assertEquals(0, story.count(copyReceived()));
    }
  }

  /** On busy machines some nodes also fall silent for a moment. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void threeZonesThatFallApartHaveNoNodeOutvoted(int pausing) {
    try (Story story = inThreeZones(1)) {
      List<Machine> paused = story.nodes().subList(0, pausing);
      paused.forEach(Machine::pause);
      story.world.after(ofSeconds(1), () -> paused.forEach(Machine::resume));
      cutApart(story);
      story.run(ofSeconds(pausing == 0 ? 3 : 6));

      assertEquals(0, story.count(decided(Event.Kind.NODE_STALLED)));
      assertEquals(96, new StoryOperator(story).status().serving());
    }
  }

  @Test
  void norAreNodesThatAreSlowToAnswerTheManagersCalledSilent() {
    try (Story story = inThreeZones(1)) {
      story.managers().forEach(manager -> manager.degradeNetwork(0, Duration.ofMillis(30)));
      story.run(ofSeconds(2));
      cutApart(story);
      story.run(ofSeconds(6));

      assertEquals(0, story.count(decided(Event.Kind.NODE_SILENT, Event.Kind.NODE_STALLED)));
    }
  }

  @Test
  void norDoTheirPrimariesTakeTurnsWhileStandInsCopy() {
    try (Story story = inThreeZones(1)) {
      story.nodes().forEach(node -> node.drive().slow(Duration.ofMillis(300)));
      story.run(ofSeconds(5));
      cutApart(story);
      story.run(Duration.ofMillis(2500));
      List<Long> terms = terms(story);
      story.run(ofSeconds(10));

      assertEquals(terms, terms(story));
    }
  }

  private static List<Long> terms(Story story) {
    return IntStream.range(0, 200).mapToObj(user -> story.config("u" + user).term()).toList();
  }

  private static void cutApart(Story story) {
    for (int zone = 0; zone < 3; zone++) {
      story.world.cut(zone(story, zone).subList(0, 6), zone(story, (zone + 1) % 3).subList(0, 6));
    }
  }

  @Test
  void aLostZoneKeepsItsReplicasThoughStandInsHaveMadeThePartitionsWhole() {
    try (Story story = inThreeZones(1)) {
      makeWholeWithoutZone2(story);
      long copies = story.count(copyReceived());

      story.world.heal();
      story.run(ofSeconds(20));

      assertSpread(story);
      assertEquals(copies, story.count(copyReceived()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800, 1000, 1300})
  void aNewLeaderAwaitsAReturningZoneToo(int backMillis) {
    try (Story story = inThreeZones(1)) {
      makeWholeWithoutZone2(story);
      long copies = story.count(copyReceived());
      story.world.heal();
      story.run(ofMillis(backMillis));
      story.cluster.managers.get(story.cluster.managerLeader()).hold(Machine::kill);
      story.run(ofSeconds(40));
      assertEquals(copies, story.count(copyReceived()));
    }
  }

  @Test
  void statusCountsThePartitionsWhoseReplicasShareAZone() {
    try (Story story = inThreeZones(1)) {
      StoryOperator operator = new StoryOperator(story);
      zone(story, 1).forEach(Machine::isolate);
      story.run(ofSeconds(122));
      operator.awaitWhole();
      assertWarns(operator, "96 partitions have several replicas in one zone");
      story.world.heal();
      story.run(ofSeconds(60));
      assertEquals(List.of(), operator.status().warnings());
    }
  }

  @Test
  void statusCountsThePartitionsWhoseReplicasShareARack() {
    try (Story story =
        new Story(
            1,
            "fleet.nodes",
            6,
            "fleet.racks",
            3,
            "fleet.partitions",
            12,
            "settings.copy_delay",
            "2s")) {
      List.of(story.node(2), story.node(5)).forEach(Machine::isolate);
      story.run(ofSeconds(10));
      assertWarns(new StoryOperator(story), "12 partitions have several replicas in one rack");
    }
  }

  @Test
  void aDrainGoesOnWhileAZoneIsOut() {
    try (Story story = inThreeZones(1)) {
      StoryOperator operator = new StoryOperator(story);
      zone(story, 2).forEach(Machine::isolate);
      story.run(ofSeconds(3));
      operator.finish(new OperatorMessage.Drain(0));
      long copies = story.count(copyReceived());
      story.world.heal();
      story.run(ofSeconds(4));
      assertSpread(story);
      assertEquals(copies, story.count(copyReceived()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionsAreWholeSoonAfterALongCutIsMended(boolean fromAll) {
    try (Story story = inThreeZones(1, "1ms", "600s")) {
      StoryOperator operator = new StoryOperator(story);
      List<Machine> far = fromAll ? story.nodes().subList(1, 18) : zone(story, 1).subList(0, 6);
      Runnable mend = story.world.cut(List.of(story.node(0)), far);
      story.run(ofSeconds(100));
      assertTrue(operator.status().underReplicated() > 0);
      mend.run();
      story.run(ofSeconds(10));
      assertEquals(0, operator.status().underReplicated());
    }
  }

  @Test
  void aDrainSaysThatTooFewMachinesAreUp() {
    try (Story story = new Story(1, "fleet.nodes", 4, "fleet.racks", 4)) {
      story.node(3).isolate();
      story.run(ofSeconds(3));
      String said =
          new StoryOperator(story)
              .ask(new OperatorMessage.Drain(0), OperatorMessage.Progress.class)
              .toString();
      assertTrue(said.contains("only 2 others are up"), said);
    }
  }

  @Test
  void statusSaysWhereTwoZonesFallShort() {
    try (Story story = new Story(1, "fleet.nodes", 8, "fleet.racks", 4, "fleet.zones", 2)) {
      StoryOperator operator = new StoryOperator(story);

      assertWarns(operator, "2 zones cannot keep 3 replicas apart");
      assertWarns(operator, "zone 0 has 2 of 3 managers");
    }
  }

  private static void makeWholeWithoutZone2(Story story) {
    zone(story, 2).forEach(Machine::isolate);
    story.run(ofSeconds(2));
    Runnable mend = story.world.cut(zone(story, 0).subList(0, 6), zone(story, 1).subList(0, 6));
    story.run(ofSeconds(6));
    mend.run();
    story.run(ofSeconds(30));
  }

  private static void assertSpread(Story story) {
    for (int user = 0; user < 500; user++) {
      List<Member> members = story.config("user" + user).members();
      assertEquals(
          List.of(0, 1, 2), members.stream().map(each -> each.node() % 3).sorted().toList());
    }
  }

  private static void assertWarns(StoryOperator operator, String start) {
    List<String> warnings = operator.status().warnings();
    assertTrue(warnings.stream().anyMatch(each -> each.startsWith(start)), warnings.toString());
  }

  private static List<Machine> zone(Story story, int zone) {
    return Stream.concat(
            IntStream.range(0, 18).filter(node -> node % 3 == zone).mapToObj(story::node),
            Stream.of(story.managers().get(zone)))
        .toList();
  }
}
