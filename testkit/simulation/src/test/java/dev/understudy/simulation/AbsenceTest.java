package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.inbox.Message;
import dev.understudy.simulation.trace.Step;
import dev.understudy.state.copy.CopyMessage;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that was away for longer than the log reaches gets what has changed, and no more. */
class AbsenceTest {
  private static final int USERS = 100;
  private static final int HOT_USERS = 5;
  private static final int KEPT = 2;
  private static final int ROUNDS = 60;
  private static final int BODY_BYTES = 2000;

  private static Story story(int streams) {
    return Story.withSmallLog(
        1,
        "disk",
        "32KB",
        "fleet.partitions",
        1 + 9 * streams,
        "settings.streams",
        streams,
        "settings.log_bytes",
        "128KB",
        "workload.keep",
        KEPT);
  }

  private static String bodyOf(int user, int round) {
    Random random = new Random(1000L * user + round);
    return random
        .ints(BODY_BYTES, '!', '~' + 1)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static void append(Story story, int users, int round) {
    IntStream.range(0, users)
        .forEach(user -> story.client.send("append", "u" + user, bodyOf(user, round)).result());
  }

  /** Each hot inbox loses the messages that the absent node has. */
  private static int leaveOneBehind(Story story) {
    IntStream.range(0, KEPT).forEach(round -> append(story, USERS, round));
    int absent = story.backups().get(0);
    story.stop(absent, Machine::powerLoss);
    IntStream.range(KEPT, ROUNDS).forEach(round -> append(story, HOT_USERS, round));
    story.run(ofSeconds(3));
    return absent;
  }

  private static void leaveAlone(Story story, int node) {
    story.awaitWhole(3);
    IntStream.range(0, 3)
        .filter(other -> other != node)
        .forEach(other -> story.stop(other, Machine::kill));
  }

  private static void assertHasEveryRow(Story story, int node) {
    leaveAlone(story, node);
    for (int user = 0; user < USERS; user++) {
      int last = user < HOT_USERS ? ROUNDS - 1 : KEPT - 1;
      List<?> listed = (List<?>) story.client.send("list", "u" + user, 100).result();
      assertEquals(
          List.of(bodyOf(user, last), bodyOf(user, last - 1)),
          listed.stream().map(message -> ((Message) message).body()).toList());
    }
  }

  private static long copiedBytes(Story story) {
    long[] sum = {0};
    story.count(Seen.event(Step.CopyReceived.class, copy -> (sum[0] += copy.bytes()) > 0));
    return sum[0];
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void itGetsAtMostTwiceWhatHasChanged(int streams) {
    try (Story story = story(streams)) {
      int absent = leaveOneBehind(story);

      story.start(absent);
      story.awaitEvent(Seen.copyReceived());

      assertTrue(
          copiedBytes(story) < 2 * HOT_USERS * KEPT * BODY_BYTES, copiedBytes(story) + " bytes");
      assertHasEveryRow(story, absent);
    }
  }

  /** It never hears that the last write before its absence has committed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void whatItHadOnlyLoggedIsAppliedFirst(int streams) {
    try (Story story = story(streams)) {
      append(story, USERS, 0);
      int absent = story.backups().get(0);
      story.client.append("only logged");
      story.stop(absent, Machine::powerLoss);
      IntStream.range(1, ROUNDS).forEach(round -> append(story, HOT_USERS, round));
      story.run(ofSeconds(3));

      story.start(absent);

      leaveAlone(story, absent);
      assertEquals(List.of("only logged"), story.client.bodies());
      assertEquals(1, story.count(Seen.sent(CopyMessage.OfferDifference.class)));
      assertEquals(0, story.count(Seen.sent(CopyMessage.Offer.class)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void withinTheLogsReachItTakesNoCopyThoughAllOthersHaveLostPower(int streams) {
    try (Story story =
        Story.withSmallLog(
            1,
            "disk",
            "32KB",
            "fleet.partitions",
            1 + 9 * streams,
            "settings.streams",
            streams,
            "settings.log_bytes",
            "8MB",
            "workload.keep",
            KEPT)) {
      int absent = leaveOneBehind(story);
      List<Integer> others = List.of(story.primary(), story.backups().get(0));
      others.forEach(node -> story.stop(node, Machine::powerLoss));
      others.forEach(story::start);
      append(story, HOT_USERS, ROUNDS - 2);
      append(story, HOT_USERS, ROUNDS - 1);
      story.run(ofSeconds(5));

      story.start(absent);

      assertHasEveryRow(story, absent);
      assertEquals(0, story.count(Seen.copyReceived()));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 3", "0, 8", "1, 0", "1, 3", "1, 8"})
  void aPowerLossOnTheWayCostsNoFullCopy(int streams, int afterMillis) {
    try (Story story = story(streams)) {
      int absent = leaveOneBehind(story);

      story.start(absent);
      story.awaitEvent(Seen.received(CopyMessage.End.class));
      story.run(Duration.ofMillis(afterMillis));
      story.stop(absent, Machine::powerLoss);
      story.start(absent);

      assertHasEveryRow(story, absent);
      assertEquals(0, story.count(Seen.sent(CopyMessage.Offer.class)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSourceThatHasRestartedLeavesItToTheOther(int streams) {
    try (Story story = story(streams)) {
      int absent = leaveOneBehind(story);
      int backup = story.backups().get(0);
      story.stop(backup, Machine::kill);
      story.start(backup);
      story.run(ofSeconds(10));

      story.start(absent);

      assertHasEveryRow(story, absent);
      assertEquals(1, story.count(Seen.sent(CopyMessage.NoDifference.class)));
      assertEquals(0, story.count(Seen.sent(CopyMessage.Offer.class)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ifNoSourceHasTheDifferenceItTakesAFullCopy(int streams) {
    try (Story story = story(streams)) {
      int absent = leaveOneBehind(story);
      for (int node : List.of(story.backups().get(0), story.primary())) {
        story.stop(node, Machine::kill);
        story.start(node);
        story.run(ofSeconds(10));
      }

      story.start(absent);

      assertHasEveryRow(story, absent);
      assertEquals(0, story.count(Seen.sent(CopyMessage.OfferDifference.class)));
    }
  }
}
