package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A log with the usual age of a day, of which a reader holds all. */
class SegmentExpiryTest {
  private static final int PARTITIONS = 4;

  private final Host host = new Host(1, LogSettings.DEFAULTS).open();
  private final Set<Integer> asked = new TreeSet<>();

  @Test
  void aRestartEndsNoYoungEntries() {
    write();
    restart(Duration.ZERO);
    run(Duration.ofHours(9));

    assertEquals(1, host.verify(0));
  }

  @Test
  void norDoesALongOutage() {
    write();
    run(Duration.ofHours(5));
    restart(Duration.ofDays(2));
    run(Duration.ofHours(3));

    assertEquals(1, host.verify(0));
  }

  @Test
  void restartsEveryFewMinutesPutNothingOff() {
    write();
    String first = host.segments().get(0);
    for (int minutes = 0; minutes < 10 * 60; minutes += 5) {
      restart(Duration.ofSeconds(5));
      run(Duration.ofMinutes(5));
    }

    assertEquals(PARTITIONS, asked.size());
    assertEquals(0, host.verify(PARTITIONS - 1));
    assertTrue(host.segments().stream().noneMatch(first::equals));
  }

  @Test
  void aDamagedDeadlineBeginsAnew() {
    write();
    run(Duration.ofHours(5));
    host.machine.kill();
    host.drive.flipBit("log-deadline", 16);
    restart(Duration.ZERO);

    run(Duration.ofHours(9));
    assertEquals(1, host.verify(0));
    run(Duration.ofHours(1));
    assertEquals(0, host.verify(0));
  }

  private void write() {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      host.append(partition, 1);
    }
    host.sync();
    hold();
  }

  private void hold() {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      host.partition(partition).holdForReaders(0, Long.MAX_VALUE);
    }
  }

  private void restart(Duration outage) {
    if (host.machine.isRunning()) {
      host.machine.kill();
    }
    host.world.runFor(outage);
    host.open();
    asked.forEach(partition -> host.partition(partition).checkpointed(1));
    hold();
  }

  private void run(Duration time) {
    for (long minute = 0; minute < time.toMinutes(); minute++) {
      host.world.runFor(Duration.ofMinutes(1));
      asked.addAll(host.checkpointsWanted);
      host.checkpointsWanted.forEach(partition -> host.partition(partition).checkpointed(1));
      host.checkpointsWanted.clear();
    }
  }
}
