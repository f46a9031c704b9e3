package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.received;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.report.ReportMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Knowledge that was right once, and must not lock anyone out when it no longer is. */
class OutdatedKnowledgeTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void writesPassAHorizonThatWrongClocksLeftInTheFuture(long seed) {
    try (Story story = new Story(seed, "settings.id_window", "1s")) {
      moveTime(story, ofHours(1));
      for (int write = 0; write < 8; write++) {
        story.run(ofSeconds(1));
        new StoryClient(story).append("an hour ahead");
      }
      moveTime(story, ofHours(-1));
      story.run(ofSeconds(2));
      assertEquals(9, new StoryClient(story).append("on time"));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void writesGoOnWhenClocksGoBackToATimeWhoseIdsAreForgotten(long seed) {
    try (Story story = new Story(seed, "settings.id_window", "1s")) {
      for (int write = 0; write < 60; write++) {
        story.run(ofMillis(500));
        story.client.sendAppend(story.client.client.newId(), "the first time round").result();
      }
      moveTime(story, ofSeconds(-25));
      story.run(ofSeconds(2));
      assertEquals(61, new StoryClient(story).append("the second time round"));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nodesHearOfANewManagerFromFollowers(long seed) {
    try (Story story = new Story(seed)) {
      StoryOperator operator = new StoryOperator(story);
      int leader = operator.status().leader();
      int added = (leader + 1) % 3;
      operator.finish(new OperatorMessage.RemoveManager(added));
      Host host = story.cluster.managers.get(added);
      host.hold(Machine::wipe);
      // Every node gets an answer that no longer lists it.
      story.run(ofSeconds(5));

      Runnable mend = story.world.cut(story.managers(), story.nodes());
      host.release();
      operator.finish(
          new OperatorMessage.AddManager(added, story.cluster.managerAddresses.get(added)));
      // From here on nobody leads, so only a follower can tell.
      story.cluster.managers.get(leader).hold(Machine::kill);
      story.world.cut(host.loops, List.of(story.managers().get((leader + 2) % 3)));
      mend.run();
      story.awaitEvent(
          received(ReportMessage.Ping.class)
              .orElse(received(ReportMessage.Report.class))
              .on(story.managers().get(added)));
    }
  }

  /** The cluster follows its clocks only at an operator's word. */
  private static void moveTime(Story story, Duration by) {
    story.run(ofSeconds(1));
    story.jumpClocks(story.nodes(), by);
    story.run(ofSeconds(1));
    new StoryOperator(story)
        .ask(new OperatorMessage.AcceptClocks(), OperatorMessage.Progress.class);
  }
}
