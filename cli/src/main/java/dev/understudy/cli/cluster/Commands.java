package dev.understudy.cli.cluster;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.understudy.cli.Main;
import dev.understudy.cli.cluster.ClusterLayout.Place;
import dev.understudy.process.options.StoreKind;
import dev.understudy.workload.scenario.ProcessId;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the command line of each process. */
final class Commands {
  /** Marks a node that has cores of its own, so that a load generator can keep off them. */
  static final String PINNED = "-Dunderstudy.pinned=true";

  private static final int MANY_PARTITIONS = 2_000;
  private static final int PARTITIONS_WORTH_OPTIMIZING = 30_000;
  private static final int MANAGER_YOUNG_MB = 128;
  private static final int PARTITIONS_PER_MB = 400;
  private static final int LEAST_PAUSELESS_CORES = 4;
  private static final long LEAST_PAUSELESS_MEMORY_MB = 12_000;

  private final ClusterLayout shape;
  private final Launch launch;
  private final List<Place> nodes;
  private final @Nullable Cores cores;

  Commands(ClusterLayout shape, Launch launch) {
    this.shape = shape;
    this.launch = launch;
    nodes = shape.places().stream().filter(Commands::isNode).toList();
    cores = launch.coresPerNode() == 0 ? null : new Cores(launch.coresPerNode(), nodes.size());
  }

  static boolean isNode(Place place) {
    return place.machine().role() == ProcessId.Role.NODE;
  }

  /** Everything up to and including the main class. */
  List<String> java(Place place) {
    List<String> command = new ArrayList<>();
    if (cores != null) {
      command.addAll(
          List.of(
              "taskset", "-c", isNode(place) ? cores.ofNode(nodes.indexOf(place)) : cores.rest()));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    List<String> options = new ArrayList<>(optionsIn("common.options"));
    options.addAll(optionsIn("server.options"));
    options.addAll(isNode(place) ? optionsIn("failover.options") : List.of());
    if (isNode(place) && launch.small()) {
      options.addAll(optionsIn("small.options"));
    } else if (isNode(place) && ownsMachine()) {
      options.addAll(pauselessOptions((Linux.memoryBytes() >> 20) / 4));
    } else {
      options.add("-XX:+UseG1GC");
      options.addAll(isNode(place) ? optionsIn("node.options") : List.of());
    }
    long heapMb = isNode(place) ? heapMb() : managerHeapMb();
    if (cores != null && isNode(place)) {
      options.addAll(List.of(PINNED, "-XX:ParallelGCThreads=" + launch.coresPerNode()));
      if (launch.store() == StoreKind.MEMORY && heapMb > 0) {
        long youngMb = Math.min(128L * launch.coresPerNode(), heapMb / 8);
        // What survives one collection mostly stays, so it is copied only once.
        options.addAll(List.of("-Xmn" + youngMb + "m", "-XX:MaxTenuringThreshold=0"));
      } else if (launch.store() == StoreKind.DISK) {
        // What survives grows with the loops, and so do the threads that copy it.
        options.add("-XX:MaxNewSize=" + Math.max(128, 64 * launch.coresPerNode()) + "m");
      }
    }
    if (!isNode(place) && shape.partitions() < PARTITIONS_WORTH_OPTIMIZING) {
      // A failure throws optimized code away, and compiling it again costs more than it saves.
      options.add("-XX:TieredStopAtLevel=1");
      // A rehearsal calls what runs once for a batch too seldom to have it compiled.
      options.add("-XX:CompileThresholdScaling=0.1");
    }
    if (heapMb > 0 && !isNode(place)) {
      // With so much room, few failovers meet a collection.
      options.add("-Xmn" + Math.min(MANAGER_YOUNG_MB, heapMb / 2) + "m");
      // Otherwise the first fifteen collections each copy every configuration.
      options.add("-XX:MaxTenuringThreshold=1");
    }
    if (heapMb > 0) {
      options.addAll(
          List.of(
              "-Xms" + heapMb + "m",
              "-Xmx" + heapMb + "m",
              "-XX:+AlwaysPreTouch",
              "-XX:+UseTransparentHugePages"));
    }
    // The JVM refuses two collectors, where for every other option the last one wins.
    if (launch.jvm().stream().anyMatch(Commands::choosesCollector)) {
      options.removeIf(Commands::choosesCollector);
    }
    command.addAll(options);
    command.addAll(launch.jvm());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    return command;
  }

  /**
   * Whether a node of the disk store is this machine's only process, and its heap is left to us.
   */
  private boolean ownsMachine() {
    return shape.hosts().size() > 1
        && shape.places().size() == 1
        && launch.store() == StoreKind.DISK
        && cores == null
        && launch.heapMb() == 0
        && !setsHeap()
        && launch.jvm().stream().noneMatch(Commands::choosesCollector)
        && Runtime.getRuntime().availableProcessors() >= LEAST_PAUSELESS_CORES
        && (Linux.memoryBytes() >> 20) >= LEAST_PAUSELESS_MEMORY_MB
        && hasShenandoah();
  }

  /** Oracle's builds of the JDK leave it out, and its options with it. */
  static boolean hasShenandoah() {
    try {
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .getVMOption("ShenandoahGCMode");
      return true;
    } catch (IllegalArgumentException absent) {
      return false;
    }
  }

  /**
   * G1 stops a busy node for some milliseconds several times a second, and a write waits for three
   * nodes. Shenandoah does not, and unlike ZGC it gets huge pages on a usual Linux. Collecting when
   * the heap is half full keeps garbage from being taken for a call that hoards memory.
   */
  static List<String> pauselessOptions(long heapMb) {
    return List.of(
        "-XX:+UseShenandoahGC",
        // No thread can allocate while the heap grows, which has taken virtual machines seconds.
        "-Xms" + heapMb + "m",
        "-Xmx" + heapMb + "m",
        // Java 17 ignores a SoftMaxHeapSize below -Xms.
        "-XX:+UnlockExperimentalVMOptions",
        "-XX:ShenandoahMinFreeThreshold=50",
        "-XX:+AlwaysPreTouch",
        "-XX:+UseTransparentHugePages");
  }

  /** In a virtual machine the first touch of a page is slow, and would fall inside a collection. */
  private long heapMb() {
    if (launch.heapMb() > 0 || setsHeap()) {
      return launch.heapMb();
    }
    long wanted = launch.coresPerNode() * (launch.store() == StoreKind.MEMORY ? 1536L : 1024L);
    return Math.min(wanted, (Linux.memoryBytes() >> 20) / 2 / nodes.size());
  }

  /**
   * Fixed for a large cluster, at about eight times the state. A heap that grows collects often,
   * and into untouched pages, just when a failure is being handled.
   */
  private long managerHeapMb() {
    return shape.partitions() < MANY_PARTITIONS || setsHeap()
        ? 0
        : Math.min(256 + shape.partitions() / PARTITIONS_PER_MB, (Linux.memoryBytes() >> 20) / 4);
  }

  private boolean setsHeap() {
    return launch.jvm().stream().anyMatch(option -> option.matches("-Xm[sx].*"));
  }

  /** The subcommand and its options. */
  List<String> arguments(Place place, Path directory, int foundingNodes) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                isNode(place) ? "node" : "manager",
                "--id=" + place.machine().index(),
                directoryOption(directory),
                "--host=" + shape.host(),
                "--port=" + place.port(),
                "--http-port=" + place.httpPort(),
                "--managers=" + shape.address()));
    if (shape.zones() > 1) {
      arguments.add("--zone=" + place.zone());
    }
    if (isNode(place)) {
      arguments.addAll(
          List.of(
              "--rack=" + place.rack(), "--loops=" + shape.loops(), "--store=" + launch.store()));
      arguments.add("--sharers=" + (cores == null ? nodes.size() : 1));
      arguments.addAll(launch.service());
    } else if (foundingNodes > 0) {
      arguments.addAll(
          List.of(
              "--init",
              "--nodes=" + foundingNodes * shape.loops(),
              "--partitions=" + shape.partitions(),
              "--replicas=" + shape.replicas()));
    }
    arguments.addAll(launch.security());
    arguments.addAll(launch.tuning());
    return arguments;
  }

  static String directoryOption(Path directory) {
    return "--dir=" + directory;
  }

  private static boolean choosesCollector(String option) {
    return option.matches("-XX:\\+Use\\w+GC");
  }

  private static List<String> optionsIn(String resource) {
    try (InputStream in = Objects.requireNonNull(Commands.class.getResourceAsStream(resource))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
