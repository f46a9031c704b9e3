package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.service.call.DroppedResults;
import dev.understudy.state.ids.Restoration.Stage;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep.Standing;
import org.junit.jupiter.api.Test;

class StandingTest {
  /** A primary asks that of every slow read that was sent twice, and a replay of every write. */
  @Test
  void noAnswerToARestoreIsTakenForADroppedCall() {
    for (Stage stage : Stage.values()) {
      for (long backup : new long[] {0, 1, -1, 0x7f7f7f7f7f7f7f7fL}) {
        Standing standing = new Standing(stage, backup, 3, new Position(5, 1L << 40));
        assertFalse(DroppedResults.is(Standing.CODEC.toBytes(standing)));
      }
    }
    assertTrue(DroppedResults.is(DroppedResults.result("")));
    assertTrue(DroppedResults.is(DroppedResults.result("it ran out of time")));
  }
}
