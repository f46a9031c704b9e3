package dev.understudy.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.protocol.Partitioning;
import dev.understudy.remote.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The smallest real cluster: a manager, a node and two partitions. */
final class OneNode {
  final Path directory;
  private final Path scratch;
  private final int nodes;
  private int replicas = 1;
  private String partitions = "--partitions=2";
  private String address = "";

  OneNode(Path scratch, String name) {
    this(scratch, name, 1);
  }

  /** With two nodes, each has one of the partitions. */
  OneNode(Path scratch, String name, int nodes) {
    this.nodes = nodes;
    this.scratch = scratch;
    directory = scratch.resolve(name);
  }

  OneNode withPartitions(int count) {
    partitions = "--partitions=" + count;
    return this;
  }

  OneNode withPartitionsOf(Object source) {
    partitions = "--partitions-of=" + source;
    return this;
  }

  OneNode withReplicas(int count) {
    replicas = count;
    return this;
  }

  String address() {
    return address;
  }

  Cluster connect() {
    return Cluster.connect(address);
  }

  static String keyIn(int partition) {
    return Stream.iterate("a", name -> name + "b")
        .filter(name -> Partitioning.partitionOf(name, 2) == partition)
        .findFirst()
        .orElseThrow();
  }

  OneNode up(Object... options) throws Exception {
    address = starting(options).exits(0);
    return this;
  }

  Run starting(Object... options) throws IOException {
    List<Object> all = new ArrayList<>(List.of("cluster", "up", "--dir", directory, "--small"));
    all.addAll(List.of("--nodes=" + nodes, "--managers=1", "--replicas=" + replicas, partitions));
    all.addAll(List.of(options));
    return Run.start(scratch, all.toArray());
  }

  void down() throws Exception {
    if (directory.resolve("cluster.json").toFile().exists()) {
      Run.start(scratch, "cluster", "down", "--dir", directory).exits(0);
    }
  }

  void kill(String name) throws IOException {
    for (ClusterFile.Started each : ClusterFile.read(directory).processes()) {
      if (each.name().equals(name)) {
        ProcessHandle process = ProcessHandle.of(each.pid()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
      }
    }
  }

  String option() {
    return "--cluster=" + address;
  }

  Run run(String command, Object... arguments) throws IOException {
    List<Object> all = new ArrayList<>(List.of(command, option()));
    all.addAll(List.of(arguments));
    return Run.start(scratch, all.toArray());
  }

  /** The bodies in a user's inbox, newest first. */
  List<String> inbox(String user) throws Exception {
    return new ObjectMapper()
        .readTree(run("call", "list", user, 100).exits(0))
        .findValuesAsText("body");
  }
}
