import dev.understudy.api.Cursor;
import dev.understudy.api.ServiceException;
import dev.understudy.client.RequestId;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Event;
import dev.understudy.remote.Remote;
import dev.understudy.remote.RemoteEvents;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Users of {@link Postal} who erase their keys, and whose earlier writes then come again. It judges nothing. */
final class Leavers {
  private static final int AT_ONCE = 16;
  private static final int TIMER_MILLIS = 2000;

  private final ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE);
  private final AtomicLong users = new AtomicLong();
  private final Cluster cluster;
  private final Remote<Inbox> inbox;
  private final RemoteEvents<String> events;
  private final Consumer<List<Object>> record;

  Leavers(Cluster cluster, Consumer<List<Object>> record) {
    this.cluster = cluster;
    this.record = record;
    inbox = cluster.service(Inbox.class);
    events = cluster.events(String.class);
  }

  void start() {
    for (int i = 0; i < AT_ONCE; i++) {
      threads.execute(this::run);
    }
  }

  void stop() throws InterruptedException {
    threads.shutdown();
    threads.awaitTermination(10, TimeUnit.MINUTES);
  }

  private void run() {
    while (!threads.isShutdown()) {
      String user = "leaver-" + users.getAndIncrement();
      try {
        leave(user);
      } catch (CallFailedException | CompletionException unanswered) {
        // Nothing is known of this key, and the other recorder judges the waits.
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private void leave(String user) throws InterruptedException {
    RequestId ran = cluster.newId();
    inbox.blocking(ran).append(user, "set 0 t " + TIMER_MILLIS);
    RequestId late = cluster.newId();
    // Within one millisecond, only ids of one kind have an order.
    inbox.blocking(cluster.newId()).append(user, "erase 0");
    append(cluster.newId(), user, "anew 0");
    // The timer is then overdue, and the primary may be another.
    Thread.sleep(2 * TIMER_MILLIS);
    append(ran, user, "set 0 t " + TIMER_MILLIS);
    append(late, user, "late 0");
    List<String> rows = inbox.blocking().list(user, 10).stream().map(Message::body).toList();
    List<String> emitted = events.read(user, Cursor.OLDEST, 10).join().stream().map(Event::value).toList();
    record.accept(List.of("left", user, rows, emitted));
  }

  private void append(RequestId id, String user, String body) {
    try {
      inbox.blocking(id).append(user, body);
    } catch (ServiceException dropped) {
      // What the key holds in the end shows whether that was right.
    }
  }
}
