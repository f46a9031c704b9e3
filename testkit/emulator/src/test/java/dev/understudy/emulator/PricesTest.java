package dev.understudy.emulator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.env.Environment;
import dev.understudy.env.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PricesTest {
  private static final long MILLISECOND = 1_000_000;

  private final World world =
      new World(
          1, new Hardware(250_000, 1000, 0, MILLISECOND, 200, new Prices(PricesTest::price)), 1);
  private final Machine machine = world.add("a", Machine.NO_RACK);
  private final Environment env = machine.start();
  private final List<Long> ranAtMillis = new ArrayList<>();

  private static long price(Work work) {
    return work == Work.DECISION || work == Work.SYNC ? 10 * MILLISECOND : 0;
  }

  private void runAt(long millis, Runnable task) {
    env.schedule(
        millis * MILLISECOND,
        () -> {
          ranAtMillis.add(machine.trueNanos() / MILLISECOND);
          task.run();
        });
  }

  @Test
  void workDelaysWhatFollowsWhichThenSharesOneTurn() {
    runAt(1, () -> env.did(Work.DECISION));
    runAt(2, () -> {});
    runAt(5, () -> {});
    world.runFor(Duration.ofSeconds(1));
    assertEquals(List.of(1L, 11L, 11L), ranAtMillis);
    assertEquals(1, machine.count(Work.WAKE_UP));
    assertEquals(10, machine.takeLongestTurnNanos() / MILLISECOND);
  }

  @Test
  void workOfTheDisksThreadCountsButLeavesTheLoopFree() {
    runAt(1, () -> env.did(Work.SYNC));
    runAt(2, () -> {});
    world.runFor(Duration.ofSeconds(1));
    assertEquals(List.of(1L, 2L), ranAtMillis);
    assertEquals(10, machine.usage().busyNanos() / MILLISECOND);
  }
}
