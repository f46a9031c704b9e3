package peers;

import static peers.Figures.figures;
import static peers.Figures.json;
import static peers.Figures.secondsSince;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The load process: starts the servers, runs the phases, prints one JSON line and cleans up. */
public final class Driver {
  private static final int FAULT_SECONDS = 5;
  private static final int SECONDS_AFTER_FAULT = 10;
  private static final double SHARE_OF_PEAK_IN_FAULTS = 0.7;

  private final Map<String, Object> result = new LinkedHashMap<>();
  private Flags flags;
  private Path dir;
  private Cluster cluster;
  private Load load;
  private double lastClosedRate = 10_000;

  /** Both null with the memory store. */
  private Workload workload;

  private Answers answers;

  public static void main(String[] args) {
    Driver driver = new Driver();
    try {
      driver.prepare(new Flags(args));
      driver.run();
    } catch (Exception e) {
      driver.result.put("error", e.toString());
    }
    System.out.println(json(driver.result));
    System.exit(driver.result.containsKey("error") ? 1 : 0);
  }

  private void prepare(Flags given) throws IOException {
    flags = given;
    for (String name :
        List.of("peer", "store", "cold", "groups", "cores", "batch", "memory", "gc", "jvm"))
      result.put(name, flags.get(name));
    if (flags.isStored()) {
      workload = Workload.read(Path.of(flags.get("scenario")), flags.overrides);
      answers = new Answers(workload);
      result.put("workload", workload.toString());
    }
    dir =
        Files.createTempDirectory(Files.createDirectories(Path.of(flags.get("dir"))), "data")
            .toAbsolutePath();
    cluster =
        flags.isCassandra()
            ? new CassandraCluster(flags, dir, workload)
            : new RaftCluster(flags, dir, flags.isStored() ? workload.keep() : 0);
    Runtime.getRuntime().addShutdownHook(new Thread(this::cleanUp));
  }

  private void run() throws Exception {
    for (String step : flags.get("phases").split(",")) {
      String phase = step.split(":")[0];
      int size = step.contains(":") ? Integer.parseInt(step.split(":")[1]) : 0;
      if (load == null && !phase.equals("disk")) report("start", start());
      report(
          phase,
          switch (phase) {
            case "disk" -> disk();
            case "idle" -> idle();
            case "warm" -> closedLoop(size > 0 ? size : 512, 0, flags.number("warmup"));
            case "fixed" -> openLoop(size, flags.number("seconds"), false);
            case "open" -> highestRate(size);
            case "closed" ->
                closedLoop(
                    size > 0 ? size : usualInFlight(),
                    flags.number("warmup"),
                    flags.number("seconds"));
            case "rounds" -> rounds();
            case "check" -> check();
            case "failover" -> failover();
            case "kill", "pause" ->
                fault(
                    phase.equals("kill"),
                    size > 0 ? size : (int) (lastClosedRate * SHARE_OF_PEAK_IN_FAULTS));
            default -> throw new IllegalArgumentException("unknown phase " + phase);
          });
    }
    if (load != null && load.duplicateIds.get() > 0)
      throw new IllegalStateException("duplicate message ids");
    if (answers != null && answers.wrongReads.get() > 0)
      throw new IllegalStateException("wrong answers");
  }

  private int usualInFlight() {
    if (flags.isCassandra()) return 256 * flags.number("cores");
    return (flags.number("groups") <= 10 ? 16384 : 65536)
        / (flags.get("peer").equals("ratis") ? 2 : 1);
  }

  private void report(String phase, Map<String, Object> figures) {
    System.err.println(phase + " " + json(figures));
    String key = phase;
    for (int n = 2; result.containsKey(key); n++) key = phase + n;
    result.put(key, figures);
  }

  private Map<String, Object> start() throws Exception {
    long start = System.nanoTime();
    Client client = cluster.start();
    double serving = secondsSince(start);
    System.err.println("serving after " + json(serving) + " s");
    Traffic traffic =
        flags.isStored() ? new Traffic.Chat(workload) : new Traffic.Appends(flags.number("groups"));
    load = new Load(traffic, client, answers);
    load.preload();
    if (flags.is("cold"))
      new ProcessBuilder(
              Flags.HOME.resolveSibling("evict").toString(), dir.toString(), "*.sst", "*-Data.db")
          .inheritIO()
          .start();
    return figures("servingS", serving, "preloadS", secondsSince(start) - serving);
  }

  private Map<String, Object> disk() throws IOException {
    Histogram micros = new Histogram(3);
    try (FileChannel file =
        FileChannel.open(
            dir.resolve("sync"), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (long start = System.nanoTime(); secondsSince(start) < 1; ) {
        file.write(ByteBuffer.allocate(256));
        long before = System.nanoTime();
        file.force(false);
        micros.recordValue((System.nanoTime() - before) / 1000);
      }
    }
    return figures(
        "fdatasyncP50Us",
        micros.getValueAtPercentile(50),
        "fdatasyncP99Us",
        micros.getValueAtPercentile(99));
  }

  private Map<String, Object> idle() throws InterruptedException {
    Thread.sleep(1000);
    long cpu = cluster.cpuMicros();
    long start = System.nanoTime();
    Thread.sleep(3000);
    return figures(
        "coresPerServer",
        (cluster.cpuMicros() - cpu) / 1e6 / secondsSince(start) / cluster.servers.size(),
        "rssMiB",
        cluster.servers.stream().map(server -> server.procStatus("VmRSS") / 1024).toList(),
        "threads",
        cluster.servers.stream().map(server -> server.procStatus("Threads")).toList());
  }

  private Map<String, Object> closedLoop(int inFlight, int warmup, int seconds)
      throws InterruptedException {
    cluster.balance();
    load.startClosedLoop(inFlight);
    Thread.sleep(warmup * 1000L);
    Window window = new Window();
    List<Long> perSecond = new ArrayList<>();
    for (int i = 0; i < seconds; i++) {
      long before = load.acked.get();
      Thread.sleep(1000);
      perSecond.add(load.acked.get() - before);
    }
    Map<String, Object> figures = window.close();
    figures.putAll(figures("inFlight", inFlight, "perSecond", perSecond));
    figures.putAll(cluster.status());
    lastClosedRate = (double) figures.get("writesPerS") + (double) figures.get("readsPerS");
    load.drain();
    return figures;
  }

  /**
   * Searches with short probes (two tries each), then steps down by 20% until a rate holds for the
   * full measured time.
   */
  private Map<String, Object> highestRate(double rate) throws InterruptedException {
    cluster.balance();
    if (rate == 0) {
      double low = 200;
      double high = lastClosedRate;
      for (int i = 0; i < 6; i++) {
        double middle = Math.sqrt(low * high);
        if (holds(middle) || holds(middle)) low = middle;
        else high = middle;
      }
      rate = low;
    }
    for (int attempt = 1; ; attempt++, rate *= 0.8) {
      Map<String, Object> figures = openLoop((int) rate, flags.number("seconds"), true);
      if (figures.get("held").equals(true) || attempt == 6) return figures;
    }
  }

  private boolean holds(double rate) throws InterruptedException {
    return openLoop((int) rate, 2, true).get("held").equals(true);
  }

  private Map<String, Object> openLoop(int rate, int seconds, boolean giveUp)
      throws InterruptedException {
    Window window = new Window();
    boolean finished = load.openLoop(rate, seconds, giveUp);
    load.drain();
    Map<String, Object> figures = figures("rate", rate);
    figures.putAll(window.close());
    figures.put("held", finished && (double) figures.get("p99Ms") * 1000 <= Load.LIMIT_MICROS);
    if (giveUp) System.err.println("  tried " + json(figures));
    return figures;
  }

  /**
   * Names the servers, which the caller may stop and continue, and then runs a round for each line
   * of standard input: a rate, seconds that are not measured, and seconds that are.
   */
  private Map<String, Object> rounds() throws InterruptedException {
    List<Long> pids = cluster.servers.stream().map(ServerProcess::pid).toList();
    System.err.println("servers " + json(figures("pids", pids)));
    int rounds = 0;
    for (Scanner orders = new Scanner(System.in); orders.hasNextInt(); rounds++) {
      int rate = orders.nextInt();
      load.openLoop(rate, orders.nextInt(), false);
      System.err.println("round " + json(openLoop(rate, orders.nextInt(), false)));
    }
    return figures("rounds", rounds);
  }

  private Map<String, Object> check() throws InterruptedException {
    Thread.sleep(1000); // followers learn of the last commits from a heartbeat
    Map<String, Object> figures =
        figures(
            "acked",
            load.acked.get(),
            "duplicateIds",
            load.duplicateIds.get(),
            "missingIds",
            load.missingIds(),
            "retries",
            load.retries.get());
    if (answers != null)
      figures.putAll(
          figures(
              "checkedReads", answers.checkedReads.get(), "wrongReads", answers.wrongReads.get()));
    figures.putAll(cluster.status());
    return figures;
  }

  /** Server 0 stays frozen, so this must be the last phase. */
  private Map<String, Object> failover() throws Exception {
    report("check", check());
    cluster.balance();
    Thread light = offer(flags.number("light-rate"));
    Map<String, Object> figures = ((RaftCluster) cluster).failOver();
    light.interrupt();
    return figures;
  }

  /** Kills or pauses server 0 and brings it back, at a steady rate of calls. */
  private Map<String, Object> fault(boolean kill, int rate) throws Exception {
    Thread offering = offer(rate);
    ServerProcess victim = cluster.servers.get(0);
    long retries = load.retries.get();
    Histogram before = load.takeLatency();
    if (kill) victim.kill();
    else victim.freeze();
    Thread.sleep(FAULT_SECONDS * 1000L);
    Histogram during = load.takeLatency();
    long start = System.nanoTime();
    if (kill) victim.start();
    else victim.thaw();
    ((CassandraCluster) cluster).awaitWhole();
    double back = secondsSince(start);
    Thread.sleep(SECONDS_AFTER_FAULT * 1000L);
    offering.interrupt();
    offering.join();
    load.drain();
    Histogram after = load.takeLatency();
    return figures(
        "rate", rate,
        "longestWriteWaitMs", Math.max(during.getMaxValue(), after.getMaxValue()) / 1e3,
        "beforeMs", before.getMaxValue() / 1e3,
        "duringMs", during.getMaxValue() / 1e3,
        "afterMs", after.getMaxValue() / 1e3,
        "backS", back,
        "retries", load.retries.get() - retries);
  }

  /** Returns once the rate has been offered for two seconds. An interrupt ends it. */
  private Thread offer(int rate) throws InterruptedException {
    Thread offering = new Thread(() -> load.openLoop(rate, TimeUnit.HOURS.toSeconds(1), false));
    offering.start();
    Thread.sleep(2000);
    return offering;
  }

  /** Throughput, latency and CPU between its creation and close. */
  private final class Window {
    private final long cpu = cluster.cpuMicros();
    private final long ownCpu = ownCpuMicros();
    private final long acked = load.acked.get();
    private final long reads = load.reads.get();
    private final long retries = load.retries.get();
    private final long start = System.nanoTime();

    Window() {
      load.takeLatency();
    }

    Map<String, Object> close() {
      double seconds = secondsSince(start);
      long writes = load.acked.get() - acked;
      Histogram latency = load.takeLatency();
      double used = cluster.cpuMicros() - cpu;
      return figures(
          "seconds",
          seconds,
          "writesPerS",
          writes / seconds,
          "readsPerS",
          (load.reads.get() - reads) / seconds,
          "p50Ms",
          latency.getValueAtPercentile(50) / 1e3,
          "p99Ms",
          latency.getValueAtPercentile(99) / 1e3,
          "p999Ms",
          latency.getValueAtPercentile(99.9) / 1e3,
          "maxMs",
          latency.getMaxValue() / 1e3,
          "cpuUsPerWrite",
          used / Math.max(1, writes),
          "serverCores",
          used / 1e6 / seconds,
          "loadCores",
          (ownCpuMicros() - ownCpu) / 1e6 / seconds,
          "retries",
          load.retries.get() - retries);
    }
  }

  private static long ownCpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }

  private void cleanUp() {
    cluster.servers.forEach(ServerProcess::kill);
    ProcessHandle.current().children().forEach(ProcessHandle::destroy);
    if (Boolean.parseBoolean(flags.get("keep"))) return;
    try (Stream<Path> paths = Files.walk(dir)) {
      paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
    } catch (IOException e) {
      System.err.println("could not remove " + dir + ": " + e);
    }
  }
}
