import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * The load of {@code kept}: the traffic of scenarios/cold-inboxes.toml through the typed client of
 * any release. What it knows of the inboxes is kept in a file, so one preload serves many runs.
 *
 * <p>Arguments: the managers, that file, and phases: fill, closed:SECONDS, rate:WRITES until its
 * input ends, and verify:ONE_IN, which reads whole inboxes. Ids, bodies and gaps of each list are checked, and
 * counts only for their range.
 */
public final class KeptInboxes {
  private static final int USERS = Integer.getInteger("users");
  private static final int KEEP = Integer.getInteger("keep");
  private static final int MEAN_BODY = Integer.getInteger("body");
  private static final int LEAST_BODY = 30;
  private static final int WRITING_PERCENT = 73;
  private static final int PAGE = 20;
  private static final int FILL_RUN = 16;
  private static final int IN_FLIGHT = Math.min(2048, 4_000_000 / MEAN_BODY);
  private static final long SECOND = 1_000_000_000;
  private static final String NOISE =
      new String(new Random(1).ints(1 << 20, '!', '~').toArray(), 0, 1 << 20);

  private final List<Remote<Inbox>> clients;
  private final User[] users;
  private final double[] weightUpTo = new double[USERS];
  private final Recorder writeMicros = new Recorder(2);
  private final Histogram phaseMicros = new Histogram(2);
  private final LongAdder open = new LongAdder();
  private final LongAdder wrong = new LongAdder();

  /** Bodies are numbered as they are sent, which is mostly the order of their ids. */
  private static final class User implements Serializable {
    private static final long serialVersionUID = 1;
    private static final int NUMBER_CHARS = 5;
    private static final int FIRST_NUMBER = 36 * 36 * 36 * 36;

    final String name;
    final Map<Integer, Integer> reordered = new HashMap<>();
    final Map<Integer, Integer> deletedAt = new HashMap<>();
    int sent;
    int appended;
    int newest;
    int deletes;

    User(int number) {
      name = System.getProperty("prefix", "u") + number;
    }

    String body(int number) {
      int hash = hashOf(number);
      return Integer.toString(FIRST_NUMBER + number, 36)
          + NOISE.substring(hash >>> 12, (hash >>> 12) + noiseLength(hash));
    }

    int hashOf(int number) {
      return (int) (((long) name.hashCode() << 20 ^ number) * 0x9E3779B97F4A7C15L >>> 33);
    }

    static int noiseLength(int hash) {
      return LEAST_BODY - NUMBER_CHARS + hash % (2 * (MEAN_BODY - LEAST_BODY) + 1);
    }

    synchronized CompletableFuture<Boolean> append(Remote<Inbox> client) {
      int number = ++sent;
      int before = newest;
      String body = body(number);
      return client
          .async(inbox -> inbox.append(name, body))
          .thenApply(id -> onAppended(id.intValue(), number) && id > before);
    }

    synchronized boolean onAppended(int id, int number) {
      appended++;
      newest = Math.max(newest, id);
      return id <= sent && (id == number || reordered.put(id, number) == null);
    }

    synchronized CompletableFuture<Boolean> delete(Remote<Inbox> client) {
      int id = recentId(PAGE);
      boolean wasGone = deletedAt.computeIfAbsent(id, any -> Integer.MAX_VALUE) <= deletes;
      return client
          .async(inbox -> inbox.delete(name, id))
          .thenApply(
              found -> {
                synchronized (this) {
                  deletedAt.merge(id, ++deletes, Math::min);
                }
                return !(found && wasGone);
              });
    }

    int recentId(int few) {
      return newest - ThreadLocalRandom.current().nextInt(Math.min(few, KEEP));
    }

    synchronized CompletableFuture<Boolean> list(Remote<Inbox> client, int limit) {
      int newestBefore = newest;
      int deletesBefore = deletes;
      return client
          .async(inbox -> inbox.list(name, limit))
          .thenApply(page -> isRight(page, limit, newestBefore, deletesBefore));
    }

    synchronized boolean isRight(List<Message> page, int limit, int newestBefore, int time) {
      int above = sent + 1;
      for (Message message : page) {
        int id = (int) message.id();
        if (id >= above
            || !mayBeGone(id + 1, Math.min(above - 1, newestBefore))
            || deletedAt.getOrDefault(id, Integer.MAX_VALUE) <= time
            || !isBodyOf(id, message.body())) {
          return false;
        }
        above = id;
      }
      return page.size() == limit || mayBeGone(sent - KEEP + 1, Math.min(above - 1, newestBefore));
    }

    boolean mayBeGone(int from, int to) {
      return from > to || IntStream.rangeClosed(from, to).allMatch(deletedAt::containsKey);
    }

    boolean isBodyOf(int id, String body) {
      int number = Integer.parseInt(body, 0, NUMBER_CHARS, 36) - FIRST_NUMBER;
      int hash = hashOf(number);
      return (appended < sent || number == reordered.getOrDefault(id, id))
          && body.length() == NUMBER_CHARS + noiseLength(hash)
          && body.regionMatches(NUMBER_CHARS, NOISE, hash >>> 12, noiseLength(hash));
    }
  }

  private KeptInboxes(String managers, User[] users) {
    this.users = users;
    clients =
        Stream.generate(() -> Cluster.connect(managers).service(Inbox.class)).limit(4).toList();
    Arrays.setAll(weightUpTo, rank -> Math.pow(rank + 1, -0.8));
    Arrays.parallelPrefix(weightUpTo, Double::sum);
  }

  public static void main(String[] arguments) throws Exception {
    Path file = Path.of(arguments[1]);
    KeptInboxes load = new KeptInboxes(arguments[0], usersIn(file));
    new Thread(load::printEachSecond).start();
    for (String phase : Arrays.copyOfRange(arguments, 2, arguments.length)) {
      load.run(phase.split(":"));
    }
    try (var out = new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      out.writeObject(load.users);
    }
    System.exit(load.wrong.sum() == 0 ? 0 : 1);
  }

  private static User[] usersIn(Path file) throws Exception {
    if (!Files.exists(file)) {
      return IntStream.range(0, USERS).mapToObj(User::new).toArray(User[]::new);
    }
    try (var in = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      return (User[]) in.readObject();
    }
  }

  private void run(String[] phase) throws InterruptedException {
    long start = System.nanoTime();
    int size = phase.length > 1 ? Integer.parseInt(phase[1]) : 0;
    long end = phase[0].equals("closed") ? start + size * SECOND : start;
    switch (phase[0]) {
      case "fill" -> fill();
      case "closed" -> IntStream.range(0, IN_FLIGHT).forEach(i -> repeat(clientOf(i), end));
      case "rate" -> offer(size, start);
      case "verify" -> verify(size);
      default -> throw new IllegalArgumentException("there is no phase " + phase[0]);
    }
    while (System.nanoTime() < end || open.sum() > 0) {
      Thread.sleep(5);
    }
    synchronized (this) {
      takeWaits();
      System.out.printf(
          "phase %s %.0f %.1f%n",
          phase[0],
          phaseMicros.getTotalCount() * 1e9 / (System.nanoTime() - start),
          phaseMicros.getValueAtPercentile(99) / 1e3);
      phaseMicros.reset();
    }
  }

  private Remote<Inbox> clientOf(long number) {
    return clients.get((int) (number % clients.size()));
  }

  private void fill() {
    IntStream.range(0, clients.size()).parallel().forEach(this::fillShare);
  }

  private void fillShare(int share) {
    Semaphore room = new Semaphore(2 * IN_FLIGHT);
    for (int held = 0; held < KEEP; held += FILL_RUN) {
      for (int user = share; user < USERS; user += clients.size()) {
        int count = Math.min(FILL_RUN, KEEP - held);
        room.acquireUninterruptibly(count);
        for (int i = 0; i < count; i++) {
          follow(users[user].append(clientOf(share)), System.nanoTime(), room::release);
        }
      }
    }
  }

  private void verify(int oneIn) {
    Semaphore room = new Semaphore(32);
    for (int user = 0; user < USERS; user += oneIn) {
      room.acquireUninterruptibly();
      follow(users[user].list(clientOf(user / oneIn), KEEP), 0, room::release);
    }
  }

  private void repeat(Remote<Inbox> client, long end) {
    long now = System.nanoTime();
    if (now < end) {
      call(client, now, () -> repeat(client, end));
    }
  }

  /** A wait counts from when the write was due. */
  private void offer(int writes, long start) {
    var input = CompletableFuture.supplyAsync(new Scanner(System.in)::hasNext);
    for (long sent = 0; !input.isDone(); sent++) {
      long due = start + sent * WRITING_PERCENT * (SECOND / 100) / writes;
      LockSupport.parkNanos(due - System.nanoTime());
      call(clientOf(sent), due, () -> {});
    }
  }

  private void call(Remote<Inbox> client, long due, Runnable then) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int rank = Arrays.binarySearch(weightUpTo, random.nextDouble(weightUpTo[USERS - 1]));
    User user = users[(int) ((rank < 0 ? ~rank : rank) * 1_000_003L % USERS)];
    int kind = random.nextInt(100);
    if (kind < 48) {
      follow(user.append(client), due, then);
    } else if (kind < 70) {
      long id = user.recentId(3);
      follow(inRange(client.async(inbox -> inbox.markRead(user.name, id))), due, then);
    } else if (kind < WRITING_PERCENT) {
      follow(user.delete(client), due, then);
    } else if (kind < 88) {
      follow(user.list(client, PAGE), 0, then);
    } else {
      follow(inRange(client.async(inbox -> inbox.unread(user.name))), 0, then);
    }
  }

  private static CompletableFuture<Boolean> inRange(CompletableFuture<Integer> unread) {
    return unread.thenApply(count -> count >= 0 && count <= KEEP);
  }

  /** A read is due at 0, and is not timed. */
  private void follow(CompletableFuture<Boolean> isRight, long due, Runnable then) {
    open.increment();
    isRight.whenComplete(
        (right, failure) -> {
          if (failure != null || !right) {
            wrong.increment();
            if (wrong.sum() < 4) {
              System.err.println(failure == null ? "a wrong answer" : failure);
            }
          } else if (due != 0) {
            writeMicros.recordValue(Math.max(0, System.nanoTime() - due) / 1000);
          }
          then.run();
          open.decrement();
        });
  }

  private synchronized Histogram takeWaits() {
    Histogram recent = writeMicros.getIntervalHistogram();
    phaseMicros.add(recent);
    return recent;
  }

  private void printEachSecond() {
    for (long next = System.nanoTime() + SECOND; ; next += SECOND) {
      LockSupport.parkNanos(next - System.nanoTime());
      Histogram second = takeWaits();
      System.out.printf(
          "second %d %.1f%n", second.getTotalCount(), second.getValueAtPercentile(99) / 1e3);
    }
  }
}
