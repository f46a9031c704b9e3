package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.became;
import static dev.understudy.simulation.Seen.decided;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.node.link.PeerMessage.Align;
import dev.understudy.node.link.PeerMessage.Alignment;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.operations.Event.Kind;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a failure costs follows the calls that wait, and not the partitions that a node has. */
class DenseFailoverTest {
  private static final int USERS = 600;

  @Test
  void thousandsOfPartitionsAreDecidedInOneBatchAndSpreadEvenly() {
    try (Story story = new Story(1, "fleet.partitions", 4500)) {
      story.stop(2, Machine::powerLoss);
      story.run(ofSeconds(1));

      assertEquals(1, story.count(decided(Kind.RECONFIGURED)));
      Map<Integer, Long> led =
          configs(story).stream()
              .collect(Collectors.groupingBy(each -> each.primary().node(), Collectors.counting()));
      assertTrue(Math.abs(led.get(0) - led.get(1)) < USERS / 5, led.toString());
      story.await(() -> configs(story).stream().allMatch(each -> each.vouchers().isEmpty()));
    }
  }

  @Test
  void aCallDoesNotWaitForIdlePartitionsToBeTakenOver() {
    // The successors need over a second for all their new roles.
    try (Story story = new Story(1, "fleet.partitions", 4500, "settings.cpu_role", "400us")) {
      String user =
          IntStream.range(0, USERS)
              .mapToObj(each -> "u" + each)
              .filter(each -> story.config(each).primary().node() == 2)
              .filter(each -> story.config(each).partition() > 4000)
              .findFirst()
              .orElseThrow();
      long before = story.count(became(Activity.SERVING));
      story.stop(2, Machine::kill);

      assertEquals(1L, story.client.send("append", user, "hello").result());
      long serving = story.count(became(Activity.SERVING)) - before;
      assertTrue(serving < 1500 / 2, serving + " of 1,500 were taken over first");
    }
  }

  /** Taken as they came, calls waited 438, 787 and 728 ms. */
  @ParameterizedTest
  @CsvSource({"power_loss, 7200, 360", "stall_disk, 7200, 640", "stall_disk, 96, 660"})
  void busySurvivorsAnswerTheOldestCallsFirst(String fault, int partitions, int mostMillis) {
    String scenario =
        """
        fleet = { nodes = 3, racks = 3, partitions = %d }
        workload = { users = 100_000, zipf = 0.8, clients = 4, rate = 60_000, preload = 0, warmup = "300ms", duration = "800ms" }
        settings = { cpu_role = "8us", streams = 0 }
        fault = [{ at = "0s", do = "%s", target = "node:2" }]
        expect = { longest_write_wait_ms = %d }
        """
            .formatted(partitions, fault, mostMillis);

    Report report = new Simulation(Scenario.parse(scenario), Subject.inbox(), 1).run().report();

    assertEquals(List.of(), report.violations());
    assertTrue(report.ok(), report.toJson());
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void entriesThatFollowTheFenceCountOnlyOnTheSameLog(int behind) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      int primary = story.primary();
      if (behind >= 0) {
        story.world.cut(
            List.of(story.node(primary)), List.of(story.node(story.backups().get(behind))));
      }
      StoryClient.Pending write = story.client.sendAppend("during");
      story.run(ofMillis(20));
      Seen second = sent(Align.class, align -> align.how() == Alignment.CONTINUE);
      long before = story.count(second);
      story.stop(primary, Machine::powerLoss);

      assertEquals(2L, write.result());
      assertEquals(3L, story.client.append("after"));
      assertEquals(behind < 0 ? 0 : 1, story.count(second) - before);
      assertEquals(List.of("before", "during", "after"), story.client.bodies());
    }
  }

  private static List<Config> configs(Story story) {
    return IntStream.range(0, USERS).mapToObj(user -> story.config("u" + user)).toList();
  }
}
