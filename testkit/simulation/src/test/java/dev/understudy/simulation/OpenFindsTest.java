package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.workload.scenario.Scenario;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestFactory;

/** Explored scenarios whose bugs showed with about one timing in ten. */
@Order(0)
class OpenFindsTest {
  @TestFactory
  Stream<DynamicTest> aDryRunSeesALearnerThatWasJustLetGo() {
    return holdsInEach("learner-let-go-before-a-dry-run", 2929);
  }

  @TestFactory
  Stream<DynamicTest> aPrimaryCommitsInTimeAfterManyFaults() {
    return holdsInEach("no-commit-after-many-faults", 3169);
  }

  @TestFactory
  Stream<DynamicTest> messagesKeepTheirOrderAfterARecoveryThatLostWrites() {
    return holdsInEach("messages-after-a-lossy-recovery", 9_600_002_965L);
  }

  private static Stream<DynamicTest> holdsInEach(String name, long firstSeed) {
    Scenario scenario = Scenario.read(Path.of("src/test/resources/open", name + ".toml"));
    return Seeds.sideBySide(
        firstSeed,
        150,
        seed ->
            assertEquals(
                List.of(),
                new Simulation(scenario, Subject.inbox(), seed).run().report().violations(),
                "seed " + seed));
  }
}
