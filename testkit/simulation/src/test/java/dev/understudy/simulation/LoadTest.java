package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.inbox.StoredInbox;
import dev.understudy.workload.check.Checker;
import dev.understudy.workload.check.Verdict;
import dev.understudy.workload.load.InboxWorkload;
import dev.understudy.workload.load.Load;
import dev.understudy.workload.load.LoadDriver;
import dev.understudy.workload.load.Part;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The load driver, against an emulated cluster. */
class LoadTest {
  private static final String SMALL =
      """
      [fleet]
      nodes = 3
      partitions = 3
      [workload]
      users = 30
      clients = 2
      keep = 5
      warmup = "1s"
      duration = "4s"
      """;

  private static Report run(String more) {
    return new Simulation(Scenario.parse(SMALL + more.replace("; ", "\n")), Subject.inbox(), 1)
        .run()
        .report();
  }

  @Test
  void anOpenLoopKeepsItsRateAndBurstsAddToIt() {
    Report report =
        run(
            "rate = 500; mix = { append = 3, list = 1 }; [[burst]]; at = '1s'; for = '1s'; rate = 1000; users = 2");
    assertTrue(report.ok(), report.toText());
    assertEquals(375 + 250, report.number("writes_per_s"), 40);
    assertEquals(125, report.number("reads_per_s"), 20);
  }

  @Test
  void aClosedLoopKeepsItsRequestsOpen() {
    Report report = run("in_flight = 5; mix = { append = 1 }");
    assertEquals(5, report.number("writes_per_s") * report.number("write_p50_ms") / 1000, 0.7);
  }

  @Test
  void waitsCountFromWhenAFrozenClientShouldHaveSent() {
    Report report =
        run(
            "rate = 200; mix = { append = 1 }; [[fault]]; do = 'pause'; target = 'clients'; at = '1s'; for = '2s'");
    assertEquals(2000, report.number("longest_write_wait_ms"), 60);
    assertEquals(200, report.number("writes_over_1s"), 50);
  }

  @Test
  void aWriteNeverAnsweredCountsWithItsWaitSoFar() {
    Report report = run("rate = 20; [[fault]]; do = 'power_loss'; target = 'nodes'; at = '3s'");
    assertTrue(report.number("unanswered") > 10);
    assertEquals(30_700, report.number("longest_write_wait_ms"), 400);
  }

  @Test
  void aHistoryHoldsEveryRequestAndIsCheckedAlikeFromItsFile(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("history.jsonl");
    Report report =
        new Simulation(Scenario.parse(SMALL + "rate = 200\npreload = 7"), Subject.inbox(), 1)
            .history(file)
            .run()
            .report();
    Verdict verdict = Checker.checkFile(file, StoredInbox.class, Map.of(), new InboxWorkload());
    assertTrue(verdict.ok(), verdict.toText());
    assertEquals(report.number("requests_checked"), (double) verdict.requests());
    assertEquals(7 * 30 + 1000 + 30, (double) verdict.requests(), 100);
    List<String> lines = new ArrayList<>(Files.readAllLines(file));
    lines.remove(
        lines.stream().filter(line -> line.contains("\"append\"")).findFirst().orElseThrow());
    assertFalse(
        Checker.checkFile(
                Files.write(file, lines), StoredInbox.class, Map.of(), new InboxWorkload())
            .ok());
  }

  @Test
  void onlyALoadThatMayMeetOldDataTakesOtherUsers() {
    try (Story story = new Story(1)) {
      assertTrue(keysOf(story, Part.parse("1/2")).containsAll(List.of("u0", "u2")));
      assertTrue(keysOf(story, Part.parse("2/2")).containsAll(List.of("u1", "u3")));
      assertTrue(
          keysOf(story, Part.WHOLE).stream().allMatch(key -> key.matches("u[0-9]+\\.[0-9]+")));
    }
  }

  private static Set<String> keysOf(Story story, Part part) {
    Load load =
        new Load(
            Scenario.parse(SMALL + "rate = 100").with("workload.clients", 1),
            story.inbox,
            new InboxWorkload(),
            part,
            1);
    LoadDriver driver =
        load.driver(0, story.client.env, story.client.client, story.client.machine::trueNanos);
    for (Consumer<Runnable> phase :
        List.<Consumer<Runnable>>of(
            driver::claimUsers, done -> driver.run(story.world.nanos(), done), driver::readBack)) {
      boolean[] done = {false};
      phase.accept(() -> done[0] = true);
      story.await(() -> done[0]);
    }
    assertEquals(List.of(), load.report().violations());
    Set<String> keys = new TreeSet<>();
    load.history().forEach(request -> keys.add(request.key()));
    return keys;
  }
}
