package dev.understudy.process;

import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.process.recording.Program;
import dev.understudy.process.support.Ranges;
import dev.understudy.settings.Tuning;
import dev.understudy.workload.scenario.Settings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "manager",
    description =
        "Runs one manager in the foreground. SIGTERM makes it hand over the leadership first.")
public final class ManagerCommand implements Callable<Integer> {
  /** Every node and client of the fleet may be connected to one manager. */
  private static final int MAX_CONNECTIONS = 100_000;

  private static final String RAFT = "raft";

  @Mixin private ServerOptions server = new ServerOptions();

  @Option(
      names = "--init",
      description =
          "Create the cluster, if every listed manager is blank. Nothing else ever creates one.")
  private boolean init;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "With --init: lay out the partitions once this many loops have registered.")
  private @Nullable Integer nodes;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "With --init: the number of partitions, which never changes.")
  private @Nullable Integer partitions;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "With --init: the copies of each partition. Default: 3.")
  private int replicas = 3;

  @Override
  public Integer call() throws IOException {
    Settings settings = server.settings();
    ManagerOptions options =
        new ManagerOptions(
            Ranges.require("--id", server.id(), 0, 1000),
            server.address(0),
            server.managers(),
            plan(settings),
            Tuning.policy(settings),
            server.zone());
    String name = "manager:" + server.id();

    // Managers are few and every failover waits for them, so they take no gap between turns.
    return new Server(new Identity(Rights.MANAGER, server.id()), server, 0)
        .withLogKeeper(Tuning.logKeeper(settings, options))
        .whenReady((loop, role) -> FixedSettings.watch(loop, role, settings))
        .run(name, List.of(RAFT), MAX_CONNECTIONS, loop -> Program.of(options));
  }

  private @Nullable ClusterPlan plan(Settings settings) {
    if (init && nodes != null && partitions != null) {
      ClusterPlan plan = Tuning.plan(settings, partitions, replicas, nodes);
      plan.warningOfCrowding(nodes).ifPresent(text -> System.err.println("Warning: " + text));
      return plan;
    }
    if (init || nodes != null || partitions != null) {
      throw new IllegalArgumentException("--init, --nodes and --partitions go together");
    }
    return null;
  }
}
