package dev.understudy.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.api.Cursor;
import dev.understudy.api.Key;
import dev.understudy.api.Write;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.client.FeedCursor;
import dev.understudy.protocol.Partitioning;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.CursorException;
import dev.understudy.remote.Event;
import dev.understudy.remote.Feed;
import dev.understudy.remote.RemoteEvents;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Events on real processes, through each way of reading them. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventsTest {
  private static final String PYTHON = System.getenv().getOrDefault("REDIS_PY_PYTHON", "python3");

  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.util.*;
      interface Room { @Write long post(@Key String room, String text); }
      record Posted(long number, String text, List<String> words, Optional<String> note) {}
      public class Impl implements Room, KeyState<Long> {
        private final Events<Posted> events;
        private long count;
        public Impl(Events<Posted> events) { this.events = events; }
        public long post(String room, String text) {
          events.emit(new Posted(++count, text, List.of(text.split(" ")), Optional.empty()));
          return count;
        }
        public Long save() { return count; }
        public void load(Long state) { count = state; }
      }
      """;

  interface Room {
    @Write
    long post(@Key String room, String text);
  }

  /** As an earlier version had it. */
  record Posted(long number, String text, List<String> words) {}

  @TempDir private Path scratch;

  private final List<Path> clusters = new ArrayList<>();
  private final List<Process> others = new ArrayList<>();

  @AfterEach
  void stopAll() throws Exception {
    others.forEach(Process::destroyForcibly);
    for (Path directory : clusters) {
      run("cluster", "down", "--dir", directory);
    }
  }

  private String run(Object... arguments) throws IOException, InterruptedException {
    return Run.start(scratch, arguments).exits(0);
  }

  private String start(String store) throws Exception {
    Path directory = scratch.resolve("cluster" + clusters.size());
    clusters.add(directory);
    return run(
        "cluster",
        "up",
        "--dir",
        directory,
        "--managers=1",
        "--partitions=2",
        "--small",
        "--store",
        store,
        "--service=Impl",
        "--classpath",
        Run.compile(scratch, SOURCE));
  }

  private Run gateway(String address, int port) throws IOException {
    Run gateway = Run.start(scratch, "gateway", "--cluster", address, "--port", port, "--loops", 1);
    others.add(gateway.process());
    return gateway.awaitOutput("Serving");
  }

  private Process script(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    others.add(process);
    return process;
  }

  private void killPrimary(String address) throws Exception {
    JsonNode status =
        Run.start(scratch, "status", "--cluster", address, "--key=ann", "--json").json();
    JsonNode file = new ObjectMapper().readTree(clusters.get(0).resolve("cluster.json").toFile());
    for (JsonNode process : file.get("processes")) {
      if (process.get("name").equals(status.get("primary"))) {
        ProcessHandle.of(process.get("pid").asLong()).orElseThrow().destroyForcibly();
      }
    }
  }

  private static Throwable failureOf(CompletableFuture<?> future) {
    return assertThrows(CompletionException.class, future::join).getCause();
  }

  @Test
  void javaFollowsAKeyAndTheFeedThroughAFailover() throws Exception {
    String address = start("disk");
    CompletableFuture<?> open;
    try (Cluster cluster = Cluster.connect(address)) {
      Room room = cluster.service(Room.class).blocking();
      RemoteEvents<Posted> events = cluster.events(Posted.class);
      assertThrows(IllegalArgumentException.class, () -> cluster.events(String.class));
      room.post("ann", "before");
      FeedCursor before = events.feedNow().join();
      BlockingQueue<Event<Posted>> seen = new LinkedBlockingQueue<>();
      open = events.watch("ann", events.now("ann").join(), Runnable::run, seen::add);
      CompletableFuture<?> broken =
          events.watch(
              "ann",
              Cursor.OLDEST,
              Runnable::run,
              event -> {
                throw new IllegalStateException("the consumer's own");
              });
      for (int i = 0; i < 100; i++) {
        room.post("ann", "hello there");
        room.post("bob" + i, "hi");
        if (i == 50) {
          killPrimary(address);
        }
      }
      for (long number = 2; number <= 101; number++) {
        assertEquals(
            new Posted(number, "hello there", List.of("hello", "there")), seen.take().value());
      }
      assertEquals("the consumer's own", failureOf(broken).getMessage());
      assertEquals(3, events.read("ann", Cursor.OLDEST, 3).join().size());
      assertInstanceOf(
          IllegalArgumentException.class, failureOf(events.read("ann", Cursor.OLDEST, 0)));

      List<Event<Posted>> all = new ArrayList<>();
      for (FeedCursor cursor = before; all.size() < 200; ) {
        try (Feed<Posted> feed = events.feed(FeedCursor.parse(cursor.toString()))) {
          Feed.Batch<Posted> batch = feed.next(cursor).join();
          all.addAll(batch.events());
          cursor = batch.cursor();
        }
      }
      assertEquals(200, all.stream().distinct().count());
      assertEquals(
          LongStream.rangeClosed(2, 101).boxed().toList(),
          all.stream()
              .filter(each -> each.key().equals("ann"))
              .map(each -> each.value().number())
              .toList());
    }
    assertInstanceOf(CallFailedException.class, failureOf(open));
  }

  @Test
  void theCommandResumesAndARestoreGivesUpLaterCursors() throws Exception {
    String address = start("memory");
    Path backup = scratch.resolve("backup");
    Path saved = scratch.resolve("cursor");
    Run waiting = Run.start(scratch, "watch", "--cluster", address, "--count=1", "ann");
    others.add(waiting.process());
    run("call", "--cluster", address, "post", "ann", "kept");
    JsonNode kept = waiting.json();
    assertEquals("kept", kept.at("/event/text").asText());
    Object[] feed = {"watch", "--cluster", address, "--all", "--no-wait", "--cursor-file", saved};
    assertEquals(kept, Run.start(scratch, feed).json());
    run("backup", "--cluster", address, "--to", backup);
    run("call", "--cluster", address, "post", "ann", "given up");
    JsonNode givenUp = new ObjectMapper().readTree(run(feed));
    assertEquals("given up", givenUp.at("/event/text").asText());
    assertEquals("", run(feed));
    run("cluster", "down", "--dir", clusters.get(0));
    String replayed =
        Run.start(
                scratch,
                "replay",
                "--dir",
                clusters.get(0).resolve("node-0"),
                "--partition=" + Partitioning.partitionOf("ann", 2),
                "--service=Impl",
                "--classpath",
                Run.compile(scratch, SOURCE))
            .ends();
    assertTrue(replayed.contains("2 writes agree"), replayed);

    address = start("disk");
    run("restore", "--cluster", address, "--from", backup);
    String rows = run("export", "--cluster", address);
    assertTrue(
        rows.contains("\"cursor\":" + kept.get("cursor") + ",\"event\":{\"number\":1"), rows);
    run("call", "--cluster", address, "post", "ann", "anew");
    String after = "--after=" + kept.get("cursor").asText();
    assertTrue(run("watch", "--cluster", address, after, "--no-wait", "ann").contains("anew"));
    feed[2] = address;
    Run.start(scratch, feed).refuses(1, "is not in this history");
    try (Cluster cluster = Cluster.connect(address)) {
      Cursor lost = Cursor.parse(givenUp.get("cursor").asText());
      Throwable told = failureOf(cluster.events(Posted.class).next("ann", lost));
      assertFalse(assertInstanceOf(CursorException.class, told).isTooOld());
    }
  }

  @Test
  void redisClientsReadThemAsStreams() throws Exception {
    assumeTrue(Files.exists(Path.of("src/test/node/node_modules/ioredis")), "needs npm ci");
    assumeTrue(
        script(PYTHON, "-c", "import redis; assert redis.VERSION >= (6,)").waitFor() == 0,
        "needs redis-py 6 or later, in python3 or $REDIS_PY_PYTHON");
    String address = start("memory");
    int port = FreePorts.firstOf(1);
    Run gateway = gateway(address, port);
    assertEquals(0, script(PYTHON, "src/test/python/xread.py", "" + port).waitFor());

    Process follower = script("node", "src/test/node/xread.js", "" + port, "ann", "1200");
    assertEquals("following", follower.inputReader(UTF_8).readLine());
    try (Cluster cluster = Cluster.connect(address)) {
      Room room = cluster.service(Room.class).blocking();
      for (int i = 0; i < 1200; i++) {
        room.post("ann", "hi");
        if (i == 100) {
          killPrimary(address);
        } else if (i == 200) {
          gateway.process().destroy();
          gateway.exits(0);
          gateway = gateway(address, port);
        }
      }
    }
    assertEquals(0, follower.waitFor());

    Process cli = script("redis-cli", "-p", "" + port, "XREAD", "STREAMS", "ann", "0");
    assertEquals(1200, cli.inputReader(UTF_8).lines().filter("number"::equals).count());
    assertEquals(
        List.of("-ERR each", "-ERR 'x'", "-ERR timeout", "-ERR syntax", "*-1", "+PONG"),
        repliesAfterAHalfClose(
            port,
            """
            XREAD STREAMS ann
            XREAD STREAMS ann x
            XREAD BLOCK -1 STREAMS ann 0
            XREAD NOACK 1 STREAMS ann 0
            xread block 0 streams ann $
            PING
            """));
  }

  /** The first two words of each. */
  private static List<String> repliesAfterAHalfClose(int port, String commands) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(commands.getBytes(UTF_8));
      socket.shutdownOutput();
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
          .lines()
          .map(line -> line.replaceFirst("^(\\S+ \\S+).*", "$1"))
          .toList();
    }
  }
}
