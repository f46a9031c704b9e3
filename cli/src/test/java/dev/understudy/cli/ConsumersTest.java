package dev.understudy.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.understudy.api.Key;
import dev.understudy.api.Write;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.process.support.Waiting;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Delivery;
import dev.understudy.remote.GroupConsumer;
import io.lettuce.core.Consumer;
import io.lettuce.core.RedisClient;
import io.lettuce.core.StreamMessage;
import io.lettuce.core.XReadArgs;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.StreamEntryID;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.XReadGroupParams;

/** Consumer groups on real processes, from Java, Redis libraries and the chat example. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConsumersTest {
  private static final String PYTHON = System.getenv().getOrDefault("REDIS_PY_PYTHON", "python3");

  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      interface Room { @Write void post(@Key String room, String text); }
      record Posted(String text, String key) {}
      public class Impl implements Room {
        private final Events<Posted> events;
        public Impl(Store unused, Events<Posted> events) { this.events = events; }
        public void post(String room, String text) { events.emit(new Posted(text, "own")); }
      }
      """;

  interface Room {
    @Write
    void post(@Key String room, String text);
  }

  record Posted(String text, String key) {}

  interface Chat {
    @Write
    void join(@Key String user, String group);

    @Write
    void post(@Key String user, String group, String text, Optional<Long> seconds);
  }

  @TempDir private Path scratch;

  private final List<Process> others = new ArrayList<>();
  private String address = "";

  @AfterEach
  void stopAll() throws Exception {
    others.forEach(Process::destroyForcibly);
    if (!address.isEmpty()) {
      Run.start(scratch, "cluster", "down", "--dir", scratch.resolve("cluster")).exits(0);
    }
  }

  private void start(String service, Path classes) throws Exception {
    address =
        Run.start(
                scratch,
                "cluster",
                "up",
                "--dir",
                scratch.resolve("cluster"),
                "--managers=1",
                "--partitions=4",
                "--small",
                "--service",
                service,
                "--classpath",
                classes)
            .exits(0);
  }

  private Run consumers(Object... arguments) throws IOException {
    return Run.start(
        scratch,
        Stream.of(Stream.of("consumers"), Stream.of(arguments), Stream.of("--cluster", address))
            .flatMap(part -> part)
            .toArray());
  }

  private Process script(String... command) throws IOException {
    others.add(new ProcessBuilder(command).redirectError(Redirect.INHERIT).start());
    return others.get(others.size() - 1);
  }

  private void awaitGroup(String json) throws Exception {
    JsonNode expected = new ObjectMapper().readTree(json);
    while (!expected.equals(
        Run.start(scratch, "status", "--cluster", address, "--json").json().get("consumers"))) {
      Waiting.millis(200);
    }
  }

  @Test
  void javaSetsAsideWhatKeepsFailingAndAnOperatorRetriesIt() throws Exception {
    start("Impl", Run.compile(scratch, SOURCE));
    consumers("failed", "pushes").refuses(1, "no consumer group");
    consumers("create", "a b").refuses(2, "a group's name");
    consumers("create", "pushes", "--retry-for=0").exits(0);
    BlockingQueue<Delivery<Posted>> handled = new LinkedBlockingQueue<>();
    AtomicBoolean isBroken = new AtomicBoolean(true);
    try (Cluster cluster = Cluster.connect(address)) {
      Room room = cluster.service(Room.class).blocking();
      Stream.of("one", "bad", "two").forEach(text -> room.post("ann", text));
      GroupConsumer first =
          cluster
              .events(Posted.class)
              .consume(
                  "pushes",
                  4,
                  event -> {
                    if (event.value().text().equals("bad") && isBroken.get()) {
                      throw new IOException("refused");
                    }
                    handled.add(event);
                  });
      assertEquals("one", handled.take().value().text());
      assertEquals("two", handled.take().value().text());
      awaitGroup("{\"pushes\": {\"lag_ms\": 0, \"failed\": 1, \"dropped\": 0}}");
      JsonNode line = consumers("failed", "pushes").json();
      assertEquals("java.io.IOException: refused", line.get("failure").asText());
      assertEquals("bad", line.at("/event/text").asText());

      isBroken.set(false);
      consumers("failed", "pushes", "--retry", "--id", line.get("id").asText()).exits(0);
      assertEquals(line.get("id").asText(), handled.take().id());
      first.close();
      room.post("ann", "three");
      GroupConsumer second = cluster.events(Posted.class).consume("pushes", 1, handled::add);
      assertEquals("three", handled.take().value().text());
      awaitGroup("{\"pushes\": {\"lag_ms\": 0, \"failed\": 0, \"dropped\": 0}}");

      List<String> logged = new CopyOnWriteArrayList<>();
      Logger logger = Logger.getLogger(GroupConsumer.class.getName());
      logger.setFilter(record -> !logged.add(record.getLevel() + " " + record.getMessage()));
      consumers("destroy", "pushes").exits(0);
      assertInstanceOf(
          CallFailedException.class,
          assertThrows(CompletionException.class, second.ended()::join).getCause());
      logger.setFilter(null);
      assertEquals(
          List.of("SEVERE a consumer has ended, since there is no consumer group 'pushes'"),
          logged);
      assertEquals(List.of(), List.copyOf(handled));
    }
  }

  @Test
  void whatWaitsBehindASlowHandlerIsNotHandledAfterItsErasure() throws Exception {
    start("Impl", Run.compile(scratch, SOURCE));
    BlockingQueue<String> handled = new LinkedBlockingQueue<>();
    CountDownLatch erased = new CountDownLatch(1);
    try (Cluster cluster = Cluster.connect(address)) {
      Room room = cluster.service(Room.class).blocking();
      Stream.of("slow", "secret").forEach(text -> room.post("ann", text));
      var unused =
          cluster
              .events(Posted.class)
              .consume(
                  "pushes",
                  4,
                  event -> {
                    handled.add(event.value().text());
                    erased.await();
                  });
      assertEquals("slow", handled.take());
      Run.start(scratch, "erase", "--cluster", address, "ann", "--yes").exits(0);
      erased.countDown();
      room.post("ann", "afresh");

      assertEquals("afresh", handled.take());
    }
  }

  /** A program that one event ends. It leaves it to its consumer to keep it alive. */
  static final class Fragile {
    private Fragile() {}

    public static void main(String[] arguments) {
      var unused =
          Cluster.connect(arguments[0]).events(Posted.class).consume("pushes", 8, Fragile::handle);
    }

    private static void handle(Delivery<Posted> event) {
      if (event.value().text().equals("fatal")) {
        Waiting.millis(300);
        Runtime.getRuntime().halt(7);
      }
      Waiting.millis(600);
    }
  }

  @Test
  void anEventThatEndsItsProcessTakesNoOtherWithIt() throws Exception {
    start("Impl", Run.compile(scratch, SOURCE));
    consumers("create", "pushes", "--retry-for=0").exits(0);
    try (Cluster cluster = Cluster.connect(address)) {
      Room room = cluster.service(Room.class).blocking();
      room.post("ann", "fatal");
      Stream.of("bob", "cat", "dan", "eve", "fay").forEach(key -> room.post(key, "sound"));
    }
    String java = ProcessHandle.current().info().command().orElseThrow();
    String[] fragile = {
      java, "-cp", System.getProperty("java.class.path"), Fragile.class.getName(), address
    };
    Process life = script(fragile);
    while (Run.start(scratch, "status", "--cluster", address, "--json")
            .json()
            .at("/consumers/pushes/failed")
            .asInt()
        == 0) {
      if (!life.isAlive()) {
        assertEquals(7, life.exitValue());
        life = script(fragile);
      }
    }
    assertEquals(1, consumers("failed", "pushes").exits(0).lines().count());
  }

  @Test
  void redisLibrariesGetTheSameEntriesAndTakeOverFromEachOther() throws Exception {
    assumeTrue(Files.exists(Path.of("src/test/node/node_modules/ioredis")), "needs npm ci");
    assumeTrue(script(PYTHON, "-c", "import redis").waitFor() == 0, "needs redis-py");
    start("Impl", Run.compile(scratch, SOURCE));
    int port = FreePorts.firstOf(1);
    Run gateway = Run.start(scratch, "gateway", "--cluster", address, "--port", port, "--loops", 2);
    others.add(gateway.process());
    try (Cluster cluster = Cluster.connect(address)) {
      Room room = cluster.service(Room.class).blocking();
      IntStream.range(0, 200).forEach(number -> room.post("u" + number % 9, "" + number));
    }
    gateway.awaitOutput("Serving");

    List<String> lines = entriesOf(script(PYTHON, "src/test/python/consume.py", "" + port, "200"));
    assertEquals(lines, entriesOf(script("node", "src/test/node/consume.js", "" + port, "200")));

    consumers("create", "both", "--ack-within=2").exits(0);
    Map<String, StreamEntryID> fresh = Map.of("feed", StreamEntryID.XREADGROUP_UNDELIVERED_ENTRY);
    XReadGroupParams some = XReadGroupParams.xReadGroupParams().count(5);
    try (Jedis jedis = new Jedis("127.0.0.1", port)) {
      assertEquals(5, jedis.xreadGroup("both", "dies", some, fresh).get(0).getValue().size());
      jedis.xgroupCreate("feed", "late", StreamEntryID.XGROUP_LAST_ENTRY, false);
      assertNull(jedis.xreadGroup("late", "one", some, fresh));
      assertSays("NOGROUP", () -> jedis.xreadGroup("none", "one", some, fresh));
      assertSays("BUSYGROUP", () -> jedis.xgroupCreate("feed", "late", null, false));
      assertSays("one stream 'feed'", () -> jedis.xgroupCreate("ann", "late", null, false));
      assertSays("syntax", () -> jedis.xreadGroup("late", "one", some.noAck(), fresh));
    }
    try (RedisClient client = RedisClient.create("redis://127.0.0.1:" + port)) {
      var lettuce = client.connect().sync();
      List<String> got = new ArrayList<>();
      while (got.size() < 200) {
        @SuppressWarnings("unchecked")
        List<StreamMessage<String, String>> entries =
            lettuce.xreadgroup(
                Consumer.from("both", "heir"),
                XReadArgs.Builder.block(0),
                XReadArgs.StreamOffset.lastConsumed("feed"));
        for (StreamMessage<String, String> each : entries) {
          Map<String, String> fields = each.getBody();
          got.add(String.join(" ", each.getId(), fields.get("key"), fields.get("text")));
          assertEquals(1, lettuce.xack("feed", "both", each.getId()));
        }
      }
      assertEquals(lines, byKey(got.stream()));
    }
  }

  private static void assertSays(String words, Runnable command) {
    String error = assertThrows(JedisDataException.class, command::run).getMessage();
    assertTrue(error.contains(words), error);
  }

  private static List<String> entriesOf(Process consumer) throws InterruptedException {
    List<String> lines = byKey(consumer.inputReader(UTF_8).lines());
    assertEquals(0, consumer.waitFor());
    return lines;
  }

  /** Lines of an id, a key and a text. Each key's must be all that were posted, in their order. */
  private static List<String> byKey(Stream<String> lines) {
    List<String> sorted =
        lines.sorted(Comparator.comparing(line -> line.split(" ", 3)[1])).toList();
    assertEquals(
        IntStream.range(0, 200)
            .mapToObj(at -> "u" + at % 9 + " " + at)
            .sorted(Comparator.comparing(line -> line.substring(0, 2)))
            .toList(),
        sorted.stream().map(line -> line.split(" ", 2)[1]).toList());
    return sorted;
  }

  @Test
  void theChatsPushesOutliveAPusherThatIsKilledWithOneInHand() throws Exception {
    Path classes = Files.createDirectory(scratch.resolve("chat"));
    String[] javac =
        Stream.concat(
                Stream.of("-parameters", "-proc:none", "-d", classes.toString()),
                Stream.of("Chat", "StoredChat", "Groups", "StoredGroups", "Names", "Pusher")
                    .map(name -> "../examples/chat/src/main/java/chat/" + name + ".java"))
            .toArray(String[]::new);
    assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, javac));
    start("chat.StoredChat,chat.StoredGroups", classes);

    BlockingQueue<String> pushes = new LinkedBlockingQueue<>();
    AtomicBoolean answers = new AtomicBoolean();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        push -> {
          boolean isAnswered = answers.get();
          String form = new String(push.getRequestBody().readAllBytes(), UTF_8);
          pushes.add(push.getRequestHeaders().getFirst("Idempotency-Key") + " " + form);
          if (isAnswered) {
            push.sendResponseHeaders(204, -1);
          }
        });
    receiver.start();
    String[] pusher = {
      Path.of(System.getProperty("java.home"), "bin", "java").toString(),
      "-XX:TieredStopAtLevel=1",
      "-cp",
      System.getProperty("java.class.path") + ":" + classes,
      "chat.Pusher",
      address,
      "http://127.0.0.1:" + receiver.getAddress().getPort() + "/"
    };
    try (Cluster cluster = Cluster.connect(address)) {
      Chat chat = cluster.service(Chat.class).blocking();
      Process doomed = script(pusher);
      chat.join("bob", "#team");
      chat.join("ann", "#team");
      // By its first push both are members.
      while (pushes.isEmpty()) {
        chat.post("ann", "#team", "hello", Optional.empty());
        Waiting.millis(200);
      }
      String inHand = pushes.take();
      assertTrue(inHand.endsWith(" user=bob&group=%23team&author=ann&text=hello"), inHand);
      doomed.destroyForcibly().waitFor();
      answers.set(true);
      chat.post("ann", "#team", "a & b", Optional.empty());
      script(pusher);
      assertEquals(inHand, pushes.take());
      while (!pushes.take().endsWith("text=a+%26+b")) {
        assertTrue(others.get(1).isAlive());
      }
    } finally {
      receiver.stop(0);
    }
  }
}
