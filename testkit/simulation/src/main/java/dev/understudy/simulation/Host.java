package dev.understudy.simulation;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.manager.Manager;
import dev.understudy.node.Node;
import dev.understudy.protocol.Config;
import dev.understudy.simulation.operators.RemovalOperator;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process of a scenario and the faults that are on it. Each of its loops is an emulated machine
 * of its own, and they all fail together. A supervisor restarts a process that stops itself.
 */
public final class Host {
  private static final Duration FIRST_RESTART = Duration.ofSeconds(1);
  private static final int MAX_RESTART_DOUBLINGS = 5;
  private static final Duration LEAVE_LIMIT = Duration.ofSeconds(30);

  /** A process waits 10 s for its handovers. */
  private static final Duration HEALTHY_LEAVE_LIMIT = Duration.ofSeconds(12);

  /** For how long a write that met a full disk may still be on its way back. */
  private static final long FULL_MEMORY_NANOS = 5_000_000_000L;

  public final String name;
  public final List<Machine> loops;
  public final List<Fault> faults = new ArrayList<>();
  public boolean damaged;
  public boolean everFaulted;

  /** When a fault of the scenario last damaged its disks, or the end of time if none has. */
  public long damagedNanos = Long.MAX_VALUE;

  /** Whether an operator is replacing this manager, so that it may have no vote. */
  public boolean unseated;

  public RemovalOperator.Stage removal = RemovalOperator.Stage.NONE;

  /** Set by a story that does things to its disks of which the emulator is not told. */
  boolean mayHalt;

  /** How many of its loops it starts. A story may lower that, as an empty directory allows. */
  int usedLoops;

  /** Whether its disks have ever been harmed, full or written off. */
  public boolean everHurt;

  /** When one of its disks was last seen to be full. */
  public long fullNanos = Long.MIN_VALUE;

  /** What has ever been done to its disks. */
  public final Set<Monitor.Harm> harms = EnumSet.noneOf(Monitor.Harm.class);

  /** Those of them that its disks may still show. */
  public final Set<Monitor.Harm> presentHarms = EnumSet.noneOf(Monitor.Harm.class);

  /** The partitions in which it may ever have had a copy of another disk's bad places. */
  public final BitSet copiedDamage = new BitSet(0);

  /** Whether its disks may still have such a copy. */
  public boolean showsCopiedDamage;

  /** Whether it has stopped, saying that its disks hold a last copy. */
  public boolean leftWithLastCopy;

  /** The feature level of the build that it last started with, and the highest so far. */
  public int level;

  public int highestLevel;

  /** What runs on each loop, if it is a node. */
  public final @Nullable Node[] nodes;

  public @Nullable Manager manager;

  /** That of a manager's present life. */
  public @Nullable EmulatedLogKeeper logKeeper;

  private final World world;
  private final Program program;
  private final Consumer<Boolean> onRunning;
  private final List<Consumer<Runnable>> farewells = new ArrayList<>();
  private int holds = 1;
  private int life;
  private int halts;
  private long changedAt;
  private @Nullable Runnable afterLeaving;

  /** What runs on each loop. */
  interface Program {
    /** Starts it, and gives the way to ask it for a planned stop. */
    Consumer<Runnable> start(int loop, Machine machine, Environment env);
  }

  /** The process starts at the first {@link #release}. */
  Host(
      World world, String name, List<Machine> loops, Program program, Consumer<Boolean> onRunning) {
    this.world = world;
    this.name = name;
    this.loops = loops;
    usedLoops = loops.size();
    nodes = new Node[loops.size()];
    this.program = program;
    this.onRunning = onRunning;
    loops.forEach(loop -> farewells.add(Runnable::run));
  }

  /** Stops the process in the given way, and keeps it down until a matching {@link #release}. */
  public void hold(Consumer<Machine> stop) {
    holds++;
    stop(stop);
  }

  public void release() {
    holds--;
    startIfFree();
  }

  /** A planned stop, which ends in a hold: at once, if something else stops the process first. */
  public void leave(Runnable then, Runnable onSlow) {
    if (!isRunning() || afterLeaving != null) {
      hold(Machine::kill);
      then.run();
      return;
    }
    afterLeaving = then;
    int leavingLife = life;
    Runnable stop =
        () -> {
          if (life == leavingLife) {
            stop(Machine::kill);
          }
        };
    world.after(LEAVE_LIMIT, stop);
    long askedAt = world.nanos();
    world.after(
        HEALTHY_LEAVE_LIMIT,
        () -> {
          if (life == leavingLife && healthySince() <= askedAt) {
            onSlow.run();
          }
        });
    int[] staying = {loops.size()};
    Runnable onLeft =
        () -> {
          if (--staying[0] == 0) {
            world.after(Duration.ZERO, () -> onLeft(leavingLife));
          }
        };
    for (int loop = 0; loop < loops.size(); loop++) {
      Machine machine = loops.get(loop);
      farewells.get(loop).accept(() -> machine.tell(onLeft));
    }
  }

  private void onLeft(int leavingLife) {
    if (life == leavingLife) {

      leftWithLastCopy =
          Arrays.stream(nodes).anyMatch(node -> node != null && node.hasLeftWithLastCopy());
      stop(Machine::kill);
    }
  }

  /** What its readiness probe would say. */
  public boolean isReady() {
    if (afterLeaving != null || has(Kind.PAUSE)) {
      return false;
    }
    return manager != null
        ? manager.isReady()
        : Arrays.stream(nodes, 0, usedLoops).allMatch(node -> node != null && node.isReady());
  }

  public boolean isBeingRemoved() {
    return removal == RemovalOperator.Stage.ORDERED || removal == RemovalOperator.Stage.DONE;
  }

  public boolean wasEverHurt() {
    return everHurt || mayHalt;
  }

  public void onHarm(Monitor.Harm harm) {
    harms.add(harm);
    showsCopiedDamage =
        harm == Monitor.Harm.RESTORED || (showsCopiedDamage && harm != Monitor.Harm.EMPTIED);
    switch (harm) {
      case EMPTIED -> presentHarms.clear();
      // An image may be from any time.
      case RESTORED -> presentHarms.addAll(harms);
      default -> presentHarms.add(harm);
    }
  }

  public boolean hasCopiedDamageIn(Config config) {
    return config.partitions().stream().anyMatch(copiedDamage::get);
  }

  public boolean mayFailToWrite() {
    return mayHalt || has(Kind.FULL_DISK) || fullNanos > world.nanos() - FULL_MEMORY_NANOS;
  }

  /** Whether its disks give it a reason to stop, as they are now. */
  public boolean hasReasonToHalt() {
    return mayFailToWrite() || !presentHarms.isEmpty();
  }

  public void onHalted() {
    stop(Machine::kill);
    int halted = life;
    world.after(
        FIRST_RESTART.multipliedBy(1L << Math.min(halts++, MAX_RESTART_DOUBLINGS)),
        () -> {
          if (life == halted) {
            startIfFree();
          }
        });
  }

  /** Whoever ends a fault also restarts a process that it had stopped. */
  public void revive() {
    halts = 0;
    startIfFree();
  }

  public boolean isRunning() {
    return loops.get(0).isRunning();
  }

  private boolean isHealthy() {
    return isRunning()
        && halts == 0
        && faults.stream()
            .allMatch(fault -> fault.kind() == Kind.CLOCK_JUMP || fault.kind() == Kind.CLOCK_DRIFT);
  }

  /** Since when no fault has begun or ended on it, or the end of time if it is not healthy. */
  public long healthySince() {
    return isHealthy() ? changedAt : Long.MAX_VALUE;
  }

  /** Changes whenever the process stops or starts. */
  public int life() {
    return life;
  }

  public boolean isOut() {
    return (!isRunning() && halts == 0)
        || has(Kind.PAUSE)
        || has(Kind.ISOLATE)
        || has(Kind.STALL_DISK);
  }

  private boolean has(Kind kind) {
    return faults.stream().anyMatch(fault -> fault.kind() == kind);
  }

  /** Sets the machines as the lasting faults demand. Where two overlap, the later one counts. */
  public void applyFaults() {
    changedAt = world.nanos();
    everFaulted |= !faults.isEmpty();
    for (Machine machine : loops) {
      machine.rejoin();
      machine.degradeNetwork(0, Duration.ZERO);
      machine.clock().drift(0);
      if (!has(Kind.STALL_DISK)) {
        machine.drive().stall(false);
      }
      machine.drive().fill(false);
      machine.drive().slow(Duration.ofNanos(world.hardware().syncNanos()));
      if (!has(Kind.PAUSE)) {
        machine.resume();
      }
      if (!has(Kind.SLOW_STORE)) {
        machine.unblockWorker();
      }
      faults.forEach(fault -> apply(fault, machine));
    }
    long storeNanos =
        faults.stream()
            .filter(fault -> fault.kind() == Kind.SLOW_STORE)
            .mapToLong(Fault::delayNanos)
            .reduce(0, (earlier, later) -> later);
    loops.forEach(machine -> machine.slowWorkers(storeNanos));
  }

  private static void apply(Fault fault, Machine machine) {
    switch (fault.kind()) {
      case PAUSE -> machine.pause();
      case ISOLATE -> machine.isolate();
      case BAD_NETWORK ->
          machine.degradeNetwork(fault.loss(), Duration.ofNanos(fault.delayNanos()));
      case SLOW_DISK -> machine.drive().slow(Duration.ofNanos(fault.syncNanos()));
      case STALL_DISK -> machine.drive().stall(true);
      case FULL_DISK -> machine.drive().fill(true);
      case CLOCK_DRIFT -> machine.clock().drift(fault.ppm());
      default -> {}
    }
  }

  private void stop(Consumer<Machine> how) {
    Arrays.fill(nodes, null);
    manager = null;
    logKeeper = null;
    life++;

    loops.forEach(how);
    Collections.fill(farewells, Runnable::run);
    onRunning.accept(false);
    Runnable then = afterLeaving;
    if (then != null) {
      afterLeaving = null;
      holds++;
      then.run();
    }
  }

  private void startIfFree() {
    if (holds > 0 || isRunning()) {
      return;
    }

    leftWithLastCopy = false;
    life++;
    for (int each = 0; each < usedLoops; each++) {
      int loop = each;
      Machine machine = loops.get(loop);
      Environment env = machine.start();
      level = env.buildLevel();
      highestLevel = Math.max(highestLevel, level);
      Consumer<Runnable> notStarted = Runnable::run;
      List<Consumer<Runnable>> farewell = new ArrayList<>(List.of(notStarted));
      env.schedule(0, () -> farewell.set(0, program.start(loop, machine, env)));
      farewells.set(loop, mayStop -> env.schedule(0, () -> farewell.get(0).accept(mayStop)));
    }
    applyFaults();
    onRunning.accept(true);
  }
}
