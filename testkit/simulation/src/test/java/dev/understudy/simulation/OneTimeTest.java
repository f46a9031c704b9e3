package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster's time moves only on evidence. */
class OneTimeTest {
  private static final BoundService BELL = Services.bind(Bell.InAStore.class);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private static int rings(HeapRig rig) {
    return ((List<?>) rig.call("rings", "ann")).size();
  }

  /** By how much a write's time is ahead of the true one. */
  private static double errorMillis(HeapRig rig) {
    long written = (Long) rig.call("cancel", "ann", "none");
    return (double)
        (written - dev.understudy.emulator.Clock.EPOCH_MILLIS - rig.world.nanos() / 1_000_000);
  }

  private static void jumpAll(HeapRig rig, int days) {
    rig.nodes.forEach(node -> node.clock().jump(Duration.ofDays(days)));
    rig.run(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void aNodeThatLosesItsPeersDoesNotFallBackOnItsClock(int days) {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      rig.call("set", "ann", "tomorrow", DAY_MILLIS);
      rig.nodes.get(0).clock().jump(Duration.ofDays(days));
      rig.restart(0, BELL);
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      rig.call("cancel", "ann", "none");
      rig.run(3);

      assertEquals(0, errorMillis(rig), 100);
      assertEquals(0, rings(rig));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void onlyAnOperatorConsentsToAJumpOfAllClocks(int days) {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      rig.call("set", "ann", "tomorrow", DAY_MILLIS);
      jumpAll(rig, days);
      for (int node = 0; node < 3; node++) {
        rig.restart(node, BELL);
      }
      rig.call("set", "ann", "soon", 1000L);
      rig.run(2);
      assertEquals(0, errorMillis(rig), 100);
      assertEquals(1, rings(rig));
      assertTrue(rig.alarms.toString().contains("Most clocks have jumped"), rig.alarms.toString());

      rig.ask(new OperatorMessage.AcceptClocks(), OperatorMessage.Progress.class);
      rig.run(10);
      assertEquals((double) (days * DAY_MILLIS), errorMillis(rig), 100);
      assertEquals(days > 0 ? 2 : 1, rings(rig));
    }
  }

  @Test
  void aTimerFromAnExcursionOfAllClocksIsNotEarlyAfterIt() {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      rig.run(1);
      jumpAll(rig, -2);
      rig.call("set", "ann", "tomorrow", DAY_MILLIS);
      jumpAll(rig, 2);

      assertEquals(0, rings(rig));
    }
  }

  @Test
  void aClusterThatWasOffForAWeekGoesOn() {
    try (HeapRig rig = new HeapRig(BELL, BELL)) {
      rig.call("set", "ann", "tomorrow", DAY_MILLIS);
      rig.nodes.forEach(Machine::kill);
      jumpAll(rig, 7);
      rig.restartAll(BELL);

      assertEquals(1, rings(rig));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void twoNodesThatStartAndDisagreeFireNothingEarly(int days) {
    for (int wrong = 0; wrong < 2; wrong++) {
      try (HeapRig rig = new HeapRig(BELL, BELL)) {
        rig.call("set", "ann", "before", DAY_MILLIS);
        rig.nodes.forEach(Machine::kill);
        rig.nodes.get(wrong).clock().jump(Duration.ofDays(days));
        rig.start(0, BELL);
        rig.start(1, BELL);
        rig.call("set", "ann", "meanwhile", DAY_MILLIS);
        rig.run(3);
        rig.restart(2, BELL);

        assertEquals(0, rings(rig));
        assertEquals(0, errorMillis(rig), 100);
      }
    }
  }
}
