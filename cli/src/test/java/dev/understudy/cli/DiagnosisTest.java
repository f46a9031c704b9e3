package dev.understudy.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import dev.understudy.api.Key;
import dev.understudy.api.Meters;
import dev.understudy.api.ServiceException;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.process.support.Waiting;
import dev.understudy.remote.Cluster;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** What real nodes tell of their calls. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DiagnosisTest {
  private static final String SPAN = "00f067aa0ba902b7";
  private static final String MILLIS = "([0-9.]+) ms";

  @TempDir private Path scratch;
  private OneNode cluster;

  public interface Dozer {
    @Write
    int doze(@Key String key, int millis);

    @Write
    int fail(@Key String key);
  }

  public static final class Dozing implements Dozer {
    private final Meters meters;

    public Dozing(Store store, Meters meters) {
      this.meters = meters;
    }

    @Override
    public int doze(String key, int millis) {
      LoggerFactory.getLogger("dozing").info("dozing for {}", millis);
      meters.count("dozes \"begun\"");
      return meters.time(
          "asleep",
          () -> {
            Waiting.millis(millis);
            return millis;
          });
    }

    @Override
    public int fail(String key) {
      meters.count("dropped");
      throw new AssertionError();
    }
  }

  @AfterEach
  void stop() throws Exception {
    cluster.down();
  }

  private void up(OneNode shape, String... options) throws Exception {
    cluster = shape;
    Stream<String> service = Stream.of("--service=" + Dozing.class.getName());
    cluster.up(Stream.concat(service, Stream.of(options)).toArray());
  }

  private String logs() throws Exception {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(cluster.directory.resolve("logs"))) {
      for (Path file : files.filter(each -> each.toString().endsWith(".log")).toList()) {
        all.append(Files.readString(file));
      }
    }
    return all.toString();
  }

  private static Matcher await(Callable<String> text, String pattern) throws Exception {
    for (int tries = 0; ; tries++) {
      String now = text.call();
      Matcher found = Pattern.compile(pattern).matcher(now);
      if (found.find()) {
        return found;
      }
      assertTrue(tries < 600, pattern + " is not in\n" + now);
      Waiting.millis(100);
    }
  }

  @Test
  void aSlowCallAndTheOneBehindItSayWhereTheirTimeWent() throws Exception {
    int port = FreePorts.firstOf(2);
    up(new OneNode(scratch, "cluster"), "--http-port=" + port);
    try (Cluster client = cluster.connect()) {
      var dozer = client.service(Dozer.class);
      CompletableFuture<Integer> slow = dozer.async(it -> it.doze("alice", 3000));
      String id =
          await(this::logs, "dozing for 3000 \\[doze in partition \\d, request (\\S+)]").group(1);
      assertEquals(0, dozer.blocking().doze("alice", 0));
      assertEquals(3000, slow.join());
      assertThrows(ServiceException.class, () -> dozer.blocking().fail("alice"));

      String times = ", took %1$s: queued %1$s, running %1$s, reading the disk 0.0 ms, waiting";
      String line = "slow call: doze in partition \\d, request %s" + times.formatted(MILLIS);
      assertTrue(Double.parseDouble(await(this::logs, line.formatted(id)).group(3)) >= 3000);
      Matcher behind = await(this::logs, line.formatted("(?!" + id + ")\\S+"));
      assertTrue(Double.parseDouble(behind.group(2)) > Double.parseDouble(behind.group(3)));
      assertFalse(logs().contains("alice"), logs());
    }

    String metrics = get(port + 1, "/metrics");
    for (String line :
        List.of(
            "service_counted_total{name=\"dozes \\\"begun\\\"\"} 2",
            "service_seconds_count{name=\"asleep\"} 2",
            "service_seconds_bucket{name=\"asleep\",le=\"2.5\"} 1")) {
      assertTrue(metrics.contains("understudy_" + line), line + " is not in\n" + metrics);
    }
    assertFalse(metrics.contains("name=\"dropped\""), metrics);
  }

  @Test
  void aNodeThatRecordsExplainsThemTooAndStillReplays() throws Exception {
    up(new OneNode(scratch, "cluster"), "--record", "--set=slow_call=20ms");
    try (Cluster client = cluster.connect()) {
      client.service(Dozer.class).blocking().doze("alice", 30);
      await(this::logs, "slow call: doze");
    }
    cluster.down();
    Run.start(scratch, "replay", "--recording", cluster.directory.resolve("logs")).exits(0);
  }

  @Test
  void aWriteNamesTheBackupThatItWaitedForAndItsKeyIfThatIsAllowed() throws Exception {
    OneNode three = new OneNode(scratch, "cluster", 3).withReplicas(3).withPartitions(6);
    up(three, "--set=slow_call=20ms", "--set=log_keys=true");
    long pid =
        ClusterFile.read(cluster.directory).processes().stream()
            .filter(each -> each.name().equals("node:2"))
            .findAny()
            .orElseThrow()
            .pid();
    try (Cluster client = cluster.connect()) {
      var dozer = client.service(Dozer.class);
      signal("STOP", pid);
      IntStream.range(0, 12)
          .mapToObj(key -> dozer.async(it -> it.doze("line\n" + key, 0)))
          .toList()
          .forEach(CompletableFuture::join);
    } finally {
      signal("CONT", pid);
    }
    await(this::logs, "key \"line\\\\n\\d+\", took .*own log .*backup node:2 dropped after \\d");
  }

  @Test
  void theManagersKnowOfCallsAndTheLastBackupAlsoAfterARestart() throws Exception {
    up(new OneNode(scratch, "cluster"), "--set=slow_call=1m");
    int port = FreePorts.firstOf(1);
    try (Cluster client = cluster.connect();
        Run dashboard = cluster.run("dashboard", "--port", port)) {
      dashboard.awaitOutput(":" + port);
      await(() -> get(port, "/api/activity"), "\"busy_percent\".*\"backup_millis\":0");
      client.service(Dozer.class).blocking().doze("alice", 1100);
      Matcher doze = await(() -> get(port, "/api/methods"), "doze\",\"calls\":1,\"p99\":([0-9.]+)");
      assertTrue(Double.parseDouble(doze.group(1)) > 1000);

      String began =
          cluster
              .run("backup", "--json", "--to", scratch.resolve("backup"))
              .json()
              .get("began")
              .asText();
      cluster.down();
      Run.start(scratch, "cluster", "up", "--dir", cluster.directory).exits(0);

      String known = "\"backup_millis\":" + Instant.parse(began).toEpochMilli();
      await(() -> get(port, "/api/activity"), "\"term\":(?!1,).*" + known);
    }
  }

  private static String get(int port, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build();
    return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  private static void signal(String name, long pid) throws Exception {
    assertEquals(0, new ProcessBuilder("kill", "-" + name, "" + pid).start().waitFor());
  }

  @Test
  @SuppressWarnings("JdkObsolete") // The collector's thread adds to the buffer.
  void sampledCallsOfTheClientAndTheGatewayReachACollector() throws Exception {
    StringBuffer received = new StringBuffer();
    HttpServer collector =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    collector.createContext(
        "/v1/traces",
        exchange -> {
          received.append(new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    collector.start();
    int port = FreePorts.firstOf(1);
    String url = "http://127.0.0.1:" + collector.getAddress().getPort() + "/v1/traces";
    up(new OneNode(scratch, "cluster"), "--set=traces_to=" + url);
    UUID id = new UUID(System.currentTimeMillis() << 16 | 0x7abc, 0x8123_4567_89ab_cdefL);
    try (Cluster client = cluster.connect();
        Run gateway = cluster.run("gateway", "--port", port, "--loops", 1)) {
      AtomicReference<String> traceparent = new AtomicReference<>();
      client.traceWith(traceparent::get);
      Dozer dozer = client.service(Dozer.class).blocking();
      dozer.doze("alice", 0);
      traceparent.set(header("aa", "00"));
      dozer.doze("alice", 0);
      traceparent.set("00-nonsense");
      assertThrows(IllegalArgumentException.class, () -> dozer.doze("alice", 0));
      traceparent.set(header("bb", "01"));
      dozer.doze("alice", 0);

      gateway.awaitOutput(":" + port);
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        String commands =
            "TRACE x ID NONE DOZER.DOZE bob 0\r\nTRACE %s DOZER.DOZE bob 1 ID %s AFTER NONE\r\n";
        socket.getOutputStream().write(commands.formatted(header("cc", "01"), id).getBytes(UTF_8));
        BufferedReader replies =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        assertTrue(replies.readLine().startsWith("-ERR a traceparent is"));
        assertEquals(":1", replies.readLine());
      }
      await(received::toString, id.toString());
    } finally {
      collector.stop(0);
    }
    String spans = received.toString();
    for (String part : List.of(raw("bb".repeat(16)), raw("cc".repeat(16)), raw(SPAN), "sync")) {
      assertTrue(spans.contains(part), spans);
    }
    assertEquals(2, spans.split("understudy.running_ms", -1).length - 1, spans);
    assertFalse(spans.contains("alice"), spans);
  }

  private static String header(String pair, String flags) {
    return String.join("-", "00", pair.repeat(16), SPAN, flags);
  }

  private static String raw(String hex) {
    return new String(HexFormat.of().parseHex(hex), ISO_8859_1);
  }
}
