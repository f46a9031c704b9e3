package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class NotesTest {
  private static final byte[] NOTE = {1, 2, 3};

  private final Host host = new Host(1, LogSettings.TINY).open();

  @Test
  void aNoteIsDurableOnlyOnceASyncHasSucceeded() {
    host.drive.failSyncs(1);
    host.partition(4).setNote(NOTE);
    host.world.runFor(Duration.ofMillis(50));
    assertFalse(host.partition(4).isNoteDurable());
    host.sync();
    assertTrue(host.partition(4).isNoteDurable());
    assertEquals(List.of(4), host.durable);
    assertNoteAfterPowerLoss(NOTE);
    assertEquals(List.of(4), host.log().partitions());
  }

  @Test
  void aNoteOutlivesEverythingButRemoval() {
    host.partition(4).setNote(NOTE);
    host.append(4, 5);
    assertNoteAfterPowerLoss(NOTE);
    host.partition(4).truncateAfter(2);
    assertNoteAfterPowerLoss(NOTE);
    host.log().shelve(4, 10, 2);
    assertNoteAfterPowerLoss(NOTE);
    host.log().unshelve(4);
    assertNoteAfterPowerLoss(NOTE);
    host.partition(4).reset(0, 0);
    assertNoteAfterPowerLoss(NOTE);
    host.log().remove(4);
    assertNoteAfterPowerLoss(new byte[0]);
    assertEquals(List.of(), host.log().partitions());
  }

  @Test
  void notesAndTheEpochOutliveTheirSegment() {
    host.partition(4).setNote(NOTE);
    host.log().join(9, 3, () -> {});
    host.sync();
    for (String written = host.segments().get(0); host.segments().contains(written); ) {
      host.append(0, 100);
      host.sync();
      host.partition(0).checkpointed(host.partition(0).lastIndex());
      host.settle();
    }
    host.drive.flipBit(IdentityFile.FILE, 25);
    assertNoteAfterPowerLoss(NOTE);
    assertEquals(3, host.log().epoch());
  }

  private void assertNoteAfterPowerLoss(byte[] expected) {
    host.sync();
    host.machine.powerLoss();
    assertArrayEquals(expected, host.open().partition(4).note());
    assertTrue(host.partition(4).isNoteDurable());
  }
}
