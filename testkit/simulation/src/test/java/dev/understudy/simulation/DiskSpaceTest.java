package dev.understudy.simulation;

import static dev.understudy.simulation.Story.USER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.ServiceException;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Space;
import dev.understudy.protocol.operations.OperatorMessage.Drain;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.protocol.operations.OperatorMessage.Undrain;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks have a size. */
class DiskSpaceTest {
  private static final long DISK_BYTES = 100_000_000;
  private static final String LONG_ABSENCE =
      "[[fault]]\nat = '1s'\ndo = 'kill'\ntarget = 'node:0'\nfor = '25s'";

  /** Lets another program take all but that share of what the node uses. */
  private static void leave(Story story, int node, double share) {
    Drive drive = story.node(node).drive();
    drive.resize(DISK_BYTES);
    long used = space(story, node).usedBytes();
    drive.holdForeign(DISK_BYTES - used - (long) (share * used));
    story.run(Duration.ofSeconds(2));
  }

  private static Space space(Story story, int node) {
    return Objects.requireNonNull(story.node(node).drive().space());
  }

  /** Modelled state makes the reserve far larger than anything that a story writes. */
  private static Story withData(Object... keysAndValues) {
    Story story = new Story(1, keysAndValues);
    story.nodes().forEach(node -> node.drive().holdBallast(DISK_BYTES / 2));
    return story;
  }

  private static void assertRefused(Story story, String body) {
    ServiceException refusal =
        assertThrows(ServiceException.class, () -> story.client.append(body));
    assertTrue(refusal.wasDropped() && refusal.detail().contains(DroppedResults.NO_SPACE));
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "own", "key", "heap"})
  void aNearlyFullBackupRefusesGrowthAndNothingElse(String kind) {
    try (Story story = withData("settings.inbox_state", kind, "settings.store", "disk")) {
      story.client.append("first");
      story.client.append("second");
      int backup = story.backups().get(0);
      leave(story, backup, 0.3);

      assertRefused(story, "third");
      assertEquals(true, story.client.send("delete", USER, 1L).result());
      assertEquals(0, story.client.send("markRead", USER, 2L).result());
      assertEquals(List.of("second"), story.client.bodies());
      Status status = new StoryOperator(story).status();
      assertEquals(1, status.nearlyFull());
      assertTrue(
          status.warnings().get(0).startsWith("the disks of node:" + backup + " are nearly"));

      leave(story, backup, 0.9);
      assertEquals(3, story.client.append("third"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "own", "key", "heap"})
  void theLastHalfOfItsReserveIsKeptForDeletes(String kind) {
    try (Story story = withData("settings.inbox_state", kind, "settings.store", "disk")) {
      story.client.append("first");
      story.client.append("second");
      int backup = story.backups().get(0);
      leave(story, backup, 0.1);

      assertRefused(story, "third");
      assertTrue(
          assertThrows(ServiceException.class, story.client.send("markRead", USER, 2L)::result)
              .wasDropped());
      assertEquals(true, story.client.send("delete", USER, 1L).result());
      assertEquals(List.of("second"), story.client.bodies());

      leave(story, backup, 0.3);
      assertEquals(0, story.client.send("markRead", USER, 2L).result());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "heap"})
  void alsoForSmallOnesFromALargeSavedState(String kind) {
    try (Story story = withData("settings.inbox_state", kind, "settings.store", "disk")) {
      story.client.append("first");
      story.client.append("x".repeat(20_000));
      leave(story, story.backups().get(0), 0.1);

      assertRefused(story, "third");
      assertEquals(true, story.client.send("delete", USER, 1L).result());
    }
  }

  @Test
  void droppedWritesThatCannotCommitDoNotUseUpTheReserve() {
    try (Story story = withData()) {
      story.client.append("first");
      int primary = story.primary();
      leave(story, primary, 0.3);
      long before = space(story, primary).usedBytes();

      story.backups().forEach(backup -> story.node(backup).drive().stall(true));
      for (int write = 0; write < 100; write++) {
        story.client.send("append", USER, "x".repeat(50_000));
        story.run(Duration.ofMillis(10));
      }
      long taken = space(story, primary).usedBytes() - before;
      story.nodes().forEach(node -> node.drive().stall(false));
      assertTrue(taken < 2_000_000, taken + " bytes");
    }
  }

  @Test
  void oneDiskThatSomethingElseHasFilledStopsNoWrite() {
    try (Story story = withData()) {
      story.client.append("first");
      story.cluster.nodes.forEach(node -> node.mayHalt = true);
      leave(story, story.backups().get(0), 0);
      assertEquals(2, story.client.append("x".repeat(200_000)));
    }
  }

  @Test
  void aNodeThatJoinsTakesTheReplicaOfANearlyFullOne() {
    try (Story story = withData("fleet.nodes", 4, "fleet.racks", 4)) {
      story.client.append("first");
      int backup = story.backups().get(0);
      leave(story, backup, 0.3);

      story.await(() -> !story.config().nodes().contains(backup));
      assertEquals(2, story.client.append("second"));
    }
  }

  /** What it has missed before the deletes would not fit. */
  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aNodeThatWasDroppedWithAFullDiskRejoinsOnceTheRowsAreDeleted(String store) {
    try (Story story = Story.withSmallLog(1, store, "32KB", "fleet.partitions", 12)) {
      story.nodes().forEach(node -> node.drive().resize(DISK_BYTES));
      sendForUsers(story, 0, 200, "append", "x".repeat(20_000));
      story.run(Duration.ofSeconds(70));
      story.stop(2, Machine::kill);
      leave(story, 2, 0.06);
      sendForUsers(story, 200, 250, "append", "x".repeat(20_000));
      story.start(2);
      story.run(Duration.ofSeconds(30));
      assertTrue(story.configs().noneMatch(config -> config.isHolder(2)));

      story.client.append("kept");
      List.of(0, 1).forEach(node -> leave(story, node, 0.4));
      sendForUsers(story, 0, 250, "delete", 1L);
      story.run(Duration.ofSeconds(150));
      assertTrue(story.configs().allMatch(config -> config.completeMembers() == 3));
      List.of(0, 1).forEach(node -> story.stop(node, Machine::kill));
      story.client.append("more");
      assertEquals(List.of("kept", "more"), story.client.bodies());
    }
  }

  /** Its log has more rows than fit beside it. */
  @Test
  void soDoesOneThatStopsBeforeItHasStoredItsLastWrites() {
    try (Story story =
        new Story(
            1,
            "settings.store",
            "disk",
            "fleet.partitions",
            12,
            "settings.segment_bytes",
            "256KB",
            "settings.checkpoint_bytes",
            "4MB")) {
      story.nodes().forEach(node -> node.drive().resize(DISK_BYTES));
      sendForUsers(story, 0, 200, "append", "x".repeat(50_000));
      story.run(Duration.ofSeconds(70));
      sendForUsers(story, 200, 250, "append", "x".repeat(50_000));
      story.stop(2, Machine::kill);
      leave(story, 2, 0.05);
      List.of(0, 1).forEach(node -> leave(story, node, 0.4));
      sendForUsers(story, 0, 170, "delete", 1L);
      story.run(Duration.ofSeconds(70));

      story.start(2);
      story.run(Duration.ofSeconds(60));

      assertTrue(story.configs().allMatch(config -> config.completeMembers() == 3));
    }
  }

  private static void sendForUsers(Story story, int from, int to, String method, Object argument) {
    for (int user = from; user < to; user++) {
      story.client.send(method, "u" + user, argument).result();
    }
  }

  @Test
  void anIdleLogGivesUpWhatItKeepsForAnAbsentNodeWhenSomethingElseFillsTheDisk() {
    try (Story story = Story.withSmallLog(1, "memory", "32KB", "workload.keep", 1)) {
      story.client.append("first");
      story.stop(story.backups().get(0), Machine::kill);
      for (int i = 0; i < 300; i++) {
        story.client.append("x".repeat(10_000));
      }
      story.node(story.primary()).drive().resize(DISK_BYTES);
      story.run(Duration.ofSeconds(5));
      long kept = space(story, story.primary()).usedBytes();
      assertTrue(kept > 3_000_000);

      leave(story, story.primary(), 0.1);
      story.run(Duration.ofSeconds(5));
      assertTrue(space(story, story.primary()).usedBytes() < kept / 2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aDeletedMessageLeavesEveryLogOfAnIdleCluster(String store) {
    try (Story story = new Story(1, "settings.store", store, "settings.log_age", "20s")) {
      story.client.append("a secret");
      story.client.append("kept");
      story.client.send("delete", USER, 1L).result();
      assertEquals(3, logsWith(story, "a secret"));

      story.run(Duration.ofSeconds(20));
      assertEquals(0, logsWith(story, "a secret"));

      for (int node = 0; node < 3; node++) {
        story.stop(node, Machine::powerLoss);
      }
      List.of(0, 1, 2).forEach(story::start);
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  private static long logsWith(Story story, String text) {
    return story.nodes().stream()
        .map(Machine::drive)
        .filter(
            drive ->
                drive.list().keySet().stream()
                    .filter(name -> name.startsWith("log-"))
                    .anyMatch(name -> new String(drive.read(name), ISO_8859_1).contains(text)))
        .count();
  }

  @Test
  void aDeadNewcomerDoesNotKeepAnotherFromItsShare() {
    try (Story story = new Story(1, "fleet.nodes", 6, "fleet.racks", 1, "fleet.partitions", 60)) {
      StoryOperator operator = new StoryOperator(story);
      operator.finish(new Drain(5));
      story.stop(4, Machine::kill);
      operator.awaitStatus(status -> status.underReplicated() > 0);
      operator.finish(new Undrain(5));

      story.run(Duration.ofSeconds(20));
      List<NodeStatus> nodes = operator.nodes();
      assertTrue(operator.status().underReplicated() > 0);
      assertTrue(nodes.get(5).replicas() >= 15, nodes.toString());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aSmallDiskThatWouldFillInSecondsGivesReplicasAwayInTime(String store) {
    assertNothingIsRefused(store, "log_bytes = '4MB'");
  }

  @Test
  void oneThatItsPartitionsHaveOutgrownCatchesUpOnlyOnWhatFits() {
    assertNothingIsRefused("disk", LONG_ABSENCE);
  }

  @Test
  void soDoesOneWithTheMemoryStore() {
    assertNothingIsRefused("memory", LONG_ABSENCE);
  }

  private static void assertNothingIsRefused(String store, String more) {
    String toml =
        """
        [fleet]
        nodes = 4
        racks = 4
        partitions = 48
        disk_size = ["30MB", "500MB", "500MB", "500MB"]
        [workload]
        users = 1000
        zipf = 0
        rate = 200
        body_bytes = [8000, 16000]
        duration = "35s"
        [expect]
        refused_for_space = 0
        fullest_disk_percent = 90
        [settings]
        segment_bytes = "128KB"
        checkpoint_bytes = "1MB"
        store = "%s"
        %s
        """;
    Scenario scenario = Scenario.parse(toml.formatted(store, more));
    assertEquals(
        List.of(), new Simulation(scenario, Subject.inbox(), 1).run().report().violations());
  }

  @Test
  void aLostNodeOfLargeReplicasIsMadeGoodOnManyAtOnce() {
    // One node takes 290 MB/s, so by itself it would need 330 s for its twelve.
    String toml =
        """
        [fleet]
        nodes = 12
        partitions = 48
        ballast = "8GB"
        disk_size = "1TB"
        [workload]
        rate = 5
        duration = "200s"
        [[fault]]
        do = "wipe"
        target = "node:1"
        for = "1s"
        [expect]
        under_replicated_s = 190
        """;
    assertEquals(
        List.of(),
        new Simulation(Scenario.parse(toml), Subject.inbox(), 1).run().report().violations());
  }
}
