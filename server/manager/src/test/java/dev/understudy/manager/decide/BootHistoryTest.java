package dev.understudy.manager.decide;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Rack;
import java.util.List;
import org.junit.jupiter.api.Test;

class BootHistoryTest {
  private static Mark end(long boot, long position) {
    return new Mark(life(boot), position);
  }

  private static Member life(long boot) {
    return new Member(1, 7, boot);
  }

  private static NodeRecord registered(long boot, Mark... history) {
    return new NodeRecord(
        life(boot),
        Rack.of(0),
        new Address("n", 1),
        List.of(history),
        List.of(),
        0,
        Health.UP,
        false);
  }

  @Test
  void aBootThatEndsBelowItsMarkWasRolledBack() {
    assertTrue(BootHistory.isRolledBack(registered(1), 50, List.of(end(1, 49))));
    assertFalse(BootHistory.isRolledBack(registered(1), 50, List.of(end(1, 50))));
  }

  @Test
  void anImageFromBeforeTheRegisteredBootIsCaughtEvenIfNoMarkHasRisen() {
    assertTrue(BootHistory.isRolledBack(registered(2, end(1, 50)), 50, List.of(end(1, 50))));
  }

  @Test
  void aCrashLoopThatOutrunsTheHistoryLosesNothing() {
    List<Mark> loop = List.of(end(8, 60), end(9, 60));
    assertFalse(BootHistory.isRolledBack(registered(2, end(1, 50)), 60, loop));
  }
}
