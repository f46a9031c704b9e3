package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.state.StateSettings;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Some partitions of a stream are stored beyond the end of what is left of its log. */
class TornStreamsTest {
  private static final List<String> USERS = IntStream.range(0, 20).mapToObj(n -> "u" + n).toList();
  private static final int ROUNDS = 10;

  private static Story story(Object... keysAndValues) {
    Object[] usual = {"settings.store", "disk", "fleet.partitions", 8, "settings.streams", 1};
    return new Story(1, Stream.of(usual, keysAndValues).flatMap(Arrays::stream).toArray());
  }

  /** Its memtables are flushed all the time, and its log never asks for a checkpoint. */
  private static int storeAheadOnABackup(Story story) {
    int torn = story.backups().get(0);
    story.stop(torn, Machine::kill);
    story.cluster.ownStateSettings.put(torn, StateSettings.DEFAULTS.withWriteBackBytes(4096));
    story.start(torn);
    story.awaitWhole(3);
    for (int round = 0; round < ROUNDS; round++) {
      for (String user : USERS) {
        story.client.send("append", user, user + "-" + round + "x".repeat(300)).result();
      }
    }
    return torn;
  }

  private static int tearABackup(Story story) {
    int torn = storeAheadOnABackup(story);
    story.run(ofSeconds(3));
    story.stop(torn, Machine::kill);
    story.damage(torn, "u3-1x");
    return torn;
  }

  private static int messagesOf(Story story, String user) {
    return ((List<?>) story.client.send("list", user, 100).result()).size();
  }

  @Test
  void aRestartedLastMemberGivesACopyBeforeAnythingCommits() {
    try (Story story = story("settings.min_copies", 2)) {
      int last = storeAheadOnABackup(story);
      List<Integer> others = IntStream.range(0, 3).filter(node -> node != last).boxed().toList();
      // Its log has yet to note the commit point, which the store's list is then ahead of.
      story.stop(last, Machine::kill);
      others.forEach(story::wipe);

      story.start(last);
      others.forEach(story::start);

      assertEquals(ROUNDS + 1L, story.client.send("append", USERS.get(0), "on").result());
    }
  }

  /** Starting empty would give up writes of which the log has yet to get a second copy. */
  @Test
  void aTornStateStaysUntilACopyHasCome() {
    try (Story story = story()) {
      int torn = tearABackup(story);

      story.start(torn);

      story.awaitEvent(Seen.copyReceived().on(story.node(torn)));
      story.awaitWhole(3);
    }
  }

  @Test
  void othersFollowARecoveryFromATornState() {
    try (Story story = story()) {
      int torn = tearABackup(story);
      List<Integer> others = IntStream.range(0, 3).filter(node -> node != torn).boxed().toList();
      others.forEach(story::wipe);
      story.start(torn);
      story.assertWaits(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);
      story.allowLossOfWhatIsNotOn(node -> false);
      assertTrue(operator.ask(new Recover(0, offer.version()), Recovery.class).done());
      List<Integer> kept = USERS.stream().map(user -> messagesOf(story, user)).toList();
      assertTrue(kept.stream().anyMatch(count -> count > ROUNDS / 2), kept.toString());

      others.forEach(story::start);
      story.awaitWhole(3);
      story.stop(torn, Machine::powerLoss);

      assertEquals(kept, USERS.stream().map(user -> messagesOf(story, user)).toList());
    }
  }
}
