package dev.understudy.cli.cluster;

import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.process.support.Json;
import dev.understudy.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}.
 *
 * @param address the managers
 * @param clusterAddress the same with the cluster's id, once the cluster has been seen up
 * @param foundingNodes how many nodes the first layout waits for; 0 once the cluster exists, after
 *     which no manager is told to create it again
 * @param removed the names of processes that have left the cluster for good
 */
public record ClusterFile(
    String address,
    @Nullable String clusterAddress,
    List<Started> processes,
    int format,
    ClusterLayout shape,
    Launch launch,
    int foundingNodes,
    List<String> removed) {
  static final String NAME = "cluster.json";
  static final int FORMAT = 1;

  /** A process as it was last started. A manager has no rack. */
  public record Started(
      String name,
      int zone,
      @Nullable Integer rack,
      long pid,
      String dir,
      int port,
      @Nullable Integer httpPort,
      String log) {}

  public static ClusterFile describing(ClusterLayout shape, Launch launch, int foundingNodes) {
    return new ClusterFile(
        shape.address(), null, List.of(), FORMAT, shape, launch, foundingNodes, List.of());
  }

  public static boolean existsIn(Path directory) {
    return DurableFiles.exists(directory.resolve(NAME));
  }

  public static ClusterFile read(Path directory) throws IOException {
    if (!existsIn(directory)) {
      throw new IllegalArgumentException(directory + " holds no cluster: it has no " + NAME);
    }
    ClusterFile file = Json.read(directory.resolve(NAME), ClusterFile.class);
    if (file.format() != FORMAT) {
      throw new IllegalArgumentException(
          directory.resolve(NAME) + " has format " + file.format() + ", not " + FORMAT);
    }
    return file;
  }

  public ClusterFile with(ClusterLayout newShape, Launch newLaunch) {
    return new ClusterFile(
        address, clusterAddress, processes, format, newShape, newLaunch, foundingNodes, removed);
  }

  ClusterFile founded(long cluster) {
    String named = new ClusterAddress(cluster, Address.parseAll(address)).toString();
    return new ClusterFile(address, named, processes, format, shape, launch, 0, removed);
  }

  ClusterFile with(Started process) {
    List<Started> all = new ArrayList<>(processes);
    all.replaceAll(each -> each.name().equals(process.name()) ? process : each);
    if (!all.contains(process)) {
      all.add(process);
    }
    return new ClusterFile(
        address, clusterAddress, all, format, shape, launch, foundingNodes, removed);
  }

  ClusterFile without(String name) {
    List<Started> rest = processes.stream().filter(each -> !each.name().equals(name)).toList();
    return new ClusterFile(
        address,
        clusterAddress,
        rest,
        format,
        shape,
        launch,
        foundingNodes,
        Stream.concat(removed.stream(), Stream.of(name)).toList());
  }
}
