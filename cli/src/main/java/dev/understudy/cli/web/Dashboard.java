package dev.understudy.cli.web;

import dev.understudy.process.support.Json;
import dev.understudy.process.web.Response;
import dev.understudy.process.web.WebServer;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.operations.Failover;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Activity;
import dev.understudy.protocol.operations.OperatorMessage.AskActivity;
import dev.understudy.protocol.operations.OperatorMessage.AskHistory;
import dev.understudy.protocol.operations.OperatorMessage.AskKey;
import dev.understudy.protocol.operations.OperatorMessage.AskNodes;
import dev.understudy.protocol.operations.OperatorMessage.AskStatus;
import dev.understudy.protocol.operations.OperatorMessage.AskTimeline;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.Request;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.protocol.operations.OperatorMessage.Timeline;
import dev.understudy.protocol.wire.Levels;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The status page. Each request costs the managers one bounded reply, and nodes are fetched a rack
 * at a time, so the size of the fleet hardly matters.
 */
public final class Dashboard implements WebServer.Site {
  private static final int EVENTS = 200;

  private final Function<Request, CompletableFuture<Reply>> managers;
  private final LastHour lastHour = new LastHour();
  private final Map<String, Response> files =
      Map.of(
          "/",
          file("index.html", "text/html"),
          "/page.js",
          file("page.js", "text/javascript"),
          "/plot.js",
          file("plot.js", "text/javascript"),
          "/page.css",
          file("page.css", "text/css"));

  private volatile @Nullable Activity activity;

  public Dashboard(Function<Request, CompletableFuture<Reply>> managers) {
    this.managers = managers;
  }

  /** Waits for the managers' figures, and keeps them for the plots. */
  public void sample(long wallMillis) {
    Status status = managers.apply(new AskStatus()).join() instanceof Status told ? told : null;
    // A manager of an earlier release would take the question for garbage.
    Reply reply =
        status != null && status.featureLevel() >= Levels.THIRD
            ? managers.apply(new AskActivity()).join()
            : null;
    activity = reply instanceof Activity told ? told : null;
    lastHour.add(wallMillis, status, activity);
  }

  @Override
  public CompletableFuture<Response> get(String path, Map<String, List<String>> query) {
    return switch (path) {
      case "/api/status" -> ask(new AskStatus());
      case "/api/history" -> ask(new AskHistory(Long.MAX_VALUE, EVENTS));
      case "/api/nodes" -> ask(new AskNodes(0, rack(query), OperatorMessage.MAX_PAGE));
      case "/api/failovers" -> ask(new AskTimeline());
      case "/api/activity" -> known(activity);
      case "/api/methods" -> known(lastHour.methods());
      case "/api/samples" -> known(lastHour.samplesAfter(after(query)));
      case "/api/key" -> ask(new AskKey(parameter(query, "key")));
      default ->
          CompletableFuture.completedFuture(
              files.getOrDefault(path, Response.text(404, "no such page")));
    };
  }

  private CompletableFuture<Response> ask(Request request) {
    return managers
        .apply(request)
        .thenApply(
            reply ->
                new Response(
                    reply instanceof Refused ? 503 : 200,
                    "application/json",
                    Json.line(
                        reply instanceof Timeline timeline
                            ? Failover.among(timeline.spans())
                            : reply)));
  }

  private static CompletableFuture<Response> known(@Nullable Object value) {
    return CompletableFuture.completedFuture(
        new Response(200, "application/json", Json.line(value)));
  }

  private static long after(Map<String, List<String>> query) {
    return query.containsKey("after") ? number(query, "after") : 0;
  }

  private static Rack rack(Map<String, List<String>> query) {
    return new Rack(
        query.containsKey("zone") ? (int) number(query, "zone") : 0, (int) number(query, "rack"));
  }

  private static long number(Map<String, List<String>> query, String name) {
    try {
      return Long.parseLong(parameter(query, name));
    } catch (NumberFormatException bad) {
      throw new IllegalArgumentException(
          "the parameter '" + name + "' must be a whole number", bad);
    }
  }

  private static String parameter(Map<String, List<String>> query, String name) {
    List<String> values = query.get(name);
    if (values == null) {
      throw new IllegalArgumentException("the parameter '" + name + "' is missing");
    }
    return values.get(0);
  }

  private static Response file(String name, String type) {
    try (InputStream in = Objects.requireNonNull(Dashboard.class.getResourceAsStream(name))) {
      return new Response(
          200, type + "; charset=utf-8", new String(in.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
