package dev.understudy.simulation;

import static dev.understudy.simulation.check.ExpectedAvailability.restsOnOneNode;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Config;
import dev.understudy.simulation.trace.Step;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that takes no new connections, while those that it has or dials work. */
class ClosedPortTest {
  @ParameterizedTest
  @CsvSource({"3, 3", "3, 2", "12, 3"})
  void aNewClientIsServedThoughThePrimaryCannotBeDialled(int nodes, int replicas) {
    try (Story story = new Story(1, "fleet.nodes", nodes, "fleet.replicas", replicas)) {
      story.client.append("before");
      story.node(story.primary()).closePort(true);
      assertEquals(2L, new StoryClient(story).append("after"));
    }
  }

  /** The balancer gives it roles again and again, and each time they must be taken away. */
  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void everyPartitionGoesOnServingBesideSuchANode(int nodes) {
    try (Story story = new Story(1, "fleet.nodes", nodes, "fleet.partitions", 24)) {
      story.node(0).closePort(true);
      StoryClient late = new StoryClient(story);
      for (int round = 0; round < 100; round++) {
        IntStream.range(0, 60)
            .mapToObj(user -> late.send("append", "user" + user, "hello"))
            .toList()
            .forEach(StoryClient.Pending::result);
        story.run(ofSeconds(1));
      }
      assertEquals(
          0, story.count(Seen.event(Step.Configured.class, step -> restsOnOneNode(step.config()))));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theRolesGoToTheOpenOneOfTheLastTwoNodes(long seed) {
    try (Story story = new Story(seed, "fleet.partitions", 12)) {
      story.stop(2, Machine::kill);
      story.run(ofSeconds(3));
      story.node(0).closePort(true);
      StoryClient late = new StoryClient(story);
      IntStream.range(0, 60)
          .mapToObj(user -> late.send("append", "user" + user, "hello"))
          .toList()
          .forEach(StoryClient.Pending::result);
      assertEquals(List.of(0), story.backups());
      String warnings = new StoryOperator(story).status().warnings().toString();
      assertTrue(warnings.contains("node:0 has lately taken no new connections"), warnings);
    }
  }

  /** As when all certificates have expired. Another primary would be no easier to reach. */
  @Test
  void nobodyIsBlamedWhileNoNodeCanBeDialled() {
    try (Story story = new Story(1)) {
      Config before = story.config();
      story.node(story.primary()).closePort(true);
      StoryClient late = new StoryClient(story);
      late.send("unread", Story.USER);
      story.run(ofSeconds(1));
      story.nodes().forEach(node -> node.closePort(true));
      StoryClient.Pending write = late.sendAppend("waits");
      story.run(ofSeconds(12));
      assertNull(write.outcome);
      assertEquals(before, story.config());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLeaderThatNobodyCanDialGivesWay(long seed) {
    try (Story story = new Story(seed)) {
      story.client.append("before");
      int leader = story.cluster.managerLeader();
      Machine closed = story.managers().get(leader);
      closed.closePort(true);
      for (int node = 0; node < 3; node++) {
        story.stop(node, Machine::kill);
        story.start(node);
      }
      assertEquals(2L, story.client.append("after"));
      assertNotEquals(leader, story.cluster.managerLeader());
    }
  }
}
