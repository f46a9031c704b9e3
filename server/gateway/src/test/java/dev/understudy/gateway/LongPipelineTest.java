package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.gateway.pipeline.WriteDefaults;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A synchronous library writes its whole pipeline before it reads any reply. */
class LongPipelineTest extends GatewayFixture {
  private static final String TEXT = "x".repeat(10_000);
  private static final String REPLY = "[d, " + TEXT + "]";
  private static final long ROOM_BYTES = 128 << 20;

  LongPipelineTest() throws IOException {
    super(new StubCluster(Docs.class));
  }

  /** It is longer than the kernels' buffers of both directions. */
  @Test
  void oneThatFitsInTheGatewayIsAnswered() throws IOException {
    echo();
    try (RespClient client = new RespClient(cluster.startGateway(ROOM_BYTES))) {
      write(client, 5000);

      assertEquals(5000, Collections.frequency(client.read(5000), REPLY));
    }
  }

  /** Each alone fits, and the last must go on when the others have made room. */
  @Test
  void severalAtOnceAreAnsweredInTurn() throws Exception {
    echo();
    Gateway roomy = cluster.startGateway(ROOM_BYTES);
    try (RespClient first = new RespClient(roomy);
        RespClient second = new RespClient(roomy)) {
      write(first, 5000);
      CompletableFuture<Void> written = CompletableFuture.runAsync(() -> write(second, 5000));
      Thread.sleep(2000);

      assertEquals(5000, Collections.frequency(first.read(5000), REPLY));
      written.get();
      assertEquals(5000, Collections.frequency(second.read(5000), REPLY));
    }
  }

  /** Each nearly fills the room, so that the kernel cannot take what an even share leaves over. */
  @Test
  void severalThatBeginTogetherDoNotSplitTheRoom() throws Exception {
    echo();
    Gateway roomy = cluster.startGateway(ROOM_BYTES);
    Callable<Integer> pipeline =
        () -> {
          try (RespClient client = new RespClient(roomy)) {
            write(client, 6500);
            return Collections.frequency(client.read(6500), REPLY);
          }
        };
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (Future<Integer> answered : threads.invokeAll(Collections.nCopies(4, pipeline))) {
        assertEquals(6500, answered.get());
      }
    } finally {
      threads.shutdownNow();
    }
  }

  @Test
  void aLongerOneEndsWithAReplyToEveryCommandThatRan() throws IOException {
    AtomicInteger ran = new AtomicInteger();
    cluster.script =
        call -> {
          ran.incrementAndGet();
          call.returns(call.arguments.toString());
        };
    Gateway.Limits limits =
        new Gateway.Limits(9, BUDGET_BYTES, new WriteDefaults(true, false), Duration.ofSeconds(2));
    try (RespClient client = new RespClient(cluster.startGateway(limits))) {
      write(client, 10_000);

      List<String> replies = client.readAll();

      assertTrue(ran.get() > 0 && ran.get() < 10_000);
      assertEquals(ran.get(), Collections.frequency(replies, REPLY));
      assertEquals(ran.get(), replies.size());
    }
  }

  /** Those of many pipelines that wait for their turn would together fill the room. */
  @Test
  void commandsThatHaveRunLeaveRoomThoughTheirRepliesWait() throws Exception {
    Gateway roomy = cluster.startGateway(ROOM_BYTES);
    String large = "*3\r\n$8\r\nDOCS.PUT\r\n$1\r\nl\r\n$4000000\r\n" + "x".repeat(4_000_000);
    for (int i = 0; i < 26; i++) {
      connect(roomy).send("DOCS.PUT unanswered x", large);
      cluster.nextCall();
      cluster.nextCall().returns("");
    }
    echo();
    RespClient client = connect(roomy);
    write(client, 5000);

    assertEquals(5000, Collections.frequency(client.read(5000), REPLY));
  }

  @Test
  void oneForWhichOthersNeverMakeRoomIsEndedToo() throws IOException {
    echo();
    Gateway crowded =
        cluster.startGateway(
            new Gateway.Limits(
                99, ROOM_BYTES / 2, new WriteDefaults(true, false), Duration.ofSeconds(2)));
    for (int i = 0; i < 13; i++) {
      RespClient stalled = connect(crowded);
      stalled.sendRaw("PING\r\n*2\r\n$4\r\nECHO\r\n$4194000\r\nx");
      assertEquals("+PONG", stalled.read());
    }
    RespClient client = connect(crowded);
    write(client, 5000);

    List<String> replies = client.readAll();

    assertTrue(replies.size() < 5000);
    assertEquals(replies.size(), Collections.frequency(replies, REPLY));
  }

  @Test
  void aClientThatReadsNothingButSendsALittleHoldsUpNoOther() throws Exception {
    echo();
    Gateway roomy = cluster.startGateway(ROOM_BYTES);
    RespClient deaf = connect(roomy);
    write(deaf, 1000);
    RespClient client = connect(roomy);

    CompletableFuture<Void> written = CompletableFuture.runAsync(() -> write(client, 5000));
    while (!written.isDone()) {
      deaf.send("PING");
      Thread.sleep(100);
    }

    assertEquals(5000, Collections.frequency(client.read(5000), REPLY));
  }

  @Test
  void aPauseInOneDoesNotSplitTheRoom() throws Exception {
    echo();
    Gateway roomy = cluster.startGateway(ROOM_BYTES);
    RespClient first = connect(roomy);
    RespClient second = connect(roomy);
    write(first, 2500);
    FutureTask<List<String>> answered =
        new FutureTask<>(
            () -> {
              write(second, 6500);
              return second.read(6500);
            });
    new Thread(answered).start();
    Thread.sleep(3000);
    write(first, 4000);

    assertEquals(6500, Collections.frequency(first.read(6500), REPLY));
    assertEquals(6500, Collections.frequency(answered.get(), REPLY));
  }

  private static void write(RespClient client, int commands) {
    try {
      for (int i = 0; i < commands; i++) {
        client.send("DOCS.PUT d " + TEXT);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
