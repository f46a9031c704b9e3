import dev.understudy.inbox.Inbox;
import dev.understudy.protocol.Partitioning;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Times steady appends to many users, while one other key takes all the calls that it can. */
public final class Neighbours {
  private static final String BODY = "m".repeat(200);
  private static final String HOT = "hot";
  private static final int PARTITIONS = 225;
  private static final int PER_SECOND = 2000;
  private static final int SECONDS = 6;

  /** Both sides compile again when the calls change, so a phase's first second is left out. */
  private static final int LEAD_IN = PER_SECOND;

  private static final String[] USERS =
      IntStream.range(0, 8000).mapToObj(user -> "u" + user).toArray(String[]::new);

  private final Remote<Inbox> steady;
  private volatile long hotAnswers;

  private Neighbours(Remote<Inbox> steady) {
    this.steady = steady;
  }

  public static void main(String[] arguments) {
    try (Cluster one = Cluster.connect(arguments[0]);
        Cluster other = Cluster.connect(arguments[0])) {
      Remote<Inbox> same = one.service(Inbox.class);
      Remote<Inbox> own = other.service(Inbox.class);
      Neighbours run = new Neighbours(same);
      Function<Inbox, Object> append = inbox -> inbox.append(HOT, BODY);
      Function<Inbox, Object> list = inbox -> inbox.list(HOT, 1000);
      // A store's first flushes and merges run cold code, whichever keys have caused them.
      for (int round = 0; round < 3; round++) {
        run.phase("warm-up", own, 4096, append);
      }
      run.phase("warm-up", own, 256, list);
      run.phase("none", own, 0, append);
      run.phase("appends, another client", own, 4096, append);
      run.phase("appends, the same client", same, 4096, append);
      run.phase("lists of 1,000, another client", own, 256, list);
      run.phase("lists of 1,000, the same client", same, 256, list);
      run.phase("none", own, 0, append);
    }
  }

  private static int partitionOf(String key) {
    return Partitioning.partitionOf(key, PARTITIONS);
  }

  private void phase(String name, Remote<Inbox> hot, int inFlight, Function<Inbox, Object> call) {
    Semaphore ended = new Semaphore(0);
    long startNanos = System.nanoTime();
    long endNanos = startNanos + SECONDS * 1_000_000_000L;
    hotAnswers = 0;
    for (int chain = 0; chain < inFlight; chain++) {
      repeat(hot, call, endNanos, ended);
    }
    long[] waits = new long[PER_SECOND * SECONDS];
    CompletableFuture<?>[] open = new CompletableFuture<?>[waits.length];
    for (int next = 0; next < waits.length; next++) {
      int number = next;
      long dueNanos = startNanos + next * (1_000_000_000L / PER_SECOND);
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      open[next] =
          steady
              .async(inbox -> inbox.append(USERS[number % USERS.length], BODY))
              .thenRun(() -> waits[number] = System.nanoTime() - dueNanos);
    }
    CompletableFuture.allOf(open).join();
    ended.acquireUninterruptibly(inFlight);
    long[] nearest =
        IntStream.range(LEAD_IN, waits.length)
            .filter(number -> partitionOf(USERS[number % USERS.length]) == partitionOf(HOT))
            .mapToLong(number -> waits[number])
            .sorted()
            .toArray();
    long[] all = Arrays.stream(waits).skip(LEAD_IN).sorted().toArray();
    System.out.printf(
        "%-32s others p50 %.1f, p99 %.1f ms; in its partition p50 %.1f; hot %d/s%n",
        name,
        all[all.length / 2] / 1e6,
        all[all.length * 99 / 100] / 1e6,
        nearest[nearest.length / 2] / 1e6,
        hotAnswers / SECONDS);
  }

  private void repeat(
      Remote<Inbox> hot, Function<Inbox, Object> call, long endNanos, Semaphore ended) {
    hot.async(call)
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                failure.printStackTrace();
                System.exit(1);
              }
              // One client's answers come on one thread.
              hotAnswers++;
              if (System.nanoTime() < endNanos) {
                repeat(hot, call, endNanos, ended);
              } else {
                ended.release();
              }
            });
  }
}
