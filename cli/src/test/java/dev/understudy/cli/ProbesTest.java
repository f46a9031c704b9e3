package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.env.Rights;
import dev.understudy.process.support.Waiting;
import dev.understudy.runtime.Tls;
import dev.understudy.runtime.tls.Keys;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a probe without a certificate, and a scraper with one, see of a real node under TLS. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProbesTest {
  private static final String API =
      """
      import dev.understudy.api.*;
      public interface Sloth {
        @Write int divide(@Key String key, int by);
        @Read int hang(@Key String key);
      }
      """;
  private static final String SERVICE =
      """
      public class Sleepy implements Sloth {
        public Sleepy(dev.understudy.api.Store store) {}
        public int divide(String key, int by) { return 6 / by; }
        public int hang(String key) { new java.util.concurrent.Semaphore(0).acquireUninterruptibly(); return 0; }
      }
      """;

  @TempDir private Path scratch;
  private final int port = FreePorts.firstOf(4);

  @AfterEach
  void stop() throws Exception {
    Run.start(scratch, "cluster", "down", "--dir", scratch.resolve("cluster")).exits(0);
  }

  @Test
  void probesNeedNoCertificateAndNoticeACallThatNeverReturns() throws Exception {
    Path keys = scratch.resolve("keys");
    Keys.generate(keys, List.of("127.0.0.1"), Duration.ofDays(9));
    String directory = "--dir=" + scratch.resolve("cluster");
    String tls = "--tls=" + keys;
    String shape = "--nodes=1 --replicas=1 --managers=1 --partitions=2 --small --store=memory";
    String up = "cluster up %s %s %s --port=%d --http-port=%d --service=Sleepy --classpath=%s";
    String address = run(up.formatted(directory, tls, shape, port, port + 2, compile())).exits(0);
    run("cluster up " + directory + " --service=Sleepy").exits(0);
    String call = "call --cluster=" + address + " " + tls;
    assertEquals("3", run(call + " divide k 2").exits(0));
    run(call + " divide k 0").exits(1);

    SslContext anonymous =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(keys.resolve("ca.pem").toFile())
            .build();
    HttpClient probe = client(((JdkSslContext) anonymous).context());
    assertEquals("ok\n", send(probe, "GET", "/health").body());
    assertEquals("ready\n", send(probe, "GET", "/ready").body());
    assertEquals(403, send(probe, "GET", "/metrics").statusCode());
    assertEquals(List.of("GET, HEAD"), send(probe, "POST", "/health").headers().allValues("Allow"));
    String metrics =
        send(client(Tls.load(keys, Rights.OPERATOR).dialingWithJdk()), "GET", "/metrics").body();
    for (String line :
        List.of(
            "call_seconds_count{loop=\"0\",method=\"divide\"} 2",
            "call_errors_total{kind=\"thrown\",loop=\"0\",method=\"divide\"} 1",
            "calls_total{loop=\"0\",method=\"hang\"} 0",
            "certificate_expiry_timestamp_seconds{file=\"server.pem\"} ")) {
      assertTrue(metrics.contains("understudy_" + line), line + " is not in\n" + metrics);
    }

    run(call + " hang k").exits(1);
    while (send(probe, "GET", "/health").statusCode() == 200) {
      Waiting.millis(100);
    }
    assertEquals("not ok\n", send(probe, "GET", "/health").body());
  }

  private Run run(String words) throws Exception {
    return Run.start(scratch, (Object[]) words.split(" ", -1));
  }

  private Path compile() throws Exception {
    Path classes = Files.createDirectory(scratch.resolve("classes"));
    Path api = Files.writeString(classes.resolve("Sloth.java"), API);
    Path service = Files.writeString(classes.resolve("Sleepy.java"), SERVICE);
    assertEquals(
        0, ToolProvider.getSystemJavaCompiler().run(null, null, null, "" + api, "" + service));
    return classes;
  }

  private static HttpClient client(SSLContext tls) {
    return HttpClient.newBuilder().sslContext(tls).build();
  }

  private HttpResponse<String> send(HttpClient client, String method, String path)
      throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + (port + 3) + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
