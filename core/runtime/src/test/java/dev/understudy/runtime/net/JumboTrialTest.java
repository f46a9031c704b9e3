package dev.understudy.runtime.net;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Receiver;
import dev.understudy.env.Rights;
import dev.understudy.runtime.Loops;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.Tls;
import dev.understudy.runtime.tls.Keys;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loopback loses nothing, so checks/bugs/fleet/path-drops-jumbo-frames has the rest. */
@Timeout(60)
class JumboTrialTest {
  private static final byte[] GREETING = {1, 2, 3};

  @AutoClose private final ServerSocket listener = new ServerSocket(0);
  private final Address address = new Address("127.0.0.1", listener.getLocalPort());
  private final CompletableFuture<byte[]> heard = new CompletableFuture<>();

  private final Receiver receiver =
      new Receiver() {
        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
          heard.complete(Arrays.copyOfRange(bytes, offset, offset + length));
        }

        @Override
        public void onClosed(boolean refused, String reason) {
          heard.completeExceptionally(new IOException(reason));
        }
      };

  JumboTrialTest() throws IOException {}

  private RealEnvironment startDialler(Security security) {
    return RealEnvironment.start(
        RuntimeOptions.client("dialler", security, heard::completeExceptionally));
  }

  private Connection greet(RealEnvironment from) {
    return from.call(
            () -> {
              ((NettyNetwork) from.network()).triesJumbo = host -> true;
              Connection connection = from.network().connect(address, receiver);
              connection.send(GREETING, GREETING.length);
              return connection;
            })
        .join();
  }

  private static void expectSample(Socket socket) throws IOException {
    byte[] sample = socket.getInputStream().readNBytes(JumboTrial.SEGMENT_BYTES);
    assertEquals(JumboTrial.SEGMENT_BYTES, sample.length);
    assertTrue(sample[0] < 0, "it must not pass for a frame's length");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void framesFollowATrialOnItsOwnConnection(boolean usesTls, @TempDir Path scratch)
      throws Exception {
    Security security = Security.LOOPBACK;
    if (usesTls) {
      Keys.generate(scratch.resolve("keys"), List.of(), Duration.ofDays(1));
      security = new Security(Tls.load(scratch.resolve("keys"), Rights.SERVER), false);
    }
    listener.close();
    var options =
        new RuntimeOptions("listener", address, null, security, 1, heard::completeExceptionally);
    try (RealEnvironment server = RealEnvironment.start(options);
        RealEnvironment client = startDialler(security)) {
      AtomicInteger accepted = new AtomicInteger();
      Loops.on(
          server,
          () ->
              server
                  .network()
                  .listen(
                      connection -> {
                        accepted.incrementAndGet();
                        return receiver;
                      }));
      NettyConnection dialled = (NettyConnection) greet(client);
      assertArrayEquals(GREETING, heard.get(30, TimeUnit.SECONDS));
      assertEquals(1, accepted.get());
      // Pacing counts the peers by their reads, and the sample was the first.
      assertFalse(client.call(() -> dialled.sizes.staysWithin(2048)).join());
    }
  }

  @Test
  void aListenerThatKnowsNoTrialIsDialledAgainWithoutOne() throws Exception {
    try (RealEnvironment client = startDialler(Security.LOOPBACK)) {
      greet(client);
      try (Socket first = listener.accept()) {
        expectSample(first);
      }
      try (Socket second = listener.accept()) {
        assertArrayEquals(new byte[] {0, 0, 0, 3, 1, 2, 3}, second.getInputStream().readNBytes(7));
        second.getOutputStream().write(new byte[] {0, 0, 0, 1, 9});
        assertArrayEquals(new byte[] {9}, heard.get(30, TimeUnit.SECONDS));
      }
    }
  }

  @Test
  void nothingIsSentBeforeTheWholeSampleIsBackAndAGivenUpTrialEnds() throws Exception {
    try (RealEnvironment client = startDialler(Security.LOOPBACK)) {
      Connection connection = greet(client);
      try (Socket first = listener.accept()) {
        byte[] sample = first.getInputStream().readNBytes(JumboTrial.SEGMENT_BYTES);
        first.getOutputStream().write(sample, 0, sample.length - 1);
        client.call(() -> true).join();
        assertTrue(client.call(connection::backlogBytes).join() > 0);
        client.execute(connection::close);
        try {
          assertEquals(-1, first.getInputStream().read());
        } catch (SocketException reset) {
          // It was closed with some of the sample unread.
        }
      }
    }
  }
}
