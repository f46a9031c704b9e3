package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream's writes do not wait for a backup that is later than another. */
class LaggingBackupTest {
  private final Story story =
      new Story(1, "settings.store", "disk", "fleet.partitions", 12, "settings.streams", 3);
  private final TimedWrites writes = new TimedWrites(story);
  private int primary;
  private int first;
  private int second;

  @BeforeEach
  void begin() {
    longestOfWritesFor(ofSeconds(2));
    primary = story.primary();
    first = story.backups().get(0);
    second = story.backups().get(1);
  }

  @AfterEach
  void close() {
    story.close();
  }

  private long longestOfWritesFor(Duration time) {
    return writes.longestFor(time);
  }

  private void pauseFor(int node, Duration time) {
    story.node(node).pause();
    story.world.after(time, story.node(node)::resume);
  }

  @Test
  void aPausedBackupIsLeftOutAndTakenBackAtOnce() {
    pauseFor(first, ofMillis(300));
    assertTrue(longestOfWritesFor(ofMillis(250)) < 100);
    assertNull(story.config().member(first));

    assertTrue(longestOfWritesFor(ofMillis(150)) < 30);
    assertEquals(3, story.config().members().size());
  }

  @Test
  void oneThatPausesOftenStaysOutUntilItStops() {
    for (int pauses = 0; pauses < 12; pauses++) {
      pauseFor(first, ofMillis(150));
      long longest = longestOfWritesFor(ofMillis(600));
      assertTrue(longest < (pauses < 3 ? 100 : 30), "pause " + pauses + " cost " + longest);
    }
    longestOfWritesFor(ofSeconds(4));
    assertEquals(3, story.config().members().size());
  }

  @Test
  void twoWholeCopiesAlwaysRemain() {
    pauseFor(first, ofMillis(300));
    longestOfWritesFor(ofMillis(100));
    pauseFor(second, ofMillis(350));

    story.world.after(ofMillis(210), () -> story.client.sendAppend("x"));

    // The write waits until the first is back, which then takes the place of the second.
    long longest = longestOfWritesFor(ofMillis(1));
    assertTrue(longest > 150 && longest < 300, "it took " + longest);
    assertNotNull(story.config().member(first));
    assertNull(story.config().member(second));
  }

  @Test
  void noWriteIsAcknowledgedWithoutItUntilTheManagersHaveAgreed() {
    story.managers().forEach(Machine::pause);
    pauseFor(first, ofMillis(300));
    assertTrue(longestOfWritesFor(ofMillis(1)) >= 300);
    story.managers().forEach(Machine::resume);
  }

  @Test
  void aFailoverLosesNothingThatTheLeftOutBackupLacks() {
    story.node(first).pause();
    longestOfWritesFor(ofMillis(200));
    assertNull(story.config().member(first));
    story.stop(primary, Machine::powerLoss);
    story.node(first).resume();

    longestOfWritesFor(ofMillis(200));
    assertEquals(second, story.primary());
  }

  @Test
  void backupsThatAreBothSlowStay() {
    long version = story.config().version();
    story.node(first).degradeNetwork(0, ofMillis(20));
    story.node(second).degradeNetwork(0, ofMillis(25));
    longestOfWritesFor(ofSeconds(5));
    assertEquals(version, story.config().version());
  }
}
