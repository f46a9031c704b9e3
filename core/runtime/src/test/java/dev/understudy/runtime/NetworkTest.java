package dev.understudy.runtime;

import static dev.understudy.runtime.Loops.next;
import static dev.understudy.runtime.Loops.on;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Network;
import dev.understudy.env.Receiver;
import dev.understudy.env.Rights;
import dev.understudy.runtime.Loops.Heard;
import dev.understudy.runtime.net.SendBudget;
import dev.understudy.runtime.tls.Keys;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkTest {
  @AutoClose private final Loops loops = new Loops();
  private final Address address = Loops.freeAddress();
  private final Heard heard = new Heard();

  private Connection dial(RealEnvironment client, Address to, Receiver receiver, byte[]... frames) {
    return client
        .call(
            () -> {
              Connection connection = client.network().connect(to, receiver);
              Arrays.stream(frames).forEach(frame -> connection.send(frame, frame.length));
              return connection;
            })
        .join();
  }

  private void startEcho(RuntimeOptions options) {
    RealEnvironment server = loops.start(options);
    on(server, () -> Loops.echo(server));
  }

  private static void listen(RealEnvironment server, Function<Connection, Receiver> acceptor) {
    on(server, () -> server.network().listen(acceptor));
  }

  private Socket rawSocket() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), address.port());
  }

  @Test
  void framesOfEverySizeArriveWholeAndInOrder() throws Exception {
    startEcho(loops.options(address, null, Security.LOOPBACK));
    Random random = new Random(1);
    byte[][] frames = new byte[300][];
    for (int i = 0; i < frames.length; i++) {
      frames[i] =
          new byte[i == 7 ? Network.MAX_FRAME_BYTES : random.nextInt(1 << random.nextInt(18))];
      random.nextBytes(frames[i]);
    }
    dial(loops.start((Address) null), new Address("localhost", address.port()), heard, frames);
    for (byte[] frame : frames) {
      assertArrayEquals(frame, next(heard.frames));
    }
  }

  @Test
  void manyClientsThatStopReadingShareOneLimit() throws Exception {
    RealEnvironment server = loops.start(address);
    BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
    listen(
        server,
        connection -> {
          connection.rationReading();
          accepted.add(connection);
          return heard;
        });
    byte[] answer = new byte[1 << 20];
    List<Socket> frozen = new ArrayList<>();
    List<Connection> clients = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      frozen.add(rawSocket());
      Connection client = next(accepted);
      clients.add(client);
      for (int sent = 0; sent < 30; sent++) {
        on(server, () -> client.send(answer, answer.length));
      }
    }
    long held =
        server.call(() -> clients.stream().mapToLong(Connection::backlogBytes).sum()).join();
    assertTrue(held > 0 && held <= SendBudget.MAX_BYTES, held + " bytes are held");
    assertTrue(next(heard.endings).contains("unread answers"));
    for (Socket socket : frozen) {
      socket.close();
    }
  }

  @Test
  void aLongTurnLeavesFramesForTheNextAndLosesNoneToAClose() throws Exception {
    RealEnvironment server = loops.start(address);
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    Receiver slow =
        new Receiver() {
          @Override
          public void onFrame(byte[] bytes, int offset, int length) {
            long end = server.nanos() + Network.LONG_TURN_NANOS;
            while (server.nanos() < end) {
              LockSupport.parkNanos(end - server.nanos());
            }
            events.add("frame " + bytes[offset]);
            server.atEndOfTurn(() -> events.add("end"));
          }

          @Override
          public void onClosed(boolean refused, String reason) {
            server.atEndOfTurn(() -> events.add("closed"));
          }
        };
    listen(server, connection -> slow);
    try (Socket socket = rawSocket()) {
      socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 1, 0, 0, 0, 1, 2, 0, 0, 0, 1, 3});
    }
    for (String due : List.of("frame 1", "end", "frame 2", "end", "frame 3", "end", "closed")) {
      assertEquals(due, next(events));
    }
  }

  @Test
  void aPortWithNoListenerRefuses() throws Exception {
    dial(loops.start((Address) null), address, heard, new byte[1]);
    assertTrue(next(heard.endings).startsWith("REFUSED"));
  }

  @Test
  void aPausedReceiverBuildsBacklogAndLaterHearsEverythingBeforeTheClose() throws Exception {
    RealEnvironment server = loops.start(address);
    BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
    listen(
        server,
        connection -> {
          connection.setReading(false);
          accepted.add(connection);
          return heard;
        });
    RealEnvironment client = loops.start((Address) null);
    byte[][] frames = new byte[41][1 << 20];
    frames[0] = Loops.AS_PEER;
    Connection sender = dial(client, address, new Heard(), frames);
    Connection receiver = next(accepted);
    assertNull(heard.frames.poll(200, TimeUnit.MILLISECONDS));
    assertTrue(client.call(sender::backlogBytes).join() > 10 << 20);
    on(client, sender::close);
    on(server, () -> receiver.setReading(true));
    assertTrue(next(heard.endings).startsWith("BROKEN"));
    assertEquals(frames.length, heard.frames.size());
  }

  @Test
  void anOversizedFrameClosesOnlyItsOwnConnection() throws Exception {
    startEcho(loops.options(address, null, Security.LOOPBACK));
    RealEnvironment client = loops.start((Address) null);
    Connection good = dial(client, address, heard);
    try (Socket bad = rawSocket()) {
      bad.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertEquals(-1, bad.getInputStream().read());
    }
    on(client, () -> good.send(new byte[] {7}, 1));
    assertArrayEquals(new byte[] {7}, next(heard.frames));
  }

  @Test
  void clientsBeyondTheLimitAreClosedButPeersAreNot() throws Exception {
    RealEnvironment server =
        loops.start(loops.options(address, null, Security.LOOPBACK).withMaxConnections(1));
    listen(server, Loops::echoingClientsAndPeers);
    RealEnvironment client = loops.start((Address) null);
    dial(client, address, heard, Loops.AS_CLIENT);
    next(heard.frames);
    Heard second = new Heard();
    dial(client, address, second, Loops.AS_CLIENT);
    next(second.endings);
    Heard peer = new Heard();
    dial(client, address, peer, Loops.AS_PEER);
    next(peer.frames);
    assertTrue(second.frames.isEmpty() && heard.endings.isEmpty());
  }

  @Test
  void aGreetingAndAClientsFramesHaveLowerLimits() throws Exception {
    listen(loops.start(address), Loops::echoingClientsAndPeers);
    RealEnvironment client = loops.start((Address) null);
    dial(client, address, heard, new byte[Network.MAX_GREETING_BYTES + 1]);
    next(heard.endings);
    assertTrue(heard.frames.isEmpty());
    dial(client, address, heard, Loops.AS_CLIENT, new byte[Network.MAX_CLIENT_FRAME_BYTES + 1]);
    next(heard.endings);
    assertTrue(heard.frames.stream().allMatch(frame -> frame.length == 1));
  }

  @Test
  void connectionsThatWaitAreAcceptedInOneTurn() throws Exception {
    RealEnvironment server = loops.start(address);
    AtomicInteger accepted = new AtomicInteger();
    BlockingQueue<Integer> afterFirstTurn = new LinkedBlockingQueue<>();
    listen(
        server,
        connection -> {
          if (accepted.incrementAndGet() == 1) {
            server.atEndOfTurn(() -> afterFirstTurn.add(accepted.get()));
          }
          return heard;
        });
    CompletableFuture<Void> busy = new CompletableFuture<>();
    CompletableFuture<Void> dialed = new CompletableFuture<>();
    server.execute(
        () -> {
          busy.complete(null);
          dialed.join();
        });
    busy.join();
    try {
      for (int i = 0; i < 100; i++) {
        rawSocket().close();
      }
    } finally {
      dialed.complete(null);
    }
    assertEquals(100, next(afterFirstTurn));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void floodingClientsShareOneBoundedRationPerTurn(boolean stalls) throws Exception {
    int clients = 100;
    int framesEach = 2000;
    RealEnvironment server = loops.start(address);
    List<Connection> accepted = new ArrayList<>();
    int[] turnBytes = new int[2];
    CompletableFuture<Integer> busiestTurnBytes = new CompletableFuture<>();
    AtomicInteger left = new AtomicInteger(clients * framesEach);
    Receiver counter =
        new Receiver() {
          @Override
          public void onFrame(byte[] bytes, int offset, int length) {
            if (turnBytes[0] == 0) {
              server.atEndOfTurn(() -> turnBytes[0] = 0);
            }
            if (stalls && left.get() % (clients * framesEach / 20) == 0) {
              LockSupport.parkNanos(Network.LONG_TURN_NANOS);
            }
            turnBytes[0] += length;
            turnBytes[1] = Math.max(turnBytes[1], turnBytes[0]);
            if (left.decrementAndGet() == 0) {
              busiestTurnBytes.complete(turnBytes[1]);
            }
          }

          @Override
          public void onClosed(boolean refused, String reason) {}
        };
    listen(
        server,
        connection -> {
          connection.rationReading();
          connection.setReading(false);
          accepted.add(connection);
          if (accepted.size() == clients) {
            server.execute(() -> accepted.forEach(each -> each.setReading(true)));
          }
          return counter;
        });
    RealEnvironment client = loops.start((Address) null);
    for (int i = 0; i < clients; i++) {
      dial(client, address, heard, new byte[framesEach][200]);
    }
    int busiest = busiestTurnBytes.get(30, TimeUnit.SECONDS);
    assertTrue(busiest > 100_000 && busiest < 350_000, "the busiest turn read " + busiest);
  }

  @Test
  void clientsThatACrowdKeepsBehindAreReported() throws Exception {
    assertTrue(overdueReadsAmong(64) >= 32);
  }

  @Test
  void aFewClientsAreNeverOverdueHoweverFarBehind() throws Exception {
    assertEquals(0, overdueReadsAmong(8));
  }

  /** Each client sends 400 KB at once to a loop whose turns take 10 ms. */
  private int overdueReadsAmong(int clients) throws Exception {
    RealEnvironment server = loops.start(address);
    List<Connection> accepted = new ArrayList<>();
    AtomicInteger overdue = new AtomicInteger();
    CountDownLatch left = new CountDownLatch(clients * 2000);
    Receiver counter =
        new Receiver() {
          private boolean slowed;

          @Override
          public void onFrame(byte[] bytes, int offset, int length) {
            left.countDown();
            if (!slowed) {
              slowed = true;
              server.atEndOfTurn(
                  () -> {
                    LockSupport.parkNanos(10_000_000);
                    slowed = false;
                  });
            }
          }

          @Override
          public void onClosed(boolean refused, String reason) {}
        };
    listen(
        server,
        connection -> {
          connection.rationReading();
          connection.onOverdue(millis -> overdue.addAndGet(millis > 25 ? 1 : 0));
          connection.setReading(false);
          accepted.add(connection);
          return counter;
        });
    RealEnvironment client = loops.start((Address) null);
    for (int i = 0; i < clients; i++) {
      dial(client, address, heard, new byte[2000][200]);
    }
    while (server.call(accepted::size).join() < clients) {
      Thread.sleep(10);
    }
    on(server, () -> accepted.forEach(each -> each.setReading(true)));
    assertTrue(left.await(30, TimeUnit.SECONDS));
    return overdue.get();
  }

  @Test
  void aTakenPortAndAnOpenAddressAreRefusedWithAdvice() {
    startEcho(loops.options(address, null, Security.LOOPBACK));
    assertTrue(
        String.valueOf(assertThrows(SetupException.class, () -> loops.start(address)).getMessage())
            .contains("another host or port"));
    Address open = new Address("0.0.0.0", address.port());
    assertTrue(
        String.valueOf(
                assertThrows(SetupException.class, () -> Security.LOOPBACK.bindable(open))
                    .getMessage())
            .contains("--insecure"));
    assertEquals(address.port(), new Security(null, true).bindable(open).getPort());
  }

  private static Security secure(Path keys, Rights role) throws IOException {
    if (!Files.exists(keys)) {
      Keys.generate(keys, List.of("localhost", "127.0.0.1"), Duration.ofDays(1));
    }
    return new Security(Tls.load(keys, role), false);
  }

  @Test
  void rightsComeFromTheCertificate(@TempDir Path scratch) throws Exception {
    Path keys = scratch.resolve("keys");
    RealEnvironment server = loops.start(loops.options(address, null, secure(keys, Rights.SERVER)));
    BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
    listen(
        server,
        connection -> {
          accepted.add(connection);
          return heard;
        });
    for (Rights role : List.of(Rights.CLIENT, Rights.OPERATOR, Rights.SERVER)) {
      dial(
          loops.start(loops.options(null, null, secure(keys, role))),
          address,
          new Heard(),
          Loops.AS_PEER,
          new byte[100_000]);
      next(heard.frames);
      assertEquals(100_000, next(heard.frames).length);
      assertEquals(role, server.call(next(accepted)::identity).join().rights());
    }
  }

  @Test
  void aClientWithNoKeysOrAnotherClustersIsNotHeard(@TempDir Path scratch) throws Exception {
    startEcho(loops.options(address, null, secure(scratch.resolve("ours"), Rights.SERVER)));
    for (Security wrong :
        List.of(Security.LOOPBACK, secure(scratch.resolve("theirs"), Rights.SERVER))) {
      dial(loops.start(loops.options(null, null, wrong)), address, heard, new byte[100]);
      assertTrue(next(heard.endings).startsWith("BROKEN"));
    }
    assertTrue(heard.frames.isEmpty() && loops.fatal.isEmpty());
  }
}
