package dev.understudy.process.diagnosis;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.opentelemetry.common.ComponentLoader;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.common.export.HttpResponse;
import io.opentelemetry.sdk.common.export.HttpSender;
import io.opentelemetry.sdk.common.export.HttpSenderConfig;
import io.opentelemetry.sdk.common.export.HttpSenderProvider;
import io.opentelemetry.sdk.common.export.MessageWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Posts the exporter's batches, each with one deadline for the whole exchange. The library's own
 * sender has none for an answer's body, and Java 17 cannot interrupt the thread that awaits it.
 */
final class CollectorSender implements HttpSender {
  /** Gives an exporter this sender. */
  static final ComponentLoader LOADER =
      new ComponentLoader() {
        @Override
        public <T> Iterable<T> load(Class<T> kind) {
          HttpSenderProvider provider = CollectorSender::new;
          return kind.isInstance(provider) ? List.of(kind.cast(provider)) : List.of();
        }
      };

  private final HttpClient client = HttpClient.newHttpClient();
  private final HttpSenderConfig config;

  private CollectorSender(HttpSenderConfig config) {
    this.config = config;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Its failure is passed on.
  public void send(
      MessageWriter spans, Consumer<HttpResponse> answered, Consumer<Throwable> failed) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try {
      spans.writeMessage(body);
    } catch (IOException unwritten) {
      failed.accept(unwritten);
      return;
    }
    HttpRequest request =
        HttpRequest.newBuilder(config.getEndpoint())
            .header("Content-Type", config.getContentType())
            .POST(HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()))
            .build();
    CompletableFuture<java.net.http.HttpResponse<Void>> exchange =
        client.sendAsync(request, BodyHandlers.discarding());
    exchange
        .copy()
        .orTimeout(config.getTimeout().toNanos(), NANOSECONDS)
        .whenComplete(
            (answer, failure) -> {
              if (failure == null) {
                answered.accept(new Answer(answer.statusCode(), "", new byte[0]));
              } else {
                exchange.cancel(true);
                failed.accept(failure);
              }
            });
  }

  @Override
  public CompletableResultCode shutdown() {
    return CompletableResultCode.ofSuccess();
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Answer(int getStatusCode, String getStatusMessage, byte[] getResponseBody)
      implements HttpResponse {}
}
