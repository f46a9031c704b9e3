package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.workload.scenario.Scenario;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The emulator and its model clear a service's interrupt flag between calls, as a node does. */
public class InterruptTest {
  public static class Interrupting extends OwnServiceTest.HeapCounters {
    @Override
    public long add(String name, int amount) {
      if (Thread.currentThread().isInterrupted()) {
        throw new AssertionError("another call's interrupt");
      }
      Thread.currentThread().interrupt();
      return super.add(name, amount);
    }
  }

  @Test
  void aServiceThatLeavesItSetPasses() {
    Scenario scenario =
        Scenario.parse("[fleet]\nnodes = 3\n[workload]\nusers = 3\nrate = 20\nduration = '1s'");

    Result result =
        new Simulation(scenario, Subject.of(Interrupting.class, Map.of(), null), 1).run();

    assertEquals("", result.firstViolation());
  }
}
