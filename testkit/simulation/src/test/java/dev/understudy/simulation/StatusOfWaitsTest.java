package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage.AskPartition;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code status} tells a wait that only an operator can end from a failover. */
class StatusOfWaitsTest {
  /** Both the partition's status and the cluster's must give that cause. */
  static void assertSays(Story story, String cause) {
    StoryOperator operator = new StoryOperator(story);
    PartitionStatus said = operator.ask(new AskPartition(0), PartitionStatus.class);
    assertFalse(said.serving());
    assertTrue(said.note().contains(cause), said.toString());
    List<String> warnings = operator.status().warnings();
    assertTrue(warnings.stream().anyMatch(each -> each.contains(cause)), warnings.toString());
  }

  @Test
  void aManagerWhoseDiskHangsSaysWhyNothingFailsOver() {
    try (Story story = new Story(1, "fleet.managers", 1)) {
      assertNamesHungDisks(story, story.managers());
    }
  }

  @Test
  void soDoesOneWhoseFollowersDisksHang() {
    try (Story story = new Story(1, "fleet.managers", 3)) {
      List<Machine> followers = new ArrayList<>(story.managers());
      followers.remove(new StoryOperator(story).status().leader());
      assertNamesHungDisks(story, followers);
    }
  }

  private static void assertNamesHungDisks(Story story, List<Machine> managers) {
    story.client.append("before");
    managers.forEach(manager -> manager.drive().stall(true));
    story.stop(story.primary(), Machine::kill);
    story.run(ofSeconds(6));

    assertSays(story, "can save no decision");

    managers.forEach(manager -> manager.drive().stall(false));
    story.client.append("after");
    assertFalse(new StoryOperator(story).status().warnings().toString().contains("no decision"));
  }

  @Test
  void aPrimaryThatReachesNoOtherNodeSaysThatItLacksASecondMachine() {
    try (Story story = new Story(1, "settings.min_copies", 2)) {
      story.client.append("before");
      int last = story.primary();
      List<Integer> others = story.backups();
      story.stop(last, Machine::kill);
      others.forEach(node -> story.stop(node, Machine::powerLoss));
      Runnable mend =
          story.world.cut(List.of(story.node(last)), others.stream().map(story::node).toList());
      story.start(last);
      story.run(ofSeconds(2));
      others.forEach(story::start);
      story.run(ofSeconds(10));

      // Its peers' complaints make it count as silent now and then, which has its own note.
      StoryOperator operator = new StoryOperator(story);
      List<String> notes = new ArrayList<>();
      for (int second = 0; second < 10; second++) {
        story.run(ofSeconds(1));
        notes.add(operator.ask(new AskPartition(0), PartitionStatus.class).note());
      }
      assertTrue(
          notes.stream().filter(note -> note.contains("a second machine")).count() > 5,
          notes.toString());

      mend.run();
      story.client.append("after");
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }
}
