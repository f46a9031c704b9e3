package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollbacksTest {
  @Test
  void aLossThatNobodyCouldWitnessEndsTheRun() {
    Report report = rollBackUnseen("4800ms");
    assertEquals(List.of(), report.violations());
    assertTrue(report.toJson().contains(Result.ENDED_EARLY));
  }

  @Test
  void anUnseenRollbackThatTakesNoWriteIsJudgedToItsEnd() {
    Report report = rollBackUnseen("5s");
    assertEquals(List.of(), report.violations());
    assertFalse(report.toJson().contains(Result.ENDED_EARLY));
    assertEquals(0, report.number("unanswered"));
  }

  /** With two replicas there is no former member and no other peer to ask. */
  private static Report rollBackUnseen(String imageTime) {
    Scenario scenario =
        Scenario.parse(
            """
            fleet = { nodes = 3, partitions = 1, replicas = 2 }
            workload = { users = 20, clients = 1, rate = 100, duration = "24s" }
            [[fault]]
            at = "4s"
            do = "power_loss"
            target = "managers"
            for = "2s"
            [[fault]]
            at = "5s"
            do = "rollback"
            target = "primary:u0"
            to = "%s"
            for = "1s"
            [[fault]]
            at = "5s"
            do = "power_loss"
            target = "backup:u0"
            """
                .formatted(imageTime));
    return new Simulation(scenario, Subject.inbox(), 1).run().report();
  }
}
