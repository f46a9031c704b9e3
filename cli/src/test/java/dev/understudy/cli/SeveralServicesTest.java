package dev.understudy.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.client.FeedCursor;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.CursorException;
import dev.understudy.remote.Event;
import dev.understudy.remote.Feed;
import dev.understudy.remote.GroupConsumer;
import dev.understudy.remote.RemoteEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.StreamEntryID;
import redis.clients.jedis.params.XReadParams;
import redis.clients.jedis.resps.StreamEntry;

/** Runs the recipe of docs/several-services.md on real processes, and then what teams do next. */
class SeveralServicesTest {
  private static final String IMPORTS =
      "import dev.understudy.api.*; import java.util.*; import static java.nio.charset.StandardCharsets.UTF_8;\n";

  private static final String FIRST =
      """
      interface Orders { @Write long add(@Key String user, String item); }
      class KeptOrders implements Orders, KeyState<Long> {
        long count;
        public long add(String user, String item) { return ++count; }
        public Long save() { return count; }
        public void load(Long saved) { count = saved; }
      }
      """;

  private static final String THIRD =
      """
      interface Points {
        @Write long add(@Key String user, long points);
        @Write void close(@Key String user);
      }
      class KeptPoints implements Points, KeyState<Long> {
        final Events<Long> events;
        final Eraser eraser;
        long sum;
        KeptPoints(Events<Long> events, Eraser eraser) { this.events = events; this.eraser = eraser; }
        public long add(String user, long points) { events.emit(points); return sum += points; }
        public void close(String user) { eraser.eraseKey(); }
        public Long save() { return sum; }
        public void load(Long saved) { sum = saved; }
      }
      """;

  private static final String ALL = "--service=KeptOrders,StoredMail,KeptPoints";

  interface Mail {
    record Sent(String text) {}

    @Read
    String last(@Key String user);
  }

  interface Points {
    @Write
    long add(@Key String user, long points);

    @Write
    void close(@Key String user);
  }

  interface Billing {
    @Read
    long owed(@Key String user);
  }

  @TempDir private Path scratch;

  private final List<Path> clusters = new ArrayList<>();
  private String address = "";

  @AfterEach
  void stopAll() throws Exception {
    for (Path directory : clusters) {
      run("cluster", "down", "--dir", directory);
    }
  }

  private String run(Object... arguments) throws Exception {
    return Run.start(scratch, arguments).exits(0);
  }

  private Run on(String command, Object... arguments) throws IOException {
    return Run.start(
        scratch,
        Stream.concat(Stream.of(command, "--cluster", address), Stream.of(arguments)).toArray());
  }

  private void start(String name, String services, Path classes) throws Exception {
    clusters.add(scratch.resolve(name));
    address =
        run(
            "cluster",
            "up",
            "--dir",
            scratch.resolve(name),
            "--small",
            "--managers=1",
            "--partitions=4",
            services,
            "--classpath",
            classes);
  }

  private static String page() throws IOException {
    return codeOn("several-services.md");
  }

  private static String codeOn(String page) throws IOException {
    return IMPORTS + Files.readString(Path.of("../docs", page)).split("```java\n|```\n", 3)[1];
  }

  @Test
  void aServiceIsAddedToARunningCluster() throws Exception {
    start("shop", "--service=KeptOrders", Run.compile(scratch, IMPORTS + FIRST));
    assertEquals("1", on("call", "add", "ann", "milk").exits(0));
    Path next = Files.move(Run.compile(scratch, page()), scratch.resolve("shop-2"));
    try (Cluster early = Cluster.connect(address)) {
      List<String> said = Run.recipe("several-services.md", scratch, address).lines().toList();
      assertEquals("2", said.get(said.size() - 3));
      assertTrue(
          said.get(said.size() - 2).startsWith("{\"service\":\"Mail\",\"key\":\"ann\""),
          said.toString());
      assertEquals("\"You have ordered tea\"", said.get(said.size() - 1));
      assertEquals("You have ordered tea", early.service(Mail.class).blocking().last("ann"));
      assertEquals(
          "the cluster hosts Orders, Mail, not Billing",
          assertThrows(IllegalArgumentException.class, () -> early.service(Billing.class))
              .getMessage());
    }
    on("call", "Mail.add", "ann", "forged").refuses(1, "Mail.add is @Internal");
    on("call", "last", "ann").refuses(2, "it has Orders.add, Mail.add, Mail.last");
    on("check-service", "--service=StoredMail,KeptOrders", "--classpath", next)
        .refuses(1, "Give the --service for Orders first");
    on("check-service", "--service=KeptOrders", "--classpath", next)
        .refuses(2, "To reach Mail, host its class too");
    on(
            "check-service",
            "--service=KeptOrders",
            "--classpath",
            Run.compile(scratch, IMPORTS + FIRST))
        .refuses(1, "a service cannot be removed");
    on(
            "check-service",
            "--service=KeptOrders,StoredPost",
            "--classpath",
            Run.compile(scratch, page().replace("Mail", "Post")))
        .refuses(1, "the cluster hosts Orders, Mail, but this node runs Orders, Post");
  }

  @Test
  void threeServicesWithOneKeyKeepApartAndAreRestoredTogether() throws Exception {
    Path classes = Run.compile(scratch, page() + THIRD);
    start("shop", ALL, classes);
    try (Cluster cluster = Cluster.connect(address)) {
      Points points = cluster.service(Points.class).blocking();
      RemoteEvents<Mail.Sent> mail = cluster.events(Mail.Sent.class);
      RemoteEvents<Long> earned = cluster.events(Points.class, Long.class);
      BlockingQueue<Object> consumed = new LinkedBlockingQueue<>();
      try (GroupConsumer unused = mail.consume("all", 1, each -> consumed.add(each.value()));
          GroupConsumer unusedToo = earned.consume("all", 1, each -> consumed.add(each.value()));
          Feed<Mail.Sent> feed = mail.feed(FeedCursor.OLDEST)) {
        var watched = mail.next("ann", Cursor.OLDEST);
        var fed = feed.next(FeedCursor.OLDEST);
        assertEquals(7, points.add("ann", 7));
        assertEquals(7L, consumed.take());
        assertEquals("1", on("call", "Orders.add", "ann", "tea").exits(0));
        Mail.Sent sent = new Mail.Sent("You have ordered tea");
        assertEquals(sent, consumed.take());
        assertEquals(List.of(sent), valuesOf(watched.join()));
        assertEquals(List.of(sent), valuesOf(fed.join().events()));
        assertEquals(List.of(sent), valuesOf(mail.read("ann", Cursor.OLDEST, 1).join()));
        assertEquals(List.of(7L), valuesOf(earned.read("ann", Cursor.OLDEST, 9).join()));

        Cursor seen = earned.read("ann", Cursor.OLDEST, 9).join().get(0).cursor();
        points.add("ann", 1);
        assertEquals(1L, consumed.take());
        var caughtUp = earned.next("ann", earned.read("ann", seen, 9).join().get(0).cursor());
        points.close("ann");
        assertInstanceOf(
            CursorException.class,
            assertThrows(ExecutionException.class, () -> caughtUp.get(1, MINUTES)).getCause());
        assertInstanceOf(
            CursorException.class,
            assertThrows(CompletionException.class, earned.read("ann", seen, 9)::join).getCause());
        assertEquals(List.of(), earned.read("ann", Cursor.OLDEST, 9).join());
        assertEquals(List.of(sent), valuesOf(mail.next("ann", Cursor.OLDEST).join()));
        assertEquals(2, points.add("ann", 2));
        assertEquals(2L, consumed.take());
      }
      assertReadsPastOthers(cluster, mail);
    }
    assertGatewayShowsAll();
    // The key's first event has been erased.
    assertEquals(2, on("watch", "ann", "--count=2").exits(0).lines().count());
    Path lines =
        Files.writeString(
            scratch.resolve("lines"), "{\"method\": \"Points.add\", \"args\": [\"bob\", 5]}\n");
    assertEquals(1, on("import", lines, "--json").json().get("applied").asInt());
    on("call", "add", "cat", "jam").exits(0);
    on("watch", "cat", "--count=1").exits(0);
    on("call", "Points.add", "cat", 1).exits(0);
    on("call", "Points.close", "cat").exits(0);
    on("for-each", "Points.add", 10).exits(0);
    assertTrue(
        on("check-service", ALL, "--classpath", classes).exits(0).contains("all 4 stored states"));
    on(
            "check-service",
            ALL,
            "--classpath",
            Run.compile(scratch, page() + THIRD.replace("sum = saved;", "")))
        .refuses(1, "would drop the writes");

    String exported = on("export").exits(0);
    on("backup", "--to", scratch.resolve("backup")).exits(0);
    start("copy", "--service=KeptOrders,KeptPoints,StoredMail", classes);
    on("restore", "--from", scratch.resolve("backup")).exits(0);
    assertEquals(
        exported.lines().sorted().toList(), on("export").exits(0).lines().sorted().toList());
    assertEquals(
        List.of(
            "\"key\":\"ann\",\"state\":1}", "\"service\":\"Points\",\"key\":\"ann\",\"state\":12}"),
        on("export", "--key=ann")
            .exits(0)
            .lines()
            .filter(line -> line.contains("state"))
            .map(line -> line.split(",", 2)[1])
            .toList());
    on("erase", "ann", "--yes").exits(0);
    assertEquals("", on("export", "--key=ann").exits(0));
  }

  @Test
  void aNameHasOneOwner() throws Exception {
    start(
        "names",
        "--service=dev.understudy.inbox.StoredInbox,KeptNames",
        Run.compile(scratch, codeOn("unique-names.md")));
    assertEquals("true\nfalse\nnull\ntrue", Run.recipe("unique-names.md", scratch, address));
    assertEquals("1", on("call", "append", "ann", "hi").exits(0));
  }

  private void assertReadsPastOthers(Cluster cluster, RemoteEvents<Mail.Sent> mail)
      throws Exception {
    var waiting = mail.next("dan", Cursor.OLDEST);
    Points points = cluster.service(Points.class).blocking();
    for (int i = 0; i < 1500; i++) {
      points.add("dan", 1);
    }
    assertEquals(List.of(), mail.read("dan", Cursor.OLDEST, 1).join());
    on("call", "add", "dan", "one").exits(0);
    on("call", "add", "dan", "two").exits(0);
    Mail.Sent first = new Mail.Sent("You have ordered one");
    assertEquals(first, waiting.join().get(0).value());
    assertEquals(List.of(first), valuesOf(mail.read("dan", Cursor.OLDEST, 1).join()));
    on("erase", "dan", "--yes").exits(0);
  }

  private void assertGatewayShowsAll() throws Exception {
    int port = FreePorts.firstOf(1);
    try (Run unused = on("gateway", "--port", port).awaitOutput("Serving");
        Jedis jedis = new Jedis("127.0.0.1", port)) {
      assertEquals(
          "You have ordered tea",
          new String((byte[]) jedis.sendCommand(() -> "MAIL.LAST".getBytes(UTF_8), "ann"), UTF_8));
      assertEquals(
          List.of(
              Map.of("service", "Points", "erased", "1"),
              Map.of("service", "Mail", "text", "You have ordered tea"),
              Map.of("service", "Points", "erased", "1"),
              Map.of("service", "Points", "erased", "1"),
              Map.of("service", "Points", "value", "2")),
          jedis
              .xread(XReadParams.xReadParams(), Map.of("ann", new StreamEntryID()))
              .get(0)
              .getValue()
              .stream()
              .map(StreamEntry::getFields)
              .toList());
    }
  }

  private static <E> List<E> valuesOf(List<Event<E>> events) {
    return events.stream().map(Event::value).toList();
  }
}
