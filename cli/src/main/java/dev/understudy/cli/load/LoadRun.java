package dev.understudy.cli.load;

import static dev.understudy.env.Nanos.SECOND;

import dev.understudy.cli.backup.CallLine;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.CallMessage;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.Preloader;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.faults.Conditions;
import dev.understudy.runtime.faults.FaultyEnvironment;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.schema.Schema;
import dev.understudy.workload.check.Finding;
import dev.understudy.workload.load.Load;
import dev.understudy.workload.load.LoadDriver;
import dev.understudy.workload.load.Meter;
import dev.understudy.workload.load.Part;
import dev.understudy.workload.load.Workload;
import dev.understudy.workload.report.ClusterCounts;
import dev.understudy.workload.report.Measurements;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Takes a scenario's clients through the phases of a load, on real loops. */
public final class LoadRun implements AutoCloseable {
  private static final long CONNECT_SECONDS = 30;

  private final Scenario scenario;
  private final ClientSettings untilAnswered;
  private final List<RealEnvironment> loops = new ArrayList<>();
  private final List<Lane> lanes = new ArrayList<>();
  private final BoundService service;
  private final Map<Meter, RealEnvironment> meters = new LinkedHashMap<>();
  private final Load load;
  private Traffic traffic;
  private @Nullable ClusterLog log;

  /** What to send, and the class that models the answers, with the cluster's own settings. */
  public record Source(
      List<Class<?>> implementations, Map<String, String> settings, Workload workload) {}

  private record Lane(RealEnvironment loop, LoadDriver driver) {}

  private record Seat(
      RealEnvironment loop, Environment env, Client client, CompletableFuture<Void> ready) {}

  /**
   * Connects the clients.
   *
   * @param faulty if given, each client gets a machine of its own that can suffer faults
   * @param settings may name the cluster. Their time-out is ignored.
   */
  public LoadRun(
      Scenario scenario,
      Source source,
      Part part,
      long seed,
      List<Address> managers,
      Security security,
      @Nullable BiConsumer<Integer, FaultyEnvironment> faulty,
      ClientSettings settings) {
    Preloader.loadPackagesOf(Client.class, CallMessage.class);
    this.scenario = scenario;
    traffic = scenario.workload();
    untilAnswered = settings.withTimeoutNanos(Long.MAX_VALUE);
    List<Seat> seats = new ArrayList<>(List.of(seat(0, managers, security, faulty)));
    awaitReady(seats.get(0));
    Schema hosted = Schema.decode(seats.get(0).loop().call(seats.get(0).client()::schema).join());
    if (!Services.bind(source.implementations(), source.settings())
        .description()
        .names()
        .equals(hosted.names())) {
      throw new IllegalArgumentException(
          "the cluster hosts "
              + hosted.names()
              + ": name its class with --service and --classpath");
    }
    service = Services.bind(source.implementations(), hosted.settingValues());
    load = new Load(scenario, service, source.workload(), part, seed);
    for (int index = 1; index < load.clients(); index++) {
      seats.add(seat(index, managers, security, faulty));
    }
    for (Seat seat : seats) {
      awaitReady(seat);
      int index = lanes.size();
      lanes.add(
          new Lane(
              seat.loop(),
              seat.loop()
                  .call(() -> load.driver(index, seat.env(), seat.client(), System::nanoTime))
                  .join()));
      meters.put(lanes.get(index).driver().meter(), seat.loop());
    }
  }

  private Seat seat(
      int index,
      List<Address> managers,
      Security security,
      @Nullable BiConsumer<Integer, FaultyEnvironment> faulty) {
    RuntimeOptions options = RuntimeOptions.client("client:" + index, security, Halt::process);
    Environment env;
    if (faulty != null) {
      FaultyEnvironment own = FaultyEnvironment.start(options, Conditions.HEALTHY);
      faulty.accept(index, own);
      loops.add(own.real());
      env = own;
    } else {
      if (index == loops.size() && index < Runtime.getRuntime().availableProcessors()) {
        loops.add(RealEnvironment.start(options));
      }
      env = loops.get(index % loops.size());
    }
    RealEnvironment loop = loops.get(index % loops.size());
    CompletableFuture<Void> ready = new CompletableFuture<>();
    return new Seat(
        loop,
        env,
        loop.call(() -> Client.start(env, managers, untilAnswered, () -> ready.complete(null)))
            .join(),
        ready);
  }

  private static void awaitReady(Seat seat) {
    if (!seat.ready()
        .thenApply(ready -> true)
        .completeOnTimeout(false, CONNECT_SECONDS, TimeUnit.SECONDS)
        .join()) {
      throw new Failure(
          "cannot reach the cluster: " + seat.loop().call(seat.client()::whyNotReady).join());
    }
  }

  /** Has the check see the calls that no client makes, if the service has any. It comes first. */
  public void followLogs(List<Address> managers, Security operator, int partitions) {
    if (makesLaterCalls()) {
      log = new ClusterLog(managers, operator, partitions, service);
      load.rerunWith(log);
    }
  }

  /** Without the logs, only the cluster's list shows which of those calls have failed. */
  public void watchFailedCalls(Supplier<Set<CallLine>> listing) {
    if (makesLaterCalls()) {
      Set<CallLine> earlier = listing.get();
      load.findFailedLaterCallsWith(
          () ->
              listing.get().stream()
                  .filter(call -> !earlier.contains(call))
                  .map(
                      call ->
                          Finding.ofFailedLaterCall(
                              call.key(),
                              String.valueOf(call.op()),
                              String.valueOf(call.failure())))
                  .distinct()
                  .toList());
    }
  }

  private boolean makesLaterCalls() {
    return service.description().hasOutbox() || service.description().hasTimers();
  }

  /** Makes sure that this load's users start empty, on a cluster that others may have used. */
  public void claimUsers() {
    phase(lanes.subList(0, 1), LoadDriver::claimUsers).join();
  }

  public void preload() {
    CompletableFuture<Void> done = phase(lanes, LoadDriver::preloadInBulk);
    ProgressLine line = new ProgressLine();
    while (!finishes(done, SECOND)) {
      line.show("preloaded %,d".formatted(ackedWrites()));
    }
  }

  /** Runs the warm-up from the given moment, then everything else, and checks every answer. */
  public Report run(long startNanos, ClusterWatch watch, @Nullable Path history)
      throws IOException {
    run(startNanos, watch);
    return finish(watch, history);
  }

  /** Makes the next round an open loop at that rate in all, whatever the scenario says. */
  public void changeTraffic(double rate, long durationNanos) {
    traffic = scenario.workload().atRate(rate, durationNanos);
  }

  public void restoreTraffic() {
    traffic = scenario.workload();
  }

  /** Runs one round, with its warm-up from the given moment. The report covers the last round. */
  public void run(long startNanos, ClusterWatch watch) {
    Traffic round = traffic;
    CompletableFuture<Void> done =
        phase(lanes, (driver, then) -> driver.run(round, startNanos, then));
    Waiting.until(startNanos);
    watch.startCounting();
    long zeroNanos = startNanos + scenario.workload().warmupNanos();
    long acked = ackedWrites();
    recentWaits();
    for (long tick = startNanos + SECOND;
        !finishes(done, tick - System.nanoTime());
        tick += SECOND) {
      long now = ackedWrites();
      showProgress(tick - zeroNanos, now - acked, watch);
      acked = now;
    }
  }

  /** What the last round measured. It is not ok, since no answer has been checked. */
  public Report unchecked() {
    Measurements all = new Measurements();
    meters.forEach((meter, loop) -> loop.call(() -> meter.addTo(all)).join());
    return load.report(all, traffic)
        .withViolations(List.of("the answers have not been checked yet"));
  }

  /** Reads back what was saved, and checks every answer. */
  public Report finish(ClusterWatch watch, @Nullable Path history) throws IOException {
    System.err.println("Reading back what was saved");
    phase(lanes, LoadDriver::readBackInBulk).join();
    phase(lanes, LoadDriver::check).join();
    ClusterCounts counts = watch.counts();
    close();
    if (history != null) {
      load.writeHistory(history);
    }
    System.err.println("Checking every answer");
    List<String> ofMessages = log == null ? List.of() : log.finish(load.history());
    return load.report().with(counts).withViolations(ofMessages);
  }

  private void showProgress(long nanos, long writes, ClusterWatch watch) {
    long longestNanos =
        meters.keySet().stream().mapToLong(Meter::longestWriteNanos).max().orElse(0);
    Histogram micros = recentWaits();
    System.err.printf(
        Locale.ROOT,
        "%6.1f s  %,9d writes/s  p50/p99/max %5.1f %6.1f %6.1f ms  %s  %s%n",
        nanos / 1e9,
        writes,
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3,
        nanos <= 0
            ? "(warming up)         "
            : "longest wait %5d ms".formatted(longestNanos / 1_000_000),
        Operations.summary(watch.latest()));
  }

  private Histogram recentWaits() {
    Histogram micros = new Histogram(2);
    meters.keySet().forEach(meter -> micros.add(meter.takeRecentWriteMicros()));
    return micros;
  }

  private long ackedWrites() {
    return meters.keySet().stream().mapToLong(Meter::ackedWrites).sum();
  }

  private static CompletableFuture<Void> phase(
      List<Lane> lanes, BiConsumer<LoadDriver, Runnable> start) {
    return CompletableFuture.allOf(
        lanes.stream()
            .map(
                lane -> {
                  CompletableFuture<Void> done = new CompletableFuture<>();
                  lane.loop().execute(() -> start.accept(lane.driver(), () -> done.complete(null)));
                  return done;
                })
            .toArray(CompletableFuture<?>[]::new));
  }

  private static boolean finishes(CompletableFuture<Void> phase, long withinNanos) {
    return phase
        .thenApply(done -> true)
        .completeOnTimeout(false, withinNanos, TimeUnit.NANOSECONDS)
        .join();
  }

  @Override
  public void close() {
    loops.forEach(RealEnvironment::close);
    loops.clear();
  }
}
