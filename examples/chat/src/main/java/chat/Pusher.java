package chat;

import dev.understudy.remote.Cluster;
import dev.understudy.remote.Delivery;
import dev.understudy.remote.GroupConsumer;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * Posts each message that arrives for a user to an outside receiver, such as a service for mobile
 * pushes. Run as many as the load needs: {@code Pusher CLUSTER URL}.
 */
public final class Pusher {
  private static final int USERS_AT_ONCE = 32;

  private final HttpClient http = HttpClient.newHttpClient();
  private final URI receiver;

  private Pusher(URI receiver) {
    this.receiver = receiver;
  }

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: Pusher CLUSTER URL");
      System.exit(2);
    }
    Pusher pusher = new Pusher(URI.create(arguments[1]));
    try (Cluster cluster = Cluster.connect(arguments[0])) {
      GroupConsumer consumer =
          cluster.events(Chat.News.class).consume("pushes", USERS_AT_ONCE, pusher::push);
      Runtime.getRuntime().addShutdownHook(new Thread(consumer::close));
      System.out.println("Pushing to " + pusher.receiver);
      consumer.ended().join();
    }
  }

  /** A push may be repeated, so the receiver gets its id. Only it can make that exactly once. */
  private void push(Delivery<Chat.News> news) throws IOException, InterruptedException {
    Chat.Message message = news.value().arrived().orElse(null);
    if (message == null || message.author().equals(news.key())) {
      return;
    }
    String form =
        "user=%s&group=%s&author=%s&text=%s"
            .formatted(
                escaped(news.key()),
                escaped(message.group()),
                escaped(message.author()),
                escaped(message.text()));
    HttpRequest request =
        HttpRequest.newBuilder(receiver)
            .timeout(Duration.ofSeconds(5))
            .header("Idempotency-Key", news.id())
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString(form))
            .build();
    int status = http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    if (status / 100 != 2) {
      throw new IOException("the receiver has answered " + status);
    }
  }

  private static String escaped(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }
}
