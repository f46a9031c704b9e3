package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.became;
import static dev.understudy.simulation.Seen.copyReceived;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Activity;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that return after the log has been trimmed, and so need a full copy. */
class RepairTest {
  private static final int WRITES = 100;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneWhoseReportOfDamageIsHeldUpIsNotStruckOffByItOnceItIsAMember(long seed) {
    try (Story story = Story.withSmallLog(seed, "memory", "2KB", "settings.log_bytes", "16KB")) {
      List<Integer> others = List.of(story.primary(), story.backups().get(0));
      int mended = story.backups().get(1);
      outgrowTheLog(story);
      story.stop(mended, Machine::kill);
      Drive disk = story.node(mended).drive();
      disk.list().keySet().stream()
          .filter(name -> name.startsWith("checkpoint"))
          .forEach(disk::delete);
      story.await(() -> story.config().member(mended) == null);
      story.start(mended);
      story.await(() -> !story.config().learners().isEmpty());
      Runnable heal = story.world.cutOneWay(List.of(story.node(mended)), story.managers());
      story.awaitEvent(copyReceived());
      story.run(ofSeconds(2));
      boolean admitted = story.config().member(mended) != null;
      long version = story.config().version();
      heal.run();
      story.awaitWhole(3);
      story.run(ofSeconds(2));
      assertTrue(!admitted || story.config().version() == version);
      others.forEach(story::wipe);
      assertEquals(WRITES, story.client.bodies().size());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFormerKeepsItsStateWhileTheStandInHasNone(long seed) {
    try (Story story =
        Story.withSmallLog(
            seed,
            "memory",
            "2KB",
            "settings.log_bytes",
            "16KB",
            "fleet.nodes",
            4,
            "fleet.ballast",
            "20GB")) {
      int last = story.primary();
      List<Integer> formers = story.backups();
      story.client.append("in the formers' state");
      formers.forEach(former -> story.stop(former, Machine::kill));
      outgrowTheLog(story);
      formers.forEach(story::start);
      story.awaitEvent(
          became(Activity.FOLLOWING)
              .on(story.node(formers.get(0)), story.node(formers.get(1)))
              .in(0));
      story.run(ofSeconds(5));

      story.wipe(last);
      assertEquals(WRITES + 1, story.client.bodies().size());
    }
  }

  private static void outgrowTheLog(Story story) {
    for (int write = 0; write < WRITES; write++) {
      story.client.append("x".repeat(500));
    }
    story.run(ofSeconds(2));
  }
}
