package dev.understudy.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.state.snapshot.Frames;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery gives up is neither served nor erased. */
class GivenUpTest {
  private static final String LOST = "saved alone";
  private static final int STATE = 1;

  @Test
  void aNodeThatRejoinsSetsAsideOnlyWhatFollowsTheFork() {
    try (Story story = new Story(1)) {
      int away = recoverWithoutThePrimary(story, 0, false);

      story.start(away);
      story.awaitWhole(3);

      assertEquals(List.of("on three disks"), story.client.bodies());
      assertTrue(setAsideOn(story, away).contains(LOST));
      assertFalse(setAsideOn(story, away).contains("on three disks"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void oneThatHadRoomForItsWholeLogKeepsTheWriteToo(String store) {
    try (Story story = Story.withSmallLog(1, store, "2KB", "settings.log_bytes", "8KB")) {
      int away = recoverWithoutThePrimary(story, 60, false);

      story.start(away);
      story.awaitWhole(3);

      assertEquals(List.of("on three disks"), story.client.bodies());
      assertTrue(setAsideOn(story, away).contains(LOST));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void oneWhoseLogHasMovedOnSetsItsStateAside(String store) {
    try (Story story = Story.withSmallLog(1, store, "2KB", "settings.log_bytes", "8KB")) {
      int away = recoverWithoutThePrimary(story, 60, true);

      story.start(away);
      story.awaitWhole(3);

      assertEquals(List.of("on three disks"), story.client.bodies());
      assertTrue(contents(story, away, kind -> kind == STATE).contains(LOST));
    }
  }

  @Test
  void soDoesOneThatHasBeenReplaced() {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      story.client.append(LOST);
      List<Integer> first = story.config().nodes();
      first.forEach(node -> story.stop(node, Machine::powerLoss));
      new StoryOperator(story).recover();
      story.awaitWhole(3);

      first.forEach(story::start);
      story.run(ofSeconds(15));

      assertEquals(List.of(), story.client.bodies());
      first.forEach(node -> assertTrue(setAsideOn(story, node).contains(LOST)));
    }
  }

  static IntStream moments() {
    return IntStream.range(0, 20).map(step -> 50 * step);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aPowerLossAtAnyMomentOfItsReturnLosesNothing(int millis) {
    try (Story story = new Story(millis, "fleet.disk_sync", "30ms")) {
      int away = recoverWithoutThePrimary(story, 0, false);

      story.start(away);
      story.run(ofMillis(millis));
      story.stop(away, Machine::powerLoss);
      story.start(away);
      story.run(ofSeconds(3));
      story.awaitWhole(3);

      assertTrue(setAsideOn(story, away).contains(LOST));
    }
  }

  @Test
  void aCopyThatIsMerelyFarBehindIsNotSetAside() {
    try (Story story = Story.withSmallLog(1, "memory", "2KB", "settings.log_bytes", "8KB")) {
      story.client.append("on three disks");
      int behind = story.backups().get(0);
      story.stop(behind, Machine::kill);
      fill(story, 60);
      int source = story.backups().get(0);
      List.of(source, story.primary()).forEach(node -> story.stop(node, Machine::powerLoss));
      List.of(source, behind).forEach(story::start);

      new StoryOperator(story).recover();
      story.awaitWhole(2);

      assertEquals("", setAsideOn(story, behind) + setAsideOn(story, source));
    }
  }

  @Test
  void norIsThatOfANodeThatReturnsLongAfterARecoveryWithoutALoss() {
    try (Story story = Story.withSmallLog(1, "memory", "2KB", "settings.log_bytes", "8KB")) {
      story.client.append("on three disks");
      List.of(0, 1, 2).forEach(node -> story.stop(node, Machine::powerLoss));
      List.of(0, 1).forEach(story::start);
      new StoryOperator(story).recover();
      fill(story, 60);

      story.start(2);
      story.awaitWhole(3);

      assertEquals("", setAsideOn(story, 2));
    }
  }

  private static int recoverWithoutThePrimary(Story story, int laterWrites, boolean trims) {
    story.client.append("on three disks");
    int primary = story.primary();
    List<Integer> backups = story.backups();
    backups.forEach(node -> story.stop(node, Machine::kill));
    story.client.append(LOST);
    fill(story, laterWrites);
    if (trims) {
      story.runOutOfRoom();
    }
    story.cluster.node(story.logKeeper()).hold(Machine::kill);
    story.stop(primary, Machine::kill);
    backups.forEach(story::start);
    new StoryOperator(story).recover();
    story.awaitWhole(2);
    return primary;
  }

  private static void fill(Story story, int writes) {
    for (int i = 0; i < writes; i++) {
      story.client.append("x".repeat(1000));
      story.run(ofMillis(100));
    }
  }

  static String setAsideOn(Story story, int node) {
    return contents(story, node, any -> true);
  }

  private static String contents(Story story, int node, IntPredicate kinds) {
    StringBuilder text = new StringBuilder();
    Frames.Taker taker =
        (bytes, at, length) ->
            text.append(kinds.test(bytes[at]) ? new String(bytes, at, length, ISO_8859_1) : "");
    story.node(node).drive().list().keySet().stream()
        .filter(name -> name.startsWith("given-up-"))
        .forEach(name -> Frames.read(story.node(node).drive().read(name), 0, taker));
    return text.toString();
  }
}
