package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.cli.cluster.Linux;
import dev.understudy.inbox.Inbox;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, started as an operator would start them. */
@Order(0)
class ClusterTest {
  @TempDir private Path scratch;

  private Run run(Object... arguments) throws IOException {
    return Run.start(scratch, arguments);
  }

  private Path directory() {
    return scratch.resolve("cluster");
  }

  @AfterEach
  void stop() throws Exception {
    run("cluster", "down", "--dir", directory()).exits(0);
  }

  @Test
  void acknowledgedWritesSurviveKillingEverythingAndLosingTwoDisks() throws Exception {
    String address =
        run(
                "cluster",
                "up",
                "--dir",
                directory(),
                "--nodes=4",
                "--racks=4",
                "--partitions=12",
                "--small")
            .exits(0);
    JsonNode status = run("status", "--cluster", address, "--json").json();
    assertTrue(address.startsWith(status.get("cluster").asText() + "@"), address);
    assertEquals(address, status.get("cluster_address").asText());
    run("call", "--cluster", address, "--cluster-id", "f".repeat(16), "unread", "alice").exits(2);
    String id = run("call", "--cluster", address, "--new-id").exits(0);
    assertEquals(
        "1", run("call", "--cluster", address, "--id", id, "append", "alice", "hi").exits(0));
    Path scenario =
        Files.writeString(
            scratch.resolve("load.toml"),
            "[workload]\nusers = 200\nclients = 2\nrate = 300\nduration = \"5s\"\n[expect]\nunanswered = 0\n");
    Path history = scratch.resolve("history.jsonl");
    try (Run load =
        run("load", scenario, "--cluster", address, "--history", history, "--json")
            .awaitOutput("longest wait")) {
      stop();
      Linux.deleteTree(directory().resolve("node-0"));
      Linux.deleteTree(directory().resolve("node-1"));
      assertEquals(address, run("cluster", "up", "--dir", directory()).exits(0));
      assertTrue(load.json().get("acked_writes").asLong() > 100);
    }
    assertTrue(run("check", history, "--json").json().get("ok").asBoolean());
    assertEquals(
        "1", run("call", "--cluster", address, "--id", id, "append", "alice", "hi").exits(0));
    run("cluster", "replace-manager", "--dir", directory(), "manager:1").exits(0);
    assertEquals("1", run("call", "--cluster", address, "unread", "alice").exits(0));
  }

  @Test
  void aClusterIsWatchedRestartedAndGrown() throws Exception {
    int port = FreePorts.firstOf(20);
    String address =
        run(
                "cluster",
                "up",
                "--dir",
                directory(),
                "--managers=1",
                "--partitions=6",
                "--small",
                "--store=memory",
                "--port",
                port,
                "--http-port",
                port + 10)
            .exits(0);
    JsonNode status = run("status", "--cluster", address, "--key", "alice", "--json").json();
    assertEquals(6, status.get("serving").asInt());
    assertEquals("manager:0", status.get("manager_leader").asText());
    assertEquals(2, status.get("backups").size());
    assertTrue(get(port + 10, "/metrics").contains("understudy_partitions_serving 6"));
    assertTrue(get(port + 11, "/metrics").contains("understudy_node_replicas{loop=\"0\"} 6"));
    assertEquals("ready\n", get(port + 11, "/ready"));
    assertAHotKeyIsNamed(address, port + 11);

    long before = ClusterFile.read(directory()).processes().get(1).pid();
    run("cluster", "restart", "--dir", directory(), "--by-rack", "node:0").exits(0);
    assertNotEquals(before, ClusterFile.read(directory()).processes().get(1).pid());
    assertTrue(run("incident", "--cluster", address).exits(0).contains("do = \"restart\""));

    run("cluster", "restart", "--dir", directory()).exits(0);
    List<Instant> starts =
        ClusterFile.read(directory()).processes().stream()
            .map(each -> ProcessHandle.of(each.pid()).orElseThrow())
            .map(process -> process.info().startInstant().orElseThrow())
            .toList();
    assertEquals(Collections.max(starts), starts.get(0), "the manager is restarted last");

    run("cluster", "up", "--dir", directory(), "--partitions=7").refuses(2, "cannot change");
    run("cluster", "up", "--dir", directory(), "--nodes=4").exits(0);
    run("cluster", "remove", "--dir", directory(), "node:0").exits(0);
    status = run("status", "--cluster", address, "--key", "alice", "--json").json();
    assertEquals(3, status.get("nodes").asInt());
    assertFalse((status.get("primary") + " " + status.get("backups")).contains("node:0"));
  }

  private void assertAHotKeyIsNamed(String address, int firstNodesPort) throws Exception {
    String key = "a\"b\n\u001b[2J";
    try (Cluster cluster = Cluster.connect(address)) {
      Inbox inbox = cluster.service(Inbox.class).blocking();
      Thread caller = new Thread(() -> callUntilClosed(inbox, key));
      caller.start();
      long giveUpNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
      while (!run("status", "--cluster", address)
          .exits(0)
          .contains("hot key \"a\\\"b\\n\\u001B[2J\"")) {
        assertTrue(System.nanoTime() < giveUpNanos, "the key was never named");
      }
      JsonNode status = run("status", "--cluster", address, "--key", key, "--json").json();
      assertEquals(key, status.get("hot_keys").get(0).get("key").asText());
      int primary = Integer.parseInt(status.get("primary").asText().substring("node:".length()));
      String metrics = get(firstNodesPort + primary, "/metrics");
      assertTrue(metrics.contains("hot_key_requests_per_second{") && !metrics.contains("key="));
    }
  }

  private static void callUntilClosed(Inbox inbox, String key) {
    assertThrows(
        CallFailedException.class,
        () -> {
          while (true) {
            inbox.unread(key);
          }
        });
  }

  private static String get(int port, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build();
    return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
