package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.inbox.StoredInbox;
import dev.understudy.workload.check.Checker;
import dev.understudy.workload.check.Verdict;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.load.InboxWorkload;
import dev.understudy.workload.load.Load;
import dev.understudy.workload.load.LoadDriver;
import dev.understudy.workload.load.Part;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bulk preload keeps runs and not requests, and must be checked as strictly. */
class BulkLoadTest {
  private static final Scenario SCENARIO =
      Scenario.parse(
          """
          [workload]
          users = 10
          clients = 1
          preload = 37
          rate = 1
          """);

  @Test
  void itsHistoryHoldsEveryAppendAndPassesTheCheck(@TempDir Path directory) throws IOException {
    Load load = preloadAndReadBack(story -> {});
    assertEquals(List.of(), load.verdict().findings());
    Set<String> ids = new HashSet<>();
    load.history()
        .forEach(
            request -> {
              if (request.op().equals("append")) {
                ids.add(request.id());
              }
            });
    assertEquals(10 * 37, ids.size());
    Path file = directory.resolve("history.jsonl");
    load.writeHistory(file);
    assertEquals(
        new Verdict(10 * 37 + 10, List.of()),
        Checker.checkFile(file, StoredInbox.class, Map.of(), new InboxWorkload()));
  }

  @Test
  void aPreloadedMessageThatIsLostIsFound() {
    assertFinds(
        "the saved message 19 is missing",
        preloadAndReadBack(story -> story.client.send("delete", "u3", 19L).result()));
  }

  @Test
  void anAppendTooManyIsFound() {
    assertFinds(
        "applied twice",
        preloadAndReadBack(story -> story.client.send("append", "u3", "again").result()));
  }

  @Test
  void aReadThatMissesTheLastAppendIsFound() {
    Load load = preloadAndReadBack(story -> {});
    load.revise(
        request ->
            request.key().equals("u3") && request.result() instanceof List<?> messages
                ? answered(request, messages.subList(1, messages.size()))
                : request);
    assertFinds("stale read: the saved message 37 is missing", load);
  }

  private static Load preloadAndReadBack(Consumer<Story> between) {
    try (Story story = new Story(1)) {
      Load load = new Load(SCENARIO, story.inbox, new InboxWorkload(), Part.WHOLE, 1);
      LoadDriver driver =
          load.driver(0, story.client.env, story.client.client, story.client.machine::trueNanos);
      int[] phases = {0};
      driver.preloadInBulk(() -> phases[0]++);
      story.await(() -> phases[0] == 1);
      between.accept(story);
      driver.readBackInBulk(() -> phases[0]++);
      story.await(() -> phases[0] == 2);
      return load;
    }
  }

  private static void assertFinds(String text, Load load) {
    List<String> violations = load.verdict().violations();
    assertEquals(1, violations.size(), violations.toString());
    assertTrue(violations.get(0).contains(text), violations.get(0));
  }

  private static Request answered(Request read, Object result) {
    return new Request(
        read.client(),
        read.id(),
        read.op(),
        read.key(),
        read.args(),
        read.startNanos(),
        read.endNanos(),
        read.outcome(),
        result,
        null);
  }
}
