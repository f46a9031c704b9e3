package dev.understudy.simulation;

import static dev.understudy.simulation.RebuildTest.wipeManagers;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.simulation.RebuildTest.Command;
import dev.understudy.simulation.gateway.Conversation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway's waiting write goes on about as soon as another client is served. */
class GatewayAfterARebuildTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void thoughItsPrimaryRestartedWhileManagersWereLost(int lost) {
    try (GatewayStory the = new GatewayStory()) {
      Story story = the.story;
      Conversation connection = the.connect();
      assertEquals(
          "1", the.ask(connection, "ID " + the.newId() + " AFTER NONE INBOX.APPEND bob before"));
      int primary = story.config("bob").primary().node();
      wipeManagers(story, lost);
      story.stop(primary, Machine::kill);
      connection.send("ID " + the.newId() + " AFTER NONE INBOX.APPEND bob during");
      story.run(ofSeconds(3));
      Command rebuild = new Command(story);
      rebuild.startAndInterrupt();
      story.start(primary);

      assertInstanceOf(Progress.class, rebuild.end(true));
      new StoryOperator(story).awaitStatus(status -> status.nodesUp() == story.nodes().size());
      assertEquals(0, connection.unreadReplies());
      new StoryOperator(story).recover();
      story.client.append("after");
      story.run(ofSeconds(2));

      assertEquals(List.of("2"), connection.read());
    }
  }
}
