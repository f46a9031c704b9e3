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
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A real store on loopback, with the bucket {@code chat}. The variable {@code WEED} names the
 * program of SeaweedFS. If {@code MINIO} names that of MinIO, it is used instead.
 */
final class ObjectStore implements AutoCloseable {
  private static final String IDENTITIES =
      """
      {"identities": [
        {"name": "anonymous", "actions": ["Admin"]},
        {"name": "operator", "actions": ["Admin"],
         "credentials": [{"accessKey": "operator", "secretKey": "of-this-test"}]}]}""";

  private static final String OPEN_TO_ALL =
      """
      {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*",
        "Action": "s3:*", "Resource": ["arn:aws:s3:::chat", "arn:aws:s3:::chat/*"]}]}""";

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
    SWALLOWED,
    /** The connection breaks before the request is read. */
    CUT_AT_ONCE,
    /** It breaks between the answer's head and its body. */
    CUT_AFTER_HEAD,
    CUT_IN_BODY,
    CUT_BEFORE_LAST_BYTE,
    /** The connection stays open, and the request's body is not read. */
    STALLED_IN_REQUEST,
    STALLED_BEFORE_ANSWER,
    STALLED_IN_ANSWER,
    /** It reaches the store twice, and gets the second answer. */
    REPEATED,
    /** A listing is answered with 200 and no body. */
    EMPTIED,
    /** A listing is whole, and lacks its objects. */
    UNLISTED,
    /** It is refused in a way that nobody repeats. */
    DENIED
  }

  ObjectStore(Path directory) throws Exception {
    int first = FreePorts.firstOf(8);
    port = first + 6;
    String minio = System.getenv("MINIO");
    Path log = directory.resolve("store.log");
    server =
        (minio == null ? seaweed(directory, first) : minio(minio, directory))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (!takesObjects(minio != null)) {
      assertTrue(server.isAlive() && System.nanoTime() < deadline, Files.readString(log));
      Waiting.millis(200);
    }
  }

  private ProcessBuilder minio(String program, Path directory) {
    ProcessBuilder minio =
        new ProcessBuilder(
            program,
            "server",
            "--address=127.0.0.1:" + port,
            "--certs-dir=certs",
            directory.resolve("data").toString());
    minio
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                "operator",
                "MINIO_ROOT_PASSWORD",
                "of-this-test",
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off"));
    return minio;
  }

  /** A relay changes requests, and so cannot pass their signatures on. */
  private void openMinio() {
    try (S3Client admin =
        S3Client.builder()
            .endpointOverride(URI.create("http://127.0.0.1:" + port))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(() -> AwsBasicCredentials.create("operator", "of-this-test"))
            .build()) {
      if (admin.listBuckets().buckets().isEmpty()) {
        admin.createBucket(request -> request.bucket("chat"));
      }
      admin.putBucketPolicy(request -> request.bucket("chat").policy(OPEN_TO_ALL));
    }
  }

  private ProcessBuilder seaweed(Path directory, int first) throws IOException {
    return new ProcessBuilder(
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
        "-s3.config=" + Files.writeString(directory.resolve("s3.json"), IDENTITIES));
  }

  private boolean takesObjects(boolean isMinio) throws InterruptedException {
    try {
      if (isMinio) {
        openMinio();
      }
      send("PUT", "/chat", new byte[0]);
      return send("PUT", "/chat/first", new byte[1]).statusCode() == 200;
    } catch (IOException | SdkException notYet) {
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

    private static final Map<Fate, Refusal> REFUSALS =
        Map.of(
            Fate.FAILED, new Refusal(500, "InternalError"),
            Fate.THROTTLED, new Refusal(503, "SlowDown"),
            Fate.DENIED, new Refusal(403, "AccessDenied"));

    private record Refusal(int status, String code) {}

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
        String path = exchange.getRequestURI().toString();
        Fate fate = fates.apply(exchange.getRequestMethod(), path);
        if (fate == Fate.CUT_AT_ONCE) {
          return;
        }
        stallIf(fate == Fate.STALLED_IN_REQUEST);
        byte[] body = exchange.getRequestBody().readAllBytes();
        Refusal refusal = REFUSALS.get(fate);
        if (refusal != null) {
          String error = "<Error><Code>%s</Code></Error>".formatted(refusal.code);
          answer(exchange, refusal.status, error.getBytes(StandardCharsets.UTF_8), fate);
          return;
        } else if (fate == Fate.SWALLOWED) {
          answer(exchange, 200, new byte[0], fate);
          return;
        }
        String[] headers =
            exchange.getRequestHeaders().entrySet().stream()
                .filter(each -> PASSED_HEADERS.stream().anyMatch(each.getKey()::equalsIgnoreCase))
                .filter(each -> fate != Fate.CONDITION_IGNORED || !each.getKey().startsWith("If"))
                .flatMap(each -> List.of(each.getKey(), each.getValue().get(0)).stream())
                .toArray(String[]::new);
        boolean isListing = path.contains("list-type");
        String asked = isListing ? path + "&max-keys=20" : path;
        if (fate == Fate.REPEATED) {
          send(exchange.getRequestMethod(), asked, body, headers);
        }
        HttpResponse<byte[]> answer = send(exchange.getRequestMethod(), asked, body, headers);
        stallIf(fate == Fate.STALLED_BEFORE_ANSWER);
        if (fate != Fate.ANSWER_LOST) {
          answer
              .headers()
              .firstValue("ETag")
              .ifPresent(tag -> exchange.getResponseHeaders().set("ETag", tag));
          answer(
              exchange,
              answer.statusCode(),
              isListing ? listing(answer.body(), fate) : answer.body(),
              fate);
        }
      } catch (InterruptedException closed) {
        Thread.currentThread().interrupt();
      }
    }

    private static byte[] listing(byte[] page, Fate fate) {
      String gone = fate == Fate.EMPTIED ? ".+" : "<Contents>.*</Contents>";
      return fate != Fate.EMPTIED && fate != Fate.UNLISTED
          ? page
          : new String(page, StandardCharsets.UTF_8)
              .replaceAll("(?s)" + gone, "")
              .getBytes(StandardCharsets.UTF_8);
    }

    /** An answer that is shorter than it was announced ends its connection. */
    private void answer(HttpExchange exchange, int status, byte[] body, Fate fate)
        throws IOException, InterruptedException {
      int sent =
          switch (fate) {
            case CUT_AFTER_HEAD -> 0;
            case CUT_IN_BODY, STALLED_IN_ANSWER -> body.length / 2;
            case CUT_BEFORE_LAST_BYTE -> Math.max(0, body.length - 1);
            default -> body.length;
          };
      exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body, 0, sent);
      if (sent < body.length) {
        exchange.getResponseBody().flush();
        stallIf(fate == Fate.STALLED_IN_ANSWER);
        throw new IOException("the relay cuts this connection");
      }
    }

    /** Until the relay is closed. */
    private static void stallIf(boolean stalls) throws InterruptedException {
      if (stalls) {
        new CountDownLatch(1).await();
      }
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
