package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.copyReceived;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A former member that the log no longer reaches keeps what it saved until its copy is done. */
class ShelvedStateTest {
  private static final String LONG = "x".repeat(2_000);

  @ParameterizedTest
  @CsvSource({"memory,false", "memory,true", "disk,false", "disk,true"})
  void aStandInStillHasItsOwnWritesWhenTheLastMemberIsLost(String store, boolean restart) {
    try (Story story = Story.withoutLogKeepers(1, settings(store, 2, "20GB"))) {
      int last = story.primary();
      int former = story.backups().get(0);
      List<String> saved = saveOnAll(story);
      leaveBehind(story, former);
      story.start(former);
      story.await(() -> story.count(copyReceived()) == 0 && isStandIn(story, former));
      // Enough for the log to drop the segments in which the old entries were written.
      fillLog(story);
      if (restart) {
        story.stop(former, Machine::powerLoss);
        story.start(former);
      }
      story.wipe(last);
      story.start(last);

      assertRecovers(story, former, saved, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aLearnerStillHasItsOwnWritesWhenBothMembersAreLost(String store) {
    try (Story story = smallLog(store, 3, "20GB")) {
      int former = story.backups().get(0);
      List<String> saved = saveOnAll(story);
      leaveBehind(story, former);
      story.start(former);
      story.run(ofSeconds(3));
      List<Integer> members = story.config().members().stream().map(each -> each.node()).toList();
      members.forEach(story::wipe);
      members.forEach(story::start);

      assertRecovers(story, former, saved, 3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aCopyThatArrivedAheadOfItsLogCanBeRecoveredFrom(String store) {
    try (Story story = smallLog(store, 3, "1MB")) {
      int primary = story.primary();
      int former = story.backups().get(0);
      int source = story.backups().get(1);
      saveOnAll(story);
      leaveBehind(story, former);
      List<Machine> learner = List.of(story.node(former));
      Runnable reachSource = story.world.cut(learner, List.of(story.node(source)));
      story.start(former);
      story.await(() -> story.world.coverage().counts().containsKey("a replica shelves its state"));
      story.world.cut(learner, List.of(story.node(primary)));
      story.client.append("in the copy alone");
      List<String> saved = story.client.bodies();
      reachSource.run();
      story.await(() -> story.count(copyReceived()) == 1);
      List.of(primary, source).forEach(story::wipe);
      List.of(primary, source).forEach(story::start);

      assertRecovers(story, former, saved, 3);
    }
  }

  @ParameterizedTest
  @CsvSource({"memory,2", "disk,2", "memory,3", "disk,3"})
  void theCopyTakesThePlaceOfWhatWasShelvedEachTime(String store, int nodes) {
    // Beside a log keeper, a last node would keep all that the former has missed.
    Object[] settings = settings(store, nodes, "1MB");
    try (Story story = nodes == 2 ? Story.withoutLogKeepers(1, settings) : new Story(1, settings)) {
      int former = story.backups().get(0);
      List<Integer> others =
          IntStream.range(0, nodes).filter(node -> node != former).boxed().toList();
      saveOnAll(story);
      for (int copies = 1; copies <= 2; copies++) {
        leaveBehind(story, former);
        story.start(former);
        story.awaitWhole(nodes);
        assertEquals(copies, story.count(copyReceived()));
      }
      story.client.append("after the copies");
      List<String> all = story.client.bodies();
      story.run(ofSeconds(3));
      story.stop(former, Machine::powerLoss);
      others.forEach(story::wipe);
      story.start(former);
      others.forEach(story::start);
      new StoryOperator(story).recover();

      assertEquals(all, story.client.bodies());
    }
  }

  private static Story smallLog(String store, int nodes, String ballast) {
    return new Story(1, settings(store, nodes, ballast));
  }

  private static Object[] settings(String store, int nodes, String ballast) {
    return Story.smallLog(
        store,
        "16KiB",
        "settings.log_bytes",
        "128KiB",
        "fleet.racks",
        nodes,
        "fleet.nodes",
        nodes,
        "fleet.replicas",
        nodes,
        "fleet.ballast",
        ballast);
  }

  /** Leaves some writes in a checkpoint, and the last ones in the log alone. */
  private static List<String> saveOnAll(Story story) {
    IntStream.range(0, 30).forEach(i -> story.client.append(i + LONG));
    story.run(ofSeconds(2));
    story.client.append("in the log");
    story.client.append("not yet known to be committed");
    return story.client.bodies();
  }

  private static void leaveBehind(Story story, int node) {
    story.stop(node, Machine::powerLoss);
    fillLog(story);
  }

  private static void fillLog(Story story) {
    for (int round = 0; round < 6; round++) {
      IntStream.range(0, 30).forEach(i -> story.client.append(i + LONG));
      story.run(ofSeconds(1));
    }
  }

  private static boolean isStandIn(Story story, int node) {
    return !story.config().filling().isEmpty() && story.standIn() == node;
  }

  private static void assertRecovers(Story story, int source, List<String> saved, int nodes) {
    StoryOperator operator = new StoryOperator(story);
    story.run(Story.LIMIT);
    assertEquals(1, operator.status().unavailable());
    Recovery plan = operator.ask(new Recover(0, 0), Recovery.class);
    assertEquals(source, plan.source(), plan.loss());
    assertTrue(operator.ask(new Recover(0, plan.version()), Recovery.class).done());
    assertEquals(saved, story.client.bodies());

    story.client.append("after the recovery");
    List<String> all = story.client.bodies();
    IntStream.range(0, nodes).forEach(node -> story.stop(node, Machine::powerLoss));
    story.world.heal();
    IntStream.range(0, nodes).forEach(story::start);
    assertEquals(all, story.client.bodies());
  }
}
