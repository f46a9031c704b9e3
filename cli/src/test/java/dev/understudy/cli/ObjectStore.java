package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/**
 * A real SeaweedFS on loopback, with the bucket {@code chat}. The variable {@code WEED} names its
 * program.
 */
final class ObjectStore implements AutoCloseable {
  private static final String IDENTITIES =
      """
      {"identities": [
        {"name": "anonymous", "actions": ["Admin"]},
        {"name": "operator", "actions": ["Admin"],
         "credentials": [{"accessKey": "operator", "secretKey": "of-this-test"}]}]}""";

  final int port;
  private final Process server;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  /** What a {@link Relay} does with a request. */
  enum Fate {
    PASSED,
    FAILED,
    THROTTLED,
    ANSWER_LOST,
    CONDITION_IGNORED,
    /** It is answered as if it had been stored. */
    SWALLOWED
  }

  ObjectStore(Path directory) throws Exception {
    int first = FreePorts.firstOf(8);
    port = first + 6;
    server =
        new ProcessBuilder(
                System.getenv().getOrDefault("WEED", "weed"),
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-master.port=" + first,
                "-master.port.grpc=" + (first + 1),
                "-volume.port=" + (first + 2),
                "-volume.port.grpc=" + (first + 3),
                "-filer.port=" + (first + 4),
                "-filer.port.grpc=" + (first + 5),
                "-filer.localSocket=" + directory.resolve("filer"),
                "-s3",
                "-s3.port=" + port,
                "-s3.port.grpc=" + (first + 7),
                "-s3.port.iceberg=0",
                "-s3.localSocket=" + directory.resolve("s3"),
                "-s3.config=" + Files.writeString(directory.resolve("s3.json"), IDENTITIES))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (!takesObjects()) {
      assertTrue(
          server.isAlive() && System.nanoTime() < deadline,
          Files.readString(directory.resolve("weed.log")));
      Waiting.millis(200);
    }
  }

  private boolean takesObjects() throws InterruptedException {
    try {
      send("PUT", "/chat", new byte[0]);
      return send("PUT", "/chat/first", new byte[1]).statusCode() == 200;
    } catch (IOException notYet) {
      return false;
    }
  }

  HttpResponse<byte[]> send(String method, String path, byte[] body, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  List<String> keysUnder(String prefix) throws Exception {
    byte[] page = send("GET", "/chat?list-type=2&prefix=" + prefix, new byte[0]).body();
    return Pattern.compile("<Key>(.*?)</Key>")
        .matcher(new String(page, StandardCharsets.UTF_8))
        .results()
        .map(found -> found.group(1))
        .toList();
  }

  /** What a shell must export to reach that port. */
  static String variables(int port) {
    return "export AWS_ENDPOINT_URL=http://127.0.0.1:%d AWS_REGION=here".formatted(port)
        + " AWS_ACCESS_KEY_ID=operator AWS_SECRET_ACCESS_KEY=of-this-test NO_PROXY=127.0.0.1;";
  }

  /** Stands before the store, gives each request a fate, and cuts listings into short pages. */
  final class Relay implements AutoCloseable {
    private static final Set<String> PASSED_HEADERS =
        Set.of("range", "if-match", "if-none-match", "content-md5");

    private final HttpServer listener;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final BiFunction<String, String, Fate> fates;

    /** The fates go by the method and the path. */
    Relay(BiFunction<String, String, Fate> fates) throws IOException {
      this.fates = fates;
      listener = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      listener.setExecutor(threads);
      listener.createContext("/", this::relay);
      listener.start();
    }

    int port() {
      return listener.getAddress().getPort();
    }

    private void relay(HttpExchange exchange) throws IOException {
      try (exchange) {
        byte[] body = exchange.getRequestBody().readAllBytes();
        String path = exchange.getRequestURI().toString();
        Fate fate = fates.apply(exchange.getRequestMethod(), path);
        if (fate == Fate.FAILED || fate == Fate.THROTTLED) {
          String code = fate == Fate.FAILED ? "InternalError" : "SlowDown";
          byte[] error =
              "<Error><Code>%s</Code></Error>".formatted(code).getBytes(StandardCharsets.UTF_8);
          answer(exchange, fate == Fate.FAILED ? 500 : 503, error);
          return;
        } else if (fate == Fate.SWALLOWED) {
          answer(exchange, 200, new byte[0]);
          return;
        }
        String[] headers =
            exchange.getRequestHeaders().entrySet().stream()
                .filter(each -> PASSED_HEADERS.stream().anyMatch(each.getKey()::equalsIgnoreCase))
                .filter(each -> fate != Fate.CONDITION_IGNORED || !each.getKey().startsWith("If"))
                .flatMap(each -> List.of(each.getKey(), each.getValue().get(0)).stream())
                .toArray(String[]::new);
        HttpResponse<byte[]> answer =
            send(
                exchange.getRequestMethod(),
                path.contains("list-type") ? path + "&max-keys=20" : path,
                body,
                headers);
        if (fate != Fate.ANSWER_LOST) {
          answer
              .headers()
              .firstValue("ETag")
              .ifPresent(tag -> exchange.getResponseHeaders().set("ETag", tag));
          answer(exchange, answer.statusCode(), answer.body());
        }
      } catch (InterruptedException closed) {
        Thread.currentThread().interrupt();
      }
    }

    private void answer(HttpExchange exchange, int status, byte[] body) throws IOException {
      exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }

    @Override
    public void close() {
      listener.stop(0);
      threads.shutdownNow();
    }
  }

  @Override
  public void close() {
    server.destroyForcibly().onExit().join();
  }
}
