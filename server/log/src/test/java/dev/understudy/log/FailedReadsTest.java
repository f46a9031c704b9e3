package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A read that fails shows nothing about what is stored. */
class FailedReadsTest {
  private final Host host =
      new Host(1, new LogSettings(8 << 10, 1 << 20, 1 << 20, 1 << 20, 0)).open();

  FailedReadsTest() {
    for (int batch = 0; batch < 20; batch++) {
      host.append(1, 10);
      host.sync();
    }
    host.machine.kill();
    host.open();
  }

  @Test
  void readsThatKeepFailingStopTheNodeAndCutNothing() {
    host.drive.failReads(name -> true);
    host.partition(1).read(1, 1 << 20, entries -> {});
    host.world.runFor(Duration.ofMinutes(1));

    assertEquals(List.of(), host.damaged);
    assertTrue(String.valueOf(host.machine.haltReason()).contains("cannot read the log"));
    host.drive.heal();
    host.open();
    assertFalse(host.partition(1).isDamaged());
    assertEquals(200, host.verify(1));
  }

  @Test
  void aPassingFailureIsOutwaited() {
    host.drive.failReads(name -> true);
    host.world.after(Duration.ofSeconds(2), host.drive::heal);
    assertEquals(200, host.verify(1));
  }

  @Test
  @ExpectedToFail(
      value = "one bad sector cannot be told from a failing device, so it stops the node",
      withExceptions = AssertionError.class)
  void aNodeStartsThoughOneOldSegmentCannotBeRead() {
    host.drive.failReads(host.segments().get(0)::equals);
    host.machine.kill();
    assertEquals(null, host.tryOpening(Host.NODE));
  }
}
