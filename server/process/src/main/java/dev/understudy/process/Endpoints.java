package dev.understudy.process;

import dev.understudy.process.web.Metrics;
import dev.understudy.process.web.Response;
import dev.understudy.process.web.WebServer;
import dev.understudy.runtime.Tls;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A server's probes and metrics. Anyone may probe, so a probe's answer is only yes or no. */
final class Endpoints implements WebServer.Site {
  private static final long ANSWER_SECONDS = 2;

  private final Roles roles;
  private final @Nullable Tls tls;

  /** The process's loops. */
  interface Roles {
    /** Runs a test on every loop, and gives whether all passed. A stuck loop never answers. */
    CompletableFuture<Boolean> all(Predicate<ProcessRole> test);

    boolean isLeaving();
  }

  Endpoints(Roles roles, @Nullable Tls tls) {
    this.roles = roles;
    this.tls = tls;
  }

  @Override
  public boolean isPublic(String path) {
    return path.equals("/health") || path.equals("/ready");
  }

  @Override
  public CompletableFuture<Response> get(String path, Map<String, List<String>> query) {
    return switch (path) {
      case "/health" -> probe("ok", role -> !role.needsRestart());
      case "/ready" -> probe("ready", role -> !roles.isLeaving() && role.isReady());
      case "/metrics" -> metrics();
      default ->
          CompletableFuture.completedFuture(
              Response.text(404, "there are /metrics, /health and /ready"));
    };
  }

  private CompletableFuture<Response> probe(String word, Predicate<ProcessRole> test) {
    return roles
        .all(test)
        .completeOnTimeout(false, ANSWER_SECONDS, TimeUnit.SECONDS)
        .thenApply(passed -> passed ? Response.text(200, word) : Response.text(503, "not " + word));
  }

  private CompletableFuture<Response> metrics() {
    Metrics metrics = new Metrics();
    if (tls != null) {
      tls.expiries()
          .forEach(
              (file, end) ->
                  metrics
                      .labelled("file", file)
                      .gauge(
                          "certificate_expiry_timestamp_seconds",
                          "When a certificate in use expires, in Unix time.",
                          end.getEpochSecond()));
    }
    return roles
        .all(
            role -> {
              role.measure(metrics);
              return true;
            })
        .thenApplyAsync(measured -> metrics.withProcess().toResponse())
        .completeOnTimeout(
            Response.text(503, "a loop is not turning"), ANSWER_SECONDS, TimeUnit.SECONDS);
  }
}
