package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.understudy.workload.scenario.Scenario;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A call that real nodes would drop for taking too long should fail a run, not hold it up. */
public class EndlessCallTest {
  /** Its first call stands for an endless one, and returns so that the test can end. */
  public static class Stuck extends OwnServiceTest.HeapCounters {
    private static final AtomicBoolean FIRST = new AtomicBoolean(true);

    @Override
    public long add(String name, int amount) {
      try {
        Thread.sleep(FIRST.getAndSet(false) ? 7000 : 0);
      } catch (InterruptedException stopped) {
        throw new AssertionError(stopped);
      }
      return super.add(name, amount);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a call runs within one emulated instant, so its time limit never passes",
      withExceptions = AssertionError.class)
  void aCallThatOutlastsItsLimitFailsTheRun() {
    Scenario scenario =
        Scenario.parse("[fleet]\nnodes = 3\n[workload]\nusers = 3\nrate = 20\nduration = '1s'");

    Result result = new Simulation(scenario, Subject.of(Stuck.class, Map.of(), null), 1).run();

    assertNotEquals("", result.firstViolation());
  }
}
