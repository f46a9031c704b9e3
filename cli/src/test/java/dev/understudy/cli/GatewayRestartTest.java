package dev.understudy.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.understudy.cli.calling.ServingCluster;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.cli.cluster.LocalProcess;
import dev.understudy.inbox.Inbox;
import dev.understudy.process.support.Waiting;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisException;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.IntegerOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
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
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import redis.clients.jedis.Response;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisException;

/** A gateway in a process of its own, which is stopped while clients write. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.SAME_THREAD)
class GatewayRestartTest {
  private static final String PYTHON = System.getenv().getOrDefault("REDIS_PY_PYTHON", "python3");

  @TempDir private static Path scratch;
  private static ServingCluster cluster;

  private final int port = FreePorts.firstOf(1);
  private final List<Process> scripts = new ArrayList<>();
  private Run gateway;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = ServingCluster.start(scratch.resolve("cluster"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void startGateway() throws IOException {
    gateway =
        Run.start(scratch, "gateway", "--cluster", cluster.address(), "--port", port, "--loops", 1)
            .awaitOutput("Serving");
  }

  @AfterEach
  void stopProcesses() {
    scripts.forEach(Process::destroyForcibly);
    gateway.close();
  }

  @Test
  void aPlannedStopAnswersExactlyTheWritesThatItApplied() throws Exception {
    long answered;
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      var unused =
          Waiting.inBackground(
              "writer",
              () -> {
                socket
                    .getOutputStream()
                    .write("ID NONE INBOX.APPEND a m\n".repeat(100_000).getBytes(UTF_8));
                return true;
              });
      BufferedReader replies =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertEquals(":1", replies.readLine());
      gateway.process().destroy();
      answered = 1 + replies.lines().count();
    }
    gateway.exits(0);
    Inbox inbox = cluster.client().service(Inbox.class).blocking();
    assertEquals(answered, inbox.list("a", 1).get(0).id());
  }

  @Test
  void librariesThatResendApplyEachWriteOnce() throws Exception {
    assumeIoredis();
    assumeTrue(
        script(PYTHON, "-c", "import redis; assert redis.VERSION >= (6,)").waitFor() == 0,
        "needs redis-py 6 or later, in python3 or $REDIS_PY_PYTHON");
    List<Process> writers =
        List.of(
            script("node", "src/test/node/resend.js", "" + port),
            script(PYTHON, "src/test/python/resend.py", "" + port));
    try (RedisClient client = RedisClient.create("redis://127.0.0.1:" + port)) {
      LettuceWriter lettuce = new LettuceWriter(client.connect().sync());
      awaitAnswers(writers, lettuce);
      gateway.process().destroy();
      gateway.exits(0);
      startGateway();
      awaitAnswers(writers, lettuce);
      assertEquals(0, lettuce.resets.get());

      gateway.close();
      startGateway();
      awaitAnswers(writers, lettuce);

      List<LocalProcess> nodes =
          cluster.processes().processes().stream().filter(LocalProcess::isNode).toList();
      LocalProcess.signal("STOP", nodes);
      Waiting.millis(7000);
      LocalProcess.signal("CONT", nodes);
      awaitAnswers(writers, lettuce);
      lettuce.stop();
    }
    for (Process writer : writers) {
      writer.getOutputStream().close();
      assertEquals(0, writer.waitFor());
    }
  }

  @Test
  void aPipelineOfJedisThatIsSentAgainAfterAKillRunsOnceAndInOrder() throws Exception {
    try (JedisPipelines jedis = new JedisPipelines(port, 2000)) {
      assertEquals(500, jedis.sendFirst(500).size());
      gateway.close();
      startGateway();

      assertThrows(JedisException.class, () -> jedis.sendFirst(2000));
      assertEquals(LongStream.rangeClosed(1, 2000).boxed().toList(), jedis.sendFirst(2000));
    }
  }

  /** Jedis resends nothing itself. Each of its appends names the one before. */
  private static final class JedisPipelines implements AutoCloseable {
    private final UnifiedJedis client;
    private final List<String> ids = new ArrayList<>(List.of("NONE"));

    JedisPipelines(int port, int appends) {
      client = redis.clients.jedis.RedisClient.create("127.0.0.1", port);
      while (ids.size() <= appends) {
        ids.add(uuid7().toString());
      }
    }

    List<Object> sendFirst(int appends) {
      List<Response<Object>> replies = new ArrayList<>();
      try (var pipeline = client.pipelined()) {
        for (int at = 0; at < appends; at++) {
          replies.add(
              pipeline.sendCommand(
                  () -> "ID".getBytes(UTF_8),
                  ids.get(at + 1),
                  "AFTER",
                  ids.get(at),
                  "INBOX.APPEND",
                  "jedis",
                  "m"));
        }
      }
      return replies.stream().map(Response::get).toList();
    }

    @Override
    public void close() {
      client.close();
    }
  }

  private static UUID uuid7() {
    return new UUID(
        System.currentTimeMillis() << 16 | 0x7000, UUID.randomUUID().getLeastSignificantBits());
  }

  @Test
  void ioredisKeepsTheOrderOfPlainCallsAcrossACut() throws IOException {
    assertEquals("1 2 3", repliesAcrossACut("calls"));
  }

  @Test
  void noWritePassesTheRestOfAnIoredisPipeline() throws IOException {
    assertEquals(List.of("1 AbortError EARLY", "2 3"), linesAcrossACut("pipeline"));
  }

  @Test
  void noneRunsThatDoesNotStateItsOrder() throws IOException {
    assertEquals("ERR ERR ERR", repliesAcrossACut("unstated"));
  }

  private String repliesAcrossACut(String style) throws IOException {
    return linesAcrossACut(style).get(0);
  }

  private List<String> linesAcrossACut(String style) throws IOException {
    assumeIoredis();
    return script("node", "src/test/node/cut.js", "" + port, style)
        .inputReader(UTF_8)
        .lines()
        .toList();
  }

  private static void assumeIoredis() {
    assumeTrue(Files.exists(Path.of("src/test/node/node_modules/ioredis")), "needs npm ci");
  }

  private Process script(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    scripts.add(process);
    return process;
  }

  private static void awaitAnswers(List<Process> writers, LettuceWriter lettuce)
      throws IOException {
    for (Process writer : writers) {
      writer.outputWriter(UTF_8).append("go on\n").flush();
      assertEquals("go on", writer.inputReader(UTF_8).readLine());
    }
    lettuce.awaitAnswers();
  }

  /** Appends to an inbox of its own, whose ids therefore count its writes. */
  private static final class LettuceWriter {
    private static final ProtocolKeyword APPEND = () -> "INBOX.APPEND".getBytes(UTF_8);

    private final RedisCommands<String, String> redis;
    private final AtomicLong count = new AtomicLong();
    private final AtomicLong resets = new AtomicLong();
    private final AtomicBoolean running = new AtomicBoolean(true);
    private final CompletableFuture<Void> writing;

    LettuceWriter(RedisCommands<String, String> redis) {
      this.redis = redis;
      String refusal =
          assertThrows(RedisCommandExecutionException.class, this::append).getMessage();
      assertTrue(refusal.contains("UUIDv7"), refusal);
      writing = Waiting.inBackground("lettuce", this::write);
    }

    private long write() {
      while (running.get()) {
        long answer = appendOnce(uuid7());
        assertEquals(count.incrementAndGet(), answer);
      }
      return count.get();
    }

    /** Lettuce resends after an orderly close, but fails a command whose connection is reset. */
    private long appendOnce(UUID id) {
      try {
        return append("ID", id.toString(), "AFTER", "NONE");
      } catch (RedisException failure) {
        assertInstanceOf(IOException.class, failure.getCause(), failure.toString());
        resets.incrementAndGet();
        return appendOnce(id);
      }
    }

    private long append(String... more) {
      return redis.dispatch(
          APPEND,
          new IntegerOutput<>(StringCodec.UTF8),
          new CommandArgs<>(StringCodec.UTF8).add("lettuce").add("m").addValues(more));
    }

    void awaitAnswers() {
      for (long wanted = count.get() + 2; count.get() < wanted; Waiting.millis(10)) {
        writing.getNow(null);
      }
    }

    void stop() {
      running.set(false);
      writing.join();
    }
  }
}
