package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.simulation.explore.Explorer;
import dev.understudy.workload.scenario.Scenario;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A call that real nodes would drop for taking too long should fail a run, not hold it up. */
public class EndlessCallTest {
  /** Its first call stands for an endless one. */
  public static class Stuck extends OwnServiceTest.HeapCounters {
    private static final AtomicBoolean FIRST = new AtomicBoolean(true);

    @Override
    public long add(String name, int amount) {
      try {
        Thread.sleep(FIRST.getAndSet(false) ? 120_000 : 0);
      } catch (InterruptedException stopped) {
        throw new AssertionError(stopped);
      }
      return super.add(name, amount);
    }
  }

  @Test
  void aCallThatOutlastsItsLimitFailsTheRun() {
    Scenario scenario =
        Scenario.parse("[fleet]\nnodes = 3\n[workload]\nusers = 3\nrate = 20\nduration = '1s'");

    Result result = new Simulation(scenario, Subject.of(Stuck.class, Map.of(), null), 1).run();

    assertTrue(result.firstViolation().contains("add has not returned"), result.firstViolation());
    assertTrue(result.firstViolation().contains("EndlessCallTest.java"), result.firstViolation());
  }

  /** No interrupt ends its calls. */
  public static class Deaf extends OwnServiceTest.HeapCounters {
    static final Semaphore TEST_OVER = new Semaphore(0);

    @Override
    public long add(String name, int amount) {
      TEST_OVER.acquireUninterruptibly();
      return super.add(name, amount);
    }
  }

  @Test
  void anExplorationEndsAtTheFirstSuchCall() {
    Explorer explorer = new Explorer(Subject.of(Deaf.class, Map.of(), null), null).threads(1);

    Explorer.Findings findings = explorer.explore(1, 100);
    Deaf.TEST_OVER.release(Integer.MAX_VALUE);

    assertEquals(1, findings.seeds());
    assertEquals(Result.ENDLESS_CALL, findings.failures().get(0).rule());
  }
}
