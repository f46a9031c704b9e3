package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Resume;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partition that has stopped tells its callers why. */
class StoppedReadsTest {
  @Test
  void aReadThatWasUnderWayIsToldToo() {
    try (Story story = Story.withSmallLog(1, "disk", "2KB")) {
      int last = story.primary();
      story.backups().forEach(story::wipe);
      story.client.append("alone");
      story.run(ofSeconds(70));
      story.stop(last, Machine::kill);
      Drive drive = DamagedRowsTest.harmed(story, last);
      DamagedRowsTest.runsOn(drive)
          .forEach(file -> drive.flipBit(file, drive.read(file).length - 10));
      DamagedRowsTest.dropParity(drive);
      StoryClient.Pending read = story.client.send("list", "u0", 5);
      story.start(last);
      story.run(ofSeconds(40));

      StatusOfWaitsTest.assertSays(story, "is out of service");
      assertEquals(story.client.send("list", "u0", 5).await(), read.await());

      // The state now answers the read that it has kept.
      new StoryOperator(story).ask(new Resume(0, true), Progress.class);
      story.run(ofSeconds(11));
      assertEquals(List.of("alone"), story.client.bodies());
    }
  }
}
