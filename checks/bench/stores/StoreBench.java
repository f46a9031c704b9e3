import com.sun.management.GarbageCollectionNotificationInfo;
import dev.understudy.state.DiskStore;
import com.sun.management.OperatingSystemMXBean;
import dev.understudy.env.Address;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.state.PartitionState;
import dev.understudy.state.StateSettings;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.memory.MemoryEngine;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Applies the appends of the cost-per-write scenario to one store, with no log and no network, and
 * prints what they cost every five seconds. Arguments: memory or disk, an empty directory, seconds,
 * and appends a second (0 for as many as it takes). System properties: {@code partitions}; {@code
 * users}; {@code shards}, in which the partitions share runs; {@code round}, the appends in which every partition is checkpointed once, as a log would
 * ask; {@code grouped}, which orders each so many appends by partition, as a backup that applied
 * late would; and {@code appends}, which reports after every so many in place of every five seconds.
 */
public final class StoreBench implements Host.Events {
  private static final int USERS = Integer.getInteger("users", 45_000);
  private static final int PARTITIONS = Integer.getInteger("partitions", 225);
  private static final int SHARDS = Integer.getInteger("shards", 0);
  private static final long ROUND = Long.getLong("round", Long.MAX_VALUE);
  private static final long STEP = Long.getLong("appends", 0);
  private static final int GROUPED = Integer.getInteger("grouped", 0);
  private static final int IN_FLIGHT = 4096;
  private static final int LAST_DIGIT = 11;
  private static final int TURN = 500;
  private static final int DRAWS = 1 << 23;

  private final BoundService service = Services.bind(StoredInbox.class, Map.of("keep", "100"));
  private final byte[] template =
      service.contract().method("append").encode("u000000", "x".repeat(200));
  private final int[] draws = zipfDraws();
  private final LiveState[] states = new LiveState[PARTITIONS];
  private final long[] lastIndexes = new long[PARTITIONS];
  private final AtomicLong answered = new AtomicLong();
  private final PartitionState.Answer answer = (status, body) -> answered.lazySet(answered.get() + 1);
  private final AtomicLong checkpointBytes = new AtomicLong();
  private final Semaphore durable = new Semaphore(0);
  private final RealEnvironment env;
  private final long rate;
  private long startNanos;
  private long sent;
  private long asked;
  private volatile boolean stopped;

  public static void main(String[] args) throws InterruptedException {
    StoreBench bench = new StoreBench(Path.of(args[1]), Long.parseLong(args[3]));
    bench.env.execute(() -> bench.open(args[0].equals("disk")));
    bench.report(Integer.parseInt(args[2]));
    Runtime.getRuntime().halt(0);
  }

  private StoreBench(Path directory, long rate) {
    this.rate = rate;
    Address unused = new Address("127.0.0.1", 0);
    env = RealEnvironment.start(RuntimeOptions.server("bench", unused, directory, Security.LOOPBACK));
  }

  private static int[] zipfDraws() {
    double[] below = new double[USERS];
    Arrays.setAll(below, rank -> Math.pow(rank + 1, -0.99));
    Arrays.parallelPrefix(below, Double::sum);
    SplittableRandom random = new SplittableRandom(1);
    int[] draws = new int[DRAWS];
    for (int at = 0; at < DRAWS; at++) {
      int found = Arrays.binarySearch(below, random.nextDouble(below[USERS - 1]));
      draws[at] = found < 0 ? ~found : found;
    }
    for (int start = 0; GROUPED > 0 && start + GROUPED <= DRAWS; start += GROUPED) {
      int from = start;
      int[] order = new int[GROUPED];
      Arrays.setAll(order, at -> draws[from + at] % PARTITIONS * GROUPED + at);
      Arrays.sort(order);
      int[] drawn = Arrays.copyOfRange(draws, from, from + GROUPED);
      for (int at = 0; at < GROUPED; at++) {
        draws[from + at] = drawn[order[at] % GROUPED];
      }
    }
    return draws;
  }

  private void open(boolean disk) {
    Host host = new Host(env, service, StateSettings.DEFAULTS, Observer.NONE, this);
    Engine engine =
        disk ? new RunEngine(host, new DiskStore(1)) : new MemoryEngine(host);
    engine.open(
        found -> {
          Arrays.setAll(states, partition -> attach(engine, partition));
          startNanos = env.nanos();
          turn();
        });
  }

  private LiveState attach(Engine engine, int partition) {
    if (SHARDS == 0) {
      return engine.attach(partition, Position.EMPTY);
    }
    boolean isFirst = partition % (PARTITIONS / SHARDS) == 0;
    return ((RunEngine) engine)
        .attachBeside(partition, isFirst ? null : ((RunState) states[partition - 1]).shard);
  }

  private void turn() {
    long due = rate == 0 ? Long.MAX_VALUE : (env.nanos() - startNanos) / 1000 * rate / 1_000_000;
    long limit = Math.min(due, answered.get() + IN_FLIGHT);
    long wall = env.wallMillis();
    for (long end = Math.min(limit, sent + TURN); sent < end; sent++) {
      int user = draws[(int) (sent % DRAWS)];
      LiveState state = states[user % PARTITIONS];
      long index = ++lastIndexes[user % PARTITIONS];
      Write write = new Write(sent % 4, index, wall, index - 20, commandOf(user));
      state.run(new Entry(1, index, wall, 0, write), ran -> state.apply(ran, answer));
    }
    // The log asks when it begins a segment, which holds about this many appends.
    for (; asked < (sent >> 16 << 16) * PARTITIONS / ROUND; asked++) {
      states[(int) (asked % PARTITIONS)].checkpoint();
    }
    if (!stopped) {
      env.schedule(sent < limit ? 0 : 1_000_000, this::turn);
    }
  }

  /** Made afresh, since reading a stored one would add a cache miss that is not the store's. */
  private byte[] commandOf(int user) {
    byte[] command = template.clone();
    for (int at = LAST_DIGIT, rest = user; at > LAST_DIGIT - 6; at--, rest /= 10) {
      command[at] = (byte) ('0' + rest % 10);
    }
    return command;
  }

  private void report(int seconds) throws InterruptedException {
    LongAccumulator longestPause = new LongAccumulator(Math::max, 0);
    LongAccumulator allPauses = new LongAccumulator(Long::sum, 0);
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener(
              (notice, unused) -> {
                CompositeData data = (CompositeData) notice.getUserData();
                long millis = GarbageCollectionNotificationInfo.from(data).getGcInfo().getDuration();
                longestPause.accumulate(millis);
                allPauses.accumulate(millis);
              },
              null,
              null);
    }
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    for (int elapsed = 5; elapsed <= seconds; elapsed += 5) {
      long before = answered.get();
      long cpuBefore = system.getProcessCpuTime();
      long loopBefore = loopCpuNanos();
      long start = System.nanoTime();
      do {
        Thread.sleep(STEP == 0 ? 5000 : 5);
      } while (answered.get() < elapsed / 5 * STEP);
      long appends = Math.max(1, answered.get() - before);
      System.out.printf(
          "%,11d: %,9d appends/s, %,6d ns of CPU each, %,5d on the loop; pauses %4d ms, longest %3d ms%n",
          before + appends,
          appends * 1_000_000_000 / (System.nanoTime() - start),
          (system.getProcessCpuTime() - cpuBefore) / appends,
          (loopCpuNanos() - loopBefore) / appends,
          allPauses.getThenReset(),
          longestPause.getThenReset());
    }
    checkpointAll(system);
    System.gc();
    long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    System.out.printf("live heap: %,d MB%n", heap >> 20);
  }

  /** Stops the appends, so that all CPU time is the checkpoints'. */
  private void checkpointAll(OperatingSystemMXBean system) throws InterruptedException {
    stopped = true;
    Thread.sleep(1000);
    durable.drainPermits();
    long start = System.nanoTime();
    long cpuBefore = system.getProcessCpuTime();
    long loopBefore = loopCpuNanos();
    env.execute(() -> Arrays.stream(states).forEach(LiveState::checkpoint));
    durable.acquire(PARTITIONS);
    System.out.printf(
        "checkpoints: %,d MB of files in %,d ms, with %,d ms of CPU, %,d ms of it on the loop%n",
        checkpointBytes.get() >> 20,
        (System.nanoTime() - start) / 1_000_000,
        (system.getProcessCpuTime() - cpuBefore) / 1_000_000,
        (loopCpuNanos() - loopBefore) / 1_000_000);
  }

  private long loopCpuNanos() {
    return env.call(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime).join();
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {
    checkpointBytes.addAndGet(costBytes);
    durable.release();
  }

  @Override
  public void onDamaged(int partition, String reason) {
    env.halt(reason);
  }
}
