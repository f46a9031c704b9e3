import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.io.IOException;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * The load of {@code checks/bench/cold}. A body follows from its user and its id, so every answer
 * is checked exactly, and only its newest id is kept for a cold user.
 *
 * <p>Arguments: the managers, the cold users, the cached users, the calls a second to the cached,
 * the mean bytes of a body, and a file for those ids. Each line of input is {@code fill}, {@code
 * fill-cached} or {@code SECONDS COLD_IN_FLIGHT PERCENT_OF_APPENDS}, and is answered with a line of
 * JSON.
 */
public final class ColdInboxes {
  private static final int PAGE = 20;
  private static final int UNKNOWN = -1;
  private static final int FILLED_AT_ONCE = 1024;
  private static final long SECOND = 1_000_000_000;

  private final int coldUsers;
  private final int cachedRate;
  private final int meanBody;
  private final List<CachedInbox> cached;

  /** How many messages each cold user has had since the filling. It outlasts the process. */
  private final IntBuffer appended;

  /** The cold users with an open call, which get no other. */
  private final Set<Integer> busy = ConcurrentHashMap.newKeySet();
  private final Remote<Inbox> client;

  /** Its calls follow each other, so each has one right answer. */
  private final class CachedInbox {
    private final String user;
    private CompletableFuture<Boolean> last = CompletableFuture.completedFuture(true);
    private long newest = PAGE;

    CachedInbox(int number) {
      user = "cached" + ProcessHandle.current().pid() + "-" + number;
    }

    CompletableFuture<Boolean> call(boolean appends) {
      long id = appends ? ++newest : newest;
      last =
          last.thenCompose(
              any -> appends ? append(user, id) : list(user, id));
      return last;
    }
  }

  private static final class Calls {
    final Histogram micros = new ConcurrentHistogram(2);
    final LongAdder open = new LongAdder();
    final LongAdder failed = new LongAdder();
    final LongAdder wrong = new LongAdder();

    void follow(CompletableFuture<Boolean> isRight, long due, Runnable then) {
      open.increment();
      isRight.whenCompleteAsync(
          (right, failure) -> {
            if (failure != null) {
              failed.increment();
            } else if (!right) {
              wrong.increment();
            } else {
              micros.recordValue(Math.max(0, System.nanoTime() - due) / 1000);
            }
            then.run();
            open.decrement();
          },
          // A call that is refused at once would otherwise recurse.
          isRight.isDone() ? isRight.defaultExecutor() : Runnable::run);
    }

    String awaitFigures() {
      while (open.sum() > 0) {
        LockSupport.parkNanos(SECOND / 200);
      }
      return "{\"right\": %s, \"failed\": %s, \"wrong\": %s, \"p50_us\": %s, \"p99_us\": %s}"
          .formatted(
              micros.getTotalCount(),
              failed,
              wrong,
              micros.getValueAtPercentile(50),
              micros.getValueAtPercentile(99));
    }
  }

  private ColdInboxes(String[] arguments) throws IOException {
    client = Cluster.connect(arguments[0]).service(Inbox.class);
    coldUsers = Integer.parseInt(arguments[1]);
    cached = IntStream.range(0, Integer.parseInt(arguments[2])).mapToObj(CachedInbox::new).toList();
    cachedRate = Integer.parseInt(arguments[3]);
    meanBody = Integer.parseInt(arguments[4]);
    try (FileChannel file = FileChannel.open(Path.of(arguments[5]), CREATE, READ, WRITE)) {
      appended = file.map(MapMode.READ_WRITE, 0, (long) Integer.BYTES * coldUsers).asIntBuffer();
    }
  }

  public static void main(String[] arguments) throws IOException {
    ColdInboxes load = new ColdInboxes(arguments);
    for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
      String[] words = input.nextLine().split(" ");
      Calls cold = new Calls();
      Calls cached = new Calls();
      if (words[0].equals("fill")) {
        load.fill(IntStream.range(0, load.coldUsers).mapToObj(number -> "cold" + number), cold);
      } else if (words[0].equals("fill-cached")) {
        load.fill(load.cached.stream().map(inbox -> inbox.user), cached);
      } else {
        int[] numbers = Stream.of(words).mapToInt(Integer::parseInt).toArray();
        load.run(numbers[0], numbers[1], numbers[2], cold, cached);
      }
      System.out.printf(
          "{\"cold\": %s, \"cached\": %s}%n", cold.awaitFigures(), cached.awaitFigures());
    }
    System.exit(0);
  }

  private void fill(Stream<String> users, Calls calls) {
    Semaphore room = new Semaphore(FILLED_AT_ONCE);
    users.forEach(
        user -> {
          room.acquireUninterruptibly();
          calls.follow(fillFrom(user, 1), System.nanoTime(), room::release);
        });
  }

  private CompletableFuture<Boolean> fillFrom(String user, long id) {
    return append(user, id)
        .thenCompose(
            right ->
                right && id < PAGE
                    ? fillFrom(user, id + 1)
                    : CompletableFuture.completedFuture(right));
  }

  /** A cached call's wait counts from when it was due. Half of them are appends. */
  private void run(int seconds, int coldInFlight, int appends, Calls coldCalls, Calls cachedCalls) {
    long start = System.nanoTime();
    for (int i = 0; i < coldInFlight; i++) {
      callColdUntil(start + seconds * SECOND, appends, coldCalls);
    }
    for (long sent = 0; sent < (long) seconds * cachedRate; sent++) {
      long due = start + sent * SECOND / cachedRate;
      LockSupport.parkNanos(due - System.nanoTime());
      CachedInbox inbox = cached.get((int) (sent % cached.size()));
      cachedCalls.follow(inbox.call(ThreadLocalRandom.current().nextBoolean()), due, () -> {});
    }
    while (System.nanoTime() < start + seconds * SECOND) {
      LockSupport.parkNanos(SECOND / 200);
    }
  }

  /** A user whose append has failed may or may not have it, and gets no further call. */
  private void callColdUntil(long end, int percentOfAppends, Calls calls) {
    long now = System.nanoTime();
    if (now >= end) {
      return;
    }
    int number = takeColdUser();
    String user = "cold" + number;
    int before = appended.get(number);
    CompletableFuture<Boolean> isRight;
    if (ThreadLocalRandom.current().nextInt(100) < percentOfAppends) {
      appended.put(number, UNKNOWN);
      isRight =
          append(user, PAGE + before + 1)
              .thenApply(
                  right -> {
                    appended.put(number, before + 1);
                    return right;
                  });
    } else {
      isRight = list(user, PAGE + before);
    }
    calls.follow(
        isRight,
        now,
        () -> {
          busy.remove(number);
          callColdUntil(end, percentOfAppends, calls);
        });
  }

  private int takeColdUser() {
    while (true) {
      int number = ThreadLocalRandom.current().nextInt(coldUsers);
      if (busy.add(number) && appended.get(number) != UNKNOWN) {
        return number;
      }
    }
  }

  private CompletableFuture<Boolean> append(String user, long id) {
    String body = body(user, id);
    return client.async(inbox -> inbox.append(user, body)).thenApply(given -> given == id);
  }

  private CompletableFuture<Boolean> list(String user, long newest) {
    return client
        .async(inbox -> inbox.list(user, PAGE))
        .thenApply(
            page ->
                page.size() == PAGE
                    && IntStream.range(0, PAGE).allMatch(i -> is(page.get(i), user, newest - i)));
  }

  private boolean is(Message message, String user, long id) {
    return message.id() == id && message.body().equals(body(user, id));
  }

  /** Random, so that compression cannot bring the data back into memory. */
  private String body(String user, long id) {
    SplittableRandom random = new SplittableRandom((long) user.hashCode() << 32 | id);
    char[] body = new char[meanBody / 2 + random.nextInt(meanBody + 1)];
    for (int i = 0; i < body.length; i++) {
      body[i] = (char) random.nextInt('!', '~');
    }
    return new String(body);
  }
}
