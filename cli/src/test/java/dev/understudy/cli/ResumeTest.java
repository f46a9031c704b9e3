package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.understudy.cli.cluster.Linux;
import dev.understudy.cli.cluster.LocalCluster;
import dev.understudy.cli.cluster.LocalProcess;
import dev.understudy.cli.support.Operations;
import dev.understudy.cli.support.ProcessNames;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.runtime.disk.BootFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What real processes resume from unaided, and where they wait. */
@Order(0)
class ResumeTest {
  @TempDir private Path scratch;
  private LocalCluster cluster;
  private int writes;

  @AfterEach
  void stop() throws IOException {
    cluster.stopAll();
    cluster.close();
  }

  @Test
  void threeNodesResumeFromRebootsKillsAndDeaths() throws Exception {
    up(3);
    reboot("TERM");
    startAllBut();
    write();

    await(Operations::isWhole);
    reboot("KILL");
    startAllBut();
    write();
    await(Operations::isWhole);

    cluster.stopAll();
    named("node:0", "node:1").forEach(node -> Linux.deleteTree(node.directory()));
    startAllBut();
    write();

    await(Operations::isWhole);
    cluster.stopAll();
    startAllBut("node:2", "manager:0");
    write();

    LocalProcess.stop("KILL", named("node:0"));
    write();
  }

  @Test
  void aLargerClusterOutlivesTwoMembers() throws Exception {
    up(4);
    JsonNode status = run("status", "--key=alice", "--json").json();
    LocalProcess.stop(
        "KILL", named(status.get("primary").asText(), status.get("backups").get(0).asText()));
    write();
  }

  @Test
  void aNodeThatStaysAwayAfterABlackoutMustBeGivenUp() throws Exception {
    up(3);
    reboot("KILL");
    startAllBut("node:2");
    await(status -> status.unavailable() == status.partitions() && status.nodesUp() == 2);
    assertTrue(run("status").exits(0).contains("waiting for node:2"));
    assertTrue(run("write-off", "--absent").exits(0).contains("`understudy recover`"));
    assertEquals("[\"node:2\"]", run("status", "--json").json().get("awaited").toString());
    run("write-off", "--absent", "--yes").exits(1);

    String dryRun = run("recover").exits(0);
    assertTrue(dryRun.contains("Erase the missing disks of node:2"), dryRun);
    run("recover", "--accept-loss", dryRun.substring(dryRun.lastIndexOf(' ') + 1)).exits(0);
    write();
  }

  private void up(int nodes) throws Exception {
    Path directory = scratch.resolve("cluster");
    Run.start(
            scratch,
            "cluster",
            "up",
            "--dir=" + directory,
            "--nodes=" + nodes,
            "--partitions=6",
            "--store=memory",
            "--small")
        .exits(0);
    cluster = LocalCluster.in(directory);
    write();
  }

  /** A message's id counts the writes before it, so none of those can be lost. */
  private void write() throws Exception {
    assertEquals(Integer.toString(++writes), run("call", "append", "alice", "hi").exits(0));
  }

  private void reboot(String signal) {
    LocalProcess.stop(signal, cluster.processes());
    BootFiles.ofThisMachine().forget(cluster.root());
  }

  private void startAllBut(String... dead) throws IOException {
    cluster.start(
        cluster.processes().stream().filter(each -> !named(dead).contains(each)).toList());
  }

  private List<LocalProcess> named(String... names) {
    return Stream.of(names).map(ProcessNames::machine).map(cluster::process).toList();
  }

  private void await(Predicate<Status> condition) {
    try (Operations operations = cluster.operations()) {
      operations.await("the next step may start", condition, Duration.ofSeconds(60), () -> {});
    }
  }

  private Run run(String command, String... arguments) throws IOException {
    List<String> all = new ArrayList<>(List.of(command, "--cluster", cluster.shape().address()));
    all.addAll(List.of(arguments));
    return Run.start(scratch, all.toArray());
  }
}
