import dev.understudy.cli.support.Operations;
import dev.understudy.process.support.Waiting;
import dev.understudy.env.Address;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.log.NodeLog;
import dev.understudy.node.session.ManagerSession;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.PartitionLoad;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.operations.OperatorMessage.AskStatus;
import dev.understudy.protocol.report.Strain;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.Services;
import dev.understudy.state.NodeState;
import dev.understudy.state.SpaceGauge;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * A fleet whose nodes talk to the managers as real ones do, but hold no data and have no peers. It
 * silences racks, complains as their peers would, and times the managers' part of the failover:
 * from the first complaint until every affected partition's primary has its new configuration.
 */
public final class StandInFleet {
  private static final int RACKS = Integer.getInteger("racks");

  /** The racks that fail in turn. Each has a loop of its own, which is silenced by blocking it. */
  private static final List<Integer> DOOMED = List.of(17 % RACKS, 43 % RACKS);

  /** On one loop the other nodes would take longer than the managers. */
  private static final int SURVIVOR_LOOPS = 3;

  private static final long SPREAD_NANOS = 50_000_000;
  private static final long SUSPICION_MILLIS = 700;

  private final List<RealEnvironment> loops = new ArrayList<>();
  private final List<StandIn> nodes = new CopyOnWriteArrayList<>();
  private final Set<Integer> silentRacks = ConcurrentHashMap.newKeySet();
  private final Set<Integer> stalled = ConcurrentHashMap.newKeySet();
  private volatile CompletableFuture<Long> resumedNanos = new CompletableFuture<>();

  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> Halt.process(failure));
    List<Address> managers = Address.parseAll(args[0]);
    StandInFleet fleet = new StandInFleet();
    fleet.start(managers, Integer.parseInt(args[1]));
    Operations operations = new Operations(managers, Security.LOOPBACK);
    operations.await("all serve", Operations::isServing, Duration.ofSeconds(120), () -> {});
    for (int watcher = Integer.parseInt(args[2]); watcher > 0; watcher--) {
      Waiting.inBackground("watcher", () -> watch(operations));
      Waiting.millis(20);
    }
    Waiting.millis(15_000);
    List<String> pids = pids(List.of(args).subList(3, args.length));
    fleet.fail(DOOMED.get(0), "a rack", pids, () -> {});
    if (RACKS > 3) {
      Waiting.millis(5_000);
      String leader = pids.get(operations.status().leader());
      fleet.fail(DOOMED.get(1), "a rack and the leader", pids, () -> signal("STOP", leader));
    }
    Runtime.getRuntime().halt(0);
  }

  private static List<String> pids(List<String> files) throws IOException {
    List<String> pids = new ArrayList<>();
    for (String file : files) {
      pids.add(Files.readString(Path.of(file)).strip());
    }
    return pids;
  }

  private void start(List<Address> managers, int size) {
    for (int loop = 0; loop < DOOMED.size() + SURVIVOR_LOOPS; loop++) {
      loops.add(RealEnvironment.start(RuntimeOptions.client("nodes", Security.LOOPBACK, Halt::process)));
    }
    byte[] schema = Services.bind(StoredInbox.class).schema();
    for (int id = 0; id < size; id++) {
      int node = id;
      int doomed = DOOMED.indexOf(id % RACKS);
      RealEnvironment loop = loops.get(doomed >= 0 ? doomed : DOOMED.size() + id % SURVIVOR_LOOPS);
      nodes.add(loop.call(() -> new StandIn(loop, node, schema, managers)).join());
    }
  }

  /** Asks for the status once a second, as each load generator does. */
  private static boolean watch(Operations operations) {
    while (true) {
      operations.send(new AskStatus(), Duration.ofSeconds(2)).join();
      Waiting.millis(1000);
    }
  }

  private static void signal(String name, String pids) {
    try {
      new ProcessBuilder("bash", "-c", "kill -" + name + " " + pids).start().onExit().join();
    } catch (IOException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private void fail(int rack, String what, List<String> pids, Runnable alsoFails)
      throws Exception {
    loops.get(DOOMED.indexOf(rack)).execute(Waiting::forever);
    alsoFails.run();
    long complaintNanos = System.nanoTime() + SUSPICION_MILLIS * 1_000_000;
    int affected = silence(rack, complaintNanos);
    Waiting.until(complaintNanos);
    List<Long> before = loopMillis(pids);
    long nanos = resumedNanos.get(20, TimeUnit.SECONDS) - complaintNanos;
    System.out.printf(
        "%s: %,d partitions moved in %d ms; the managers' loops ran for %s ms%n",
        what, affected, nanos / 1_000_000, loopMillisSince(before, pids));
  }

  private static List<Long> loopMillisSince(List<Long> before, List<String> pids)
      throws IOException {
    List<Long> used = loopMillis(pids);
    for (int i = 0; i < used.size(); i++) {
      used.set(i, used.get(i) - before.get(i));
    }
    return used;
  }

  /** The processor time of each manager's loop so far. */
  private static List<Long> loopMillis(List<String> pids) throws IOException {
    List<Long> millis = new ArrayList<>();
    for (String pid : pids) {
      for (File task : new File("/proc/" + pid + "/task").listFiles()) {
        if (Files.readString(task.toPath().resolve("comm")).matches("manager:[0-9-]+\n")) {
          String nanos = Files.readString(task.toPath().resolve("schedstat")).split(" ")[0];
          millis.add(Long.parseLong(nanos) / 1_000_000);
        }
      }
    }
    return millis;
  }

  private int silence(int rack, long complaintNanos) {
    silentRacks.add(rack);
    resumedNanos = new CompletableFuture<>();
    nodes.stream()
        .filter(node -> !silentRacks.contains(node.self.node() % RACKS))
        .map(node -> node.loop.call(() -> node.complainAt(complaintNanos)))
        .toList()
        .forEach(affected -> stalled.addAll(affected.join()));
    return stalled.size();
  }

  private boolean isStalled(Config config) {
    return config.members().stream().anyMatch(each -> silentRacks.contains(each.node() % RACKS));
  }

  private final class StandIn implements Managers.Listener {
    final Member self;
    final Map<Integer, Config> configs = new HashMap<>();
    final RealEnvironment loop;
    private final Managers managers;
    private long cluster;
    private boolean complaining;

    StandIn(RealEnvironment loop, int node, byte[] schema, List<Address> addresses) {
      this.loop = loop;
      self = new Member(node, loop.random().nextLong(), loop.random().nextLong());
      managers =
          ManagerSession.start(
              withoutDisk(),
              new Switchboard(loop, 0, self),
              empty(NodeLog.class),
              empty(NodeState.class),
              schema,
              1,
              Rack.of(node % RACKS),
              new Address("127.0.0.1", 1 + node),
              addresses,
              this);
    }

    private Environment withoutDisk() {
      return (Environment)
          Proxy.newProxyInstance(
              Environment.class.getClassLoader(),
              new Class<?>[] {Environment.class},
              (proxy, method, arguments) ->
                  method.getName().equals("disk")
                      ? empty(Disk.class)
                      : method.invoke(loop, arguments));
    }

    /** A log, state or disk with nothing in it, but for this life and a position that moves. */
    private <T> T empty(Class<T> type) {
      return type.cast(
          Proxy.newProxyInstance(
              type.getClassLoader(),
              new Class<?>[] {type},
              (proxy, method, arguments) ->
                  switch (method.getName()) {
                    case "self" -> self;
                    case "cluster" -> cluster;
                    case "mark" -> new Mark(self, loop.nanos() >> 20);
                    case "lostUnknownPartitions", "isBehindProof" -> false;
                    case "filesAtStart" -> new TreeMap<>();
                    case "space" -> unreadGauge();
                    case "open" -> empty(DiskFile.class);
                    case "join" -> join((Long) arguments[0], (Runnable) arguments[2]);
                    default -> method.getReturnType() == List.class ? List.of() : (Object) 0L;
                  }));
    }

    private SpaceGauge unreadGauge() throws ReflectiveOperationException {
      Constructor<?> hidden = SpaceGauge.class.getDeclaredConstructors()[0];
      hidden.setAccessible(true);
      return (SpaceGauge) hidden.newInstance(new Object[hidden.getParameterCount()]);
    }

    private Object join(long joined, Runnable done) {
      cluster = joined;
      return loop.schedule(0, done);
    }

    /**
     * Peers last heard the rack at different times. Returns the partitions that wait, but for those
     * that an earlier rack left with two members: they need a copy, which no stand-in makes.
     */
    List<Integer> complainAt(long nanos) {
      List<Integer> affected =
          configs.values().stream()
              .filter(each -> isStalled(each) && each.members().size() > 2)
              .map(Config::partition)
              .toList();
      if (!suspicions().isEmpty()) {
        loop.schedule(
            nanos - loop.nanos() + loop.random().nextLong(SPREAD_NANOS),
            () -> {
              complaining = true;
              managers.suspect(suspicions(), true);
            });
      }
      return affected;
    }

    private List<Suspicion> suspicions() {
      Set<Member> silent = new HashSet<>();
      for (Config config : configs.values()) {
        for (Member member : config.members()) {
          if (silentRacks.contains(member.node() % RACKS)) {
            silent.add(member);
          }
        }
      }
      List<Suspicion> suspicions = new ArrayList<>();
      for (Member member : silent) {
        suspicions.add(new Suspicion(member.node(), Suspicion.Reason.SILENT, member));
      }
      return suspicions;
    }

    @Override
    public void onConfigs(List<Config> pushed) {
      for (Config config : pushed) {
        configs.put(config.partition(), config);
        if (config.primary().equals(self) && !isStalled(config)) {
          lead(config);
        }
      }
      if (complaining) {
        List<Suspicion> left = suspicions();
        complaining = !left.isEmpty();
        managers.suspect(left, false);
      }
    }

    private void lead(Config config) {
      if (stalled.remove(config.partition()) && stalled.isEmpty()) {
        resumedNanos.complete(loop.nanos());
      }
    }

    @Override
    public void onRegistered(long version, int partitions, List<Long> proven, List<Config> first) {
      onConfigs(first);
    }

    @Override
    public Managers.Vitals vitals() {
      List<PartitionLoad> busiest =
          configs.keySet().stream()
              .limit(8)
              .map(partition -> new PartitionLoad(partition, loop.random().nextLong(100)))
              .toList();
      return new Managers.Vitals(false, Strain.NONE, List.of(), 0, busiest, List.of(), List.of(), List.of());
    }

    @Override
    public List<Integer> heldPartitions() {
      return List.of();
    }

    @Override
    public List<Integer> damagedPartitions() {
      return List.of();
    }

    @Override
    public void onSchema(byte[] enabledSchema) {}
  }
}
