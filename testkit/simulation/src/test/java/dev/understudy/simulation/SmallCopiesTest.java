package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import org.junit.jupiter.api.Test;

/** Small copies share their waits for the managers and for the store's flushes. */
class SmallCopiesTest {
  @Test
  void aWipedNodeGetsHundredsOfSmallPartitionsASecond() {
    Scenario scenario =
        Scenario.parse(
            """
            [fleet]
            nodes = 3
            partitions = 1000
            [workload]
            users = 1000
            preload = 1
            rate = 200
            duration = "7s"
            [settings]
            store = "disk"
            [[fault]]
            do = "wipe"
            target = "node:1"
            for = "1s"
            """);
    Report report = new Simulation(scenario, Subject.inbox(), 1).run().report();
    assertTrue(report.ok(), report.toText());
    assertEquals(1000, report.number("full_copies"));
  }
}
