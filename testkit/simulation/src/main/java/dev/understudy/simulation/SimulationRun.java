package dev.understudy.simulation;

import dev.understudy.emulator.Clock;
import dev.understudy.emulator.Coverage;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.emulator.World;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.BoundService;
import dev.understudy.simulation.audit.ClusterMeter;
import dev.understudy.simulation.audit.FaultReach;
import dev.understudy.simulation.audit.HeapWeigher;
import dev.understudy.simulation.audit.LostRows;
import dev.understudy.simulation.audit.NotableRequests;
import dev.understudy.simulation.audit.ProcessEndAudit;
import dev.understudy.simulation.audit.ProcessObserver;
import dev.understudy.simulation.audit.RowAudit;
import dev.understudy.simulation.audit.StatusAudit;
import dev.understudy.simulation.check.Violation;
import dev.understudy.simulation.faults.DiskFilling;
import dev.understudy.simulation.faults.DiskHarms;
import dev.understudy.simulation.faults.Injector;
import dev.understudy.simulation.faults.ReachabilityTracker;
import dev.understudy.simulation.faults.Slowdowns;
import dev.understudy.simulation.operators.BackupOperator;
import dev.understudy.simulation.operators.ErasingOperator;
import dev.understudy.simulation.operators.RecoveryOperator;
import dev.understudy.simulation.operators.RemovalOperator;
import dev.understudy.simulation.operators.Upgrades;
import dev.understudy.simulation.trace.Timeline;
import dev.understudy.simulation.trace.Trace;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.load.Load;
import dev.understudy.workload.load.Part;
import dev.understudy.workload.report.FaultLog;
import dev.understudy.workload.report.Measurements;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.ReportNumbers;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Targets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The course of one simulation: start-up, the workload under faults, the read-back, the report. */
final class SimulationRun implements Injector.Listener {
  private static final Duration START_LIMIT = Duration.ofMinutes(2);
  private static final Duration PRELOAD_LIMIT = Duration.ofDays(1);

  /** The workload ends its own phases, unless a client has been frozen for good. */
  static final Duration OVERTIME = Duration.ofMinutes(10);

  private static final Duration STORM_PERIOD = Duration.ofMillis(100);
  private static final long PROGRESS_NANOS = 5_000_000_000L;

  private final Simulation options;
  private final Scenario scenario;
  private final World world;
  private final long startedAt = System.nanoTime();
  private final @Nullable Timeline timeline;
  private final BoundService service;
  private final ProcessObserver processObserver;
  private final EmulatedCluster cluster;
  private final Clients clients;
  private final Load load;
  private final ClusterMeter meter;
  private final DiskFilling diskFilling;
  private final DiskHarms harms;
  private final ReachabilityTracker reachabilityTracker;
  private final Settling settling;
  private final Map<Fault, ArrayDeque<List<LongConsumer>>> drawnFaults = new HashMap<>();
  private final List<Fault> unfired;
  private long reportedAt = startedAt;
  private FaultLog faults = new FaultLog(0);
  private @Nullable BackupOperator archiver;
  private long zero;
  private long disturbedAt;

  SimulationRun(Simulation options, World world) {
    this.options = options;
    this.world = world;
    scenario = options.scenario;
    unfired = new ArrayList<>(scenario.faults());
    timeline = options.timeline == null ? null : new Timeline();
    service = options.subject.service(scenario);
    processObserver =
        new ProcessObserver(
            world, scenario, service, !options.subject.isInbox(), options.trace, timeline);
    cluster = new EmulatedCluster(world, scenario, processObserver);
    clients = new Clients(cluster);
    load = new Load(scenario, service, options.subject.workload(service), Part.WHOLE, options.seed);
    load.rerunWith(processObserver.deployment);
    load.hint(processObserver.checkers.trueOrder());
    BoundService latest = Objects.requireNonNullElse(options.subject.nextVersion(), service);
    load.callWith(latest);
    if (recovers() || comparesRows()) {
      processObserver.checkers.expectRecoveries();
    }
    if (erases()) {
      processObserver.checkers.expectErasures();
    }
    if (latest.isSeveral()) {
      processObserver.checkers.expectServices(latest.description());
    }
    if (recovers()) {
      load.revise(
          request ->
              processObserver.checkers.revise(
                  partitionOf(request.key()),
                  request,
                  latest.description().method(request.op()).write()));
    }
    harms = new DiskHarms(world, cluster, processObserver.checkers, scenario.settings());
    reachabilityTracker = new ReachabilityTracker(world, cluster, processObserver.checkers, harms);
    settling =
        new Settling(
            options,
            world,
            processObserver,
            reachabilityTracker,
            service,
            this::mustStop,
            () -> disturbedAt != 0);
    meter = new ClusterMeter(world, cluster, processObserver);
    diskFilling = new DiskFilling(world, cluster, processObserver, scenario.fleet());
    diskFilling.watch();
    processObserver.checkers.onNoSpace(diskFilling::onRefused);
    ProcessEndAudit processEndAudit =
        new ProcessEndAudit(world, cluster, processObserver, harms, options.trace != null);
    world.monitor(processEndAudit);
    if (scenario.faults().stream().anyMatch(Upgrades::isStep)) {
      processEndAudit.upgrades =
          new Upgrades(world, cluster, processObserver.verdicts, this::onDisturbance);
      processEndAudit.upgrades.watch();
    }
    world.takeRareBranches(
        scenario.settings().share("rare_branches", 0)
            > new SeededRandom(options.seed).nextDouble());
    Trace.Place place = options.breakpoint;
    if (place != null) {
      world.breakAt(place.process(), place.nanos(), () -> Breakpoint.reached(place, this::tell));
    }
  }

  Result toEnd() throws IOException {
    try {
      return options.subject.isInbox()
          ? runAndReport()
          : processObserver
              .deployment
              .watcher()
              .await(this::runAndReport, endless -> brokenOff(Result.ENDLESS_CALL, endless));
    } finally {
      load.abandon();
    }
  }

  private Result runAndReport() throws IOException {
    boolean finished = start() && drive();
    Report report =
        load.report(key -> !processObserver.checkers.hasExcusedLoss(partitionOf(key)))
            .with(meter.counts());
    long end = zero + scenario.workload().durationNanos();
    FaultReach reach =
        new FaultReach(
            processObserver.deployment.latest().description(),
            processObserver.checkers.configurations(),
            zero,
            end);
    reach.measure(load.history());
    if (finished) {
      judgeWaits(reach.overdue());
    }
    int backups = finished && processObserver.archive != null ? processObserver.archive.onEnd() : 0;
    if (processObserver.checkers.hasExcusedLoss() && harms.sparesDisks()) {
      processObserver.verdicts.broken(
          "P1", -1, Result.EXCUSED_LOSS + ", although one was to be spared");
    }
    List<Violation> violations = processObserver.verdicts.violations();
    report =
        meter.addTo(report.withViolations(violations.stream().map(Violation::toString).toList()));
    report =
        reach
            .addTo(report, Math.max(disturbedAt, zero + burstsEndNanos()))
            .with(faults, cluster.steps())
            .with(ReportNumbers.UNFIRED_FAULTS, unfired.size())
            .with("seed", options.seed)
            .with("trace_hash", HexFormat.of().toHexDigits(world.traceHash()))
            .with("events", world.events())
            .with("wall_s", Duration.ofNanos(System.nanoTime() - startedAt).toMillis() / 1000.0);
    report = diskFilling.addTo(report, zero);
    List<String> excuses = new ArrayList<>(settling.excuses);
    if (load.isApplication() && !finished && report.ok()) {
      excuses.add("the run ended before the check");
    }
    report = report.withExcuses(excuses);
    if (options.subject.nextVersion() != null) {
      report = report.with("upgraded_writes", processObserver.deployment.upgradedWrites());
    }
    if (options.history != null) {
      load.writeHistory(options.history);
    }
    if (timeline != null && options.timeline != null) {
      violations.forEach(
          broken -> timeline.onViolation(broken.nanos(), broken.partition(), broken.toString()));
      NotableRequests.draw(load, scenario.fleet().partitions(), timeline);
      timeline.write(
          options.timeline,
          "Seed " + options.seed + (report.ok() ? ": all held" : ": failed"),
          zero,
          world.nanos());
    }
    Coverage coverage = world.coverage();
    if (backups > 0) {
      coverage.count("a backup is rolled forward", backups);
    }
    if (processObserver.checkers.hasExcusedLoss()) {
      report = report.with("excused_loss", Result.EXCUSED_LOSS);
      coverage.count(Result.EXCUSED_LOSS, 1);
    }
    if (!Objects.equals(report.number("undecided_keys"), 0.0)) {
      coverage.count(Result.UNDECIDED, 1);
    }
    if (finished && !Objects.equals(report.number(ReportNumbers.UNREAD_KEYS), 0.0)) {
      coverage.count(Result.UNREAD, 1);
    }
    if (load.hasPassedCheck()) {
      coverage.count(Result.CHECKED, 1);
    }
    if (options.weighs) {
      report = HeapWeigher.weigh(world, cluster, meter.addWorkTo(report));
    }
    if (violations.isEmpty()) {
      return new Result(
          report,
          report.ok() ? "" : Objects.requireNonNullElse(report.failingGap(), "history"),
          report.ok() ? "" : report.violations().get(0),
          world.nanos() - zero,
          coverage);
    }
    return new Result(
        report,
        violations.get(0).rule(),
        violations.get(0).toString(),
        violations.get(0).nanos() - zero,
        coverage);
  }

  /** The result of a run that threw outside any process, as in a checker. */
  Result brokenOffBy(Throwable thrown) {
    return brokenOff("exception", ProcessEndAudit.describe(thrown));
  }

  private Result brokenOff(String rule, String text) {
    Violation violation = new Violation(world.nanos(), rule, -1, text);
    Report report =
        Report.of(new Measurements(), scenario.workload().durationNanos(), Map.of(), false)
            .withViolations(List.of(violation.toString()));
    return new Result(
        report, violation.rule(), violation.toString(), world.nanos() - zero, world.coverage());
  }

  private boolean start() {
    cluster.start();
    if (!await(
        processObserver.checkers::allHaveStarted,
        START_LIMIT,
        "the partitions did not all begin to serve")) {
      return false;
    }
    meter.onClusterStarted();
    clients.start(scenario.workload().clients(), load, settling.readers);
    if (!await(clients::areDone, START_LIMIT, "the clients did not all get their routes")) {
      return false;
    }
    meter.onClientsStarted();
    clients.preload();
    return await(clients::areDone, PRELOAD_LIMIT, "the preload did not end");
  }

  private boolean drive() {
    long start = world.nanos();
    Duration warmup = Duration.ofNanos(scenario.workload().warmupNanos());
    Duration whole = warmup.plusNanos(scenario.workload().durationNanos());
    zero = start + warmup.toNanos();
    faults = new FaultLog(Clock.EPOCH_MILLIS + zero / 1_000_000);
    meter.begin();
    keepWatch();
    world.after(whole, meter::end);
    Targets targets = new Targets(scenario, cluster, new SeededRandom(~options.seed));
    Injector injector =
        new Injector(
            world, cluster, targets, harms, this, new Slowdowns(world, scenario, options.seed));
    injector.schedule(scenario.faults(), warmup);
    BoundService next = options.subject.nextVersion();
    if (next != null) {
      injector.schedule(
          processObserver.deployment.rollOut(next, cluster.nodes, scenario, zero), warmup);
    }
    if (recovers()) {
      new RecoveryOperator(world, cluster, processObserver, injector, harms, this::onDisturbance)
          .start();
    }
    if (processObserver.archive != null) {
      archiver = new BackupOperator(world, cluster, processObserver.archive, scenario);
      archiver.start();
    }
    if (erases()) {
      new ErasingOperator(world, cluster, service, scenario.fleet().partitions()).workFor(whole);
    }
    clients.begin((driver, done) -> driver.run(start, done));
    world.runUntil(
        () -> mustStop() || (clients.areDone() && world.nanos() >= start + whole.toNanos()),
        whole.plus(OVERTIME));
    if (mustStop() || !clients.areDone()) {
      return false;
    }
    settling.run(load, clients);
    if (comparesRows() && !mustStop()) {
      new RowAudit(world, cluster, processObserver.checkers, scenario.fleet()).run(this::mustStop);
    }
    new StatusAudit(world, cluster, processObserver, reachabilityTracker).run(this::mustStop);
    return !mustStop();
  }

  private void judgeLostRows() {
    for (String key; (key = load.takeKeyWithLostRows()) != null; ) {
      Config config =
          Objects.requireNonNull(processObserver.checkers.configurations().of(partitionOf(key)));
      if (!LostRows.areDue(cluster, config)) {
        processObserver.verdicts.broken(
            "P4", config.partition(), "a call on " + key + " was dropped beside a sound replica");
      }
    }
  }

  private void keepWatch() {
    judgeLostRows();
    long mostEvents = scenario.settings().number("max_events", Long.MAX_VALUE);
    if (world.events() - (archiver == null ? 0 : archiver.ballastEvents()) > mostEvents) {
      processObserver.verdicts.broken(
          "storm", -1, "the processes have kept each other busy for " + mostEvents + " events");
    } else {
      world.after(STORM_PERIOD, this::keepWatch);
    }
  }

  private void judgeWaits(List<Request> overdue) {
    for (Request request : overdue) {
      int partition = partitionOf(request.key());
      reachabilityTracker.judge(partition, request, settling.putOffNanos(partition, request));
    }
    if (!clients.areAllReady() && reachabilityTracker.hasOwedAll()) {
      processObserver.verdicts.broken("P4", -1, "a client that started late never got ready");
    }
  }

  private long burstsEndNanos() {
    return scenario.bursts().stream()
        .mapToLong(burst -> burst.atNanos() + burst.forNanos())
        .filter(nanos -> nanos < scenario.workload().durationNanos())
        .max()
        .orElse(0);
  }

  private boolean comparesRows() {
    return scenario.settings().flag("compare_rows", false);
  }

  private boolean erases() {
    return options.subject.isInbox()
        && service.usesStore()
        && scenario.settings().flag("erasures", false);
  }

  private boolean recovers() {
    return scenario.settings().flag("recover", false);
  }

  private int partitionOf(String key) {
    return Partitioning.partitionOf(key, scenario.fleet().partitions());
  }

  private boolean await(BooleanSupplier condition, Duration limit, String otherwise) {
    if (!world.runUntil(() -> mustStop() || condition.getAsBoolean(), limit)) {
      processObserver.verdicts.broken("start-up", -1, otherwise);
    }
    return !mustStop();
  }

  private boolean mustStop() {
    if (options.progress != null && System.nanoTime() - reportedAt > PROGRESS_NANOS) {
      reportedAt = System.nanoTime();
      tell(meter.progress());
    }
    return processObserver.deployment.watcher().hasGivenUp()
        || processObserver.checkers.hasExcusedLoss()
        || !processObserver.verdicts.isClean()
        || (options.trace != null && options.trace.stop() != null);
  }

  private void tell(String text) {
    if (options.progress != null) {
      options.progress.accept(text);
    }
  }

  @Override
  public void onFault(Fault fault, List<Host> hit) {
    List<LongConsumer> ends = new ArrayList<>();
    String text = describe(fault);
    unfired.remove(fault);
    processObserver.onFault(
        fault, hit.stream().filter(host -> !cluster.clients.contains(host)).toList());
    faults.add(world.nanos() - zero, fault.kind() + " " + names(hit));
    for (Host host : hit) {
      processObserver.line(world.nanos(), host.name, -1, "FAULT " + text);
      if (timeline != null) {
        ends.add(timeline.onFault(world.nanos(), host.name, text));
      }
    }
    if (fault.kind() == Fault.Kind.CORRUPT_DISK
        || fault.kind() == Fault.Kind.CORRUPT_STORE
        || fault.kind() == Fault.Kind.JOIN
        || fault.kind() == Fault.Kind.REPLACE_MANAGER) {
      ends.forEach(end -> end.accept(world.nanos()));
    }
    drawnFaults.computeIfAbsent(fault, key -> new ArrayDeque<>()).add(ends);
    meter.onFault();
    reachabilityTracker.onFault(fault);
    onDisturbance(hit);
  }

  @Override
  public void onUndone(Fault fault, List<Host> hit) {
    hit.forEach(
        host ->
            processObserver.line(world.nanos(), host.name, -1, "FAULT ENDS " + describe(fault)));
    faults.add(world.nanos() - zero, "end of " + fault.kind() + " " + names(hit));
    Objects.requireNonNull(drawnFaults.get(fault))
        .remove()
        .forEach(end -> end.accept(world.nanos()));
    disturbedAt = world.nanos();
    reachabilityTracker.onChange();
  }

  private static List<String> names(List<Host> hosts) {
    return hosts.stream().map(host -> host.name).toList();
  }

  private static String describe(Fault fault) {
    return fault.kind()
        + switch (fault.kind()) {
          case CUT -> (fault.oneWay() ? " one way to " : " from ") + fault.from();
          case BAD_NETWORK ->
              " loss " + fault.loss() + " delay " + fault.delayNanos() / 1_000_000 + " ms";
          case SLOW_DISK -> " sync " + fault.syncNanos() / 1_000_000 + " ms";
          case RESTART -> fault.reboot() ? " with a reboot" : "";
          case ROLLBACK ->
              " to "
                  + fault.toNanos() / 1_000_000
                  + " ms"
                  + (fault.reboot() ? "" : " with no reboot");
          case CLOCK_DRIFT -> " " + fault.ppm() + " ppm";
          case CLOCK_JUMP -> " by " + fault.byNanos() / 1_000_000 + " ms";
          default -> "";
        };
  }

  @Override
  public void onClientStopped(Host host) {
    clients.killActors(cluster.clients.indexOf(host));
  }

  @Override
  public void onSlowToStop(Host host) {
    processObserver.verdicts.broken(
        "stop", -1, host.name + " is healthy, yet has not stopped as planned");
  }

  @Override
  public void onUnsafeToReplace(Host host) {
    processObserver.verdicts.broken(
        "P1", -1, "all were ready, yet " + host.name + " held a last copy");
  }

  @Override
  public void onRemovedNodeBack(Host host) {
    processObserver.verdicts.broken(
        RemovalOperator.RULE, -1, host.name + " has joined with its removed directory");
  }

  @Override
  public void onDisturbance(List<Host> hit) {
    disturbedAt = world.nanos();
    reachabilityTracker.onFailure(hit);
  }
}
