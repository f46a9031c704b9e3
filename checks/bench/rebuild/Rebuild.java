import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.cli.support.Operations;
import dev.understudy.process.support.Waiting;
import dev.understudy.env.Address;
import dev.understudy.inbox.Inbox;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.OperatorMessage.CopyStatus;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import dev.understudy.runtime.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The steps of {@code run}, which describes them. */
public final class Rebuild {
  private static final int BIG = 0;
  private static final int BODY_BYTES = 10_000;
  private static final int BODIES_PER_USER = 100;
  private static final int LIVE_USERS = 10_000;
  private static final int WARM_UP_SECONDS = 40;
  private static final int QUIET_SECONDS = 30;
  private static final long MB = 1_000_000;
  private static final int STATE_MB = Integer.getInteger("state");
  private static final int BIG_MB = Integer.getInteger("big");
  private static final int LINK_MBIT = Integer.getInteger("link");
  private static final int RATE = Integer.getInteger("rate");

  private final String address;
  private final Operations operations;
  private final Recorder latencies = new Recorder(3);
  private final AtomicInteger wrong = new AtomicInteger();
  private final Set<Integer> receivers = new HashSet<>();
  private int mostDue;
  private Status status;

  private record Period(List<Histogram> seconds) {
    Histogram whole() {
      Histogram sum = new Histogram(3);
      seconds.forEach(sum::add);
      return sum;
    }

    double p99() {
      return whole().getValueAtPercentile(99);
    }

    double usualP99() {
      long[] each = seconds.stream().mapToLong(one -> one.getValueAtPercentile(99)).toArray();
      Arrays.sort(each);
      return each[each.length / 2];
    }
  }

  private Rebuild(String address) {
    this.address = address;
    operations = new Operations(Address.parseAll(address), Security.LOOPBACK);
    status = operations.status();
  }

  public static void main(String[] arguments) throws Exception {
    String where = arguments[1];
    boolean local = Files.isDirectory(Path.of(where));
    Rebuild bench = new Rebuild(local ? ClusterFile.read(Path.of(where)).address() : where);
    switch (arguments[0]) {
      case "fill" -> bench.fill();
      case "watch" -> bench.watch();
      case "wipe" -> bench.wipe(Path.of(where));
      case "interrupt" -> bench.interrupt(Path.of(where));
      case "verify" -> bench.verify();
      default -> throw new IllegalArgumentException("there is no step " + arguments[0]);
    }
    System.out.println(arguments[0] + " done: " + bench.wrong + " failed requests or wrong inboxes");
    System.exit(bench.wrong.get() == 0 ? 0 : 1);
  }

  private Remote<Inbox> connect() {
    return Cluster.connect(address).service(Inbox.class);
  }

  /** Each has a megabyte. Those of the big partition are spread among the others. */
  private List<String> users() {
    return Stream.concat(usersWhere(true).limit(BIG_MB), usersWhere(false).limit(STATE_MB - BIG_MB))
        .sorted(Comparator.comparingInt(user -> user.hashCode() * 0x9E3779B1))
        .toList();
  }

  private Stream<String> usersWhere(boolean big) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "u" + number)
        .filter(user -> (Partitioning.partitionOf(user, status.partitions()) == BIG) == big);
  }

  private static String bodyOf(String user) {
    StringBuilder body = new StringBuilder();
    for (long state = user.hashCode(); body.length() < BODY_BYTES; ) {
      state = state * 6364136223846793005L + 1442695040888963407L;
      body.append(Long.toUnsignedString(state, 36));
    }
    return body.substring(0, BODY_BYTES);
  }

  private void count(Throwable failure) {
    wrong.addAndGet(failure == null ? 0 : 1);
  }

  private void fill() throws InterruptedException {
    Remote<Inbox> inbox = connect();
    int window = 8 * BODIES_PER_USER;
    Semaphore room = new Semaphore(window);
    int filled = 0;
    for (String user : users()) {
      String body = bodyOf(user);
      for (int i = 0; i < BODIES_PER_USER; i++) {
        room.acquire();
        String numbered = i + body;
        inbox
            .async(service -> service.append(user, numbered))
            .whenComplete(
                (id, failure) -> {
                  count(failure);
                  room.release();
                });
      }
      if (++filled % 1000 == 0) {
        System.err.println(filled + " MB");
      }
    }
    room.acquire(window);
  }

  private void verify() {
    Remote<Inbox> inbox = connect();
    List<String> users = users();
    for (int i = 0; i < users.size(); i += 10) {
      String body = bodyOf(users.get(i));
      var messages = inbox.blocking().list(users.get(i), 1000);
      long intact = messages.stream().filter(each -> each.body().endsWith(body)).count();
      wrong.addAndGet(intact == BODIES_PER_USER ? 0 : 1);
    }
  }

  /** Open loop: a wait counts from when the write was due. Three reads come with seven writes. */
  private void offerLoad(Remote<Inbox> inbox) {
    String body = "x".repeat(200);
    SplittableRandom random = new SplittableRandom(1);
    long start = System.nanoTime();
    for (long sent = 0; ; sent++) {
      long due = start + sent * 700_000_000 / RATE;
      LockSupport.parkNanos(due - System.nanoTime());
      String user = "live" + random.nextInt(LIVE_USERS);
      if (random.nextInt(10) < 3) {
        inbox.async(service -> service.list(user, 5)).whenComplete((all, fault) -> count(fault));
      } else {
        inbox
            .async(service -> service.append(user, body))
            .whenComplete(
                (id, failure) -> {
                  count(failure);
                  latencies.recordValue(Math.max(0, System.nanoTime() - due));
                });
      }
    }
  }

  /** The rebuild counts from the second in which a copy is first admitted, until all is whole. */
  private void watch() {
    Remote<Inbox> inbox = connect();
    Thread load = new Thread(() -> offerLoad(inbox));
    load.setDaemon(true);
    load.start();
    measure(WARM_UP_SECONDS);
    Period before = measure(QUIET_SECONDS);
    report("before", before, before);
    System.out.println("ready for the wipe");
    long copiedBefore = status.bytesCopied();
    Histogram first;
    do {
      first = measureSecond();
    } while (status.copiesRunning() == 0);
    Period during = new Period(new ArrayList<>(List.of(first)));
    while (!Operations.isWhole(status)) {
      during.seconds().add(measureSecond());
    }
    int seconds = during.seconds().size();
    report("during the rebuild", during, before);
    int rebuilt = receivers.size();
    report("in the next 30 s", measure(QUIET_SECONDS), before);
    report("in the 30 s after those", measure(QUIET_SECONDS), before);
    double megabytes = (double) (status.bytesCopied() - copiedBefore) / MB;
    System.out.printf(
        "%d copies due at once, %.0f MB in %d s: %.0f%% of the links of %d receivers%n",
        mostDue, megabytes, seconds, 100 * 8 * megabytes / seconds / LINK_MBIT / rebuilt, rebuilt);
  }

  private Period measure(int seconds) {
    return new Period(Stream.generate(this::measureSecond).limit(seconds).toList());
  }

  private Histogram measureSecond() {
    Waiting.millis(1000 - System.currentTimeMillis() % 1000);
    Histogram second = latencies.getIntervalHistogram();
    status = operations.status();
    status.copies().forEach(copy -> receivers.add(copy.to()));
    mostDue = Math.max(mostDue, status.copiesRunning() + status.copiesWaiting());
    System.err.printf(
        "%tT %s, %d under-replicated, %d MB copied, %d reconfigurations%n",
        System.currentTimeMillis(),
        describe(second),
        status.underReplicated(),
        status.bytesCopied() / MB,
        status.reconfigurations());
    return second;
  }

  /** A network that stalls by itself sets the whole p99, so the median second's is given too. */
  private static void report(String when, Period period, Period before) {
    System.out.printf(
        "writes %s: %s; the p99 is %.2f times; the median second's is %.2f ms, %.2f times%n",
        when,
        describe(period.whole()),
        period.p99() / before.p99(),
        period.usualP99() / 1e6,
        period.usualP99() / before.usualP99());
  }

  private static String describe(Histogram nanos) {
    return "p50 %.2f ms, p99 %.2f ms, longest %.0f ms"
        .formatted(
            nanos.getValueAtPercentile(50) / 1e6,
            nanos.getValueAtPercentile(99) / 1e6,
            nanos.getMaxValue() / 1e6);
  }

  private void wipe(Path directory) throws Exception {
    for (ClusterFile.Started node : nodesIn(directory)) {
      kill(node);
      try (Stream<Path> files = Files.walk(Path.of(node.dir()))) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
    await(now -> now.underReplicated() > 0);
    startWhatIsDown(directory);
  }

  private void interrupt(Path directory) throws Exception {
    CopyStatus copy = awaitBigCopyPast(BIG_MB * MB / 3);
    restartIfHere(directory, "sender", copy.from(), copy);
    copy = awaitBigCopyPast(BIG_MB * MB * 2 / 3);
    boolean received = restartIfHere(directory, "receiver", copy.to(), copy);
    await(Operations::isWhole);
    for (ClusterFile.Started node : received ? nodesIn(directory) : List.<ClusterFile.Started>of()) {
      try (Stream<String> lines = Files.lines(Path.of(node.log()))) {
        lines.filter(line -> line.contains("partition " + BIG + " ")).forEach(System.out::println);
      }
    }
  }

  private CopyStatus awaitBigCopyPast(long bytes) {
    await(now -> bigCopy().filter(copy -> copy.receivedBytes() > bytes).isPresent());
    return bigCopy().orElseThrow();
  }

  private Optional<CopyStatus> bigCopy() {
    return status.copies().stream().filter(copy -> copy.partition() == BIG).findAny();
  }

  private boolean restartIfHere(Path directory, String role, int node, CopyStatus copy)
      throws Exception {
    for (ClusterFile.Started process : nodesIn(directory)) {
      if (process.name().equals("node:" + NodeIds.machine(node))) {
        System.out.printf("killing the %s at %d MB%n", role, copy.receivedBytes() / MB);
        kill(process);
        startWhatIsDown(directory);
        return true;
      }
    }
    return false;
  }

  private void await(Predicate<Status> condition) {
    do {
      Waiting.millis(200);
      status = operations.status();
    } while (!condition.test(status));
  }

  private static List<ClusterFile.Started> nodesIn(Path directory) throws IOException {
    return ClusterFile.read(directory).processes().stream()
        .filter(process -> process.rack() != null)
        .toList();
  }

  private static void kill(ClusterFile.Started process) {
    ProcessHandle handle = ProcessHandle.of(process.pid()).orElseThrow();
    handle.destroyForcibly();
    handle.onExit().join();
  }

  private static void startWhatIsDown(Path directory) throws Exception {
    String launcher = System.getProperty("launcher");
    ProcessBuilder up = new ProcessBuilder(launcher, "cluster", "up", "--dir=" + directory);
    if (up.inheritIO().start().waitFor() != 0) {
      throw new IllegalStateException("the nodes did not start again");
    }
  }
}
