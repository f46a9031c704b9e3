package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.RequestId;
import dev.understudy.node.link.PeerMessage.Open;
import dev.understudy.node.link.PeerMessage.Prepare;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links between nodes, where TCP backs off and connections are given up and dialled again. */
class LossyNetworkTest {
  /** A link loses the shares of both its ends. */
  private static final String EVERY_LINK_LOSES_A_FIFTH =
      """
      [fleet]
      nodes = 6
      partitions = 60
      [workload]
      rate = 200
      duration = "30s"
      [[fault]]
      at = "1s"
      for = "28s"
      do = "bad_network"
      target = ["all", "clients"]
      loss = 0.1
      [expect]
      longest_write_wait_ms = 15_000
      unanswered = 0
      """;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noWriteWaitsFifteenSecondsWhileEveryLinkLosesAFifth(long seed) {
    Scenario scenario = Scenario.parse(EVERY_LINK_LOSES_A_FIFTH);
    Report report = new Simulation(scenario, Subject.inbox(), seed).run().report();
    assertTrue(report.ok(), report.toText());
  }

  @Test
  void retriesOfAWriteDoNotCarryItToTheBackupsAgain() {
    try (Story story = new Story(1)) {
      String body = "x".repeat(3000);
      Seen prepared = sent(Prepare.class).on(story.node(story.primary()));
      Seen carried = sent(Prepare.class, each -> each.entries().weightBytes() > body.length());
      long before = story.count(prepared);
      story.nodes().forEach(node -> node.drive().slow(ofMillis(200)));
      story.client.sendAppend("makes the partition slow");
      story.run(ofMillis(100));
      RequestId repeated = story.client.client.newId();
      StoryClient.Pending first = story.client.sendAppend(repeated, body);
      story.run(ofMillis(10));
      StoryClient.Pending whileItWaits = story.client.sendAppend(repeated, body);
      assertEquals(first.result(), whileItWaits.result());
      assertEquals(before + 4, story.count(prepared), "two writes, to two backups");
      assertEquals(first.result(), story.client.sendAppend(repeated, body).result());
      assertEquals(2, story.count(carried));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void connectionsThatWereGivenUpInACutDoNotDisplaceTheLiveOneAfterIt(long seed) {
    try (Story story = new Story(seed, "fleet.latency", "10ms")) {
      // Without the managers no role moves, so only a new connection opens a backup again.
      story.world.cut(story.nodes(), story.managers());
      int primary = story.primary();
      Runnable heal =
          story.world.cut(
              List.of(story.node(primary)), story.backups().stream().map(story::node).toList());
      story.run(ofMillis(4500));
      heal.run();
      story.client.append("after the cut");
      Seen opened = sent(Open.class).on(story.node(primary)).in(0);
      long before = story.count(opened);
      story.run(ofSeconds(8));
      assertEquals(before, story.count(opened));
    }
  }
}
