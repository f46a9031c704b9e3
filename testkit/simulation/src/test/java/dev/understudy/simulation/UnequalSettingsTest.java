package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.applied;
import static dev.understudy.simulation.Seen.event;
import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.protocol.CallMessage;
import dev.understudy.simulation.trace.Step;
import dev.understudy.state.StateSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that were started with different settings must still apply a log alike. */
class UnequalSettingsTest {
  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void backupsRememberIdsForAsLongAsTheirPrimary(String store) {
    try (Story story = Story.withSmallLog(1, store, "8KB")) {
      RequestId late = story.client.client.newId();
      RequestId retried = story.client.client.newId();
      writeForCheckpoints(story);
      int first = story.primary();
      story.backups().forEach(backup -> restartWithWindow(story, backup, 1000));
      assertEquals(first, story.primary());
      assertEquals(1L, story.client.sendAppend(retried, "retried").result());
      writeForSeconds(story, 4);
      assertEquals(2L, story.client.sendAppend(late, "late").result());
      assertEquals(1L, story.client.sendAppend(retried, "retried").result());

      story.stop(first, Machine::kill);
      assertEquals(List.of("retried", "late"), story.client.bodies());
      story.start(first);
      story.awaitWhole(3);
      writeForSeconds(story, 4);
      assertEquals(Outcome.UNKNOWN, story.client.sendAppend(late, "late").await());
      story.run(ofSeconds(1));
      assertEquals(
          3,
          story.count(
              applied("late")
                  .also(
                      event(
                          Step.Applied.class,
                          step -> step.status() == CallMessage.Status.EXPIRED))));
    }
  }

  /**
   * A backup takes its verdicts from the log, so what it has forgotten shows only once it leads.
   */
  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aBackupTakesEachTermsWindowFromItsOpening(String store) {
    try (Story story = Story.withSmallLog(1, store, "8KB")) {
      int first = story.primary();
      int odd = story.backups().get(0);
      int third = story.backups().get(1);
      restartWithWindow(story, odd, 1000);
      List.of(odd, first).forEach(node -> story.stop(node, Machine::kill));
      story.start(first);
      writeForSeconds(story, 1);
      story.start(odd);
      story.awaitWhole(3);
      RequestId retried = story.client.client.newId();
      assertEquals(1L, story.client.sendAppend(retried, "retried").result());
      writeForSeconds(story, 4);
      writeForCheckpoints(story);
      assertNotEquals(odd, story.primary());

      restartWith(story, odd, StateSettings.DEFAULTS);
      List.of(first, third).forEach(node -> story.stop(node, Machine::kill));
      assertEquals(1L, story.client.sendAppend(retried, "retried").result());
      assertEquals(List.of("retried"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aBackupWithNoRoomForIdsHasThemExpireEverywhereUntilTheCrowdIsGone(String store) {
    try (Story story = new Story(1, "settings.store", store, "settings.id_window", "30s")) {
      restartWith(
          story,
          story.backups().get(0),
          StateSettings.DEFAULTS.withIdWindowMillis(30_000).withIdBytes(10_000));
      List<RequestId> crowd = new ArrayList<>();
      for (int client = 1; client <= 200; client++) {
        crowd.add(new RequestId(client, 1, story.client.client.newId().issuedMillis()));
        story.client.sendAppend(crowd.get(client - 1), "once").result();
      }
      story.run(ofSeconds(8));
      assertEquals(1, story.count(logged(Level.WARN, "request ids take too much")));
      assertEquals(Outcome.UNKNOWN, story.client.sendAppend(crowd.get(0), "once").await());
      assertEquals(200, story.client.bodies().size());

      story.run(ofSeconds(125));
      RequestId kept = story.client.client.newId();
      assertEquals(201L, story.client.sendAppend(kept, "kept").result());
      story.run(ofSeconds(25));
      story.client.sendAppend(new RequestId(1, 2, kept.issuedMillis() + 25_000), "later").result();
      assertEquals(201L, story.client.sendAppend(kept, "kept").result());
    }
  }

  private static void restartWithWindow(Story story, int node, int millis) {
    restartWith(story, node, StateSettings.DEFAULTS.withIdWindowMillis(millis));
  }

  private static void restartWith(Story story, int node, StateSettings settings) {
    story.cluster.ownStateSettings.put(node, settings);
    story.stop(node, Machine::kill);
    story.start(node);
    story.run(ofSeconds(3));
    story.awaitWhole(3);
  }

  private static void writeForSeconds(Story story, int seconds) {
    for (int second = 0; second < seconds; second++) {
      story.run(ofSeconds(1));
      story.client.send("append", "bob", "tick").result();
    }
  }

  /** After these, a restart cannot take the ids or their window from the log again. */
  private static void writeForCheckpoints(Story story) {
    for (int i = 0; i < 100; i++) {
      story.client.send("append", "bob", "x".repeat(1000)).result();
    }
  }
}
