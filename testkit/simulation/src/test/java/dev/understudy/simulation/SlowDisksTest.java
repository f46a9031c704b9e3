package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.decided;
import static dev.understudy.simulation.Seen.sent;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.node.link.PeerMessage.Ack;
import dev.understudy.node.link.PeerMessage.Open;
import dev.understudy.node.link.PeerMessage.Opened;
import dev.understudy.protocol.Config.Solo;
import dev.understudy.protocol.Proposal.Kind;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage.Propose;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow disk costs a node its roles only if other disks do better, and a failover few syncs. */
class SlowDisksTest {
  private static final Duration SYNC = Duration.ofMillis(800);
  private static final String CLUSTER =
      """
      [fleet]
      nodes = 6
      partitions = 30
      [workload]
      rate = %d
      warmup = "4s"
      duration = "22s"
      [[fault]]
      at = "1s"
      for = "16s"
      do = "slow_disk"
      target = %s
      sync = "%dms"
      [expect]
      unanswered = 0
      longest_write_wait_ms = %d
      """;

  /** A write may find a sync under way, and each takes up to a tenth longer than stated. */
  @ParameterizedTest
  @CsvSource({"200, 800", "200, 2000", "200, 5000", "3, 2000"})
  void whenAllAreSlowNothingMovesAndAWriteWaitsAtMostThreeSyncs(int rate, int syncMillis) {
    run(CLUSTER.formatted(rate, "'nodes'", syncMillis, 3 * syncMillis) + "reconfigurations = 0");
  }

  /** The seeds decide how long after the first disk the last one recovers. */
  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
  void theFirstToRecoverDropsNobodyWhoIsInItsLastSlowSync(long seed) {
    run(CLUSTER.formatted(200, "'nodes'", 5000, 15_000) + "reconfigurations = 0", seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 800, 5000})
  void oneThatIsSlowIsGivenUpAndNotTakenBackMeanwhile(int syncMillis) {
    run(CLUSTER.formatted(200, "'node:1'", syncMillis, 700));
  }

  /** Too quick to count as stopped, so only the managers can set its loops aside. */
  @Test
  void everyLoopOfASlowMachineIsSetAside() {
    try (Story story = new Story(1, "fleet.partitions", 12, "fleet.loops", 3)) {
      story.cluster.nodes.get(1).loops.forEach(loop -> loop.drive().slow(Duration.ofMillis(100)));
      for (int user = 0; user < 800; user++) {
        story.client.send("append", "user" + user, "steady");
        story.run(Duration.ofMillis(10));
      }

      for (int user = 0; user < 100; user++) {
        assertEquals(2, story.config("user" + user).members().size());
      }
    }
  }

  @Test
  void oneThatStaysSlowIsNotTriedAgainAndOthersTakeItsPlace() {
    try (Story story = new Story(1, "fleet.nodes", 4, "fleet.racks", 4)) {
      int slow = story.backups().get(0);
      story.node(slow).drive().slow(Duration.ofMillis(100));
      for (int write = 0; write < 60; write++) {
        story.client.append("held up");
      }
      story.run(Duration.ofSeconds(65));
      assertEquals(0, story.count(decided(Event.Kind.NODE_BACK)));
      assertEquals(3, story.config().completeMembers());
      assertNull(story.config().member(slow));
    }
  }

  @Test
  void oneThatIsSlowAndTheOnlySecondMachineIsKept() {
    String cluster = CLUSTER.replace("nodes = 6", "nodes = 3").replace("16s", "30s");
    String dead = "[[fault]]\nat = '2s'\ndo = 'power_loss'\ntarget = 'node:0'";
    run(cluster.formatted(200, "'node:1'", 800, 15_000) + dead);
  }

  @Test
  void entriesAreReadBackWhileCheckpointsSync() {
    String busy = "rate = %d\nbody_bytes = [16, 3000]";
    String smallLog = "[settings]\nsegment_bytes = '32KB'\ncheckpoint_bytes = '32KB'";
    run(
        CLUSTER.replace("rate = %d", busy).formatted(250, "'nodes'", 800, 3 * 800 + 400)
            + smallLog);
  }

  /** The second case needs an election and a stand-in as well. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {"3; 'primary:u0'; 8", "2; ['primary:u0', 'manager:leader']; 12"})
  void aFailoverTakesOnlySoManySyncs(int replicas, String victims, int syncs) {
    String cluster = CLUSTER.replace("partitions = 30", "partitions = 6\nreplicas = " + replicas);
    String death = "[[fault]]\nat = '5s'\ndo = 'kill'\ntarget = " + victims;
    run(cluster.formatted(40, "'all'", 800, syncs * 800) + death);
  }

  @Test
  void aBackupAnswersASurePrimaryAtOnceButAcksOnlyOnceItHasStoredTheConfiguration() {
    try (Story story = new Story(1)) {
      story.nodes().forEach(node -> node.drive().slow(SYNC));
      story.stop(story.primary(), Machine::kill);
      story.awaitEvent(sent(Open.class));
      long answers = story.count(sent(Opened.class));
      long acks = story.count(sent(Ack.class));
      story.run(SYNC.dividedBy(2));
      assertEquals(answers + 1, story.count(sent(Opened.class)));
      assertEquals(acks, story.count(sent(Ack.class)));
      story.client.append("in the new term");
    }
  }

  @Test
  void nobodyGoesOnAloneInTheDecisionThatRegistersASecondMachine() {
    try (Story story = new Story(1)) {
      story.managers().forEach(manager -> manager.drive().slow(SYNC));
      List<Integer> backups = story.backups();
      backups.forEach(backup -> story.stop(backup, Machine::kill));
      story.await(() -> story.config().solo() == Solo.OFFERED);
      StoryClient.Pending write = story.client.sendAppend("waits for a second machine");
      story.awaitEvent(sent(Propose.class, asked -> asked.proposal().kind() == Kind.MEMBERS));
      story.start(backups.get(0));
      story.await(() -> write.outcome != null);
      assertEquals(0, story.count(decided(Event.Kind.ONE_COPY)));
    }
  }

  private static void run(String scenario) {
    run(scenario, 1);
  }

  private static void run(String scenario, long seed) {
    Report report = new Simulation(Scenario.parse(scenario), Subject.inbox(), seed).run().report();
    assertTrue(report.ok(), report.toText());
  }
}
