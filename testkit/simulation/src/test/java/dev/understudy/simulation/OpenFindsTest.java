package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.workload.scenario.Scenario;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Explored scenarios that fail with one timing in ten or more. Each accepts only its own failure.
 */
class OpenFindsTest {
  @Test
  void aDryRunSeesALearnerThatWasJustLetGo() {
    search("learner-let-go-before-a-dry-run", 2929, "although live disks hold");
  }

  @Test
  void aPrimaryCommitsInTimeAfterManyFaults() {
    search("no-commit-after-many-faults", 3169, "P4 in partition");
  }

  @Test
  void messagesKeepTheirOrderAfterARecoveryThatLostWrites() {
    search("messages-after-a-lossy-recovery", 9_600_002_965L, ", ran where ");
  }

  private static void search(String name, long firstSeed, String failure) {
    Scenario scenario = Scenario.read(Path.of("src/test/resources/open", name + ".toml"));
    for (long seed = firstSeed; seed < firstSeed + 150; seed++) {
      List<?> violations =
          new Simulation(scenario, Subject.inbox(), seed).run().report().violations();
      if (!violations.stream().allMatch(each -> each.toString().contains(failure))) {
        throw new IllegalStateException("seed " + seed + ": " + violations);
      }
      assertEquals(List.of(), violations);
    }
  }
}
