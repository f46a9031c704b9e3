package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.remote.Connection;
import dev.understudy.service.call.Contract;
import dev.understudy.service.call.TypedMethod;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClosingClientTest extends GatewayFixture {
  private static final TypedMethod PUT = Contract.of(Docs.class).method("put");

  ClosingClientTest() throws IOException {
    super(new StubCluster(Docs.class));
  }

  @Test
  void everyCallThatRacesTheCloseEnds() throws Exception {
    echo();
    byte[] command = PUT.encode("d", "x");
    for (int round = 0; round < 100; round++) {
      Connection client = cluster.connect();
      client.environment().setSpin(1_000_000_000);
      Queue<CompletableFuture<?>> calls = new ConcurrentLinkedQueue<>();
      AtomicBoolean closed = new AtomicBoolean();
      Runnable caller =
          () -> {
            client.stopped().join();
            while (!closed.get()) {
              calls.add(client.call(PUT.signature(), command, null));
            }
          };
      var callers = Stream.generate(() -> new Thread(caller)).limit(4).toList();
      callers.forEach(Thread::start);
      client.close();
      closed.set(true);
      for (Thread thread : callers) {
        thread.join();
      }
      assertTrue(calls.stream().allMatch(CompletableFuture::isDone), "round " + round);
    }
  }
}
