package dev.understudy.cli.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.understudy.cli.Fleets;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.process.web.WebServer;
import dev.understudy.protocol.CommitWaits;
import dev.understudy.protocol.TimeCounts;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Activity;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.Request;
import dev.understudy.protocol.operations.Span;
import dev.understudy.protocol.report.NodeFigures.MethodTimes;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.Tls;
import dev.understudy.runtime.tls.Keys;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DashboardTest {
  private static final Path CHROMIUM = Path.of("/usr/bin/chromium");
  private static final String MARKUP = "<img src=x>";

  private final Address address = new Address("127.0.0.1", FreePorts.firstOf(1));
  @TempDir private Path scratch;
  private final List<WebServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(WebServer::close);
  }

  private static Reply fleetWithoutARack(Request request) {
    if (request instanceof OperatorMessage.AskNodes ask) {
      return new OperatorMessage.Nodes(
          Fleets.nodes(4000, 80).stream()
              .filter(node -> node.rack() == ask.rack().number())
              .toList(),
          -1);
    }
    if (request instanceof OperatorMessage.AskTimeline) {
      return new OperatorMessage.Timeline(
          List.of(
              new Span(Span.Step.LAST_HEARD, 5000, 5020, 16),
              new Span(Span.Step.VERDICT, 5270, 5270, 1),
              new Span(Span.Step.FIRST_COMMIT, 5290, 5345, 75)));
    }
    if (request instanceof OperatorMessage.AskActivity) {
      return activity(0);
    }
    if (request instanceof OperatorMessage.AskHistory) {
      return new OperatorMessage.History(
          List.of(
              new Event(1, 0, Event.Kind.NODE_SILENT, 17, -1, "16 peers hear nothing " + MARKUP),
              new Event(2, 0, Event.Kind.RECONFIGURED, 3, -1, "node:3 hands 9 primaries over")));
    }
    return request instanceof OperatorMessage.AskKey
        ? Fleets.partition(4711)
        : Fleets.status(4000, 80, 17);
  }

  /** Every call of the method append takes 5 to 10 ms. */
  private static Activity activity(long appends) {
    TimeCounts times = new TimeCounts(List.of(0L, 0L, 0L, 0L, 0L, appends));
    return new Activity(
        7,
        List.of(new MethodTimes("append" + MARKUP, times)),
        List.of(new Activity.Load(1234, 97, 25_000, 75, CommitWaits.NONE)),
        41,
        List.of(new Activity.Size("partition 815", 73_000_000)),
        System.currentTimeMillis() - Duration.ofMinutes(190).toMillis());
  }

  private Dashboard serve(Security security, Function<Request, Reply> managers) {
    Dashboard dashboard = new Dashboard(managers.andThen(CompletableFuture::completedFuture));
    servers.add(WebServer.start(address, security, dashboard));
    return dashboard;
  }

  private String render(String picture, String fragment) throws IOException, InterruptedException {
    assumeTrue(Files.isExecutable(CHROMIUM), "needs Chromium");
    List<String> command =
        new ArrayList<>(
            List.of(
                CHROMIUM.toString(),
                "--headless",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + scratch,
                "--virtual-time-budget=3000",
                "--window-size=1400,1700",
                "--screenshot=target/" + picture + ".png",
                "--dump-dom"));
    if (System.getProperty("user.name").equals("root")) {
      // Chromium refuses to start its sandbox as root.
      command.add("--no-sandbox");
    }
    command.add("http://" + address + "/" + fragment);
    Process browser =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String page = new String(browser.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, browser.waitFor());
    return page;
  }

  @Test
  void theFullFleetIsShownInASmallPage() throws Exception {
    serve(Security.LOOPBACK, DashboardTest::fleetWithoutARack);
    String page = render("full-fleet", "#rack=3&key=%3Cimg%20src%3Dx%3E");
    for (String expected :
        List.of(
            "3,950 / 4,000",
            "rack 79",
            "290 to 345",
            "0/50",
            "node:3923",
            "50 of 11,250",
            "<progress",
            "4711",
            "12,345",
            "16 peers hear nothing &lt;img")) {
      assertTrue(page.contains(expected), expected);
    }
    assertFalse(page.contains(MARKUP));
    assertTrue(
        page.split("<[a-z]", -1).length < 3000,
        "the page has fewer elements than the fleet has nodes");
  }

  @Test
  void aPageThatIsOpenedLateShowsTheLastHour() throws Exception {
    AtomicLong appends = new AtomicLong();
    Dashboard dashboard =
        serve(
            Security.LOOPBACK,
            request ->
                request instanceof OperatorMessage.AskActivity
                    ? activity(appends.addAndGet(100))
                    : fleetWithoutARack(request));
    for (int minute = 1; minute <= 90; minute++) {
      dashboard.sample(minute * 60_000L);
    }

    String page = render("plots", "");

    for (String expected :
        List.of(
            " mean 4.2<",
            " longest 310<",
            "60 minutes ago",
            "append&lt;img src=x&gt; 10<",
            ">6,100<",
            " median 41<",
            ">97%<",
            "node:3 hands 9 primaries over",
            "partition 815",
            "73 MB",
            "3 h ago")) {
      assertTrue(page.contains(expected), expected + " is not in " + page);
    }
    assertFalse(page.contains(MARKUP));
    // 310 ms on a scale of 500 over 122 points, from the plot's left edge to its right.
    assertTrue(
        Pattern.compile("series-1\" d=\"M70\\.0,54\\.4h0(L[0-9.]+,54\\.4h0){59}L638\\.0,54\\.4h0\"")
            .matcher(page)
            .find(),
        page);
    assertEquals(6, page.split("h0L638", -1).length - 1);
  }

  @Test
  void thePageSaysWhenNoManagerAnswers() throws Exception {
    serve(Security.LOOPBACK, request -> new OperatorMessage.Refused("no manager leads"));
    assertTrue(render("no-leader", "").contains("Not up to date: no manager leads"));
  }

  @Test
  void underTlsOnlyOperatorsMayLookAndNobodyMayWrite() throws Exception {
    Keys.generate(scratch, List.of("127.0.0.1"), Duration.ofDays(1));
    serve(new Security(Tls.load(scratch, Rights.SERVER), false), DashboardTest::fleetWithoutARack);
    assertEquals(200, statusOf(Rights.OPERATOR, "GET", "/api/status"));
    assertEquals(403, statusOf(Rights.CLIENT, "GET", "/api/status"));
    assertEquals(405, statusOf(Rights.OPERATOR, "POST", "/api/status"));
    assertEquals(400, statusOf(Rights.OPERATOR, "GET", "/api/nodes?rack=x"));
    assertEquals(404, statusOf(Rights.OPERATOR, "GET", "/absent"));
  }

  private int statusOf(Rights role, String method, String path) throws Exception {
    HttpClient client =
        HttpClient.newBuilder().sslContext(Tls.load(scratch, role).dialingWithJdk()).build();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://" + address + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
