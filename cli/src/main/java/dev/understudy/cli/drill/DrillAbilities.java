package dev.understudy.cli.drill;

import dev.understudy.cli.cluster.Linux;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Target;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** What a drill can do, and what each fault needs. */
final class DrillAbilities {
  private static final long BYTES_PER_PROCESS = 100L << 20;

  /** A drill's clients are threads of its own process, with no disks. */
  private static final Set<Kind> POSSIBLE_ON_CLIENTS =
      EnumSet.of(Kind.ISOLATE, Kind.CUT, Kind.BAD_NETWORK, Kind.CLOCK_DRIFT, Kind.CLOCK_JUMP);

  private static final Set<Kind> DONE_FROM_OUTSIDE =
      EnumSet.of(
          Kind.KILL,
          Kind.RESTART,
          Kind.PAUSE,
          Kind.REPEATED_PAUSES,
          Kind.CORRUPT_DISK,
          Kind.DRAIN,
          Kind.JOIN,
          Kind.REPLACE_MANAGER);

  private DrillAbilities() {}

  static void requireDrillable(Scenario scenario) {
    for (Fault fault : scenario.faults()) {
      if (fault.kind() == Kind.SLOW_STORE
          || fault.kind() == Kind.CORRUPT_STORE
          || fault.kind() == Kind.REMOVE) {
        throw new IllegalArgumentException(
            "a drill cannot inject " + fault.kind() + ", but `sim` can");
      }
      if (fault.kind() == Kind.ROLL) {
        throw new IllegalArgumentException("a drill has no supervisor for a roll; `sim` has");
      }
      if (fault.kind() == Kind.UPGRADE || fault.kind() == Kind.DOWNGRADE) {
        throw new IllegalArgumentException(
            "a drill has no other build for " + fault.kind() + "; `sim` plays one");
      }
      if (namesClients(fault.target()) && !POSSIBLE_ON_CLIENTS.contains(fault.kind())) {
        throw new IllegalArgumentException(
            "a drill cannot inject "
                + fault.kind()
                + " into clients, which run inside its own process; `sim` can");
      }
    }
    long memory = Linux.memoryBytes();
    if (scenario.fleet().nodes() * BYTES_PER_PROCESS > memory) {
      throw new IllegalArgumentException(
          "%d nodes do not fit in this machine's %d GB; use `sim`, or `cluster up --hosts` on several machines"
              .formatted(scenario.fleet().nodes(), memory >> 30));
    }
  }

  /** Without such faults the processes run exactly as in production. */
  static boolean needsFaultyProcesses(Scenario scenario) {
    return scenario.faults().stream().anyMatch(fault -> !DONE_FROM_OUTSIDE.contains(fault.kind()));
  }

  static boolean needsFaultyClients(Scenario scenario) {
    return scenario.faults().stream()
        .anyMatch(fault -> namesClients(fault.target()) || namesClients(fault.from()));
  }

  private static boolean namesClients(List<Target> targets) {
    return targets.stream()
        .anyMatch(
            target -> target.kind() == Target.Kind.CLIENT || target.kind() == Target.Kind.CLIENTS);
  }
}
