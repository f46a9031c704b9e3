package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Environment.Level;
import dev.understudy.log.SharedLog;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An alarm is excused only by a fault that explains it. */
class AlarmsTest {
  private static final String DAMAGED = "entries 1 to 2 of partition 0 are damaged on disk";

  /** Fails if the checkers object to that alarm from node 0. */
  private static void raiseAfter(Consumer<Story> fault, String alarm) {
    try (Story story = new Story(1)) {
      story.client.append("a message to damage");
      story.run(Duration.ofSeconds(1));
      fault.accept(story);
      story.raise(story.node(0), Level.ALARM, alarm);
    }
  }

  private static void assertUnexplained(Consumer<Story> fault, String alarm) {
    AssertionError objection = assertThrows(AssertionError.class, () -> raiseAfter(fault, alarm));
    assertTrue(String.valueOf(objection.getMessage()).contains(alarm), objection.getMessage());
  }

  @Test
  void damageExplainsOnlyItsOwnNodesAlarm() {
    raiseAfter(story -> story.damage(0, "a message to damage"), DAMAGED);
    assertUnexplained(story -> story.damage(1, "a message to damage"), DAMAGED);
    assertUnexplained(story -> story.wipe(1), SharedLog.OLD_IMAGE_ALARM);
  }

  @Test
  void oneEmptiedDiskOfThreeExplainsNoUnavailablePartition() {
    assertUnexplained(story -> story.wipe(1), "1 partitions are unavailable");
  }

  @Test
  void anEmptiedManagerExplainsNoCopyThatIsOutOfReach() {
    assertUnexplained(
        story -> story.cluster.managers.get(0).mayHalt = true,
        "partition 0 is unavailable: no copy in reach has its state and its latest writes");
  }

  @Test
  void anEmptiedDiskExplainsNoDamageAndNoForgetfulManagers() {
    assertUnexplained(story -> story.wipe(0), DAMAGED);
    assertUnexplained(story -> story.wipe(0), "holds a term that the managers have not issued");
    assertUnexplained(story -> story.wipe(0), "was sent a copy of another history");
  }

  @Test
  void damageExplainsNothingOnceItsDiskIsEmptied() {
    assertUnexplained(
        story -> {
          story.damage(0, "a message to damage");
          story.wipe(0);
        },
        DAMAGED);
  }

  @Test
  void damageExplainsNoReportOfAnotherNode() {
    assertUnexplained(
        story -> story.damage(1, "a message to damage"),
        "node:2 found its copies of 1 partitions damaged");
  }
}
