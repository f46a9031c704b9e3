package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.decided;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leading manager reaches the other managers, but not the nodes. */
class DeafLeaderTest {
  @ParameterizedTest
  @CsvSource({
    "both, all, false, 0",
    "both, all, true, 0",
    "both, all, false, 900",
    "both, one, false, 0",
    "inward, all, false, 0",
    "inward, one, true, 0",
    "outward, all, true, 0",
    "outward, one, false, 0"
  })
  void aPrimaryThatFailsIsReplacedWithinTwoSeconds(
      String direction, String nodes, boolean pause, int laterMillis) {
    try (Story story = new Story(1)) {
      List<Machine> leader = List.of(story.managers().get(story.cluster.managerLeader()));
      List<Machine> cut =
          nodes.equals("all") ? story.nodes() : List.of(story.node(story.backups().get(0)));
      if (!direction.equals("outward")) {
        story.world.cutOneWay(cut, leader);
      }
      if (!direction.equals("inward")) {
        story.world.cutOneWay(leader, cut);
      }
      story.run(Duration.ofMillis(laterMillis));
      story.stop(story.primary(), pause ? Machine::pause : Machine::powerLoss);
      long start = story.world.nanos();
      story.client.append("saved");
      long millis = (story.world.nanos() - start) / 1_000_000;
      assertTrue(millis < 2000, millis + " ms");
    }
  }

  /** Another node would rather keep this leader, but waits for nothing. */
  @Test
  void itGivesWayForANodeThatMustRegister() {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.nodes", 4)) {
      story.client.append("before");
      List<Machine> leader = List.of(story.managers().get(story.cluster.managerLeader()));
      List<Machine> followers =
          story.managers().stream().filter(each -> !leader.contains(each)).toList();
      List<Integer> members = story.config().nodes();
      int restarted = story.backups().get(0);
      int other = IntStream.range(0, 4).filter(node -> !members.contains(node)).min().orElseThrow();
      story.world.cut(List.of(story.node(other)), followers);
      story.stop(other, Machine::kill);
      story.start(other);
      story.run(ofSeconds(10));
      members.forEach(member -> story.stop(member, Machine::kill));
      story.world.cut(List.of(story.node(restarted)), leader);
      story.start(restarted);
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @Test
  void itGivesWayBeforeAnythingFails() {
    try (Story story = new Story(1)) {
      int deaf = story.cluster.managerLeader();
      story.world.cut(List.of(story.managers().get(deaf)), story.nodes());
      story.run(ofSeconds(3));
      assertNotEquals(deaf, story.cluster.managerLeader());
    }
  }

  @Test
  void theLeadershipRestsWhenNoManagerHearsMore() {
    try (Story story = new Story(1)) {
      for (int i = 0; i < 3; i++) {
        story.world.cut(List.of(story.managers().get(i)), List.of(story.node(i)));
      }
      story.run(ofSeconds(30));
      long elections = story.count(decided(Event.Kind.MANAGER_ELECTED));
      story.run(ofSeconds(60));
      assertEquals(elections, story.count(decided(Event.Kind.MANAGER_ELECTED)));
    }
  }

  /** The leader still hears its majority when the two complain, and loses it only later. */
  @ParameterizedTest
  @ValueSource(longs = {100, 300, 450, 600, 3000, 10_000})
  void nodesThatReachOnlyTheLeaderCannotHaveOneDroppedThatReachesTheRest(long laterMillis) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      assertGoesOnThroughASplit(story, laterMillis);
    }
  }

  @Test
  void norCanTheyJustAfterAnElection() {
    try (Story story = new Story(1, "fleet.managers", 5)) {
      story.client.append("before");
      story.cluster.managers.get(story.cluster.managerLeader()).hold(Machine::kill);
      story.awaitEvent(decided(Event.Kind.MANAGER_ELECTED));
      assertGoesOnThroughASplit(story, 600);
    }
  }

  /** A write is under way, so that the third member owes an ack. */
  @ParameterizedTest
  @ValueSource(longs = {0, 100, 600})
  void norCanTheyLeaveItOutOfAStream(long laterMillis) {
    try (Story story =
        new Story(1, "settings.store", "disk", "fleet.partitions", 12, "settings.streams", 3)) {
      story.client.append("first");
      Machine leader = story.managers().get(story.cluster.managerLeader());
      List<Machine> holders =
          List.of(story.node(story.primary()), story.node(story.backups().get(0)));
      int healthy = story.backups().get(1);
      List<Machine> rest = new ArrayList<>(story.managers());
      rest.remove(leader);
      rest.add(story.node(healthy));
      story.world.cut(holders, rest);
      story.world.after(
          Duration.ofMillis(laterMillis), () -> story.world.cutOneWay(rest, List.of(leader)));
      StoryClient.Pending second = story.client.sendAppend("second");
      story.run(Duration.ofMillis(20));
      story.world.cut(holders, List.of(story.client.machine));
      second.result();
      assertEquals(List.of("first", "second"), story.client.bodies());
    }
  }

  private static void assertGoesOnThroughASplit(Story story, long laterMillis) {
    Machine leader = story.managers().get(story.cluster.managerLeader());
    List<Machine> holders =
        List.of(story.node(story.primary()), story.node(story.backups().get(0)));
    List<Machine> healthy = List.of(story.node(story.backups().get(1)));
    List<Machine> rest = new ArrayList<>(story.managers());
    rest.remove(leader);
    rest.add(story.client.machine);
    story.world.cut(holders, healthy);
    story.world.cut(List.of(leader), healthy);
    story.world.cut(holders, rest);
    story.world.after(
        Duration.ofMillis(laterMillis), () -> story.world.cutOneWay(rest, List.of(leader)));
    story.client.append("after");
    assertEquals(List.of("before", "after"), story.client.bodies());
  }

  @Test
  void theirWordCountsInTheEndWhereNobodyElseHasOne() {
    try (Story story = new Story(1)) {
      List<Machine> followers = new ArrayList<>(story.managers());
      followers.remove(story.cluster.managerLeader());
      story.world.cut(story.nodes(), followers);
      story.stop(story.primary(), Machine::powerLoss);
      assertEquals(1L, story.client.append("saved"));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLeaderThatHearsNoMajorityDropsNobodyOnTheWordOfThoseCutOffWithIt(long seed) {
    try (Story story = new Story(seed)) {
      story.client.append("before");
      Machine leader = story.managers().get(story.cluster.managerLeader());
      List<Machine> holders =
          List.of(story.node(story.primary()), story.node(story.backups().get(0)));
      List<Machine> rest = new ArrayList<>(story.managers());
      rest.remove(leader);
      int healthy = story.backups().get(1);
      rest.add(story.node(healthy));
      story.world.cut(holders, rest);
      story.world.cutOneWay(rest, List.of(leader));
      story.await(() -> story.primary() == healthy);
      story.client.append("after");
      assertEquals(
          List.of("before", "after"),
          story.client.bodies().stream().sorted(Comparator.reverseOrder()).toList());
    }
  }
}
