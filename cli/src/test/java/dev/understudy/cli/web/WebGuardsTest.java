package dev.understudy.cli.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.process.web.Response;
import dev.understudy.process.web.WebServer;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.Tls;
import dev.understudy.runtime.tls.Keys;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Who gets an answer from a listener. */
@Timeout(180)
class WebGuardsTest {
  private final Address address = new Address("127.0.0.1", FreePorts.firstOf(1));
  private final List<AutoCloseable> opened = new ArrayList<>();
  @TempDir private Path scratch;

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  private Path keys(String name, Duration validity) throws IOException {
    Keys.generate(scratch.resolve(name), List.of("localhost"), validity);
    return scratch.resolve(name);
  }

  private void serve(Security security) {
    opened.add(
        WebServer.start(
            address,
            security,
            (path, query) -> CompletableFuture.completedFuture(Response.text(200, "ok"))));
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket(address.host(), address.port());
    opened.add(socket);
    return socket;
  }

  private Socket secured(Socket plain, SSLContext keys) throws IOException {
    return keys.getSocketFactory().createSocket(plain, address.host(), address.port(), true);
  }

  private static boolean isAnswered(Socket socket) {
    return isAnswered(socket, "localhost");
  }

  private static boolean isAnswered(Socket socket, String host) {
    try (socket) {
      socket
          .getOutputStream()
          .write(("GET / HTTP/1.1\r\nHost: " + host + "\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8).contains(" 200 ");
    } catch (IOException refused) {
      return false;
    }
  }

  @Test
  void aPageOfAnotherSiteCannotReadThroughLoopback() throws Exception {
    serve(Security.LOOPBACK);
    assertFalse(isAnswered(connect(), "localhost.example.com:" + address.port()));
    assertTrue(isAnswered(connect(), "127.0.0.1:" + address.port()));
    assertTrue(isAnswered(connect(), "[::1]"));
  }

  @Test
  void idleSocketsFailNoProbe() throws Exception {
    serve(Security.LOOPBACK);
    for (int i = 0; i < 300; i++) {
      connect();
    }
    assertTrue(isAnswered(connect()));
  }

  @Test
  void aHandshakeThatWasPutOffIsJudgedByTodaysAuthorities() throws Exception {
    Path keys = keys("old", Duration.ofDays(1));
    Tls server = Tls.load(keys, Rights.SERVER);
    SSLContext operator = Tls.load(keys, Rights.OPERATOR).dialingWithJdk();
    serve(new Security(server, false));
    Socket early = connect();
    assertTrue(isAnswered(secured(connect(), operator)));
    var before = server.expiries();
    Files.copy(
        keys("new", Duration.ofDays(2)).resolve("ca.pem"),
        keys.resolve("ca.pem"),
        REPLACE_EXISTING);
    while (server.expiries().equals(before)) {
      Thread.sleep(50);
    }
    assertFalse(isAnswered(secured(early, operator)));
  }

  @Test
  void anExpiredCertificateResumesNoSession() throws Exception {
    // A JVM's first use of TLS could outlast the brief keys.
    Tls.load(keys("first", Duration.ofDays(1)), Rights.SERVER).dialingWithJdk();
    Path keys = keys("brief", Duration.ofSeconds(30));
    Tls server = Tls.load(keys, Rights.SERVER);
    SSLContext operator = Tls.load(keys, Rights.OPERATOR).dialingWithJdk();
    serve(new Security(server, false));
    assertTrue(isAnswered(secured(connect(), operator)));
    while (Instant.now().isBefore(server.expiries().get("ca.pem").plusSeconds(1))) {
      Thread.sleep(100);
    }
    assertFalse(isAnswered(secured(connect(), operator)));
  }
}
