import dev.understudy.env.Address;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.state.DiskStore;
import dev.understudy.state.PartitionState;
import dev.understudy.state.StateSettings;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.api.Rows;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * One node's share of the inbox mix in the disk store alone, with no log and no network: it runs the
 * calls of a third of the partitions, and applies the writes of all. It prints each kind of thread's
 * processor time for a write. No answer is checked, so it only prices a change.
 */
public final class Share implements Host.Events {
  private static final int USERS = Integer.getInteger("users", 1_000_000);
  private static final int KEEP = Integer.getInteger("keep", 7);
  private static final int BODY_BYTES = Integer.getInteger("body", 200);
  private static final int PARTITIONS = Integer.getInteger("partitions", 225);
  private static final int SHARDS = Integer.getInteger("shards", PARTITIONS);
  private static final int CLIENTS = Integer.getInteger("clients", 4);
  private static final int READS = Integer.getInteger("reads", 25);
  private static final int CALLS_A_SECOND = Integer.getInteger("rate", 200_000);
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final double ZIPF = Double.parseDouble(System.getProperty("zipf", "0.7"));
  private static final int WARMUP_SECONDS = 12;
  private static final int WORKERS = 2;
  private static final int IN_FLIGHT = Integer.getInteger("open", 2048);
  private static final int DRAWS = 1 << 23;
  private static final long COMMIT_NANOS = Long.getLong("commit", 3) * 1_000_000;

  private final BoundService service = Services.bind(StoredInbox.class, Map.of("keep", "" + KEEP));
  private final SplittableRandom random = new SplittableRandom(1);
  private final String letters =
      random.ints(1 << 16, 'A', 'z').collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append).toString();
  private final int[] draws = zipfDraws();
  private final int[] newest = new int[USERS];
  private final RunState[] states = new RunState[PARTITIONS];
  private final long[] lastIndexes = new long[PARTITIONS];
  private final ArrayDeque<Ran> uncommitted = new ArrayDeque<>();
  private final Map<Long, Long> seenNanos = new TreeMap<>();
  private final Map<String, Long> kinds = new TreeMap<>();
  private final RealEnvironment env;
  private RunEngine engine;
  private int open;
  private final PartitionState.Answer answer = this::onAnswer;
  private long calls;
  private long startNanos;
  private volatile long writes;
  private volatile boolean isPreloaded;

  private record Ran(RunState state, Entry entry, long commitNanos) {}

  public static void main(String[] args) throws InterruptedException {
    Share bench = new Share(Path.of(args[0]));
    bench.env.execute(bench::open);
    bench.report(Integer.parseInt(args[1]));
    Runtime.getRuntime().halt(0);
  }

  private Share(Path directory) {
    Address unused = new Address("127.0.0.1", 0);
    env = RealEnvironment.start(RuntimeOptions.server("loop", unused, directory, Security.LOOPBACK));
  }

  private int[] zipfDraws() {
    double[] below = new double[USERS];
    Arrays.setAll(below, rank -> Math.pow(rank + 1, -ZIPF));
    Arrays.parallelPrefix(below, Double::sum);
    int[] drawn = new int[DRAWS];
    for (int at = 0; at < drawn.length; at++) {
      int found = Arrays.binarySearch(below, random.nextDouble(below[USERS - 1]));
      drawn[at] = found < 0 ? ~found : found;
    }
    return drawn;
  }

  private void open() {
    StateSettings settings =
        StateSettings.DEFAULTS
            .withWriteBackBytes(HEAP_BYTES / 8 / WORKERS)
            .withCacheBytes(HEAP_BYTES / 2 / WORKERS)
            .withIdBytes(HEAP_BYTES / 8);
    engine = new RunEngine(new Host(env, service, settings, Observer.NONE, this), new DiskStore(WORKERS));
    engine.open(
        found -> {
          Arrays.setAll(states, this::attach);
          preload();
        });
  }

  private RunState attach(int partition) {
    return SHARDS == PARTITIONS
        ? engine.attach(partition, Position.EMPTY)
        : engine.attachBeside(partition, partition < SHARDS ? null : states[partition % SHARDS].shard);
  }

  private void preload() {
    commit();
    for (int left = 1000; left > 0 && hasRoom() && writes < (long) USERS * KEEP; left--) {
      append((int) (writes % USERS));
    }
    isPreloaded = writes == (long) USERS * KEEP;
    startNanos = env.nanos();
    env.schedule(hasRoom() ? 0 : 1_000_000, isPreloaded ? this::turn : this::preload);
  }

  private boolean hasRoom() {
    return open < IN_FLIGHT && !engine.isSaturated();
  }

  private void turn() {
    commit();
    long due = (env.nanos() - startNanos) / 1000 * CALLS_A_SECOND / 1_000_000;
    for (int left = 600; left > 0 && calls < due && hasRoom(); left--) {
      int user = draws[(int) (calls++ % draws.length)];
      int kind = random.nextInt(100) < READS ? 75 + random.nextInt(25) : random.nextInt(75);
      if (kind < 50) {
        append(user);
      } else if (kind < 70) {
        write(user, "markRead", (long) newest[user] - random.nextInt(3));
      } else if (kind < 75) {
        write(user, "delete", (long) newest[user] - random.nextInt(KEEP));
      } else if (isLed(user)) {
        open++;
        states[user % PARTITIONS].read(kind < 85 ? encode("list", nameOf(user), 20) : encode("unread", nameOf(user)), answer);
      }
    }
    env.schedule(1_000_000, this::turn);
  }

  private void append(int user) {
    int from = random.nextInt(letters.length() - BODY_BYTES);
    newest[user]++;
    write(user, "append", letters.substring(from, from + random.nextInt(BODY_BYTES / 10, BODY_BYTES)));
  }

  private void write(int user, String method, Object argument) {
    RunState state = states[user % PARTITIONS];
    long index = ++lastIndexes[user % PARTITIONS];
    long wall = env.wallMillis();
    byte[] command = encode(method, nameOf(user), argument);
    Write write = new Write(1 + random.nextInt(CLIENTS), ++writes, wall, Math.max(0, writes - IN_FLIGHT), command);
    Entry draft = new Entry(1, index, wall, 0, write);
    if (isLed(user)) {
      open++;
      state.run(draft, ran -> uncommitted.add(new Ran(state, ran, env.nanos() + COMMIT_NANOS)));
    } else {
      state.apply(Entries.of(draft.withEffect(changesOf(user, write, method, argument).toEffect(new byte[3]))));
    }
  }

  /** About what the primary would have sent. Nothing reads these rows. */
  private Changes changesOf(int user, Write write, String method, Object argument) {
    Changes changes = new Changes(write);
    byte[] name = nameOf(user).getBytes(StandardCharsets.UTF_8);
    if (argument instanceof String body) {
      if (newest[user] > KEEP) {
        changes.delete(name, Rows.key(newest[user] - KEEP));
      }
      changes.put(name, Rows.key(newest[user]), body.getBytes(StandardCharsets.UTF_8));
    } else if (method.equals("delete")) {
      changes.delete(name, Rows.key((Long) argument));
    }
    changes.put(name, Rows.key(0), new byte[40]);
    return changes;
  }

  private void commit() {
    for (long now = env.nanos(); !uncommitted.isEmpty() && uncommitted.peek().commitNanos <= now; open--) {
      Ran ran = uncommitted.remove();
      ran.state.apply(Entries.of(ran.entry));
    }
  }

  private void onAnswer(CallMessage.Status status, byte[] result) {
    open--;
  }

  private static boolean isLed(int user) {
    return user % PARTITIONS % SHARDS % 3 == 0;
  }

  private static String nameOf(int user) {
    return "u" + user;
  }

  private byte[] encode(String method, Object... arguments) {
    return service.contract().method(method).encode(arguments);
  }

  private void report(int seconds) throws InterruptedException {
    while (!isPreloaded) {
      Thread.sleep(100);
    }
    Thread.sleep(WARMUP_SECONDS * 1000L);
    System.err.println("measuring in process " + ProcessHandle.current().pid());
    Map<String, Long> before = threadNanos();
    long earlier = writes;
    double tiers = 0;
    for (int i = 0; i < seconds; i++) {
      Thread.sleep(1000);
      threadNanos();
      tiers += env.call(() -> engine.shards().stream().mapToInt(shard -> shard.runs().tiers.size()).sum()).join();
    }
    long count = writes - earlier;
    System.out.printf("%,d writes/s, %.1f tiers, ns a write:", count / seconds, tiers / seconds / SHARDS);
    threadNanos().forEach((kind, nanos) -> {
      long each = (nanos - before.getOrDefault(kind, 0L)) / count;
      System.out.print(each >= 20 ? " " + kind + " " + each : "");
    });
    System.out.println();
  }

  /** A worker is replaced when a call seems slow, so the threads that have ended are remembered. */
  private Map<String, Long> threadNanos() {
    var threads = ManagementFactory.getThreadMXBean();
    for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
      if (thread != null) {
        long nanos = threads.getThreadCpuTime(thread.getThreadId());
        String kind = thread.getThreadName().replaceAll("^loop-(?=[a-z])|[-0-9]", "");
        kinds.merge(kind, Math.max(0, nanos - seenNanos.getOrDefault(thread.getThreadId(), 0L)), Long::sum);
        seenNanos.put(thread.getThreadId(), nanos);
      }
    }
    Map<String, Long> sums = new TreeMap<>(kinds);
    long all = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    sums.put("collector and compiler", all - sums.values().stream().mapToLong(nanos -> nanos).sum());
    return sums;
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {}

  @Override
  public void onDamaged(int partition, String reason) {
    env.halt(reason);
  }
}
