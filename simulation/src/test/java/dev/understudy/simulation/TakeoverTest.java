package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new primary whose source fails while it fetches a better log (R5). */
class TakeoverTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aFetchThatDiesWithItsConnectionIsMadeAgain(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int last = story.primary();
      story.stop(story.backups().get(0), Machine::kill);
      story.client.append("on both disks");
      int source = story.standIn();
      story.node(last).drive().stall(true);
      Drive.Snapshot synced = story.node(last).drive().snapshot();
      StoryClient.Pending write = story.client.sendAppend("on the stand-in");
      story.run(ofMillis(100));
      // A power loss that keeps nothing of the write.
      story.stop(last, machine -> machine.rollback(synced));
      story.node(last).drive().stall(false);
      story.start(last);
      story.awaitEvent("node:" + last + " p0 send Fetch\\[");
      story.stop(source, Machine::powerLoss);
      story.start(source);

      assertEquals(2L, write.result());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aCommitPointThatOnlyALearnerHasShownOutlivesThatLearner(long seed) {
    try (Story story = new Story(seed)) {
      List<Integer> members = List.of(story.primary(), story.backups().get(0));
      int learner = story.backups().get(1);
      story.client.append("in the image");
      story.stop(learner, Machine::kill);
      story.await(() -> story.config().members().size() == 2);
      story.start(learner);
      story.await(() -> !story.config().learners().isEmpty());
      story.world.cut(List.of(story.node(members.get(0))), story.managers());
      story.run(ofMillis(100));
      List<Drive.Snapshot> images =
          members.stream().map(member -> story.node(member).drive().snapshot()).toList();
      story.client.append("after it");
      // The next prepare tells the learner of the commit, where a heartbeat would also bring marks.
      story.client.append("and another");
      for (int i = 0; i < members.size(); i++) {
        Drive.Snapshot image = images.get(i);
        story.cluster.nodes.get(members.get(i)).mayHalt = true;
        story.stop(members.get(i), machine -> machine.rollback(image));
      }
      story.world.heal();
      members.forEach(story::start);
      story.awaitEvent("p0 send Fetch\\[");
      story.stop(learner, Machine::powerLoss);

      StoryClient.Pending read = story.client.send("unread", Story.USER);
      story.run(ofSeconds(3));
      assertNull(read.outcome, "answered without a saved write");
      story.run(ofSeconds(20));
      assertNull(read.outcome, "the other member went on without it");
    }
  }
}
