package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that each hold thousands of replicas, with few writes to any one. */
class ManyPartitionsTest {
  @Test
  void aNodeThatReturnsCatchesUpOnManyPartitionsAtOnce() {
    Scenario scenario =
        Scenario.parse(
            """
            [fleet]
            nodes = 3
            partitions = 3000
            latency = "10ms"
            [settings]
            streams = 0
            [workload]
            users = 15000
            zipf = 0
            rate = 4000
            duration = "10s"
            mix = { append = 1 }
            [[fault]]
            at = "0s"
            do = "isolate"
            target = "node:0"
            for = "4s"
            [expect]
            full_copies = 0
            under_replicated_s = 7
            """);
    assertEquals(
        List.of(), new Simulation(scenario, Subject.inbox(), 1).run().report().violations());
  }
}
