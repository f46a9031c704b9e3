package dev.understudy.simulation.operators;

import dev.understudy.emulator.World;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Replaces processes in turn, and knows of them only what a readiness probe tells. */
public final class Supervisor {
  private static final Duration PROBE_PERIOD = Duration.ofMillis(20);

  private final World world;
  private final EmulatedCluster cluster;
  private final Consumer<Host> onStopping;
  private final Consumer<Host> onStopped;

  /** The second callback may change the disks, and the process is then started again. */
  public Supervisor(
      World world, EmulatedCluster cluster, Consumer<Host> onStopping, Consumer<Host> onStopped) {
    this.world = world;
    this.cluster = cluster;
    this.onStopping = onStopping;
    this.onStopped = onStopped;
  }

  /** Each is stopped as soon as every process is ready, and stays away for that long. */
  public void roll(List<Host> hosts, Duration absence, Runnable done) {
    if (!Stream.concat(cluster.managers.stream(), cluster.nodes.stream()).allMatch(Host::isReady)) {
      world.after(PROBE_PERIOD, () -> roll(hosts, absence, done));
    } else if (hosts.isEmpty()) {
      done.run();
    } else {
      replace(hosts.get(0), absence, () -> roll(hosts.subList(1, hosts.size()), absence, done));
    }
  }

  private void replace(Host host, Duration absence, Runnable then) {
    Runnable start =
        () -> {
          onStopped.accept(host);
          host.release();
          then.run();
        };
    onStopping.accept(host);
    host.leave(
        () -> {
          onStopping.accept(host);
          world.after(absence, start);
        },
        () -> {});
  }
}
