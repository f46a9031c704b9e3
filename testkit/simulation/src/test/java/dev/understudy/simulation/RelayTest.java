package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayTest {
  @Test
  void aSlowAnswerIsWaitedForWhileThePrimaryAnswersPings() {
    try (Story story = new Story(1, "settings.disk_stall", "10s")) {
      story.world.cut(List.of(story.client.machine), List.of(story.node(story.primary())));
      story.client.append("through a backup");
      Seen relayed = Seen.received(CallMessage.WriteRequest.class).on(story.node(story.primary()));
      long before = story.count(relayed);

      story.nodes().forEach(node -> node.drive().slow(Duration.ofMillis(2500)));
      assertEquals(2L, story.client.sendAppend("slowly").result());
      assertEquals(before + 1, story.count(relayed));
    }
  }

  /** Its machine refuses connections, which must lead on to the next manager as silence does. */
  @Test
  void aTunnelIsFoundThoughTheFirstManagerIsDown() {
    try (Story story = new Story(1)) {
      story.cluster.managers.get(0).hold(Machine::kill);
      story.client.append("before the cut");
      Machine near = story.node(story.backups().get(0));
      story.world.cut(
          List.of(story.client.machine, near),
          story.nodes().stream().filter(node -> node != near).toList());

      assertEquals(2L, story.client.append("through a manager"));
      assertTrue(
          story.world.coverage().counts().containsKey("requests are relayed through a manager"));
    }
  }

  @Test
  void aFormerMemberOfASmallClusterPassesACallOn() {
    assertACallCrossesACut(8);
  }

  @Test
  @ExpectedToFail(
      value = "a client that reaches over eight nodes asks none",
      with = "^beyond the cut")
  void soDoesOneOfALargerCluster() {
    assertACallCrossesACut(12);
  }

  /** The client reaches every node but the members, and one of those that it reaches was one. */
  private static void assertACallCrossesACut(int nodes) {
    try (Story story = new Story(1, "fleet.nodes", nodes, "fleet.partitions", 4 * nodes)) {
      int former = story.backups().get(0);
      story.world.cut(List.of(story.node(former)), List.of(story.node(story.primary())));
      story.client.append("while one of the two is dropped");
      story.run(Duration.ofSeconds(3));
      IntStream.range(0, 200).forEach(user -> story.client.send("unread", "u" + user).result());
      Config before = story.config();
      story.world.cut(
          before.members().stream().map(member -> story.node(member.node())).toList(),
          List.of(story.client.machine));

      StoryClient.Pending write = story.client.sendAppend("through a manager");
      story.run(Story.LIMIT);

      assertEquals(before.members(), story.config().members());
      assertEquals(Outcome.OK, write.outcome, "beyond the cut");
    }
  }
}
