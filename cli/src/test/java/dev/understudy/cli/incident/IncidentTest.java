package dev.understudy.cli.incident;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.cli.Fleets;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.process.NodeStart;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.Event.Kind;
import dev.understudy.service.Services;
import dev.understudy.service.schema.Schema;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Settings;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IncidentTest {
  private static Event at(long seconds, Kind kind, int subject) {
    return new Event(0, seconds * 1000, kind, subject, -1, "");
  }

  @Test
  void symptomsBecomeFaultsAndLullsShrink() {
    List<Event> events =
        List.of(
            at(0, Kind.MANAGER_ELECTED, 0),
            at(1, Kind.LAID_OUT, -1),
            at(100, Kind.NODE_DEAD, 1),
            at(100, Kind.NODE_DEAD, 4),
            at(108, Kind.NODE_RESTARTED, 1),
            at(108, Kind.NODE_RESTARTED, 4),
            at(5000, Kind.NODE_SILENT, 2),
            at(5010, Kind.DISK_REPLACED, 2),
            at(5015, Kind.CUT, 0),
            at(5020, Kind.DISK_STOPPED, 0));
    Scenario scenario =
        Scenario.parse(
            Incident.of(Fleets.status(6, 3, -1), Fleets.nodes(6, 3), events).toScenario().toToml());
    assertEquals(6, scenario.fleet().nodes());
    assertEquals(
        List.of(
            "kill [rack:1] at 2 for 8",
            "wipe [node:2] at 100 for 10",
            "cut [node:0] at 115 for 5",
            "stall_disk [node:0] at 119 for -1"),
        scenario.faults().stream()
            .map(
                fault ->
                    "%s %s at %d for %d"
                        .formatted(
                            fault.kind(),
                            fault.target(),
                            fault.atNanos() / 1_000_000_000,
                            Math.floorDiv(fault.forNanos(), 1_000_000_000)))
            .toList());
  }

  @Test
  void theManagersSettingsCountAndNotWhatANodeWasGiven() {
    Schema schema = Services.bind(StoredInbox.class).description();
    NodeStart node = NodeStart.fromText("service=Impl\nmin_copies=2\nworkers=2");

    Scenario scenario =
        Incident.of(Fleets.status(6, 3, -1), Fleets.nodes(6, 3), List.of())
            .toScenario(node, schema, new LoggedCalls(schema, Set.of(), List.of(), 0));

    Settings read = Scenario.parse(scenario.toToml()).settings();
    assertEquals(
        List.of(1L, 5_000_000_000L, 16L, 2L),
        Stream.of("min_copies", "copy_delay", "regroup", "workers")
            .map(name -> read.number(name, -1))
            .toList());
  }
}
