import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.cli.support.Json;
import dev.understudy.cli.support.Operations;
import dev.understudy.env.Address;
import dev.understudy.inbox.Inbox;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.OperatorMessage.CopyStatus;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.faults.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Three nodes hold 225 partitions, one of them big. One node is wiped twice: first to time the
 * rebuild, then to kill the big copy's sender and receiver on the way. At the end the rebuilt node
 * has to answer alone.
 */
public final class Rebuild {
  private static final int PARTITIONS = 225;
  private static final int BIG = 0;
  private static final int VICTIM = 2;
  private static final int BODY_BYTES = 10_000;
  private static final int BODIES_PER_USER = 100;
  private static final long MB = 1_000_000;
  private static final int STATE_MB = Integer.getInteger("state");
  private static final int BIG_MB = Integer.getInteger("big");
  private static final int LINK_MBIT = Integer.getInteger("link");
  private static final int RATE = Integer.getInteger("rate");

  private final String launcher;
  private final Path directory;
  private final Remote<Inbox> inbox;
  private final Operations operations;
  private final Recorder latencies = new Recorder(3);
  private final AtomicInteger wrong = new AtomicInteger();

  /** Each has a megabyte. */
  private final List<String> users =
      Stream.concat(usersWhere(true).limit(BIG_MB), usersWhere(false).limit(STATE_MB - BIG_MB))
          .toList();

  private Rebuild(String launcher, Path directory, List<String> options) throws Exception {
    this.launcher = launcher;
    this.directory = directory;
    List<String> first =
        new ArrayList<>(List.of("--faults", "--partitions=" + PARTITIONS, "--heap-mb=1024"));
    first.addAll(options);
    up(first);
    String address = ClusterFile.read(directory).address();
    inbox = Cluster.connect(address).service(Inbox.class);
    operations = new Operations(Address.parseAll(address), Security.LOOPBACK);
  }

  public static void main(String[] arguments) throws Exception {
    List<String> options = List.of(arguments).subList(2, arguments.length);
    Rebuild bench = new Rebuild(arguments[0], Path.of(arguments[1]), options);
    bench.preload();
    bench.limitLinks();
    Thread load = new Thread(bench::writeForEver);
    load.setDaemon(true);
    load.start();
    bench.timeRebuild();
    bench.interruptRebuild();
    System.exit(bench.verify() ? 0 : 1);
  }

  private static Stream<String> usersWhere(boolean big) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "u" + number)
        .filter(user -> (Partitioning.partitionOf(user, PARTITIONS) == BIG) == big);
  }

  private static String bodyOf(String user) {
    StringBuilder body = new StringBuilder();
    for (long state = user.hashCode(); body.length() < BODY_BYTES; ) {
      state = state * 6364136223846793005L + 1442695040888963407L;
      body.append(Long.toUnsignedString(state, 36));
    }
    return body.substring(0, BODY_BYTES);
  }

  private void preload() throws InterruptedException {
    Semaphore room = new Semaphore(2 * BODIES_PER_USER);
    for (String user : users) {
      String body = bodyOf(user);
      for (int i = 0; i < BODIES_PER_USER; i++) {
        room.acquire();
        String numbered = i + body;
        inbox
            .async(service -> service.append(user, numbered))
            .whenComplete(
                (id, failure) -> {
                  wrong.addAndGet(failure == null ? 0 : 1);
                  room.release();
                });
      }
    }
    room.acquire(2 * BODIES_PER_USER);
  }

  private void limitLinks() throws IOException {
    Conditions limited =
        new Conditions(0, 0, LINK_MBIT, List.of(), List.of(), 0, false, false, 0, 0, false);
    for (int node = 0; node < 3; node++) {
      Json.write(directory.resolve("faults/node-" + node + ".json"), limited);
    }
  }

  /** Open loop: a wait counts from when the write was due. */
  private void writeForEver() {
    String body = "x".repeat(200);
    long start = System.nanoTime();
    for (long sent = 0; ; sent++) {
      long due = start + sent * 1_000_000_000 / RATE;
      LockSupport.parkNanos(due - System.nanoTime());
      String user = "live" + sent % 10_000;
      inbox
          .async(service -> service.append(user, body))
          .whenComplete(
              (id, failure) -> {
                wrong.addAndGet(failure == null ? 0 : 1);
                latencies.recordValue(Math.max(0, System.nanoTime() - due));
              });
    }
  }

  private void timeRebuild() throws Exception {
    Thread.sleep(20_000);
    latencies.reset();
    Thread.sleep(20_000);
    report("before");
    wipe();
    long start = System.nanoTime();
    latencies.reset();
    await(() -> Operations.isWhole(operations.status()));
    double seconds = (System.nanoTime() - start) / 1e9;
    report("during the rebuild");
    System.out.printf(
        "%d MB in %.1f s: %.1f MB/s, %.0f%% of the receiver's link%n",
        STATE_MB, seconds, STATE_MB / seconds, 100 * 8 * STATE_MB / seconds / LINK_MBIT);
    Thread.sleep(5000);
    latencies.reset();
    Thread.sleep(20_000);
    report("after");
  }

  private void interruptRebuild() throws Exception {
    wipe();
    long start = System.nanoTime();
    await(() -> bigCopyIsPast(BIG_MB * MB / 3));
    restart("sender", bigCopy().orElseThrow().from());
    await(() -> bigCopyIsPast(BIG_MB * MB * 2 / 3));
    restart("receiver", VICTIM);
    await(() -> Operations.isWhole(operations.status()));
    System.out.printf("whole again after %.1f s%n", (System.nanoTime() - start) / 1e9);
    try (Stream<String> lines = Files.lines(Path.of(process(VICTIM).log()))) {
      lines.filter(line -> line.contains("partition " + BIG + " ")).forEach(System.out::println);
    }
  }

  /** Leaves only the rebuilt node alive, and reads every tenth inbox from it. */
  private boolean verify() throws Exception {
    kill(0);
    Thread.sleep(3000);
    kill(1);
    for (int i = 0; i < users.size(); i += 10) {
      String body = bodyOf(users.get(i));
      var messages = inbox.blocking().list(users.get(i), 1000);
      long intact = messages.stream().filter(each -> each.body().endsWith(body)).count();
      wrong.addAndGet(intact == BODIES_PER_USER ? 0 : 1);
    }
    System.out.println(wrong + " failed writes or wrong inboxes");
    return wrong.get() == 0;
  }

  private Optional<CopyStatus> bigCopy() {
    return operations.status().copies().stream().filter(copy -> copy.partition() == BIG).findAny();
  }

  private boolean bigCopyIsPast(long bytes) {
    return bigCopy().filter(copy -> copy.receivedBytes() > bytes).isPresent();
  }

  private void restart(String role, int node) throws Exception {
    System.out.printf(
        "killing the %s at %d MB of the big copy%n",
        role, bigCopy().map(CopyStatus::receivedBytes).orElse(0L) / MB);
    kill(node);
    up(List.of());
  }

  private void wipe() throws Exception {
    kill(VICTIM);
    try (Stream<Path> files = Files.walk(Path.of(process(VICTIM).dir()))) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
    await(() -> operations.status().underReplicated() == PARTITIONS);
    up(List.of());
  }

  private ClusterFile.Started process(int node) throws IOException {
    return ClusterFile.read(directory).processes().stream()
        .filter(process -> process.name().equals("node:" + node))
        .findAny()
        .orElseThrow();
  }

  private void kill(int node) throws IOException {
    ProcessHandle handle = ProcessHandle.of(process(node).pid()).orElseThrow();
    handle.destroyForcibly();
    handle.onExit().join();
  }

  private void up(List<String> options) throws Exception {
    List<String> command = new ArrayList<>(List.of(launcher, "cluster", "up", "--dir=" + directory));
    command.addAll(options);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes());
    if (process.waitFor() != 0) {
      throw new IllegalStateException(output);
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + (120 + STATE_MB / 4) * 1_000_000_000L;
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        throw new IllegalStateException("gave up waiting");
      }
      Thread.sleep(200);
    }
  }

  private void report(String when) {
    Histogram nanos = latencies.getIntervalHistogram();
    System.out.printf(
        "writes %s: p50 %.2f ms, p99 %.2f ms, longest %.0f ms%n",
        when,
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6,
        nanos.getMaxValue() / 1e6);
  }
}
