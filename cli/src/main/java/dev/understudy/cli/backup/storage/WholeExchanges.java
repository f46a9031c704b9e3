package dev.understudy.cli.backup.storage;

import dev.understudy.process.support.Waiting;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.utils.ThreadFactoryBuilder;

/**
 * Gives the library a whole answer or an {@link IOException}, after which it tries again. By itself
 * the JDK's client takes a broken connection for the end of a body, and waits for ever in a write.
 */
final class WholeExchanges implements SdkHttpClient {
  private final Duration longestSilence;
  private final SdkHttpClient connections;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().threadNamePrefix("exchange").daemonThreads(true).build());

  /** An exchange ends once no byte has moved either way for so long. */
  WholeExchanges(Duration longestSilence) {
    this.longestSilence = longestSilence;
    connections = UrlConnectionHttpClient.builder().socketTimeout(longestSilence).build();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return new Exchange(request);
  }

  @Override
  public void close() {
    connections.close();
  }

  private final class Exchange implements ExecutableHttpRequest {
    private final ExecutableHttpRequest plain;
    private volatile long movedNanos = System.nanoTime();

    Exchange(HttpExecuteRequest request) {
      HttpExecuteRequest.Builder watched =
          HttpExecuteRequest.builder().request(request.httpRequest());
      request
          .contentStreamProvider()
          .ifPresent(body -> watched.contentStreamProvider(() -> watch(body.newStream())));
      plain = connections.prepareRequest(watched.build());
    }

    private InputStream watch(InputStream body) {
      return new FilterInputStream(body) {
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
          movedNanos = System.nanoTime();
          return super.read(into, offset, length);
        }
      };
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      Future<HttpExecuteResponse> answer = threads.submit(this::exchange);
      while (true) {
        try {
          return answer.get(nanosLeft(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException notYet) {
          if (nanosLeft() <= 0) {
            abort();
            throw new SocketTimeoutException(
                "no byte has moved for " + longestSilence.toSeconds() + " s");
          }
        } catch (ExecutionException failed) {
          throw new IOException(String.valueOf(failed.getCause()), failed.getCause());
        } catch (InterruptedException interrupted) {
          abort();
          Thread.currentThread().interrupt();
          throw new InterruptedIOException();
        }
      }
    }

    private long nanosLeft() {
      return movedNanos + longestSilence.toNanos() - System.nanoTime();
    }

    private HttpExecuteResponse exchange() throws IOException {
      HttpExecuteResponse head = plain.call();
      byte[] body;
      try (InputStream in =
          watch(head.responseBody().orElseGet(AbortableInputStream::createEmpty))) {
        body = in.readAllBytes();
      }
      String announced = head.httpResponse().firstMatchingHeader("Content-Length").orElse(null);
      if (announced != null && Long.parseLong(announced) != body.length) {
        throw new IOException(
            "an answer has ended after %d of %s bytes".formatted(body.length, announced));
      }
      return HttpExecuteResponse.builder()
          .response(head.httpResponse())
          .responseBody(AbortableInputStream.create(new ByteArrayInputStream(body)))
          .build();
    }

    /** Under TLS, closing waits for a write that is blocked. */
    @Override
    public void abort() {
      var unused = Waiting.inBackground("abort", Executors.callable(plain::abort));
    }
  }
}
