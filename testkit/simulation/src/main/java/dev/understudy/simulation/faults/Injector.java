package dev.understudy.simulation.faults;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.World;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.operators.RemovalOperator;
import dev.understudy.simulation.operators.RetryingOperator;
import dev.understudy.simulation.operators.Supervisor;
import dev.understudy.simulation.operators.Upgrades;
import dev.understudy.workload.scenario.CutSides;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Target;
import dev.understudy.workload.scenario.Targets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Fires a scenario's faults and undoes them. */
public final class Injector {
  private static final int FLIPPED_BITS = 3;
  private static final Set<Kind> HARMFUL =
      EnumSet.of(
          Kind.WIPE, Kind.ROLLBACK, Kind.CORRUPT_DISK, Kind.CORRUPT_STORE, Kind.REPLACE_MANAGER);

  private final World world;
  private final EmulatedCluster cluster;
  private final RetryingOperator retryingOperator;
  private final Targets targets;
  private final Listener listener;
  private final DiskHarms harms;
  private final DiskImages diskImages;
  private final RemovalOperator removalOperator;
  private final Slowdowns slowdowns;
  private final ArrayDeque<Runnable> replacements = new ArrayDeque<>();
  private int fired;

  /** Hears of each fault, and of its end. */
  public interface Listener {
    void onFault(Fault fault, List<Host> hit);

    void onUndone(Fault fault, List<Host> hit);

    /** A fault has taken a new turn: a process has stopped or started, or met its damage. */
    void onDisturbance(List<Host> hit);

    void onSlowToStop(Host host);

    void onClientStopped(Host host);

    /** A supervisor that has kept to the manual would have destroyed a last copy. */
    void onUnsafeToReplace(Host host);

    void onRemovedNodeBack(Host host);
  }

  public Injector(
      World world,
      EmulatedCluster cluster,
      Targets targets,
      DiskHarms harms,
      Listener listener,
      Slowdowns slowdowns) {
    this.slowdowns = slowdowns;
    this.harms = harms;
    diskImages = new DiskImages(world);
    this.world = world;
    this.cluster = cluster;
    this.targets = targets;
    this.listener = listener;
    retryingOperator = new RetryingOperator(world, cluster.managerAddresses);
    removalOperator = new RemovalOperator(world, cluster, retryingOperator, harms, listener);
  }

  /** Schedules the faults, whose times count from the end of the delay. */
  public void schedule(List<Fault> faults, Duration delay) {
    for (Fault fault : faults) {
      if (fault.kind() == Kind.ROLLBACK) {
        world.after(
            delay.plusNanos(Math.min(fault.toNanos(), fault.atNanos())),
            () -> diskImages.takeImages(fault.toNanos()));
      }
      world.after(delay.plusNanos(fault.atNanos()), () -> fire(fault));
    }
  }

  private void fire(Fault fault) {
    List<Host> hit = resolve(fault.target());
    listener.onFault(fault, hit);
    fired++;
    if (fault.kind() == Kind.RESTART) {
      restart(fault, hit);
      return;
    } else if (fault.kind() == Kind.ROLL) {
      roll(fault, hit);
      return;
    } else if (Upgrades.isStep(fault)) {
      hit.forEach(host -> Upgrades.install(host, fault.kind() == Kind.UPGRADE));
      restart(fault, hit);
      return;
    }
    List<Runnable> undo = new ArrayList<>();
    if (fault.kind() == Kind.CUT) {
      undo.add(cut(fault, hit, resolve(fault.from())));
    } else {
      hit.forEach(
          host -> undo.add(cluster.isClient(host) ? hitClient(fault, host) : hit(fault, host)));
    }
    if (fault.forNanos() != Fault.NEVER) {
      world.after(
          Duration.ofNanos(fault.forNanos()),
          () -> {
            undo.forEach(Runnable::run);
            listener.onUndone(fault, hit);
          });
    }
  }

  /** A process takes its time to hand over, and its absence counts from when it has stopped. */
  private void restart(Fault fault, List<Host> hit) {
    int[] away = {hit.size()};
    BiConsumer<Host, Runnable> afterAbsence =
        (host, comeBack) -> {
          listener.onDisturbance(List.of(host));
          world.after(
              Duration.ofNanos(Math.max(0, fault.forNanos())),
              () -> {
                comeBack.run();
                listener.onDisturbance(List.of());
                if (--away[0] == 0) {
                  listener.onUndone(fault, hit);
                }
              });
        };
    if (hit.isEmpty()) {
      listener.onUndone(fault, hit);
    }
    for (Host host : hit) {
      if (cluster.isClient(host)) {
        afterAbsence.accept(host, hitClient(fault, host));
      } else {
        host.leave(
            () -> {
              if (fault.reboot()) {
                host.loops.forEach(Machine::reboot);
              }
              afterAbsence.accept(host, () -> startAgain(host));
            },
            () -> listener.onSlowToStop(host));
      }
    }
  }

  private void roll(Fault fault, List<Host> hit) {
    new Supervisor(world, cluster, host -> listener.onDisturbance(List.of(host)), this::renewDisks)
        .roll(
            hit.stream().filter(host -> !cluster.isClient(host)).toList(),
            Duration.ofNanos(Math.max(0, fault.forNanos())),
            () -> listener.onUndone(fault, hit));
  }

  /** Only another fault can leave a last copy there. */
  private void renewDisks(Host host) {
    if (!host.leftWithLastCopy && harms.allows(host, true)) {
      damage(host).loops.forEach(Machine::wipe);
    } else if (fired == 1 && cluster.nodes.contains(host) && !harms.isRedundant(host)) {
      listener.onUnsafeToReplace(host);
    } else {
      cluster.note(host.name, "its disk is spared");
    }
    listener.onDisturbance(List.of(host));
  }

  private List<Host> resolve(List<Target> target) {
    return targets.resolve(target).stream().map(cluster::host).toList();
  }

  /** Injects a fault, and gives its undo. */
  private Runnable hit(Fault fault, Host host) {
    boolean allManagers =
        fault.kind() == Kind.ROLLBACK
            && fault.reboot()
            && resolve(fault.target()).equals(cluster.managers);
    if (HARMFUL.contains(fault.kind())
        && !(allManagers && harms.allowsImagesOfManagers())
        && !harms.allows(host, fault.kind() == Kind.WIPE)) {
      return spare(fault, host);
    }
    return switch (fault.kind()) {
      case KILL -> stop(host, Machine::kill);
      case POWER_LOSS -> stop(host, Machine::powerLoss);
      case WIPE -> stop(damage(host), Machine::wipe);
      case ROLLBACK -> stop(damage(host), machine -> diskImages.rollBack(machine, fault));
      case RESTART, ROLL, UPGRADE, DOWNGRADE ->
          throw new IllegalStateException("a restart ends in its own time");
      case CORRUPT_DISK -> {
        damage(host).loops.forEach(this::corrupt);
        yield host::revive;
      }
      case CORRUPT_STORE -> {
        for (Machine machine : damage(host).loops) {
          harms.onHarm(machine, Monitor.Harm.DAMAGED);
          machine.drive().spoilNextBlockingRead();
        }
        yield () -> {};
      }
      case CLOCK_JUMP -> {
        jump(host, fault.byNanos());
        yield () -> jump(host, -fault.byNanos());
      }
      case JOIN -> {
        cluster.join(host);
        yield () -> {};
      }
      case REPEATED_PAUSES -> {
        Runnable unmark = mark(fault, host);
        Runnable end = slowdowns.pauseRepeatedly(fault, host);
        yield () -> {
          end.run();
          unmark.run();
        };
      }
      case DRAIN -> drain(host);
      case REMOVE -> removalOperator.remove(host);
      case REPLACE_MANAGER -> {
        queueReplacement(host);
        yield () -> {};
      }
      case CUT,
          PAUSE,
          ISOLATE,
          BAD_NETWORK,
          SLOW_DISK,
          STALL_DISK,
          FULL_DISK,
          SLOW_STORE,
          CLOCK_DRIFT ->
          mark(fault, host);
    };
  }

  /** The process stops as it would have, but its disk stays as it is. */
  private Runnable spare(Fault fault, Host host) {
    cluster.note(host.name, "its disk is spared");
    if (fault.kind() == Kind.WIPE || fault.reboot()) {
      return stop(host, Machine::powerLoss);
    }
    return fault.kind() == Kind.ROLLBACK ? stop(host, Machine::kill) : () -> {};
  }

  /**
   * A client keeps its open requests, so one that is stopped only freezes, and then retries them.
   * Only an application's actors die.
   */
  private Runnable hitClient(Fault fault, Host host) {
    return switch (fault.kind()) {
      case KILL, POWER_LOSS, WIPE, ROLLBACK, RESTART, UPGRADE, DOWNGRADE -> {
        listener.onClientStopped(host);
        Runnable thaw = mark(Fault.of(0, Kind.PAUSE, List.of(), 0), host);
        Runnable rejoin = mark(Fault.of(0, Kind.ISOLATE, List.of(), 0), host);
        yield () -> {
          rejoin.run();
          thaw.run();
        };
      }
      case DRAIN, REMOVE, REPLACE_MANAGER, CORRUPT_DISK, CORRUPT_STORE -> () -> {};
      default -> hit(fault, host);
    };
  }

  private Runnable stop(Host host, Consumer<Machine> how) {
    host.hold(how);
    return () -> startAgain(host);
  }

  private void startAgain(Host host) {
    host.release();
    slowdowns.onStarted(host);
  }

  private Host damage(Host host) {
    host.damagedNanos = world.nanos();
    host.damaged = true;
    host.everHurt = true;
    for (Machine machine : host.loops) {
      // Damage that lies unread is no failure yet.
      Runnable disturb =
          () -> {
            host.presentHarms.add(Monitor.Harm.DAMAGED);
            listener.onDisturbance(List.of(host));
          };
      machine.drive().whenWorkerReadsDamage(() -> machine.tell(disturb));
    }
    return host;
  }

  private void corrupt(Machine machine) {
    for (int flip = 0; flip < FLIPPED_BITS; flip++) {
      // The log puts a single bit right, and its repair by peers must be explored too.
      int bits = world.nanos() % 4 == 0 ? 1 : 2;
      cluster.note(machine.name(), "flipped bits in " + machine.drive().corrupt(bits));
    }
  }

  private static void jump(Host host, long nanos) {
    host.loops.forEach(machine -> machine.clock().jump(Duration.ofNanos(nanos)));
  }

  private Runnable mark(Fault fault, Host host) {
    host.everHurt |= fault.kind() == Kind.FULL_DISK;
    host.faults.add(fault);
    host.applyFaults();
    return () -> {
      if (fault.kind() == Kind.FULL_DISK) {
        host.fullNanos = world.nanos();
      }
      host.faults.remove(fault);
      host.applyFaults();
      host.revive();
    };
  }

  private Runnable cut(Fault fault, List<Host> target, List<Host> from) {
    CutSides<Host> sides = CutSides.of(target, from);
    List<Host> senders = sides.senders();
    List<Host> receivers = sides.receivers();
    Runnable heal =
        fault.oneWay()
            ? world.cutOneWay(machines(senders), machines(receivers))
            : world.cut(machines(senders), machines(receivers));
    List<Runnable> marks = new ArrayList<>();
    senders.forEach(host -> marks.add(mark(fault, host)));
    receivers.forEach(host -> marks.add(mark(fault, host)));
    return () -> {
      heal.run();
      marks.forEach(Runnable::run);
    };
  }

  private static List<Machine> machines(List<Host> hosts) {
    return hosts.stream().flatMap(host -> host.loops.stream()).toList();
  }

  private Runnable drain(Host host) {
    int node = cluster.nodes.indexOf(host);
    if (node < 0) {
      return () -> {};
    }
    boolean[] wanted = {true};
    retryingOperator.repeat(
        new OperatorMessage.Drain(node), () -> wanted[0], () -> cluster.note(host.name, "drained"));
    return () -> {
      wanted[0] = false;
      retryingOperator.repeat(new OperatorMessage.Undrain(node), () -> true, () -> {});
    };
  }

  /** A careful operator replaces one manager at a time. */
  private void queueReplacement(Host host) {
    int id = cluster.managers.indexOf(host);
    if (id < 0) {
      return;
    }
    replacements.add(
        () -> {
          host.unseated = true;
          retryingOperator.repeat(
              new OperatorMessage.RemoveManager(id, true), () -> true, () -> replace(id, host));
        });
    if (replacements.size() == 1) {
      replacements.element().run();
    }
  }

  private void replace(int id, Host host) {
    boolean wasDamaged = host.damaged;
    damage(host).hold(Machine::wipe);
    host.release();
    retryingOperator.repeat(
        new OperatorMessage.AddManager(id, cluster.managerAddresses.get(id)),
        () -> true,
        () -> {
          cluster.note(host.name, "replaced");
          host.damaged = wasDamaged;
          host.unseated = false;
          replacements.remove();
          if (!replacements.isEmpty()) {
            replacements.element().run();
          }
        });
  }
}
