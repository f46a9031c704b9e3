package dev.understudy.simulation.audit;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.World;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.workload.report.Report;
import java.time.Duration;
import java.util.List;

/** Weighs the heap of a manager and of a node, by how much is freed when they are all stopped. */
public final class HeapWeigher {
  /** Long enough for their disk operations and resets to pass. */
  private static final Duration SETTLING = Duration.ofMillis(5);

  private HeapWeigher() {}

  /** Ends the cluster. */
  public static Report weigh(World world, EmulatedCluster cluster, Report report) {
    world.monitor(new Monitor() {});
    long all = used(world);
    long managers = stop(cluster.managers);

    long withoutManagers = used(world);
    long nodes = stop(cluster.nodes);
    long withoutNodes = used(world);
    return report
        .with("heap_mb", all >> 20)
        .with("manager_heap_kb", (all - withoutManagers) / managers / 1024)
        .with("node_heap_kb", (withoutManagers - withoutNodes) / nodes / 1024);
  }

  private static long stop(List<Host> hosts) {
    long running = hosts.stream().filter(Host::isRunning).count();
    hosts.forEach(host -> host.hold(Machine::powerLoss));
    return Math.max(1, running);
  }

  private static long used(World world) {
    world.runFor(SETTLING);
    world.releaseDeadProcesses();
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
