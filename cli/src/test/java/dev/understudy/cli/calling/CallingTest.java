package dev.understudy.cli.calling;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.understudy.api.Key;
import dev.understudy.api.ServiceException;
import dev.understudy.api.Write;
import dev.understudy.cli.cluster.LocalProcess;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.gateway.Gateway;
import dev.understudy.gateway.pipeline.WriteDefaults;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Connection;
import dev.understudy.remote.Remote;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.SetupException;
import dev.understudy.runtime.Tls;
import dev.understudy.runtime.tls.Keys;
import dev.understudy.workload.scenario.ProcessId;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The typed client and the gateway, against one real cluster. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CallingTest {
  private static ServingCluster cluster;
  private static Remote<Inbox> inbox;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    cluster = ServingCluster.start(directory);
    inbox = cluster.client().service(Inbox.class);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void blockingAndAsynchronousCallsGiveTypedResultsAndExceptions() {
    assertEquals(1, inbox.blocking().append("ann", "one"));
    assertEquals(2, inbox.async(each -> each.append("ann", "two")).join());
    inbox.asyncVoid(each -> each.markRead("ann", 1)).join();
    assertEquals(
        List.of(new Message(2, "two", false), new Message(1, "one", true)),
        inbox.blocking().list("ann", 5));
    assertEquals(
        "java.lang.IllegalArgumentException",
        assertThrows(ServiceException.class, () -> inbox.blocking().list("ann", -1)).type());
  }

  @Test
  void callsFromManyThreadsEachApplyOnce() {
    List<CompletableFuture<Long>> ids =
        IntStream.range(0, 900)
            .parallel()
            .mapToObj(i -> inbox.async(each -> each.append("crowd", "m")))
            .toList();
    assertEquals(
        LongStream.rangeClosed(1, 900).boxed().toList(),
        ids.stream().map(CompletableFuture::join).sorted().toList());
  }

  @Test
  void aClientThatSpinsAnswersEveryBlockingCaller() throws IOException {
    try (Cluster spinning = Cluster.connect(cluster.address())) {
      assertThrows(IllegalArgumentException.class, () -> spinning.spinFor(Duration.ofMillis(-1)));
      spinning.spinFor(Duration.ofMillis(1));
      Inbox blocking = spinning.service(Inbox.class).blocking();
      assertEquals(
          55, IntStream.range(0, 10).parallel().mapToLong(i -> blocking.append("spin", "m")).sum());
    }
  }

  @Test
  void anIdThatWasWrittenDownIsRetriedFromAnotherClient() throws IOException {
    String id = cluster.client().newId().toString();
    assertEquals(1, inbox.blocking(RequestId.parse(id)).append("once", "m"));
    inbox.blocking().append("once", "later");
    Remote<Inbox> elsewhere;
    try (Cluster other = Cluster.connect(cluster.address())) {
      elsewhere = other.service(Inbox.class);
      assertEquals(1, elsewhere.blocking(RequestId.parse(id)).append("once", "m"));
      assertEquals(2, elsewhere.blocking().unread("once"));
    }
    assertEquals(
        Outcome.REFUSED,
        assertThrows(CallFailedException.class, () -> elsewhere.blocking().unread("once"))
            .outcome());
  }

  @Test
  void callsThatWaitForTheClientsThreadCountTowardItsLimits() throws IOException {
    ClientSettings small =
        new ClientSettings(Duration.ofSeconds(30).toNanos(), 100, 10_000, 9, true);
    try (Connection client =
        Connection.connect(Address.parseAll(cluster.address()), Security.LOOPBACK, small)) {
      Remote<Inbox> limited = client.service(Inbox.class);
      for (int bodyBytes : List.of(1, 1000)) {
        CompletableFuture<Boolean> busy = new CompletableFuture<>();
        client.environment().execute(busy::join);
        List<CompletableFuture<Long>> taken =
            IntStream.range(0, 300)
                .mapToObj(i -> limited.async(each -> each.append("limit", "m".repeat(bodyBytes))))
                .filter(call -> !call.isCompletedExceptionally())
                .toList();
        busy.complete(true);
        assertEquals(bodyBytes == 1 ? 100 : 10, taken.size());
        taken.forEach(CompletableFuture::join);
      }
    }
  }

  interface Shop {
    @Write
    void buy(@Key String user);
  }

  @Test
  void misuseIsRefusedBeforeAnythingIsSent() {
    assertThrows(IllegalArgumentException.class, () -> cluster.client().service(Shop.class));
    assertThrows(
        IllegalArgumentException.class, () -> inbox.async(each -> each.append("misuse", "m") + 1));
    assertThrows(
        IllegalArgumentException.class,
        () -> inbox.async(each -> each.append("misuse", "m") / 100));
    assertThrows(
        IllegalArgumentException.class, () -> inbox.async(each -> Math.max(0, each.unread("m"))));
    assertThrows(
        IllegalArgumentException.class,
        () -> inbox.blocking().append("misuse", "m".repeat(5 << 20)));
    Connection loop = cluster.clients().get(0);
    CompletableFuture<Integer> onTheLoop =
        loop.environment().call(() -> loop.service(Inbox.class).blocking().unread("misuse"));
    assertInstanceOf(
        IllegalStateException.class,
        assertThrows(CompletionException.class, onTheLoop::join).getCause());
    assertEquals(0, inbox.blocking().unread("misuse"));
  }

  @Test
  void aCallMayBeStartedInsideAnotherOrAfterOneThatFailed() {
    assertThrows(IllegalArgumentException.class, () -> inbox.async(each -> 1));
    CompletableFuture<Long> outer =
        inbox.async(
            each ->
                each.append("outer", "id " + inbox.async(in -> in.append("inner", "m")).join()));
    assertEquals(1, outer.join());
    assertEquals("id 1", inbox.async(each -> each.list("outer", 1)).join().get(0).body());
  }

  @Test
  void pipelinedCommandsTakeEffectAndAreAnsweredInOrder() throws IOException {
    StringBuilder sent = new StringBuilder();
    StringBuilder wanted = new StringBuilder();
    for (int round = 1; round <= 30; round++) {
      for (int user = 0; user < 50; user++) {
        sent.append(
            "id none inbox.append p%s m\r\nPING\r\nINBOX.UNREAD p%s\r\n".formatted(user, user));
        wanted.append(":%s\r\n+PONG\r\n:%s\r\n".formatted(round, round));
      }
    }
    assertEquals(wanted.toString(), exchange(sent.toString()));
  }

  @Test
  void aBadCommandGetsAnErrorAndTheConnectionGoesOn() throws IOException {
    String notUtf8 = "*3\r\n$12\r\nINBOX.APPEND\r\n$3\r\nbad\r\n$1\r\n\377\r\n";
    List<String> replies =
        exchange(
                "GET x\r\nINBOX.APPEND bad\r\nINBOX.DELETE bad x\r\nINBOX.APPEND bad m ID 7\r\n"
                    + notUtf8
                    + "INBOX.LIST bad -1\r\nID NONE INBOX.APPEND ID ID\r\nQUIT\r\nPING\r\n")
            .lines()
            .toList();
    List<String> wanted =
        List.of(
            "-ERR unknown command 'GET'.*",
            "-ERR wrong number of arguments.*",
            "-ERR id: 'x' is not a valid long",
            "-ERR '7' is not a request id.*",
            "-ERR argument 2 is not valid UTF-8",
            "-THROWN java.lang.IllegalArgumentException.*",
            ":1",
            "+OK");
    assertLinesMatch(wanted, replies);
    assertEquals(0, inbox.blocking().unread("bad"));
  }

  @Test
  void anInlineCommandMayEndInABareLineFeedAndAnArgumentKeepsItsOwn() throws IOException {
    assertEquals(
        "+PONG\r\n$4\r\n\na\n\n\r\n$1\r\nb\r\n+PONG\r\n",
        exchange("PING\n\n*2\r\n$4\r\nECHO\r\n$4\r\n\na\n\n\r\nECHO b\nPING\r\n"));
  }

  @Test
  void readsWhoseResultsFindNoRoomRunLaterAndKeepTheirOrder() throws IOException {
    StringBuilder sent = new StringBuilder();
    List<String> wanted = new ArrayList<>();
    for (int user = 0; user < 40; user++) {
      inbox.blocking().append("big" + user, "m".repeat(20_000));
      sent.append("INBOX.LIST big%s 9\nINBOX.APPEND big%s later\n".formatted(user, user));
      wanted.addAll(List.of("*1", ">> 11 >>", ":2"));
    }
    // Room for the commands, and for no list that has to wait.
    try (Gateway small =
        new Gateway(
            cluster.clients().subList(0, 1),
            new Address("127.0.0.1", 0),
            Security.LOOPBACK,
            new Gateway.Limits(9, 30_000, new WriteDefaults(true, false)))) {
      assertLinesMatch(wanted, exchange(small, sent.toString()).lines().toList());
    }
  }

  @Test
  void aGatewayEndsAConnectionWhoseAuthorityItNoLongerTrusts(@TempDir Path scratch)
      throws IOException {
    Path old = scratch.resolve("old");
    Path fresh = scratch.resolve("fresh");
    Keys.generate(old, List.of("localhost"), Duration.ofDays(1));
    Keys.generate(fresh, List.of("localhost"), Duration.ofDays(1));
    Security security = new Security(Tls.load(old, Rights.GATEWAY), false);
    SocketFactory sockets = Tls.load(old, Rights.CLIENT).dialingWithJdk().getSocketFactory();
    try (Gateway secure = new Gateway(cluster.clients(), new Address("127.0.0.1", 0), security, 9);
        Socket holder = sockets.createSocket(InetAddress.getLoopbackAddress(), secure.port())) {
      holder.setSoTimeout(60_000);
      holder.getOutputStream().write("PING\r\n".getBytes(UTF_8));
      assertEquals("+PONG\r\n", new String(holder.getInputStream().readNBytes(7), UTF_8));
      Files.copy(fresh.resolve("ca.pem"), old.resolve("ca.pem"), REPLACE_EXISTING);
      assertEquals(-1, holder.getInputStream().read());
    }
  }

  /** Sends writes over TLS, ends its output in TLS or only in TCP, and counts the replies. */
  private long repliesAfterHalfClose(Path keys, int writes, boolean inTls) throws IOException {
    Security security = new Security(Tls.load(keys, Rights.GATEWAY), false);
    var sockets = Tls.load(keys, Rights.CLIENT).dialingWithJdk().getSocketFactory();
    try (Gateway secure = new Gateway(cluster.clients(), new Address("127.0.0.1", 0), security, 9);
        Socket plain = new Socket(InetAddress.getLoopbackAddress(), secure.port());
        Socket client = sockets.createSocket(plain, "localhost", secure.port(), true)) {
      plain.setTcpNoDelay(true);
      client.setSoTimeout(60_000);
      if (inTls) {
        client.getOutputStream().write("PING\r\n".getBytes(UTF_8));
        assertEquals("+PONG\r\n", new String(client.getInputStream().readNBytes(7), UTF_8));
      }
      client
          .getOutputStream()
          .write("ID NONE INBOX.APPEND half-closed m\r\n".repeat(writes).getBytes(UTF_8));
      (inTls ? client : plain).shutdownOutput();
      return new String(client.getInputStream().readAllBytes(), UTF_8)
          .lines()
          .filter(reply -> reply.startsWith(":"))
          .count();
    }
  }

  @Test
  void aHalfCloseRightBehindTheHandshakeLosesNoCommand(@TempDir Path scratch) throws IOException {
    Path keys = scratch.resolve("keys");
    Keys.generate(keys, List.of("localhost"), Duration.ofDays(1));
    for (int round = 0; round < 10; round++) {
      assertEquals(10, repliesAfterHalfClose(keys, 10, false));
    }
  }

  @Test
  void writesThatTheEndOfTlsLeavesUnansweredGetNoOrderlyClose(@TempDir Path scratch)
      throws IOException {
    Path keys = scratch.resolve("keys");
    Keys.generate(keys, List.of("localhost"), Duration.ofDays(1));
    for (int round = 0; round < 10; round++) {
      try {
        assertEquals(1000, repliesAfterHalfClose(keys, 1000, true));
      } catch (IOException ended) {
        assertTrue(
            ended.toString().matches(".*(reset|Broken pipe|not connected).*"), ended.toString());
      }
    }
  }

  @Test
  void nothingRunsBetweenARefusedMultiAndItsEnd() throws IOException {
    String transaction = "MULTI\nID NONE INBOX.APPEND multi m\n%s\nINBOX.UNREAD multi\n";
    assertLinesMatch(
        List.of(
            "-ERR .*", "-ERR not run.*", "-EXECABORT .*", ":0", "-ERR .*", "-ERR .*", "+OK", ":0"),
        exchange(transaction.formatted("EXEC") + transaction.formatted("DISCARD"))
            .lines()
            .toList());
  }

  @Test
  void uuidsThatDifferInAnyPartAreDifferentIdsAndOneFromTheFutureIsRefused() throws IOException {
    long now = System.currentTimeMillis();
    UUID first = new UUID(now << 16 | 0x7000, Long.MIN_VALUE);
    String sent =
        Stream.of(
                first,
                new UUID(now << 16 | 0x7000, Long.MIN_VALUE + 1),
                new UUID(now << 16 | 0x7001, Long.MIN_VALUE),
                new UUID((now + 1) << 16 | 0x7000, Long.MIN_VALUE),
                first,
                new UUID((now + 3_600_000) << 16 | 0x7000, Long.MIN_VALUE),
                UUID.randomUUID())
            .map(id -> "INBOX.APPEND uuid m ID " + id + " AFTER NONE\r\n")
            .collect(Collectors.joining());
    assertLinesMatch(
        List.of(":1", ":2", ":3", ":4", ":1", "-ERR .* ahead .*", "-ERR .* version 7.*"),
        exchange(sent).lines().toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*1\r\n$500000000\r\n",
        "*2000000000\r\n",
        "*2\r\n*2\r\n",
        "*1\r\n$-1\r\n",
        "*x\r\n",
        ":1\r\n",
        "POST / HTTP/1.1\r\n"
      })
  void aMalformedOrOversizedCommandEndsOnlyItsConnection(String bad) throws IOException {
    String replies = exchange("PING\r\n" + bad + "PING\r\n");
    assertLinesMatch(List.of("+PONG", "-ERR Protocol error: .*"), replies.lines().toList());
    assertEquals("+PONG\r\n", exchange("PING\r\n"));
  }

  @Test
  void theGatewayLimitsConnectionsAndStaysOnLoopback() throws IOException {
    assertThrows(
        SetupException.class,
        () -> new Gateway(cluster.clients(), new Address("0.0.0.0", 0), Security.LOOPBACK, 1));
    try (Gateway small =
            new Gateway(cluster.clients(), new Address("127.0.0.1", 0), Security.LOOPBACK, 1);
        Socket first = new Socket(InetAddress.getLoopbackAddress(), small.port());
        Socket second = new Socket(InetAddress.getLoopbackAddress(), small.port())) {
      assertTrue(new String(second.getInputStream().readAllBytes(), UTF_8).contains("max number"));
      first.getOutputStream().write("QUIT\r\n".getBytes(UTF_8));
      assertEquals("+OK\r\n", new String(first.getInputStream().readAllBytes(), UTF_8));
    }
  }

  @Test
  void aLineThatNeverEndsIsCutOff() throws IOException {
    for (String start : List.of("+", "*", "x")) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.gateway().port())) {
        socket.getOutputStream().write(start.getBytes(UTF_8));
        byte[] filler = "1".repeat(1 << 20).getBytes(UTF_8);
        assertThrows(
            IOException.class,
            () -> {
              for (int i = 0; i < 64; i++) {
                socket.getOutputStream().write(filler);
              }
            });
      }
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void realRedisClientsCarryOnAcrossAFailover() throws IOException, InterruptedException {
    Path scripts = Path.of("src/test/node");
    assumeTrue(Files.exists(scripts.resolve("node_modules")), "needs npm ci in " + scripts);
    assumeTrue(
        new ProcessBuilder("sh", "-c", "command -v redis-benchmark").start().waitFor() == 0,
        "needs redis-tools");
    String port = String.valueOf(cluster.gateway().port());
    String id = output(run("redis-cli", "-p", port, "NEWID"));
    String[] appendOnce = {
      "redis-cli", "-p", port, "INBOX.APPEND", "cli", "a b", "ID", id, "AFTER", "NONE"
    };
    assertEquals("1", output(run(appendOnce)));
    List<Process> nodeClients = new ArrayList<>();
    for (String version : List.of("2", "3")) {
      Process client = run("node", scripts.resolve("failover.js").toString(), port, version);
      nodeClients.add(client);
      assertEquals("started", client.inputReader(UTF_8).readLine());
    }
    Process benchmark =
        run(
            ("redis-benchmark -q -c 8 -P 16 -n 12800 -r 100 -p "
                    + port
                    + " ID NONE INBOX.APPEND b:__rand_int__ m")
                .split(" ", -1));

    LocalProcess victim = cluster.processes().process(new ProcessId(ProcessId.Role.NODE, 0));
    LocalProcess.stop("KILL", List.of(victim));

    assertTrue(output(benchmark).contains("requests per second"));
    assertEquals(
        12_800,
        IntStream.range(0, 100).map(i -> inbox.blocking().unread("b:%012d".formatted(i))).sum());
    assertEquals("1", output(run(appendOnce)));
    for (Process client : nodeClients) {
      assertTrue(output(client).startsWith("checked "));
    }
  }

  private static Process run(String... command) throws IOException {
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  private static String output(Process process) throws IOException, InterruptedException {
    process.getOutputStream().close();
    try (BufferedReader reader = process.inputReader(UTF_8)) {
      String text = String.join("\n", reader.lines().toList());
      assertEquals(0, process.waitFor(), text);
      return text;
    }
  }

  /** Sends bytes to the gateway, and returns all that it answers. */
  private static String exchange(String bytes) throws IOException {
    return exchange(cluster.gateway(), bytes);
  }

  private static String exchange(Gateway gateway, String bytes) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.port())) {
      socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
