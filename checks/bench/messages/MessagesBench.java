import dev.understudy.protocol.Partitioning;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Compares deliveries with plain appends, and times groups' messages and timers. Users and groups
 * are drawn with a Zipf exponent of 0.8. A message has arrived once a read shows it.
 */
public final class MessagesBench {
  private static final int USERS = Integer.getInteger("users", 60_000);
  private static final int SECONDS = Integer.getInteger("seconds", 10);
  private static final int PARTITIONS = Integer.getInteger("partitions");
  private static final int WAITING_TIMERS = Integer.getInteger("timers", 10_000_000);
  private static final int TIMERS_PER_SECOND = Integer.getInteger("timerRate", 20_000);
  private static final int LARGE = 1000;
  private static final int IN_FLIGHT = 4096;
  private static final long SECOND = 1_000_000_000;
  private static final String BODY = "x".repeat(134);

  private final SplittableRandom random = new SplittableRandom();
  private final Remote<Groups> service;
  private final int[][] members = new int[200][];
  private final int[] expected = new int[USERS];

  /** The members of a group that only the latency's probes use, in the order of their messages. */
  private final TreeSet<String> probed = new TreeSet<>();

  private int probes;
  private double peakPerSecond;

  private MessagesBench(Remote<Groups> service) {
    this.service = service;
  }

  /** Takes the managers, the process that leads the group "probe", and the cases. */
  public static void main(String[] arguments) {
    try (Cluster cluster = Cluster.connect(arguments[0])) {
      MessagesBench bench = new MessagesBench(cluster.service(Groups.class));
      for (String name : List.of(arguments).subList(2, arguments.length)) {
        switch (name) {
          case "appends" -> bench.appends("appends", () -> bench.draw(USERS));
          case "spread" -> bench.appends("appends to groups' members", bench::drawMember);
          case "groups" -> bench.groups();
          case "pairs" -> bench.pairs();
          case "latency" -> bench.latency();
          case "kill" -> bench.kill(Long.parseLong(arguments[1]));
          case "timers" -> bench.timers();
          default -> throw new IllegalArgumentException("there is no case " + name);
        }
      }
      bench.checkAll();
    }
  }

  private static void print(String format, Object... figures) {
    System.out.printf(Locale.ROOT, format + "; ", figures);
  }

  private void appends(String name, IntSupplier users) {
    InFlight.callWhile(IN_FLIGHT, lasting(SECONDS), call -> append(users.getAsInt()));
    long began = System.nanoTime();
    int calls = InFlight.callWhile(IN_FLIGHT, lasting(SECONDS), call -> append(users.getAsInt()));
    print("%s %.0f/s", name, 1e9 * calls / (System.nanoTime() - began));
  }

  /** Nobody is in a group twice, so deliveries are spread more evenly than appends. */
  private int drawMember() {
    return members[draw(members.length)][random.nextInt(LARGE)];
  }

  private CompletableFuture<?> append(int user) {
    expected[user]++;
    return service.async(it -> it.append("u" + user, BODY));
  }

  private void groups() {
    SplittableRandom same = new SplittableRandom(1);
    Arrays.setAll(
        members,
        group -> IntStream.generate(() -> draw(USERS, same)).distinct().limit(LARGE).toArray());
    InFlight.callWhile(64, group -> group < members.length, this::join);
    peakPerSecond = LARGE * sendsPerSecond(32, call -> post(true));
    print("groups of %d: %.0f deliveries/s", LARGE, peakPerSecond);
  }

  private CompletableFuture<?> join(int group) {
    List<String> names = IntStream.of(members[group]).mapToObj(user -> "u" + user).toList();
    return service.asyncVoid(it -> it.join("g" + group, names));
  }

  private CompletableFuture<?> post(boolean waits) {
    int group = draw(members.length);
    IntStream.of(members[group]).forEach(user -> expected[user]++);
    CompletableFuture<?> posted = service.asyncVoid(it -> it.post("g" + group, BODY));
    return waits ? thenArrival(posted, members[group][random.nextInt(LARGE)]) : posted;
  }

  private void pairs() {
    print("pairs: %.0f deliveries/s", sendsPerSecond(IN_FLIGHT, call -> tell(call % 64 == 0)));
  }

  private CompletableFuture<?> tell(boolean waits) {
    int from = draw(USERS);
    int to = draw(USERS);
    expected[to]++;
    CompletableFuture<?> told = service.asyncVoid(it -> it.tell("u" + from, "u" + to, BODY));
    return waits ? thenArrival(told, to) : told;
  }

  /** Senders that never waited for a message to arrive would only fill the backlogs. */
  private CompletableFuture<?> thenArrival(CompletableFuture<?> sent, int user) {
    int count = expected[user];
    return sent.thenCompose(saved -> arrival("u" + user, count));
  }

  /** The time runs until all have arrived, less what checking that takes by itself. */
  private double sendsPerSecond(int inFlight, IntFunction<CompletableFuture<?>> send) {
    InFlight.callWhile(inFlight, lasting(SECONDS), send);
    checkAll();
    long began = System.nanoTime();
    int sends = InFlight.callWhile(inFlight, lasting(SECONDS), send);
    long sent = System.nanoTime();
    checkAll();
    long checked = System.nanoTime();
    checkAll();
    return 1e9 * sends / (Math.max(sent, 2 * checked - System.nanoTime()) - began);
  }

  /** Keeps half of the peak of deliveries going while a task runs. */
  private void atHalfOfPeak(Runnable task) {
    if (probed.isEmpty()) {
      IntStream.range(0, LARGE).forEach(member -> probed.add("p" + member));
      service.asyncVoid(it -> it.join("probe", List.copyOf(probed))).join();
    }
    CompletableFuture<?> ended = CompletableFuture.runAsync(task);
    paced(peakPerSecond / 2 / LARGE, call -> !ended.isDone(), call -> post(false));
    ended.join();
  }

  /** Returns the milliseconds from sending until every partition's last member has it. */
  private double probe(Runnable onceSaved) {
    Map<Integer, String> last = new HashMap<>();
    probed.forEach(member -> last.put(Partitioning.partitionOf(member, PARTITIONS), member));
    int count = ++probes;
    long began = System.nanoTime();
    service.asyncVoid(it -> it.post("probe", count + BODY)).join();
    onceSaved.run();
    last.values().stream().map(each -> arrival(each, count)).toList().forEach(each -> each.join());
    return (System.nanoTime() - began) / 1e6;
  }

  private void latency() {
    List<Double> millis = new ArrayList<>();
    atHalfOfPeak(
        () -> {
          for (IntPredicate goesOn = lasting(2 * SECONDS); goesOn.test(0); ) {
            millis.add(probe(() -> {}));
            LockSupport.parkNanos(SECOND / 25);
          }
        });
    print("a group has it after %s", spread(millis));
  }

  private void kill(long process) {
    atHalfOfPeak(
        () -> {
          LockSupport.parkNanos(2 * SECOND);
          Runnable kill = () -> ProcessHandle.of(process).orElseThrow().destroyForcibly();
          print("with its primary killed, after %.0f ms", probe(kill));
        });
  }

  private void timers() {
    int users = WAITING_TIMERS / 100;
    long day = 86_400_000;
    InFlight.callWhile(
        64,
        user -> user < users,
        user -> service.asyncVoid(it -> it.remind("t" + user, 0, 100, day + 997L * user % day)));
    int[] set = new int[USERS];
    paced(
        TIMERS_PER_SECOND,
        lasting(3 * SECONDS),
        call -> {
          int user = draw(USERS);
          int name = 100 + set[user]++;
          long delay = random.nextLong(500, 3000);
          return service.asyncVoid(it -> it.remind("t" + user, name, 1, delay));
        });
    LockSupport.parkNanos(5 * SECOND);
    List<Double> millis = new ArrayList<>();
    InFlight.callWhile(
        256,
        user -> user < USERS,
        user ->
            service
                .async(it -> it.lateness("t" + user))
                .thenAccept(
                    late -> {
                      require(late.size() == set[user], "t" + user + " has " + late.size());
                      synchronized (millis) {
                        late.forEach(each -> millis.add((double) each));
                      }
                    }));
    require(Collections.min(millis) >= 0, "a timer was early");
    print("with %d waiting, timers are late by %s", WAITING_TIMERS, spread(millis));
  }

  private static String spread(Collection<Double> millis) {
    double[] sorted = millis.stream().mapToDouble(each -> each).sorted().toArray();
    return String.format(
        Locale.ROOT,
        "p50 %.0f, p99 %.0f, at most %.0f ms (of %d)",
        sorted[sorted.length / 2],
        sorted[(int) (sorted.length * 0.99)],
        sorted[sorted.length - 1],
        sorted.length);
  }

  private CompletableFuture<Integer> arrival(String user, int count) {
    return service
        .async(it -> it.unread(user))
        .thenCompose(
            has ->
                has >= count
                    ? CompletableFuture.completedFuture(has)
                    : new CompletableFuture<Integer>()
                        .completeOnTimeout(0, 5, TimeUnit.MILLISECONDS)
                        .thenCompose(waited -> arrival(user, count)));
  }

  /** Waits for every message, and then looks for any that came twice or out of order. */
  private void checkAll() {
    InFlight.callWhile(
        IN_FLIGHT,
        user -> user < USERS,
        user ->
            arrival("u" + user, expected[user])
                .thenAccept(has -> require(has == expected[user], "u" + user + " has " + has)));
    List<String> sent = IntStream.range(0, probes).mapToObj(at -> probes - at + BODY).toList();
    for (String member : probed) {
      require(sent.equals(service.async(it -> it.newest(member, probes + 1)).join()), member);
    }
  }

  private static void require(boolean holds, String what) {
    if (!holds) {
      throw new AssertionError("wrong: " + what);
    }
  }

  private int draw(int count) {
    return draw(count, random);
  }

  private static int draw(int count, SplittableRandom from) {
    return (int) Math.pow(from.nextDouble(1, Math.pow(count + 1, 0.2)), 5) - 1;
  }

  private static IntPredicate lasting(int seconds) {
    long end = System.nanoTime() + seconds * SECOND;
    return call -> System.nanoTime() < end;
  }

  private static void paced(
      double perSecond, IntPredicate goesOn, IntFunction<CompletableFuture<?>> call) {
    long began = System.nanoTime();
    InFlight.callWhile(
        Integer.MAX_VALUE,
        goesOn,
        number -> {
          long due = began + (long) (number * SECOND / perSecond);
          while (System.nanoTime() < due) {
            LockSupport.parkNanos(due - System.nanoTime());
          }
          return call.apply(number);
        });
  }
}
