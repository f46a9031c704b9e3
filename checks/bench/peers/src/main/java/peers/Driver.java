package peers;

import java.io.File;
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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The load process: starts the servers, runs the phases, prints one JSON line and cleans up. */
public final class Driver {
  private static final String DEFAULTS =
      "peer=jraft;store=memory;groups=225;cores=2;first-core=0;load-cores=4;port=17100;"
          + "dir=target;warmup=15;seconds=20;batch=false;light-rate=200;start-timeout=120;keep=false;jvm=;"
          + "memory=-Xms4g -Xmx4g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages;"
          + "gc=-XX:+UseG1GC -XX:MaxGCPauseMillis=10;phases=disk,warm,closed,idle,open,failover";
  private static final String JVM_FLAGS =
      "-XX:-UsePerfData -XX:MetaspaceSize=256m "
          + "-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=-15 "
          + "--add-opens=java.base/java.nio=ALL-UNNAMED --add-opens=java.base/sun.nio.ch=ALL-UNNAMED "
          + "-Dio.netty.tryReflectionSetAccessible=true -Dio.netty.leakDetection.level=disabled "
          + "-Dorg.apache.ratis.thirdparty.io.netty.tryReflectionSetAccessible=true "
          + "-Dorg.apache.ratis.thirdparty.io.netty.leakDetection.level=disabled "
          + "-Dbolt.channel_write_buf_low_water_mark=33554432 -Dbolt.channel_write_buf_high_water_mark=67108864 "
          + "-Djraft.rpc.closure.threadpool.size.max=4096 -Djraft.internal.closure.threadpool.size.max=4096 "
          + "-Dbolt.tp.min=2 -Dbolt.tp.queue=1000000 -Djraft.append.entries.threads.send=2 -Dorg.slf4j.simpleLogger.defaultLogLevel=error";

  /** A replica takes about seven threads, so many more would use up the machine's process ids. */
  private static final int MAX_GROUPS = 225;

  private static final int FILLING_IN_FLIGHT = 8192;

  private final Map<String, String> flags = new LinkedHashMap<>();
  private final Map<String, Object> result = new LinkedHashMap<>();
  private final List<ServerProcess> servers = new CopyOnWriteArrayList<>();
  private final Set<Integer> probedGroups = ConcurrentHashMap.newKeySet();
  private Path dir;
  private Load load;
  private double lastClosedRate = 10_000;

  public static void main(String[] args) {
    Driver driver = new Driver();
    try {
      driver.parse(args);
      driver.run();
    } catch (Exception e) {
      driver.result.put("error", e.toString());
    }
    System.out.println(json(driver.result));
    System.exit(driver.result.containsKey("error") ? 1 : 0);
  }

  private void parse(String[] args) {
    for (String pair : DEFAULTS.split(";")) flags.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
    for (int i = 0; i < args.length; i += 2) {
      if (!args[i].startsWith("--")
          || i + 1 == args.length
          || flags.replace(args[i].substring(2), args[i + 1]) == null) {
        throw new IllegalArgumentException(
            "bad flag " + args[i] + "; flags and defaults: " + DEFAULTS);
      }
    }
    if (number("groups") < 1 || number("groups") > MAX_GROUPS) {
      throw new IllegalArgumentException("--groups must be from 1 to " + MAX_GROUPS);
    }
    boolean plain = flags.get("peer").equals("jraft") && flags.get("batch").equals("false");
    if (isStored()
        ? !plain || flags.get("phases").contains("failover")
        : !flags.get("store").equals("memory")) {
      throw new IllegalArgumentException(
          "--store is memory, or disk for JRaft without --batch and failover");
    }
    for (String name : List.of("peer", "store", "groups", "cores", "batch", "memory", "gc", "jvm"))
      result.put(name, flags.get(name));
  }

  private boolean isStored() {
    return flags.get("store").equals("disk");
  }

  private int number(String flag) {
    return Integer.parseInt(flags.get(flag));
  }

  private void run() throws Exception {
    dir =
        Files.createTempDirectory(Files.createDirectories(Path.of(flags.get("dir"))), "data")
            .toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::cleanUp));
    for (String step : flags.get("phases").split(",")) {
      String phase = step.split(":")[0];
      int size = step.contains(":") ? Integer.parseInt(step.split(":")[1]) : 0;
      if (load == null && !phase.equals("disk")) report("start", start());
      report(
          phase,
          switch (phase) {
            case "disk" -> disk();
            case "idle" -> idle();
            case "warm" -> closedLoop(size > 0 ? size : 512, 0, number("warmup"));
            case "fixed" -> openLoop(size, number("seconds"), false);
            case "open" -> highestRate(size);
            case "closed" ->
                closedLoop(size > 0 ? size : usualInFlight(), number("warmup"), number("seconds"));
            case "check" -> check();
            case "failover" -> failover();
            default -> throw new IllegalArgumentException("unknown phase " + phase);
          });
    }
    if (load != null && load.duplicateIds.get() > 0)
      throw new IllegalStateException("duplicate message ids");
  }

  private int usualInFlight() {
    return (number("groups") <= 10 ? 16384 : 65536) / (flags.get("peer").equals("ratis") ? 2 : 1);
  }

  private void report(String phase, Map<String, Object> figures) {
    System.err.println(phase + " " + json(figures));
    String key = phase;
    for (int n = 2; result.containsKey(key); n++) key = phase + n;
    result.put(key, figures);
  }

  private Map<String, Object> start() throws Exception {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    long start = System.nanoTime();
    for (int s = 0; s < Replicas.SERVERS; s++) {
      int first = number("first-core") + s * number("cores");
      List<String> command =
          new ArrayList<>(
              List.of(
                  "taskset",
                  "-c",
                  first + "-" + (first + number("cores") - 1),
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  classPath,
                  "-Duser.home=" + dir,
                  "-Djava.io.tmpdir=" + dir));
      command.addAll(
          List.of(
              String.join(" ", JVM_FLAGS, flags.get("memory"), flags.get("gc"), flags.get("jvm"))
                  .trim()
                  .split(" +")));
      command.addAll(
          List.of(
              Server.class.getName(),
              flags.get("peer"),
              "" + s,
              flags.get("groups"),
              flags.get("port"),
              dir.resolve("s" + s).toString(),
              flags.get("store")));
      servers.add(new ServerProcess(command, dir.resolve("s" + s + ".log"), probedGroups::add));
    }
    long deadline = start + TimeUnit.SECONDS.toNanos(number("start-timeout"));
    for (int led;
        (led = ask("status", deadline).stream().mapToInt(ServerProcess.Status::led).sum())
            < number("groups"); ) {
      result.put("ledWhileStarting", led);
      Thread.sleep(50);
    }
    result.remove("ledWhileStarting");
    double allLed = secondsSince(start);
    System.err.println("all groups led after " + json(allLed) + " s");
    balance(deadline);
    double balanced = secondsSince(start);
    Traffic traffic = isStored() ? new Traffic.Chat() : new Traffic.Appends(number("groups"));
    load =
        new Load(
            traffic, number("groups"), number("port"), Boolean.parseBoolean(flags.get("batch")));
    if (isStored()) fill();
    return figures("allLedS", allLed, "balancedS", balanced);
  }

  private void fill() throws InterruptedException {
    load.startClosedLoop(FILLING_IN_FLIGHT);
    for (long acked = -1; acked < Traffic.Chat.FILLING_WRITES; ) {
      if (acked == load.acked.get()) throw new IllegalStateException("the filling has stalled");
      acked = load.acked.get();
      Thread.sleep(5000);
    }
    load.drain();
  }

  private void balance(long deadline) throws InterruptedException {
    while (ask("balance", deadline).stream().mapToInt(ServerProcess.Status::placed).sum()
        < number("groups")) Thread.sleep(500);
  }

  private List<ServerProcess.Status> ask(String command, long deadline)
      throws InterruptedException {
    servers.forEach(server -> server.tell(command));
    List<ServerProcess.Status> statuses = new ArrayList<>();
    for (ServerProcess server : servers) statuses.add(server.awaitStatus(deadline));
    return statuses;
  }

  private List<ServerProcess.Status> statuses() throws InterruptedException {
    return ask("status", soon());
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
    long cpu = cpuMicros();
    long start = System.nanoTime();
    Thread.sleep(3000);
    return figures(
        "coresPerServer",
        (cpuMicros() - cpu) / 1e6 / secondsSince(start) / servers.size(),
        "rssMiB",
        servers.stream().map(server -> server.procStatus("VmRSS") / 1024).toList(),
        "threads",
        servers.stream().map(server -> server.procStatus("Threads")).toList());
  }

  private Map<String, Object> closedLoop(int inFlight, int warmup, int seconds)
      throws InterruptedException {
    balance(soon());
    load.startClosedLoop(inFlight);
    Thread.sleep(warmup * 1000L);
    long gcMs = statuses().stream().mapToLong(ServerProcess.Status::gcMs).sum();
    Window window = new Window();
    List<Long> perSecond = new ArrayList<>();
    for (int i = 0; i < seconds; i++) {
      long before = load.acked.get();
      Thread.sleep(1000);
      perSecond.add(load.acked.get() - before);
    }
    Map<String, Object> figures = window.close();
    List<ServerProcess.Status> after = statuses();
    figures.putAll(
        figures(
            "inFlight",
            inFlight,
            "leaders",
            after.stream().map(ServerProcess.Status::led).toList(),
            "gcMs",
            after.stream().mapToLong(ServerProcess.Status::gcMs).sum() - gcMs,
            "perSecond",
            perSecond));
    lastClosedRate = (double) figures.get("writesPerS");
    load.drain();
    return figures;
  }

  /**
   * Searches with short probes (two tries each), then steps down by 20% until a rate holds for the
   * full measured time.
   */
  private Map<String, Object> highestRate(double rate) throws InterruptedException {
    balance(soon());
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
      Map<String, Object> figures = openLoop((int) rate, number("seconds"), true);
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

  private Map<String, Object> check() throws InterruptedException {
    Thread.sleep(1000); // followers learn of the last commits from a heartbeat
    return figures(
        "acked",
        load.acked.get(),
        "applied",
        statuses().stream().map(ServerProcess.Status::applied).toList(),
        "duplicateIds",
        load.duplicateIds.get(),
        "missingIds",
        load.missingIds(),
        "retries",
        load.retries.get());
  }

  /** Freezes server 0 for good, so this must be the last phase. */
  private Map<String, Object> failover() throws Exception {
    report("check", check());
    balance(soon());
    Thread light = new Thread(() -> load.openLoop(number("light-rate"), 70, false));
    light.start();
    Thread.sleep(2000);
    int led = statuses().get(0).led();
    servers.get(0).freeze();
    long start = System.nanoTime();
    servers.subList(1, servers.size()).forEach(server -> server.tell("probe"));
    while (probedGroups.size() < number("groups") && secondsSince(start) < 60) Thread.sleep(2);
    light.interrupt();
    return figures(
        "lastGroupS",
        secondsSince(start),
        "leadersLost",
        led,
        "notRecovered",
        number("groups") - probedGroups.size());
  }

  /** Throughput, latency and CPU between its creation and close. */
  private final class Window {
    private final long cpu = cpuMicros();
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
      double used = cpuMicros() - cpu;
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

  private long cpuMicros() {
    return servers.stream().mapToLong(ServerProcess::cpuMicros).sum();
  }

  private static long ownCpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }

  private void cleanUp() {
    servers.forEach(ServerProcess::kill);
    if (Boolean.parseBoolean(flags.get("keep"))) return;
    try (Stream<Path> paths = Files.walk(dir)) {
      paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
    } catch (IOException e) {
      System.err.println("could not remove " + dir + ": " + e);
    }
  }

  private static long soon() {
    return System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  private static Map<String, Object> figures(Object... namesAndValues) {
    Map<String, Object> map = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2)
      map.put((String) namesAndValues[i], namesAndValues[i + 1]);
    return map;
  }

  private static String json(Object value) {
    if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream()
          .map(e -> json(e.getKey()) + ":" + json(e.getValue()))
          .collect(Collectors.joining(",", "{", "}"));
    }
    if (value instanceof List<?> list)
      return list.stream().map(Driver::json).collect(Collectors.joining(",", "[", "]"));
    if (value instanceof String text)
      return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replace('\n', ' ') + '"';
    if (value instanceof Double number) return Double.toString(Math.round(number * 100) / 100.0);
    return String.valueOf(value);
  }
}
