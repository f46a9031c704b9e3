package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream's primary that both backups find late is replaced without its help. */
class LatePrimaryTest {
  private final Story story =
      new Story(
          1,
          "settings.store",
          "disk",
          "fleet.partitions",
          12,
          "settings.streams",
          3,
          "settings.leave_out",
          true);
  private final TimedWrites writes = new TimedWrites(story);
  private int primary;

  @BeforeEach
  void begin() {
    writes.longestFor(ofSeconds(6));
    primary = story.primary();
  }

  @AfterEach
  void close() {
    story.close();
  }

  @Test
  void aStoppedPrimaryCostsLittleMoreThanTheGraceAndIsTakenBack() {
    story.node(primary).pause();
    long longest = writes.longestFor(ofMillis(250));
    assertTrue(longest > 100 && longest < 220, "it took " + longest);
    assertNull(story.config().member(primary));

    story.node(primary).resume();
    writes.longestFor(ofMillis(500));
    assertEquals(3, story.config().members().size());
  }

  /** The lease outlasts the time in which a primary is found late. */
  @Test
  void theSuccessorOfAStoppedPrimaryWaitsOutTheGrace() {
    try (Story leased =
        new Story(
            1,
            "settings.store",
            "disk",
            "fleet.partitions",
            12,
            "settings.streams",
            3,
            "settings.lease",
            "1s",
            "settings.leave_out",
            true)) {
      TimedWrites timed = new TimedWrites(leased);
      timed.longestFor(ofSeconds(6));
      leased.node(leased.primary()).pause();
      assertTrue(timed.longestFor(ofMillis(1)) > 1000);
    }
  }

  @Test
  void bothBackupsShareItsStreams() {
    try (Story wide =
        new Story(
            1,
            "settings.store",
            "disk",
            "fleet.nodes",
            3,
            "fleet.partitions",
            48,
            "settings.streams",
            24,
            "settings.leave_out",
            true)) {
      wide.run(ofSeconds(6));
      wide.node(0).pause();
      wide.run(ofMillis(330));
      assertEquals(24, wide.configs().filter(each -> each.primary().node() == 1).count());
      assertEquals(24, wide.configs().filter(each -> each.primary().node() == 2).count());
    }
  }

  /** They have no acks to go by, and lead too little to depose it for a pause. */
  @Test
  void backupsThatLeadNothingFindSlowLinksToo() {
    try (Story single =
        new Story(
            1,
            "settings.store",
            "disk",
            "fleet.partitions",
            12,
            "settings.streams",
            1,
            "settings.leave_out",
            true)) {
      TimedWrites timed = new TimedWrites(single);
      timed.longestFor(ofSeconds(6));
      single.node(single.primary()).degradeNetwork(0, ofMillis(130));
      timed.longestFor(ofSeconds(3));
      assertTrue(timed.longestFor(ofSeconds(5)) < 30);
    }
  }

  @Test
  void aShortPauseMovesNothing() {
    long version = story.config().version();
    story.node(primary).pause();
    story.world.after(ofMillis(70), story.node(primary)::resume);
    writes.longestFor(ofSeconds(1));
    assertEquals(version, story.config().version());
  }

  @Test
  void aPrimaryBehindSlowLinksLosesItsRoleAndTheClientIsTold() {
    story.node(primary).degradeNetwork(0, ofMillis(400));
    long longest = writes.longestFor(ofSeconds(2));
    assertTrue(longest < 400, "it took " + longest);
    assertNotEquals(primary, story.primary());
  }

  @Test
  void aLossyNodeStaysOutBetweenItsStallsAndReturnsOnceItIsMended() {
    story.node(primary).degradeNetwork(0.05, Duration.ZERO);
    writes.longestFor(ofSeconds(5));
    long term = story.config().term();
    for (long end = story.node(0).trueNanos() + ofSeconds(10).toNanos();
        story.node(0).trueNanos() < end; ) {
      assertTrue(writes.longestFor(ofMillis(1)) < 30);
      assertNull(story.config().member(primary));
    }
    assertEquals(term, story.config().term());

    story.node(primary).degradeNetwork(0, Duration.ZERO);
    writes.longestFor(ofSeconds(7));
    assertEquals(3, story.config().members().size());
  }

  @Test
  void oneBackupAloneDeposesNobody() {
    story.node(story.backups().get(0)).degradeNetwork(0, ofMillis(300));
    writes.longestFor(ofSeconds(2));
    assertEquals(primary, story.primary());
  }

  /** No write has it left out first. */
  @Test
  void norDoesOneOfAnIdleStream() {
    long term = story.config().term();
    story.node(story.backups().get(0)).degradeNetwork(0, ofMillis(150));
    story.run(ofSeconds(1));
    assertEquals(term, story.config().term());
  }

  @Test
  void nobodyTakesOverUntilTheManagersHaveAgreed() {
    story.managers().forEach(Machine::pause);
    story.node(primary).pause();
    story.world.after(ofMillis(300), story.node(primary)::resume);
    assertTrue(writes.longestFor(ofMillis(1)) >= 300);
    story.managers().forEach(Machine::resume);
  }
}
