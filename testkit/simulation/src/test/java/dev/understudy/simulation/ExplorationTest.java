package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.simulation.explore.Explorer;
import dev.understudy.workload.scenario.ReportNumbers;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Order(0)
class ExplorationTest {
  private final Explorer explorer = new Explorer(Subject.inbox(), null);

  @Test
  void aFixedSetOfSeedsPasses() {
    Explorer.Findings findings = explorer.threads(4).shrink(0).explore(1, 60);
    assertEquals(
        List.of(),
        findings.failures().stream()
            .map(failure -> failure.seed() + ": " + failure.violation())
            .toList());
    assertEquals(60, findings.seeds());
  }

  @Test
  void theCoverageReportNamesBranchesThatNeverRan() {
    Map<String, Long> counts = explorer.threads(1).explore(1, 0).coverage().counts();
    assertTrue(counts.size() > 30);
    assertEquals(Set.of(0L), Set.copyOf(counts.values()));
  }

  @Test
  void someSeedsMakeBackups() {
    assertTrue(
        LongStream.rangeClosed(1, 20)
            .anyMatch(seed -> explorer.scenario(seed).settings().flag("backup", false)));
  }

  @Test
  void aDrawnScenarioSurvivesBeingSaved() {
    for (long seed = 1; seed <= 200; seed++) {
      Scenario drawn = explorer.scenario(seed);
      assertEquals(drawn, Scenario.parse(drawn.toToml()));
    }
  }

  /** Each file is as exploration saved it: the replay command on its first line has the seed. */
  static List<Path> regressions() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/regressions"))) {
      return files.filter(file -> file.toString().endsWith(".toml")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("regressions")
  void aScenarioThatOnceFailedPasses(Path file) throws IOException {
    long seed =
        Long.parseLong(Files.readAllLines(file).get(0).replaceAll(".*--seed ([0-9]+).*", "$1"));
    // As in exploration: the faults may last for good, and P4 judges each read that got no answer.
    Scenario saved = Scenario.read(file);
    Scenario scenario = saved.withLimit(ReportNumbers.UNREAD_KEYS, saved.workload().users());
    assertEquals(
        List.of(), new Simulation(scenario, Subject.inbox(), seed).run().report().violations());
  }
}
