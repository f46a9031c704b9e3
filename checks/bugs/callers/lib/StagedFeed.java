import dev.understudy.remote.*;
import java.util.*;
import java.util.concurrent.*;

/** Arguments: ADDRESS STYLE. Follows the feed with a time-out while 30 texts are posted. Prints how many it never got. */
public class StagedFeed {
  public static void main(String[] args) throws Exception {
    Cluster cluster = Cluster.connect(args[0]);
    Box box = cluster.service(Box.class).blocking();
    RemoteEvents<String> events = cluster.events(String.class);
    Feed<String> feed = events.feed(events.feedNow().join());
    CompletableFuture<?> stop = new CompletableFuture<>();
    Future<?> posting = Executors.newSingleThreadExecutor().submit(() -> {
      for (int i = 0; i < 30; i++, Thread.sleep(230)) box.post("k", "t" + i);
      Thread.sleep(3000);
      return null;
    });
    Set<String> got = new HashSet<>();
    while (!posting.isDone()) {
      try {
        @SuppressWarnings("unchecked")
        List<Event<String>> batch = switch (args[1]) {
          case "thenApply" -> feed.next().thenApply(Feed.Batch::events).get(50, TimeUnit.MILLISECONDS);
          case "anyOf" -> ((Feed.Batch<String>) CompletableFuture.anyOf(feed.next(), stop).get(50, TimeUnit.MILLISECONDS)).events();
          case "copy" -> feed.next().copy().orTimeout(50, TimeUnit.MILLISECONDS).get().events();
          default -> feed.next().get(50, TimeUnit.MILLISECONDS).events();
        };
        batch.forEach(event -> got.add(event.value()));
      } catch (TimeoutException | ExecutionException quiet) {
        if (quiet.getCause() != null && !(quiet.getCause() instanceof TimeoutException)) System.exit(2);
        Thread.sleep(50); // Its work for quiet times, such as flushing an index.
      }
    }
    posting.get();
    System.out.println(30 - got.size());
    System.exit(0);
  }
}
