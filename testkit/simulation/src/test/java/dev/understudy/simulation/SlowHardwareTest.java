package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Where the 15 s run out when every sync takes a second, or every link loses a fifth. */
class SlowHardwareTest {
  /** Matches a report whose violations are all long waits. */
  static final String ONLY_LONG_WAITS =
      "(?s)^(?!.*BROKEN: (?!P4|expect: longest_write_wait_ms)).*BROKEN: ";

  private static final Duration SYNC = ofSeconds(1);
  private static final String SLOW_DISKS =
      """
      [fleet]
      nodes = 3
      partitions = %d
      [settings]
      store = "%s"
      workers = 5
      segment_bytes = "%3$s"
      checkpoint_bytes = "%3$s"
      [workload]
      users = 100
      rate = 100
      duration = "12s"
      [expect]
      longest_write_wait_ms = 15_000
      [[fault]]
      at = "1s"
      do = "slow_disk"
      target = "all"
      sync = "1s"
      """;

  @Test
  void managersWithEquallySlowDisksDoNotPassTheLeadershipRound() {
    try (Story story = new Story(1)) {
      story.managers().forEach(manager -> manager.drive().slow(ofMillis(1200)));
      story.client.append("before");
      story.run(ofSeconds(10));
      Seen elected = Seen.decided(Event.Kind.MANAGER_ELECTED);
      long elections = story.count(elected);
      story.stop(story.primary(), Machine::kill);
      story.client.append("after");
      story.run(ofSeconds(20));
      assertEquals(elections, story.count(elected));
    }
  }

  /** As when the work of a new term is too much for the cores that any of them gets. */
  @Test
  void managersThatStallWheneverTheyLeadSoonKeepOne() {
    try (Story story = new Story(1)) {
      Seen elected = Seen.decided(Event.Kind.MANAGER_ELECTED);
      for (int stall = 0; stall < 12; stall++) {
        story.await(() -> story.cluster.managerLeader() >= 0);
        Machine leader = story.managers().get(story.cluster.managerLeader());
        leader.pause();
        story.run(ofMillis(1700));
        leader.resume();
        story.run(ofMillis(300));
      }

      assertTrue(story.count(elected) <= 6, story.count(elected) + " elections");
    }
  }

  @Test
  void theOnlyMemberLeadsOnItsReturnThoughItsLastBootOwedAnAnswer() {
    try (Story story = Story.withoutLogKeepers(1)) {
      int member = story.primary();
      List<Integer> formers = story.backups();
      formers.forEach(former -> story.stop(former, Machine::kill));
      story.client.append("alone");
      story.stop(member, Machine::kill);
      formers.forEach(story::start);
      story.managers().forEach(manager -> manager.drive().slow(ofMillis(400)));
      story.run(ofSeconds(10));

      long term = story.config().term();
      story.start(member);
      story.await(() -> story.config().term() > term && story.primary() >= 0);
      assertEquals(member, story.primary());
    }
  }

  @Test
  void aShortStallOfItsDiskCostsAPrimaryNothing() {
    assertPrimaryOutlastsAStallOf(ofMillis(300));
  }

  @Test
  @ExpectedToFail(value = "it looks like a disk that has stopped", with = "^the term")
  void norDoesOneOfASecond() {
    assertPrimaryOutlastsAStallOf(ofSeconds(1));
  }

  private static void assertPrimaryOutlastsAStallOf(Duration stall) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.run(ofSeconds(10));
      long term = story.config().term();
      Machine primary = story.node(story.primary());
      primary.drive().stall(true);
      StoryClient.Pending write = story.client.sendAppend("during");
      story.run(stall);
      primary.drive().stall(false);
      write.result();
      assertEquals(term, story.config().term(), "the term");
    }
  }

  @Test
  @ExpectedToFail(
      value = "with the write that was under way, it takes 15 syncs in a row",
      with = ONLY_LONG_WAITS)
  void nodesWithFiveDiskStoresRestartInTime() {
    run(
        SLOW_DISKS.formatted(12, "disk", "2KB")
            + fault("6s", "power_loss", "nodes")
            + "for = '100ms'");
  }

  @Test
  @ExpectedToFail(
      value = "seven syncs come on top of the 8 s without a commit",
      with = ONLY_LONG_WAITS)
  void theLastMachineRestartsAndGoesOnAloneInTime() {
    run(
        SLOW_DISKS.formatted(1, "memory", "1MB")
            + fault("6s", "kill", "backups:u0")
            + fault("6s", "kill", "primary:u0")
            + "for = '100ms'");
  }

  @Test
  @ExpectedToFail(
      value = "seven syncs come on top of the 8 s without a commit",
      with = ONLY_LONG_WAITS)
  void aHungDiskAmongSlowOnesIsLeftInTimeForTheLastMachineToGoOn() {
    run(
        SLOW_DISKS.formatted(1, "memory", "1MB")
            + fault("6s", "power_loss", "backup:u0")
            + fault("6s", "stall_disk", "primary:u0"));
  }

  /** The log and the seal each take a sync, and each has one under way. */
  @Test
  void aSingleReplicasWritesDoNotWaitForItsStoresSyncs() {
    run(
        SLOW_DISKS
            .formatted(1, "disk", "2KB")
            .replace("nodes = 3", "nodes = 1\nreplicas = 1")
            .replace("longest_write_wait_ms = 15_000", "write_p50_ms = 3300"));
  }

  @Test
  void aStandInServesInTimeAfterARecovery() {
    recover(1, story -> story.nodes().forEach(node -> node.drive().slow(SYNC)));
  }

  @Test
  void aRecoveryIsAnsweredByManagersThatHaveBeenSlowForAWhile() {
    for (long seed = 1; seed <= 8; seed++) {
      recover(
          seed,
          story -> {
            slowDown(story);
            new StoryOperator(story).ask(new Recover(0, 0), Recovery.class);
            story.run(ofSeconds(20));
          });
    }
  }

  @Test
  void aRecoveryIsCarriedOutWhileTheManagersAreSlowToo() {
    for (long seed = 1; seed <= 40; seed++) {
      recover(seed, SlowHardwareTest::slowDown);
    }
  }

  private static void recover(long seed, Consumer<Story> slowDown) {
    try (Story story = Story.withSmallLog(seed, "memory", "2KB", "settings.log_bytes", "8KB")) {
      List<Integer> members = List.of(story.primary(), story.backups().get(1));
      int source = story.backups().get(0);
      story.client.append("kept");
      story.stop(source, Machine::powerLoss);
      for (int i = 0; i < 200; i++) {
        story.client.append("lost".repeat(50));
      }
      members.forEach(member -> story.stop(member, Machine::powerLoss));
      story.start(source);
      story.run(ofSeconds(10));
      slowDown.accept(story);
      StoryOperator operator = new StoryOperator(story);
      Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);
      assertTrue(operator.ask(new Recover(0, offer.version()), Recovery.class).done());
      story.start(members.get(0));
      story.client.append("new");
      assertEquals(List.of("kept", "new"), story.client.bodies());
    }
  }

  @Test
  @ExpectedToFail(value = "a read waits for others' writes", with = "^.(REFUSED, )+REFUSED. ==>")
  void aClientWhoseTimeOutIsShorterThanASyncCanRead() {
    try (Story story = new Story(1)) {
      Client impatient =
          Client.start(
              story.world.add("impatient").start(),
              story.cluster.managerAddresses,
              ClientSettings.DEFAULTS.withTimeoutNanos(ofMillis(600).toNanos()),
              () -> {});
      story.await(impatient::isReady);
      slowDown(story);
      byte[] read = story.inbox.contract().method("unread").encode(Story.USER);
      List<Outcome> outcomes = new ArrayList<>();
      for (int i = 0; i < 25; i++) {
        story.client.sendAppend("another client's");
        story.run(ofMillis(50));
        impatient.read(Story.USER, read, (outcome, body) -> outcomes.add(outcome));
        story.run(ofMillis(550));
      }
      assertTrue(outcomes.contains(Outcome.OK), outcomes.toString());
    }
  }

  /** {@code NetworkTest} measures that such a link carries less than this offers. */
  @Test
  @ExpectedToFail(value = "more than the link carries", with = ONLY_LONG_WAITS)
  void aBusyPartitionKeepsUpWhileEveryLinkLosesAFifth() {
    run(
        """
        [fleet]
        nodes = 3
        partitions = 1
        [workload]
        rate = 250
        body_bytes = [16, 3000]
        duration = "20s"
        [expect]
        longest_write_wait_ms = 15_000
        [[fault]]
        at = "1s"
        do = "bad_network"
        target = ["all", "clients"]
        loss = 0.1
        delay = "20ms"
        """);
  }

  /**
   * Each client has a connection of its own, and the archive takes all their writes through one.
   */
  @Test
  @ExpectedToFail(
      value = "more than its connection carries",
      with = "(?s)^(?!.*BROKEN: (?![^\\n]*the archive has stood still)).*BROKEN: ")
  void anArchiveKeepsUpOverALinkThatLosesTwoPacketsInFive() {
    run(
        """
        [fleet]
        nodes = 1
        replicas = 1
        partitions = 1
        [settings]
        backup = true
        [workload]
        clients = 16
        rate = 50
        mix = { append = 1 }
        body_bytes = [1000, 1000]
        duration = "30s"
        [[fault]]
        at = "1s"
        do = "bad_network"
        target = "nodes"
        loss = 0.4
        delay = "20ms"
        [expect]
        unread_keys = 1_000_000
        """);
  }

  /**
   * The writes take half of the node's time, and the messages that they send more than the rest.
   */
  @Test
  @ExpectedToFail(
      value = "more calls than the node can run",
      with = "(?s)^(?!.*BROKEN: (?!messages[^\\n]*has not arrived)).*BROKEN: ")
  void aSlowNodesMessagesAllArriveWithinHalfAMinuteOfTheLastWrite() {
    run(
        """
        [fleet]
        nodes = 3
        partitions = 1
        [settings]
        cpu_call = "50ms"
        inbox_state = "own"
        inbox_messages = true
        [workload]
        users = 2000
        rate = 10
        timeout = "30s"
        mix = { append = 1 }
        keep = 20
        duration = "40s"
        """);
  }

  @Test
  @ExpectedToFail(value = "their repeats fill the client's link", with = ONLY_LONG_WAITS)
  void largeWritesForADeadPartitionHoldUpNoOtherOnANarrowLink() {
    run(
        """
        [fleet]
        nodes = 3
        replicas = 1
        partitions = 35
        network_mbit = 20
        [workload]
        users = 4
        zipf = 0
        clients = 1
        rate = 3
        mix = { unread = 3, append = 1 }
        body_bytes = [16, 400000]
        keep = 3
        duration = "50s"
        [expect]
        unread_keys = 1_000_000
        [[fault]]
        at = "1s"
        do = "power_loss"
        target = "node:1"
        [[fault]]
        at = "2s"
        do = "kill"
        target = ["node:0", "node:2"]
        for = "15s"
        """);
  }

  private static void slowDown(Story story) {
    story.nodes().forEach(node -> node.drive().slow(SYNC));
    story.managers().forEach(manager -> manager.drive().slow(SYNC));
    story.run(ofSeconds(5));
  }

  private static String fault(String at, String kind, String target) {
    return "[[fault]]\nat = '%s'\ndo = '%s'\ntarget = '%s'\n".formatted(at, kind, target);
  }

  private static void run(String scenario) {
    for (long seed = 1; seed <= 8; seed++) {
      Report report =
          new Simulation(Scenario.parse(scenario), Subject.inbox(), seed).run().report();
      assertTrue(report.ok(), report.toText());
    }
  }
}
