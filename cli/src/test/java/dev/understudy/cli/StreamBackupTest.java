package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.inbox.Inbox;
import dev.understudy.protocol.Partitioning;
import dev.understudy.remote.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that read states and logs, on many partitions in a few streams. */
@Timeout(600)
@Order(0)
class StreamBackupTest {
  private static final int PARTITIONS = 2048;

  @TempDir private Path scratch;
  private final List<OneNode> clusters = new ArrayList<>();

  @AfterEach
  void stop() throws Exception {
    for (OneNode cluster : clusters) {
      cluster.down();
    }
  }

  private OneNode start(int streams) throws Exception {
    OneNode cluster = new OneNode(scratch, "cluster" + clusters.size()).withPartitions(PARTITIONS);
    clusters.add(cluster);
    return cluster.up("--set=streams=" + streams);
  }

  private OneNode startLike(Object source) throws Exception {
    OneNode cluster = new OneNode(scratch, "cluster" + clusters.size()).withPartitionsOf(source);
    clusters.add(cluster);
    return cluster.up("--set=streams=0");
  }

  private static void appendToAll(OneNode to, String body) {
    try (Cluster cluster = to.connect()) {
      Inbox inbox = cluster.service(Inbox.class).blocking();
      IntStream.range(0, 300).forEach(user -> inbox.append("u" + user, body));
    }
  }

  private static List<String> export(OneNode of) throws Exception {
    return of.run("export").exits(0).lines().sorted().toList();
  }

  private static List<Path> packsIn(Path backup) throws IOException {
    try (Stream<Path> files = Files.list(backup)) {
      return files.filter(each -> each.toString().endsWith(".pack")).sorted().toList();
    }
  }

  @Test
  void aBackupOutlastsARestartAndADamagedPack() throws Exception {
    Path backup = scratch.resolve("backup");
    OneNode source = start(3);
    appendToAll(source, "first");
    source.run("backup", "--to", backup).exits(0);
    assertFalse(packsIn(backup).isEmpty());
    assertEquals(
        PARTITIONS, source.run("backup", "--to", backup, "--json").json().get("kept").asInt());

    source.down();
    appendToAll(source.up(), "after the restart");
    source.run("backup", "--to", backup).exits(0);

    OneNode target = start(5);
    for (boolean ofItsList : List.of(false, true)) {
      Path pack = packsIn(backup).get(0);
      byte[] bytes = Files.readAllBytes(pack);
      bytes[ofItsList ? bytes.length - 12 : 12]++;
      Files.write(pack, bytes);
      target.run("restore", "--from", backup).refuses(2, "is damaged");
      source.run("backup", "--to", backup).exits(0);
    }
    target.run("restore", "--from", backup).exits(0);
    assertEquals(export(source), export(target));
  }

  @Test
  void itSwitchesToAClusterWithoutStreamsAndBack() throws Exception {
    OneNode first = start(3);
    appendToAll(first, "one");
    OneNode second = startLike(first.address());
    switchOver(first, second);
    appendToAll(second, "two");
    OneNode third = start(5);
    switchOver(second, third);
    assertEquals(List.of("two", "one"), third.inbox("u7"));
    assertEquals(export(second), export(third));
  }

  private static void switchOver(OneNode from, OneNode to) throws Exception {
    to.run("standby", "--of", from.address()).exits(0);
    to.run("promote", "--yes").exits(0);
  }

  @Test
  void anIncidentAndAReplayHaveWhatWasLoggedBeforeAGathering() throws Exception {
    OneNode source = start(0);
    appendToAll(source, "alone");
    source.down();
    source.up("--set=regroup=2");
    Path log = source.directory.resolve("logs/manager-0.log");
    while (!Files.readString(log).contains("streams, and 0 are alone")) {
      appendToAll(source, "meanwhile");
      Thread.sleep(2000);
    }
    appendToAll(source, "gathered");
    int writes = source.inbox("u7").size();

    String incident = source.run("incident", "--key=u7").exits(0);
    assertEquals(writes, incident.split("\"u7\",\"").length - 1, incident);
    source.down();
    int partition = Partitioning.partitionOf("u7", PARTITIONS);
    String from = "--dir=" + source.directory.resolve("node-0");
    String lines = Run.start(scratch, "replay", from, "--partition", partition).exits(0);
    assertTrue(lines.contains("[\"u7\",\"alone\"],\"result\":1"), lines);
    assertTrue(lines.contains("[\"u7\",\"gathered\"],\"result\":" + writes), lines);
  }

  @Test
  void aResumedArchiveAnIncidentAndAReplayHaveEveryWrite() throws Exception {
    Path backup = scratch.resolve("backup");
    OneNode source = start(3);
    appendToAll(source, "saved");
    source.run("backup", "--to", backup, "--archive=0").exits(0);
    appendToAll(source, "missed");
    source.down();
    appendToAll(source.up(), "after the restart");
    source.run("backup", "--to", backup, "--archive=0", "--resume").exits(0);

    OneNode target = startLike(backup);
    target.run("restore", "--from", backup).exits(0);
    assertEquals(export(source), export(target));

    String incident = source.run("incident", "--key=u7").exits(0);
    assertTrue(incident.contains("\"u7\",\"after the restart\""), incident);
    source.down();
    int partition = Partitioning.partitionOf("u7", PARTITIONS);
    Path node = source.directory.resolve("node-0");
    for (String from : List.of("--dir=" + node, "--backup=" + backup)) {
      String lines = Run.start(scratch, "replay", from, "--partition", partition).exits(0);
      assertTrue(lines.contains("[\"u7\",\"after the restart\"],\"result\":3"), lines);
    }
  }
}
