package aeronpeer;

import io.aeron.Aeron;
import io.aeron.CommonContext;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.IoUtil;

/**
 * The load process: starts the servers, runs the phases, checks the ids, prints one JSON line and
 * cleans up.
 */
public final class Driver {
  private record Status(boolean leads, long applied, long elections, long naks) {}

  private final Map<String, Object> result = new LinkedHashMap<>();
  private final List<Process> servers = new CopyOnWriteArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Set<File> uncached = new HashSet<>();
  private Settings settings;

  public static void main(String[] args) {
    Driver driver = new Driver();
    try {
      driver.run(args);
    } catch (Exception e) {
      driver.result.put("error", e.toString());
    }
    System.out.println(json(driver.result));
    System.exit(driver.result.containsKey("error") ? 1 : 0);
  }

  private void run(String[] args) throws Exception {
    settings = new Settings(args);
    result.putAll(figures("peer", "aeron", "flags", String.join(" ", args)));
    settings.set(
        "dir",
        Files.createTempDirectory(Files.createDirectories(Path.of(settings.text("dir"))), "data")
            .toAbsolutePath());
    settings.set(
        "shm", CommonContext.getAeronDirectoryName() + "-peer-" + ProcessHandle.current().pid());
    Runtime.getRuntime().addShutdownHook(new Thread(this::cleanUp));
    start();
    int warmup = settings.number("warmup");
    int seconds = settings.number("seconds");
    for (String step : settings.text("phases").split(",")) {
      String[] parts = step.split(":");
      int size = parts.length > 1 ? Integer.parseInt(parts[1]) : 0;
      report(
          step,
          switch (parts[0]) {
            case "closed" -> measure(size, 0, warmup, seconds, null);
            case "next" -> measure(size, 0, 1, seconds, null);
            case "fixed" -> measure(32_768, size, 1, seconds, null);
            case "lone" -> measure(1, 0, 0.5, 3, null);
            case "sparse" -> measure(1, 50, 0.2, 3, null);
            case "idle" -> measure(0, 0, 1, 3, null);
            case "kill", "stop" -> measure(32_768, size, warmup, seconds, parts[0]);
            default -> throw new IllegalArgumentException("unknown phase " + step);
          });
    }
    check();
  }

  private void start() throws Exception {
    for (int member = 0; member < Settings.SERVERS; member++) {
      settings.set("member", member);
      List<String> command =
          new ArrayList<>(
              List.of(
                  "taskset",
                  "-c",
                  settings.text("server-cpus").split("/")[member],
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                  "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
                  "-XX:ThreadPriorityPolicy=1",
                  "-XX:JavaPriority1_To_OSPriority=" + settings.text("service-nice"),
                  "-XX:+DisplayVMOutputToStderr",
                  "-XX:-UsePerfData",
                  "-XX:+AlwaysPreTouch",
                  "-XX:+UseTransparentHugePages",
                  "-Dagrona.disable.bounds.checks=true"));
      command.addAll(List.of(settings.text("jvm").split(" +")));
      command.add(Server.class.getName());
      command.addAll(settings.asArguments());
      servers.add(
          new ProcessBuilder(command)
              .redirectError(new File(settings.text("dir"), "s" + member + ".log"))
              .start());
    }
    MediaDriver driver =
        MediaDriver.launch(
            settings
                .mediaDriver(Settings.SERVERS)
                .threadingMode(ThreadingMode.DEDICATED)
                .senderIdleStrategy(settings.idle("client-idle")));
    Aeron aeron =
        Aeron.connect(new Aeron.Context().aeronDirectoryName(driver.aeronDirectoryName()));
    for (int i = 0; i < 600 && statuses().stream().noneMatch(Status::leads); i++) Thread.sleep(50);
    for (int i = 0; i < settings.number("clients"); i++)
      clients.add(new Client(settings, aeron, i));
    Executors.newSingleThreadScheduledExecutor()
        .scheduleWithFixedDelay(this::dropOldSegments, 0, 20, TimeUnit.MILLISECONDS);
    System.err.println(
        "leader " + leader().pid() + " of " + servers.stream().map(Process::pid).toList());
  }

  private Map<String, Object> measure(
      int inFlight, int rate, double warmup, int seconds, String fault) throws Exception {
    int active = Math.max(1, Math.min(inFlight, clients.size()));
    List<Future<?>> running = new ArrayList<>();
    for (int i = 0; i < clients.size(); i++) {
      Client client = clients.get(i);
      int share = i < active ? inFlight / active : 0;
      running.add(
          threads.submit(
              () ->
                  client.run(
                      share, share == 0 ? 0 : (double) rate / active, warmup + seconds + 0.1)));
    }
    Thread.sleep((long) (warmup * 1000));
    Process leader = leader();
    List<Long> cpu = servers.stream().map(Driver::cpuNanos).toList();
    Histogram before = takeLatency();
    clients.forEach(client -> client.silenceNanos.set(0));
    long start = System.nanoTime();
    if (fault != null) signal(fault.equals("kill") ? "KILL" : "STOP", leader);
    List<Long> perSecond = new ArrayList<>();
    for (long second = 1, last = acked(); second <= seconds; second++) {
      TimeUnit.NANOSECONDS.sleep(start + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
      if ("stop".equals(fault) && second == 5) signal("CONT", leader);
      long now = acked();
      perSecond.add((now - last) / 1000);
      last = now;
    }
    Histogram latency = takeLatency();
    double nanos = System.nanoTime() - start;
    List<Double> cores =
        IntStream.range(0, servers.size())
            .mapToObj(s -> Math.max(0, cpuNanos(servers.get(s)) - cpu.get(s)) / nanos)
            .toList();
    double writesPerS = latency.getTotalCount() * 1e9 / nanos;
    for (Future<?> client : running) client.get();
    if (rate > 0) latency.add(takeLatency()); // writes that were due but still waiting
    List<Status> after = statuses();
    return figures(
        "writesPerS",
        Math.round(writesPerS),
        "p50Ms",
        latency.getValueAtPercentile(50) / 1e3,
        "p99Ms",
        latency.getValueAtPercentile(99) / 1e3,
        "maxMs",
        latency.getMaxValue() / 1e3,
        "silenceMs",
        clients.stream().mapToLong(client -> client.silenceNanos.get()).max().orElseThrow() / 1e6,
        "warmupMaxMs",
        before.getMaxValue() / 1e3,
        "leader",
        servers.indexOf(leader),
        "serverCores",
        cores,
        "elections",
        after.stream().map(Status::elections).toList(),
        "naks",
        after.stream().mapToLong(Status::naks).sum(),
        "thousandsPerSecond",
        perSecond);
  }

  /** No id may be given twice, and only a write that was sent again may leave a gap. */
  private void check() throws Exception {
    Thread.sleep(500);
    long duplicates = clients.stream().mapToLong(client -> client.badIds).sum();
    long missing = 0;
    for (int user = 0; user < Client.USERS; user++) {
      BitSet all = new BitSet();
      for (Client client : clients) {
        duplicates += client.seenIds[user].cardinality();
        all.or(client.seenIds[user]);
      }
      duplicates -= all.cardinality();
      if (!all.isEmpty()) missing += all.length() - 1 - all.cardinality();
    }
    long resent = clients.stream().mapToLong(client -> client.resent).sum();
    report(
        "check",
        figures(
            "acked",
            acked(),
            "applied",
            statuses().stream().map(Status::applied).toList(),
            "duplicateIds",
            duplicates,
            "missingIds",
            missing,
            "resent",
            resent,
            "reconnects",
            clients.stream().mapToLong(client -> client.reconnects).sum()));
    if (duplicates > 0 || missing > resent) throw new IllegalStateException("wrong ids");
  }

  /**
   * Bounds the disk. It stands in for a snapshot and a purge, so these servers cannot be restarted.
   */
  private void dropOldSegments() {
    for (int member = 0; member < Settings.SERVERS; member++) {
      File[] segments =
          new File(settings.text("dir"), "s" + member + "/archive")
              .listFiles((dir, name) -> name.endsWith(".rec"));
      if (segments == null) continue;
      Arrays.sort(
          segments,
          Comparator.comparingLong(file -> Long.parseLong(file.getName().split("[-.]")[1])));
      for (int i = 0; i < segments.length - settings.size("retain") / settings.size("segment"); i++)
        segments[i].delete();
      for (int i = 0; i < segments.length - 1; i++)
        if (segments[i].exists() && uncached.add(segments[i])) uncache(segments[i]);
    }
  }

  /**
   * Frees a finished segment's page cache. In a VM, pages that were just freed are much cheaper
   * than fresh ones.
   */
  private static void uncache(File segment) {
    try {
      new ProcessBuilder("dd", "if=" + segment, "iflag=nocache", "count=0", "status=none").start();
    } catch (IOException e) {
      System.err.println("could not run dd: " + e);
    }
  }

  private List<Status> statuses() throws Exception {
    List<Status> statuses = new ArrayList<>();
    for (Process server : servers) statuses.add(status(server));
    return statuses;
  }

  private Status status(Process server) throws Exception {
    if (!server.isAlive()) return new Status(false, -1, -1, 0);
    server.getOutputStream().write('\n');
    server.getOutputStream().flush();
    String line = threads.submit(() -> server.inputReader().readLine()).get(30, TimeUnit.SECONDS);
    if (line == null) throw new IOException("a server ended; run with --keep true to see its log");
    long[] fields = Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray();
    return new Status(fields[0] == 1, fields[1], fields[2], fields[3]);
  }

  private Process leader() throws Exception {
    for (Process server : servers) if (status(server).leads()) return server;
    throw new IllegalStateException("no leader");
  }

  private long acked() {
    return clients.stream().mapToLong(client -> client.acked.get()).sum();
  }

  private Histogram takeLatency() {
    Histogram sum = new Histogram(3);
    clients.forEach(client -> sum.add(client.latencyMicros.getIntervalHistogram()));
    return sum;
  }

  private void report(String phase, Map<String, Object> figures) {
    System.err.println(phase + " " + json(figures));
    String key = phase;
    for (int n = 2; result.containsKey(key); n++) key = phase + "#" + n;
    result.put(key, figures);
  }

  private void cleanUp() {
    servers.forEach(server -> server.destroyForcibly().onExit().join());
    IoUtil.delete(new File(settings.text("shm")), true);
    File dir = new File(settings.text("dir"));
    for (int member = 0; member < Settings.SERVERS; member++)
      IoUtil.delete(new File(dir, "s" + member), true);
    if (!Boolean.parseBoolean(settings.text("keep"))) IoUtil.delete(dir, true);
  }

  private static void signal(String name, Process server) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + server.pid()).start().waitFor();
  }

  private static long cpuNanos(Process server) {
    return server.info().totalCpuDuration().map(time -> time.toNanos()).orElse(0L);
  }

  private static Map<String, Object> figures(Object... pairs) {
    Map<String, Object> map = new LinkedHashMap<>();
    for (int i = 0; i < pairs.length; i += 2) map.put((String) pairs[i], pairs[i + 1]);
    return map;
  }

  private static String json(Object value) {
    if (value instanceof Map<?, ?> map) {
      return map.keySet().stream()
          .map(key -> json(key) + ":" + json(map.get(key)))
          .collect(Collectors.joining(",", "{", "}"));
    }
    if (value instanceof List<?> list)
      return list.stream().map(Driver::json).collect(Collectors.joining(",", "[", "]"));
    if (value instanceof String text) return '"' + text.replaceAll("[\\\\\"\\p{Cntrl}]", " ") + '"';
    return value instanceof Double number
        ? Double.toString(Math.round(number * 100) / 100.0)
        : String.valueOf(value);
  }
}
