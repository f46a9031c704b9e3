package dev.understudy.simulation.operators;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.manager.Manager;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.check.Verdicts;
import dev.understudy.workload.scenario.Fault;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Plays a later release, which differs from this one only in its feature level, and checks that the
 * level is enabled neither too early nor too late.
 */
public final class Upgrades {
  static final String RULE = "upgrade";

  private static final int NEXT_LEVEL = Environment.BUILD_LEVEL + 1;
  private static final Duration PERIOD = Duration.ofMillis(50);
  private static final Duration OPERATORS_DELAY = Duration.ofSeconds(1);
  private static final long ENABLING_NANOS = 10_000_000_000L;

  private final World world;
  private final EmulatedCluster cluster;
  private final Verdicts verdicts;
  private final Consumer<List<Host>> onDisturbance;
  private final List<Host> servers;
  private boolean enabled;
  private long allNewSinceNanos;

  public Upgrades(
      World world, EmulatedCluster cluster, Verdicts verdicts, Consumer<List<Host>> onDisturbance) {
    this.world = world;
    this.cluster = cluster;
    this.verdicts = verdicts;
    this.onDisturbance = onDisturbance;
    // Operators upgrade their tools first.
    world.install(NEXT_LEVEL);
    servers = Stream.concat(cluster.managers.stream(), cluster.nodes.stream()).toList();
  }

  public static boolean isStep(Fault fault) {
    return fault.kind() == Fault.Kind.UPGRADE || fault.kind() == Fault.Kind.DOWNGRADE;
  }

  /** It counts from the process's next start. */
  public static void install(Host host, boolean next) {
    host.loops.forEach(loop -> loop.install(next ? NEXT_LEVEL : Environment.BUILD_LEVEL));
  }

  /** A process has stopped, saying that its build is too old. An operator gives it the new one. */
  public void onRefused(Host host) {
    for (Host each : servers) {
      if (each.highestLevel < NEXT_LEVEL && isCountedOn(each) && !mayHaveForgotten()) {
        verdicts.broken(RULE, -1, host.name + " cannot go back, though " + each.name + " is old");
      }
    }
    world.coverage().count("an old build is refused", 1);
    host.hold(Machine::kill);
    onDisturbance.accept(List.of(host));
    install(host, true);
    world.after(
        OPERATORS_DELAY,
        () -> {
          host.release();
          onDisturbance.accept(List.of());
        });
  }

  /** Not so a node that joins late or is removed, or a manager that may have lost its seat. */
  private boolean isCountedOn(Host host) {
    return cluster.managers.contains(host)
        ? !host.wasEverHurt()
        : cluster.isFounder(host) && host.removal == RemovalOperator.Stage.NONE;
  }

  private boolean mayHaveForgotten() {
    return 2 * cluster.managers.stream().filter(Host::wasEverHurt).count()
        >= cluster.managers.size();
  }

  public void watch() {
    world.after(PERIOD, this::watch);
    enabled |=
        cluster.managers.stream()
            .anyMatch(host -> host.manager != null && host.manager.level() == NEXT_LEVEL);
    for (Host host : servers) {
      boolean isOld = host.level < NEXT_LEVEL;
      if (isOld || host.healthySince() > allNewSinceNanos) {
        allNewSinceNanos = isOld ? world.nanos() : Math.min(world.nanos(), host.healthySince());
      }
      if (enabled && isOld && takesPart(host) && !mayHaveForgotten()) {
        verdicts.broken(RULE, -1, host.name + " takes part with a build that is too old");
      }
    }
    if (!enabled && world.nanos() - allNewSinceNanos > ENABLING_NANOS && !mayHaveForgotten()) {
      verdicts.broken(RULE, -1, "all run the new build, and its level has not been enabled");
    }
  }

  private static boolean takesPart(Host host) {
    Manager manager = host.manager;
    return manager != null
        ? manager.isLeader()
        : Arrays.stream(host.nodes).anyMatch(node -> node != null && node.isRegistered());
  }
}
