package dev.understudy.cli.drill;

import dev.understudy.cli.cluster.LocalCluster;
import dev.understudy.cli.cluster.LocalProcess;
import dev.understudy.cli.load.ClusterWatch;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.env.Address;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Request;
import dev.understudy.runtime.faults.FaultyEnvironment;
import dev.understudy.workload.report.FaultLog;
import dev.understudy.workload.scenario.CutSides;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Pauses;
import dev.understudy.workload.scenario.ProcessId;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Targets;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Fires a scenario's faults and undoes them. One thread keeps the timetable, and each process has a
 * thread on which its faults happen in order, so a rack fails at once and a slow stop delays no
 * other.
 */
final class Injector implements AutoCloseable {
  private final Scenario scenario;
  private final LocalCluster cluster;
  private final Operations operations;
  private final long seed;
  private final Random random;
  private final Map<ProcessId, DrillProcess> victims = new TreeMap<>();
  private final Map<ProcessId, MachineFaults> sufferers = new TreeMap<>();
  private final Map<ProcessId, ExecutorService> lanes = new TreeMap<>();
  private final ScheduledExecutorService timetable =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("timetable", true));
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private final Object oneReplacementAtATime = new Object();
  private final AtomicInteger fired = new AtomicInteger();
  private volatile FaultLog log = new FaultLog(0);
  private volatile boolean closed;

  /** A fault on one machine, and its undo. */
  private record Blow(Runnable strike, Runnable undo) {}

  Injector(
      Scenario scenario, LocalCluster cluster, Operations operations, long seed, long linkMbit) {
    this.scenario = scenario;
    this.cluster = cluster;
    this.operations = operations;
    this.seed = seed;
    random = new Random(seed);
    for (LocalProcess process : cluster.processes()) {
      DrillProcess drillProcess = new DrillProcess(cluster, process, linkMbit);
      victims.put(process.place().machine(), drillProcess);
      sufferers.put(process.place().machine(), drillProcess.machineFaults);
      // A process that first read the file under load would take most of a second to obey it.
      if (linkMbit > 0 || DrillAbilities.needsFaultyProcesses(scenario)) {
        drillProcess.machineFaults.publish();
      }
    }
    latecomers(scenario).forEach(machine -> victim(machine).hold());
  }

  /** The nodes that a {@code join} keeps out of the first placement. */
  static Set<ProcessId> latecomers(Scenario scenario) {
    Targets targets = new Targets(scenario, ClusterWatch.NO_ROLES, new Random(0));
    return scenario.faults().stream()
        .filter(fault -> fault.kind() == Kind.JOIN)
        .flatMap(fault -> targets.resolve(fault.target()).stream())
        .filter(machine -> machine.role() == ProcessId.Role.NODE)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  void addClient(int index, FaultyEnvironment env) {
    sufferers.put(new ProcessId(ProcessId.Role.CLIENT, index), new MachineFaults(0, env::apply));
  }

  /** Schedules the faults, whose times count from the given moment. */
  void start(long zeroNanos, ClusterWatch watch) {
    log = new FaultLog(System.currentTimeMillis() + (zeroNanos - System.nanoTime()) / 1_000_000);
    Targets targets = new Targets(scenario, watch, random);
    // The watch remembers these answers, for a fault that fires while no manager leads.
    scenario
        .faults()
        .forEach(fault -> new Targets(scenario, watch, new Random(0)).resolve(fault.target()));
    for (Fault fault : scenario.faults()) {
      if (fault.kind() == Kind.ROLLBACK) {
        at(zeroNanos + Math.min(fault.toNanos(), fault.atNanos()), () -> snapshot(fault, targets));
      }
      at(
          zeroNanos + fault.atNanos(),
          () -> {
            fired.incrementAndGet();
            watch.onFault();
            fire(fault, targets, zeroNanos);
          });
    }
  }

  /**
   * Whom a role or a draw will name is known only when the fault fires, so then every disk is kept.
   */
  private void snapshot(Fault fault, Targets targets) {
    boolean fixed =
        fault.target().stream()
            .allMatch(
                target ->
                    target.toString().matches("(node|rack|zone|manager):[0-9]+|nodes|managers"));
    for (ProcessId machine : fixed ? targets.resolve(fault.target()) : victims.keySet()) {
      on(machine, () -> victim(machine).snapshot(fault.toNanos()));
    }
  }

  private void fire(Fault fault, Targets targets, long zeroNanos) {
    List<ProcessId> hit = targets.resolve(fault.target());
    Map<ProcessId, Blow> blows = new TreeMap<>();
    if (fault.kind() == Kind.CUT) {
      CutSides<ProcessId> sides = CutSides.of(hit, targets.resolve(fault.from()));
      List<ProcessId> senders = sides.senders();
      List<ProcessId> others = sides.receivers();
      senders.forEach(
          machine ->
              blows.put(
                  machine,
                  lasting(
                      () -> sufferer(machine).cutFrom(listeners(others), true, !fault.oneWay()))));
      others.forEach(
          machine ->
              blows.put(
                  machine,
                  lasting(
                      () -> sufferer(machine).cutFrom(listeners(senders), !fault.oneWay(), true))));
    } else {
      hit.forEach(machine -> blows.put(machine, blow(fault, machine)));
    }
    tell(zeroNanos, fault.kind() + " " + hit);
    blows.forEach((machine, blow) -> on(machine, blow.strike()));
    if (fault.forNanos() != Fault.NEVER || fault.kind() == Kind.RESTART) {
      at(
          zeroNanos + fault.atNanos() + Math.max(0, fault.forNanos()),
          () -> {
            blows.forEach((machine, blow) -> on(machine, blow.undo()));
            tell(zeroNanos, "end of " + fault.kind() + " " + hit);
          });
    }
  }

  private Blow blow(Fault fault, ProcessId machine) {
    if (machine.role() == ProcessId.Role.CLIENT) {
      return lasting(() -> sufferer(machine).suffer(fault));
    }
    DrillProcess drillProcess = victim(machine);
    boolean isNode = drillProcess.process.isNode();
    return switch (fault.kind()) {
      case KILL -> new Blow(() -> drillProcess.stop("KILL"), drillProcess::release);
      case RESTART ->
          new Blow(
              both(
                  () -> drillProcess.stop("TERM"),
                  fault.reboot() ? drillProcess::loseProofs : () -> {}),
              drillProcess::release);
      case PAUSE -> new Blow(drillProcess::pause, drillProcess::resume);
      case REPEATED_PAUSES -> lasting(() -> pauseRepeatedly(fault, machine));
      case POWER_LOSS -> new Blow(drillProcess::losePower, drillProcess::release);
      case WIPE ->
          new Blow(both(drillProcess::losePower, drillProcess::wipe), drillProcess::release);
      case ROLLBACK ->
          new Blow(
              both(
                  fault.reboot() ? drillProcess::losePower : () -> drillProcess.stop("KILL"),
                  () -> drillProcess.rollBack(fault.toNanos())),
              drillProcess::release);
      case CORRUPT_DISK -> {
        Random bits = new Random(random.nextLong());
        yield new Blow(() -> drillProcess.corrupt(bits), drillProcess::revive);
      }
      case FULL_DISK -> {
        Blow full = lasting(() -> drillProcess.machineFaults.suffer(fault));
        yield new Blow(
            both(drillProcess::excuseHalting, full.strike()),
            both(full.undo(), drillProcess::revive));
      }
      case SLOW_STORE, CORRUPT_STORE, REMOVE, ROLL, UPGRADE, DOWNGRADE ->
          throw new IllegalStateException("only emulated");
      case JOIN -> new Blow(isNode ? drillProcess::release : () -> {}, () -> {});
      case DRAIN ->
          isNode
              ? new Blow(
                  () -> order(new OperatorMessage.Drain(machine.index()), false),
                  () -> order(new OperatorMessage.Undrain(machine.index()), false))
              : new Blow(() -> {}, () -> {});
      case REPLACE_MANAGER ->
          new Blow(isNode ? () -> {} : () -> replace(drillProcess, machine.index()), () -> {});
      case ISOLATE, CUT, BAD_NETWORK, SLOW_DISK, STALL_DISK, CLOCK_DRIFT, CLOCK_JUMP ->
          lasting(() -> drillProcess.machineFaults.suffer(fault));
    };
  }

  private Runnable pauseRepeatedly(Fault fault, ProcessId machine) {
    Pauses.Machine process =
        new Pauses.Machine() {
          @Override
          public void after(long nanos, Runnable task) {
            at(System.nanoTime() + nanos, () -> on(machine, task));
          }

          @Override
          public void pause() {
            victim(machine).pause();
          }

          @Override
          public void resume() {
            victim(machine).resume();
          }
        };
    return fault.pauses().start(seed + fault.atNanos(), machine.toString().hashCode(), process);
  }

  private void replace(DrillProcess manager, int id) {
    synchronized (oneReplacementAtATime) {
      order(new OperatorMessage.RemoveManager(id, true), true);
      manager.stop("KILL");
      manager.wipe();
      manager.release();
      order(new OperatorMessage.AddManager(id, cluster.addressesOf(manager.process).get(0)), true);
    }
  }

  /** Repeats a command until the managers have taken it, or until it is done. */
  private void order(Request command, boolean toTheEnd) {
    while (!closed
        && !(operations.send(command, Duration.ofSeconds(1)).join() instanceof Progress progress
            && (progress.done() || !toTheEnd))) {
      Waiting.millis(200);
    }
  }

  /** A fault whose start gives its undo. */
  private static Blow lasting(Supplier<Runnable> start) {
    List<Runnable> undo = new ArrayList<>();
    return new Blow(() -> undo.add(start.get()), () -> undo.forEach(Runnable::run));
  }

  private static Runnable both(Runnable first, Runnable second) {
    return () -> {
      first.run();
      second.run();
    };
  }

  private List<String> listeners(List<ProcessId> machines) {
    return machines.stream()
        .filter(victims::containsKey)
        .flatMap(machine -> cluster.addressesOf(victim(machine).process).stream())
        .map(Address::toString)
        .toList();
  }

  private DrillProcess victim(ProcessId machine) {
    return Objects.requireNonNull(victims.get(machine));
  }

  private MachineFaults sufferer(ProcessId machine) {
    return Objects.requireNonNull(sufferers.get(machine));
  }

  private void at(long nanoTime, Runnable task) {
    var unused =
        timetable.schedule(guarded(task), nanoTime - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private synchronized void on(ProcessId machine, Runnable task) {
    lanes
        .computeIfAbsent(
            machine,
            absent -> Executors.newSingleThreadExecutor(new DefaultThreadFactory("faults", true)))
        .execute(guarded(task));
  }

  /** A fault that silently failed to happen would make a run look better than it was. */
  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        if (!closed) {
          task.run();
        }
      } catch (RuntimeException failure) {
        failures.add("the drill could not inject or undo a fault: " + failure);
      }
    };
  }

  private void tell(long zeroNanos, String event) {
    log.add(System.nanoTime() - zeroNanos, event);
    System.err.printf(
        Locale.ROOT, "%6.1f s  >>> %s%n", (System.nanoTime() - zeroNanos) / 1e9, event);
  }

  FaultLog log() {
    return log;
  }

  int unfiredFaults() {
    return scenario.faults().size() - fired.get();
  }

  /** What went wrong with the drill itself, and the processes that stopped unbidden. */
  List<String> violations() {
    List<String> found = new ArrayList<>(failures);
    for (DrillProcess drillProcess : victims.values()) {
      try {
        drillProcess.requireAlive();
      } catch (Failure stopped) {
        found.add(String.valueOf(stopped.getMessage()));
      }
    }
    return found;
  }

  @Override
  public synchronized void close() {
    closed = true;
    timetable.shutdownNow();
    lanes.values().forEach(ExecutorService::shutdown);
  }
}
