package dev.understudy.cli.options;

import dev.understudy.cli.cluster.Launch;
import dev.understudy.process.ServerOptions;
import dev.understudy.process.options.SecurityOptions;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.options.StoreKind;
import dev.understudy.process.options.TuningOptions;
import dev.understudy.process.support.Ranges;
import dev.understudy.protocol.NodeIds;
import dev.understudy.workload.scenario.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options for starting processes that {@code cluster up} and {@code drill} share. */
public final class LaunchOptions {
  @Option(
      names = "--store",
      paramLabel = "memory|disk",
      description = "Where a service's state lives. Default: disk.")
  public @Nullable StoreKind store;

  @Option(
      names = "--cores-per-node",
      paramLabel = "N",
      description =
          "Pin each node to cores of its own, and keep the managers and the load off them.")
  public @Nullable Integer coresPerNode;

  @Option(
      names = "--heap-mb",
      paramLabel = "N",
      description =
          "Give each node a fixed heap, touched at the start. Default: one that grows, or for pinned nodes 1536 a core (1024 with --store disk).")
  public @Nullable Integer heapMb;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description =
          "Loops in each node. Default: 1, or one for each pinned core (for every two, with the disk store).")
  public @Nullable Integer loops;

  @Option(
      names = "--port",
      paramLabel = "FIRST",
      description = "The first of the ports to use. Default: any free ones.")
  public @Nullable Integer port;

  @Option(
      names = "--http-port",
      paramLabel = "FIRST",
      description = "Give each process a port, from this one on, for /metrics, /health and /ready.")
  public @Nullable Integer httpPort;

  @Option(
      names = "--small",
      description = "Trade the nodes' peak speed for less memory and fewer threads.")
  public @Nullable Boolean small;

  @Option(
      names = "--jvm",
      paramLabel = "OPTION",
      description =
          "A JVM option for every process, as in --jvm=-Xmx2g. An empty one drops those given earlier.")
  public List<String> jvm = new ArrayList<>();

  @Option(
      names = "--record",
      description = "Have each process record its inputs beside its log, for `replay`.")
  public boolean record;

  @Option(
      names = "--record-mb",
      paramLabel = "N",
      description = "The same, with another limit than 1000 MB for each recording. 0 turns it off.")
  public @Nullable Integer recordMb;

  @Mixin public ServiceOptions service = new ServiceOptions();
  @Mixin public SecurityOptions security = new SecurityOptions();
  @Mixin public TuningOptions tuning = new TuningOptions();

  /**
   * The loops of a new cluster's nodes. The disk store's workers keep the other cores busy, and a
   * further loop would only add syncs and packets.
   */
  public int loopsOr(int unpinned, Settings settings) {
    if (loops != null || coresPerNode == null || coresPerNode <= 0) {
      return Objects.requireNonNullElse(loops, unpinned);
    }
    boolean onDisk = Objects.requireNonNullElse(store, StoreKind.of(settings)) == StoreKind.DISK;
    return Math.min(onDisk ? (coresPerNode + 1) / 2 : coresPerNode, NodeIds.MAX_LOOPS);
  }

  /** These options, with earlier ones for each group that was not given. */
  public Launch over(Launch earlier) {
    return new Launch(
        Objects.requireNonNullElse(store, earlier.store()),
        Ranges.require(
            "--cores-per-node",
            Objects.requireNonNullElse(coresPerNode, earlier.coresPerNode()),
            0,
            1024),
        Ranges.require(
            "--heap-mb", Objects.requireNonNullElse(heapMb, earlier.heapMb()), 0, 1 << 24),
        Objects.requireNonNullElse(small, earlier.small()),
        earlier.faults(),
        Ranges.require(
            "--record-mb",
            Objects.requireNonNullElse(
                recordMb, record ? ServerOptions.DEFAULT_RECORD_MB : earlier.recordMb()),
            0,
            1_000_000),
        orElse(jvm, earlier.jvm()).stream().filter(option -> !option.isBlank()).toList(),
        service.over(earlier.service()),
        orElse(security.arguments(), earlier.security()),
        orElse(tuning.arguments(), earlier.tuning()));
  }

  private static List<String> orElse(List<String> given, List<String> earlier) {
    return given.isEmpty() ? earlier : given;
  }
}
