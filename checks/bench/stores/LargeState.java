import dev.understudy.client.ClientSettings;
import dev.understudy.env.Address;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.protocol.Partitioning;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import dev.understudy.runtime.Security;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Fills every inbox to its limit, or keeps full inboxes under load. Unlike {@code load} it takes
 * the same users each time, so one fill serves many runs, and the live data never changes in size.
 *
 * <p>Arguments: MANAGERS GIGABYTES, and then {@code fill}, or {@code skewed|uniform RATE SECONDS
 * SECONDS_A_LINE}. A skewed load leaves a third of the partitions cold: they get nothing, or a
 * write in about ten seconds. Any wrong answer or failed call ends it with an error.
 */
public final class LargeState {
  private static final int PARTITIONS = 225;
  private static final int KEEP = 100;
  private static final int BODY_BYTES = 1000;
  private static final int MOST_OPEN = 100_000;
  private static final long SECOND = 1_000_000_000;

  private final Random random = new Random();
  private final List<Remote<Inbox>> clients = new ArrayList<>();
  private final Recorder writeWaits = new Recorder(3);
  private final Recorder readWaits = new Recorder(3);
  private final String filler;
  private final int users;

  /** The highest id that each user is known to have. */
  private final AtomicIntegerArray newest;

  private long printedNanos;
  private Semaphore room = new Semaphore(MOST_OPEN);

  private LargeState(String managers, int users) {
    this.users = users;
    newest = new AtomicIntegerArray(users);
    filler = new String(random.ints(BODY_BYTES * 64L, 33, 127).toArray(), 0, BODY_BYTES * 64);
    ClientSettings settings = ClientSettings.DEFAULTS.withTimeoutNanos(300 * SECOND);
    for (int client = 0; client < 2; client++) {
      clients.add(
          Cluster.connect(Address.parseAll(managers), Security.LOOPBACK, settings)
              .service(Inbox.class));
    }
  }

  public static void main(String[] args) {
    LargeState bench = new LargeState(args[0], (int) (Double.parseDouble(args[1]) * 10_000));
    if (args[2].equals("fill")) {
      bench.fill();
    } else {
      bench.printEvery(Integer.parseInt(args[5]));
      bench.load(args[2].equals("skewed"), Long.parseLong(args[3]), Long.parseLong(args[4]));
    }
    System.exit(0);
  }

  private void fill() {
    int open = 4096;
    room = new Semaphore(open);
    printEvery(30);
    for (int round = 0; round < KEEP; round++) {
      IntStream.range(0, users).forEach(user -> append(user, System.nanoTime()));
    }
    room.acquireUninterruptibly(open);
  }

  private void load(boolean skewed, long rate, long seconds) {
    int[] warm = IntStream.range(0, users).filter(user -> partition(user) % 3 > 0).toArray();
    int[] cool = IntStream.range(0, users).filter(user -> partition(user) % 6 == 0).toArray();
    long start = System.nanoTime();
    for (long sent = 0; sent < rate * seconds; sent++) {
      long due = start + sent * SECOND / rate;
      LockSupport.parkNanos(due - System.nanoTime());
      if (!skewed) {
        send(random.nextInt(users), due);
      } else if (sent % Math.max(1, rate / 4) == 0) {
        append(cool[random.nextInt(cool.length)], due);
      } else {
        // The user of rank k has a weight of about 1/k.
        send(warm[(int) Math.pow(warm.length + 1, random.nextDouble()) - 1], due);
      }
    }
    room.acquireUninterruptibly(MOST_OPEN);
    print();
  }

  private void send(int user, long due) {
    String name = name(user);
    int known = newest.get(user);
    int draw = random.nextInt(100);
    if (draw < 60) {
      append(user, due);
    } else if (draw < 75) {
      await(
          client(user).async(inbox -> inbox.markRead(name, known)),
          writeWaits,
          due,
          unread -> require(unread >= 0 && unread <= KEEP, name, unread));
    } else if (draw < 90) {
      await(
          client(user).async(inbox -> inbox.unread(name)),
          readWaits,
          due,
          unread -> require(unread >= 0 && unread <= KEEP, name, unread));
    } else {
      await(
          client(user).async(inbox -> inbox.list(name, 20)),
          readWaits,
          due,
          messages -> check(name, known, messages));
    }
  }

  private void append(int user, long due) {
    String name = name(user);
    int known = newest.get(user);
    int from = random.nextInt(filler.length() - BODY_BYTES);
    String text = filler.substring(from, from + BODY_BYTES - Integer.BYTES * 2);
    String body = seal(name, text) + text;
    await(
        client(user).async(inbox -> inbox.append(name, body)),
        writeWaits,
        due,
        id -> {
          require(id > known, name, "the id " + id + " after " + known);
          newest.accumulateAndGet(user, id.intValue(), Math::max);
        });
  }

  private static void check(String name, int known, List<Message> messages) {
    require(messages.size() == 20, name, messages.size() + " messages");
    long id = messages.get(0).id();
    require(id >= Math.max(known, KEEP), name, "the newest id " + id + " after " + known);
    for (Message message : messages) {
      String text = message.body().substring(Integer.BYTES * 2);
      require(message.id() == id-- && message.body().startsWith(seal(name, text)), name, message);
    }
  }

  /** Ties a body to its user, so that a changed byte or another user's row shows. */
  private static String seal(String name, String text) {
    return Integer.toHexString((31 * name.hashCode() + text.hashCode()) | Integer.MIN_VALUE);
  }

  private <T> void await(CompletableFuture<T> call, Recorder waits, long due, Consumer<T> check) {
    room.acquireUninterruptibly();
    call.thenAccept(check)
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                failure.printStackTrace();
                Runtime.getRuntime().halt(1);
              }
              waits.recordValue(Math.max(0, System.nanoTime() - due) / 1000);
              room.release();
            });
  }

  private static void require(boolean right, String name, Object answer) {
    if (!right) {
      throw new IllegalStateException("a wrong answer for " + name + ": " + answer);
    }
  }

  private void printEvery(int seconds) {
    printedNanos = System.nanoTime();
    new Thread(
            () -> {
              while (true) {
                LockSupport.parkNanos(seconds * SECOND);
                print();
              }
            })
        .start();
  }

  /** Waits count from when a request was due, and in the line in which they end. */
  private synchronized void print() {
    long nanos = System.nanoTime() - printedNanos;
    printedNanos += nanos;
    Histogram writes = writeWaits.getIntervalHistogram();
    Histogram reads = readWaits.getIntervalHistogram();
    System.out.printf(
        "%.12s %6d writes/s, p99 %7.1f, longest %5d ms; %6d reads/s, p50 %6.1f, p99 %7.1f ms%n",
        Instant.now().toString().substring(11),
        writes.getTotalCount() * SECOND / nanos,
        writes.getValueAtPercentile(99) / 1e3,
        writes.getMaxValue() / 1000,
        reads.getTotalCount() * SECOND / nanos,
        reads.getValueAtPercentile(50) / 1e3,
        reads.getValueAtPercentile(99) / 1e3);
  }

  private Remote<Inbox> client(int user) {
    return clients.get(user % clients.size());
  }

  private static int partition(int user) {
    return Partitioning.partitionOf(name(user), PARTITIONS);
  }

  private static String name(int user) {
    return "u" + user;
  }
}
