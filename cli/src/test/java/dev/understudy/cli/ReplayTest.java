package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.api.Key;
import dev.understudy.api.Write;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayTest {
  /** It numbers calls in a field, which a new primary does not have. */
  private static final String ON_A_STORE =
      """
      import dev.understudy.api.*;
      interface Tickets { @Write long take(@Key String key, long amount); }
      public class Impl implements Tickets {
        private long taken;
        public Impl(Store store) {}
        public long take(String key, long amount) { CHANGE; return taken += amount; }
      }
      """;

  private static final String ON_THE_HEAP =
      """
      import dev.understudy.api.*;
      interface Tickets {
        @Write long take(@Key String key, long amount);
        @Read long taken(@Key String key);
      }

      public class Impl implements Tickets, HeapState<Long> {
        private long taken;
        public long taken(String key) { return taken; }
        public long take(String key, long amount) { CHANGE; return taken += amount; }
        public Long save() { return taken; }
        public void load(Long state) { taken = state; }
      }
      """;

  @TempDir private Path scratch;

  private Run run(Object... arguments) throws IOException {
    return Run.start(scratch, arguments);
  }

  @AfterEach
  void stop() throws Exception {
    if (Files.exists(scratch.resolve("cluster"))) {
      run("cluster", "down", "--dir", scratch.resolve("cluster")).exits(0);
    }
  }

  @Test
  void aStoppedNodeIsReplayedThroughAChosenWriteAndLeftUntouched() throws Exception {
    Path cluster = scratch.resolve("cluster");
    Path node = cluster.resolve("node-1");
    String address =
        run("cluster", "up", "--dir", cluster, "--managers=1", "--partitions=1", "--small")
            .exits(0);
    String id = run("call", "--cluster", address, "--new-id").exits(0);
    run("call", "--cluster", address, "append", "alice", "one").exits(0);
    run("call", "--cluster", address, "--id", id, "append", "alice", "two").exits(0);
    run("call", "--cluster", address, "append", "alice", "three").exits(0);
    run("replay", "--dir", node, "--partition=0").refuses(2, "a node is running");
    stop();
    List<String> before = files(node);

    List<String> lines =
        run("replay", "--dir", node, "--partition=0", "--to", id, "unread", "alice")
            .exits(0)
            .lines()
            .toList();
    assertEquals(3, lines.size());
    assertTrue(lines.get(1).endsWith("\"args\":[\"alice\",\"two\"],\"result\":2}"), lines.get(1));
    assertEquals("{\"result\":2}", lines.get(2));
    run("replay", "--dir", node, "--partition=0", "--to=99").refuses(2, "the log ends at");
    run("replay", "--dir", node, "--partition=7").refuses(2, "has no partition 7");
    assertEquals(before, files(node));
  }

  @Test
  void aFieldLostInARestartShowsInAnIncidentAndReplaysExactlyButNotWithAnotherBuild()
      throws Exception {
    Path same = build(ON_A_STORE, "");
    String address = start(same);
    assertEquals("1", run("call", "--cluster", address, "take", "ann", 1).exits(0));
    stop();
    address = start(same);
    assertEquals("2", run("call", "--cluster", address, "take", "ann", 2).exits(0));
    assertEquals("5", run("call", "--cluster", address, "take", "ann", 3).exits(0));
    Path incident =
        Files.writeString(
            scratch.resolve("incident.toml"),
            run("incident", "--cluster", address, "--key=ann").exits(0));
    stop();

    run("sim", incident, "--explore", "--seeds=1", "--classpath", same, "--out", scratch).exits(1);
    Scenario shrunk = Scenario.read(scratch.resolve("seed-1.toml"));
    assertEquals(3, Scenario.read(incident).origin().calls().size());
    assertEquals(2, shrunk.origin().calls().size(), shrunk.toToml());
    assertEquals(0, shrunk.workload().rate());

    assertEquals(5, replay(same).json().get("result").asInt());
    JsonNode line = lastLine(replay(build(ON_A_STORE, "if (amount == 2) amount++")));
    assertEquals(
        "[\"ann\",2] 3 2",
        line.get("args") + " " + line.get("result") + " " + line.at("/logged/result"));
    line = lastLine(replay(build(ON_A_STORE, "if (amount == 2) throw new Error(key)")));
    assertTrue(line.get("error").asText().contains("java.lang.Error: ann"), line.toString());

    replayRecordings(same).exits(0);
    String report = replayRecordings(build(ON_A_STORE, "if (amount == 2) amount++")).exits(1);
    assertEquals(1, report.lines().filter(each -> each.contains("it differs")).count(), report);
  }

  @Test
  void aFailingDrillKeepsRecordingsThatReplayThroughAFailoverAndAFullCopy() throws Exception {
    Path scenario =
        Files.writeString(
            scratch.resolve("wipe.toml"),
            """
            fleet = { nodes = 3, managers = 1, partitions = 3 }
            workload = { users = 50, clients = 1, rate = 200, warmup = "1s", duration = "7s" }
            fault = [{ at = "1s", do = "wipe", target = "node:0", for = "1s" }]
            expect = { acked_writes = 0 }
            """);
    run("drill", scenario, "--small", "--record").exits(1);
    Path logs = firstIn(scratch, "understudy-drill-.*-logs");
    Path trace = scratch.resolve("trace");

    String report = run("replay", "--recording", logs, "--trace", trace).exits(0);
    assertEquals(5, report.lines().count(), report);
    assertTrue(Files.readString(trace).contains("append(u"));
    assertTrue(Files.exists(scratch.resolve("trace.html")));

    Path damaged = firstIn(logs, "manager.*recording");
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[40] ^= 1;
    Files.write(damaged, bytes);
    run("replay", "--recording", logs).refuses(2, damaged + " is damaged");
  }

  private static Path firstIn(Path directory, String name) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().matches(name))
          .findFirst()
          .orElseThrow();
    }
  }

  @Test
  void aHeapServiceIsComparedWithTheLoggedResults() throws Exception {
    Path same = build(ON_THE_HEAP, "");
    String address = start(same);
    for (int amount = 1; amount <= 3; amount++) {
      run("call", "--cluster", address, "take", "ann", amount).exits(0);
    }
    stop();

    assertEquals(6, replay(same).json().get("result").asInt());
    replayRecordings(same).exits(0);
    JsonNode line = lastLine(replay(build(ON_THE_HEAP, "if (amount == 2) amount--")));
    assertEquals(
        "[\"ann\",2] 2 true",
        line.get("args") + " " + line.get("result") + " " + line.get("differs"));
  }

  interface Tickets {
    @Write
    long take(@Key String key, long amount);
  }

  @Test
  void writesThatSharedASaveAreReplayedThroughAnyOfThem() throws Exception {
    Path same = build(ON_THE_HEAP, "");
    try (Cluster cluster = Cluster.connect(start(same))) {
      Remote<Tickets> tickets = cluster.service(Tickets.class);
      Stream.generate(() -> tickets.async(each -> each.take("ann", 1)))
          .limit(200)
          .toList()
          .forEach(CompletableFuture::join);
    }
    stop();

    List<String> lines = replay(same).exits(0).lines().toList();
    assertEquals(200, lines.size());
    String index = new ObjectMapper().readTree(lines.get(149)).get("index").asText();
    assertEquals(150, replay(same, "--to", index, "taken", "ann").json().get("result").asInt());
    Path savingMore =
        build(
            ON_THE_HEAP.replace(
                "return taken += amount", "return (taken += amount) == 200 ? taken++ : taken"),
            "");
    replay(savingMore).refuses(1, "changes other rows than it did");
  }

  private Path build(String source, String change) throws IOException {
    return Run.compile(scratch, source.replace("CHANGE", change));
  }

  private String start(Path classes) throws Exception {
    return run(
            "cluster",
            "up",
            "--dir",
            scratch.resolve("cluster"),
            "--managers=1",
            "--nodes=1",
            "--replicas=1",
            "--partitions=1",
            "--small",
            "--record",
            "--service=Impl",
            "--classpath",
            classes)
        .exits(0);
  }

  private Run replay(Path classes, String... more) throws IOException {
    Stream<Object> usual =
        Stream.of(
            "replay",
            "--dir",
            scratch.resolve("cluster/node-0"),
            "--partition=0",
            "--service=Impl",
            "--classpath",
            classes);
    return run(Stream.concat(usual, Stream.of(more)).toArray());
  }

  private Run replayRecordings(Path classes) throws IOException {
    return run("replay", "--recording", scratch.resolve("cluster/logs"), "--classpath", classes);
  }

  private static JsonNode lastLine(Run failing) throws Exception {
    return new ObjectMapper()
        .readTree(failing.exits(1).lines().reduce("", (earlier, last) -> last));
  }

  private static List<String> files(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.map(file -> file + " " + file.toFile().lastModified()).sorted().toList();
    }
  }
}
