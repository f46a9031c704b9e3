import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.util.List;
import java.util.Scanner;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * The load of {@code checks/bench/cold}. A body follows from its user and its id, so every answer
 * is checked exactly, and nothing is kept for a cold user.
 *
 * <p>Arguments: the managers, the cold users, the cached users, the calls a second to the cached,
 * and the mean bytes of a body. Each line of input is {@code fill} or {@code SECONDS
 * COLD_IN_FLIGHT}, and is answered with a line of JSON.
 */
public final class ColdInboxes {
  private static final int PAGE = 20;
  private static final int FILLED_AT_ONCE = 1024;
  private static final long SECOND = 1_000_000_000;

  private final int coldUsers;
  private final int cachedRate;
  private final int meanBody;
  private final List<CachedInbox> cached;

  // Two clients, or the cached calls would wait in the queues of the cold ones before any node.
  private final Remote<Inbox> coldClient;
  private final Remote<Inbox> cachedClient;

  /** Its calls follow each other, so each has one right answer. */
  private final class CachedInbox {
    private final String user;
    private CompletableFuture<Boolean> last = CompletableFuture.completedFuture(true);
    private long newest = PAGE;

    CachedInbox(int number) {
      user = "cached" + number;
    }

    CompletableFuture<Boolean> call(boolean appends) {
      long id = appends ? ++newest : newest;
      last =
          last.thenCompose(
              any -> appends ? append(cachedClient, user, id) : list(cachedClient, user, id));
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
      return "{\"right\": %s, \"failed\": %s, \"wrong\": %s, \"p99_us\": %s}"
          .formatted(micros.getTotalCount(), failed, wrong, micros.getValueAtPercentile(99));
    }
  }

  private ColdInboxes(String[] arguments) {
    coldClient = Cluster.connect(arguments[0]).service(Inbox.class);
    cachedClient = Cluster.connect(arguments[0]).service(Inbox.class);
    coldUsers = Integer.parseInt(arguments[1]);
    cached = IntStream.range(0, Integer.parseInt(arguments[2])).mapToObj(CachedInbox::new).toList();
    cachedRate = Integer.parseInt(arguments[3]);
    meanBody = Integer.parseInt(arguments[4]);
  }

  public static void main(String[] arguments) {
    ColdInboxes load = new ColdInboxes(arguments);
    for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
      String[] words = input.nextLine().split(" ");
      Calls cold = new Calls();
      Calls cached = new Calls();
      if (words[0].equals("fill")) {
        load.fill(cold);
      } else {
        load.run(Integer.parseInt(words[0]), Integer.parseInt(words[1]), cold, cached);
      }
      System.out.printf(
          "{\"cold\": %s, \"cached\": %s}%n", cold.awaitFigures(), cached.awaitFigures());
    }
    System.exit(0);
  }

  private void fill(Calls calls) {
    Semaphore room = new Semaphore(FILLED_AT_ONCE);
    for (int number = 0; number < coldUsers + cached.size(); number++) {
      String user = number < coldUsers ? "cold" + number : cached.get(number - coldUsers).user;
      room.acquireUninterruptibly();
      calls.follow(fillFrom(user, 1), System.nanoTime(), room::release);
    }
  }

  private CompletableFuture<Boolean> fillFrom(String user, long id) {
    return append(coldClient, user, id)
        .thenCompose(
            right ->
                right && id < PAGE
                    ? fillFrom(user, id + 1)
                    : CompletableFuture.completedFuture(right));
  }

  /** A cached call's wait counts from when it was due. Half of them are appends. */
  private void run(int seconds, int coldInFlight, Calls coldCalls, Calls cachedCalls) {
    long start = System.nanoTime();
    for (int i = 0; i < coldInFlight; i++) {
      listColdUntil(start + seconds * SECOND, coldCalls);
    }
    for (long sent = 0; sent < (long) seconds * cachedRate; sent++) {
      long due = start + sent * SECOND / cachedRate;
      LockSupport.parkNanos(due - System.nanoTime());
      CachedInbox inbox = cached.get((int) (sent % cached.size()));
      cachedCalls.follow(inbox.call(ThreadLocalRandom.current().nextBoolean()), due, () -> {});
    }
  }

  private void listColdUntil(long end, Calls calls) {
    long now = System.nanoTime();
    if (now < end) {
      String user = "cold" + ThreadLocalRandom.current().nextInt(coldUsers);
      calls.follow(list(coldClient, user, PAGE), now, () -> listColdUntil(end, calls));
    }
  }

  private CompletableFuture<Boolean> append(Remote<Inbox> client, String user, long id) {
    String body = body(user, id);
    return client.async(inbox -> inbox.append(user, body)).thenApply(given -> given == id);
  }

  private CompletableFuture<Boolean> list(Remote<Inbox> client, String user, long newest) {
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
