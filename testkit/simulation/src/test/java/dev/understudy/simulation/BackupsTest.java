package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupsTest {
  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void anArchiveFollowsThroughFailoversAndRollsEachBackupForwardToTheNext(String store) {
    Scenario scenario =
        Scenario.parse(
                """
                fleet = { nodes = 4, racks = 4, partitions = 2 }
                workload = { users = 4, clients = 2, rate = 100, duration = "24s", keep = 5 }
                settings = { backup = true, copy_delay = "500ms" }
                fault = [
                  { at = "1s", do = "kill", target = "primary:u0", for = "2s" },
                  { at = "4s", do = "isolate", target = "primary:u0", for = "2s" },
                  { at = "7s", do = "wipe", target = "primary:u0", for = "1s" },
                ]
                """)
            .with("settings.store", store);

    Result result = new Simulation(scenario, Subject.inbox(), 1).run();

    assertEquals(List.of(), result.report().violations());
    assertEquals(0, result.coverage().counts().getOrDefault("an archive breaks off", 0L));
    assertTrue(result.coverage().counts().getOrDefault("a backup is rolled forward", 0L) >= 5);
  }
}
