import dev.understudy.api.Cursor;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.FeedCursor;
import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.CursorException;
import dev.understudy.remote.Delivery;
import dev.understudy.remote.Event;
import dev.understudy.remote.Feed;
import dev.understudy.remote.Remote;
import dev.understudy.remote.RemoteEvents;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.Tls;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has {@link Postal} send messages, set timers, emit events and erase keys, and writes down what was
 * asked and what was seen. It judges nothing. Arguments: ADDRESS KEYS RECORD SEED RATE. It runs
 * until its standard input closes.
 */
public final class PostRecorder {
  private static final int RANKS = 100;
  private static final int DRAWS_PER_USER = 400;
  private static final int MOST_OPEN = 500;
  private static final int LONGEST_TIMER_MILLIS = 6000;

  /** After the last timer is due. Nodes' clocks may have drifted, too. */
  private static final int SETTLING_MILLIS = 5000;

  /** Twice the time after which a group delivers an event again. */
  private static final long CONSUMING_NANOS = 30_000_000_000L;

  private final long origin = System.currentTimeMillis() * 1_000_000 - System.nanoTime();
  private final List<String> everyone = new ArrayList<>();
  private final String[] byRank = new String[RANKS];
  private final int[] draws = new int[RANKS];
  private final Semaphore room = new Semaphore(MOST_OPEN);
  private final Set<String> consumedIds = ConcurrentHashMap.newKeySet();
  private final Remote<Inbox> inbox;
  private final Leavers leavers;

  /** This client makes no call, so nothing else tells it that a primary has changed. */
  private final RemoteEvents<String> events;

  private final PrintWriter record;
  private final Random random;
  private volatile boolean stopped;

  private PostRecorder(String address, Path keys, Path file, long seed) throws Exception {
    Security security = new Security(Tls.load(keys, Rights.CLIENT), false);
    ClientSettings patient = ClientSettings.DEFAULTS.withTimeoutNanos(60_000_000_000L);
    Cluster caller = Cluster.connect(Address.parseAll(address), security, patient);
    inbox = caller.service(Inbox.class);
    leavers = new Leavers(caller, fields -> note(fields.toArray()));
    events = Cluster.connect(Address.parseAll(address), security, patient).events(String.class);
    record = new PrintWriter(Files.newBufferedWriter(file));
    random = new Random(seed);
    follow(events.feed(FeedCursor.OLDEST), FeedCursor.OLDEST);
    for (int i = 0; i < 2; i++) {
      Cluster consumer = Cluster.connect(Address.parseAll(address), security, patient);
      consumer.events(String.class).consume("audit", 4, this::noteConsumed);
    }
  }

  private long now() {
    return origin + System.nanoTime();
  }

  private void note(Object... fields) {
    record.println(Json.of(List.of(fields)));
  }

  private void follow(Feed<String> feed, FeedCursor dealtWith) {
    feed.next(dealtWith)
        .thenAccept(
            batch -> {
              batch.events().forEach(event -> noteSeen("feed", event));
              follow(feed, batch.cursor());
            })
        .exceptionally(failure -> noteFailure("feed", failure));
  }

  private void noteSeen(String reader, Event<String> event) {
    if (event.key().startsWith("post-")) {
      note("seen", event.key(), reader, event.value(), now());
    }
  }

  private void noteConsumed(Delivery<String> event) {
    if (event.key().startsWith("post-")) {
      note("consumed", event.key(), event.id(), event.value());
      consumedIds.add(event.id());
    }
  }

  private Void noteFailure(String who, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof CursorException gap && !gap.isTooOld()) {
      note("lost", who);
    } else {
      note("failed", who, failure.toString());
    }
    return null;
  }

  private String drawUser() {
    int rank = (int) Math.pow(RANKS + 1, random.nextDouble()) - 1;
    if (draws[rank]++ % DRAWS_PER_USER == 0) {
      String user = "post-" + everyone.size();
      everyone.add(user);
      byRank[rank] = user;
      events
          .watch(user, Cursor.OLDEST, Runnable::run, event -> noteSeen("watch", event))
          .exceptionally(failure -> noteFailure(user, failure));
    }
    return byRank[rank];
  }

  private String drawOrder(long number) {
    int kind = random.nextInt(10);
    if (kind < 5) {
      Stream<String> targets = Stream.generate(this::drawUser).limit(1 + random.nextInt(6));
      return "send " + number + " " + targets.collect(Collectors.joining(" "));
    }
    String timer = number + " t" + random.nextInt(20);
    return kind < 9 ? "set " + timer + " " + random.nextInt(LONGEST_TIMER_MILLIS) : "cancel " + timer;
  }

  private void load(int rate) throws InterruptedException {
    for (long number = 1; !stopped; Thread.sleep(Math.max(1, 1000 / rate))) {
      if (room.tryAcquire()) {
        String user = drawUser();
        String order = drawOrder(number++);
        long start = now();
        inbox
            .async(it -> it.append(user, order))
            .whenComplete(
                (id, failure) -> {
                  note("asked", user, order, start, failure == null ? now() : 0);
                  room.release();
                });
      }
    }
    room.acquire(MOST_OPEN);
  }

  private void readBack() throws InterruptedException {
    long emitted = 0;
    for (String user : everyone) {
      List<Message> newestFirst = inbox.blocking().list(user, Integer.MAX_VALUE);
      emitted += newestFirst.size();
      note("holds", user, newestFirst.stream().map(Message::body).toList());
      List<Event<String>> page = events.read(user, Cursor.OLDEST, 1000).join();
      while (!page.isEmpty()) {
        page.forEach(event -> noteSeen("last read", event));
        page = events.read(user, page.get(page.size() - 1).cursor(), 1000).join();
      }
    }
    for (long end = now() + CONSUMING_NANOS; consumedIds.size() < emitted && now() < end; ) {
      Thread.sleep(100);
    }
    note("end", everyone.size());
    record.close();
  }

  public static void main(String[] arguments) throws Exception {
    // The clients' threads would keep a failed recorder alive.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    PostRecorder recorder =
        new PostRecorder(arguments[0], Path.of(arguments[1]), Path.of(arguments[2]), Long.parseLong(arguments[3]));
    new Thread(() -> recorder.stopped = !new Scanner(System.in).hasNext()).start();
    System.out.println("recording");
    recorder.leavers.start();
    recorder.load(Integer.parseInt(arguments[4]));
    recorder.leavers.stop();
    Thread.sleep(LONGEST_TIMER_MILLIS + SETTLING_MILLIS);
    recorder.readBack();
    System.exit(0);
  }
}
