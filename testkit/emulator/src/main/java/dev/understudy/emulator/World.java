package dev.understudy.emulator;

import dev.understudy.env.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Machines, a network between them, and virtual time.
 *
 * <p>Time passes in windows no longer than the network's latency. Nothing that a machine does in a
 * window can reach another within it, so machines may run on any number of threads with the same
 * result. Faults, and every other call on a world or a machine, belong between windows: before or
 * after a run, or in an action given to {@link #after} or {@link Machine#tell}. On one thread all
 * events also run in order of time, so a test's processes may share objects.
 */
public final class World implements AutoCloseable {
  private static final int SHARDS_PER_THREAD = 8;
  private static final int LANES_PER_THREAD = 2;
  private static final Comparator<Shard.Notice> NOTICE_ORDER =
      Comparator.comparingLong(Shard.Notice::time).thenComparingInt(Shard.Notice::machine);

  final Hardware hardware;
  final Fabric fabric;
  final DeferredActions mailroom;
  Monitor monitor = new Monitor() {};
  @Nullable Breakpoint breakpoint;
  boolean tracing;
  boolean takesRareBranches;
  final Set<String> withheldBranches = new HashSet<>();

  private final long seed;
  private final Shard[] shards;
  private final RoundThreads roundThreads;
  private final List<Machine> machines = new ArrayList<>();
  private final List<Shard.Notice> notices = new ArrayList<>();
  private final PriorityQueue<Action> actions =
      new PriorityQueue<>(Comparator.comparingLong(Action::time).thenComparingLong(Action::order));
  private long actionCount;
  private long now;
  private int buildLevel = Environment.BUILD_LEVEL;

  record Breakpoint(String machine, long nanos, Runnable task) {}

  private record Action(long time, long order, Runnable task) {}

  public World(long seed) {
    this(seed, Hardware.DEFAULTS, 1);
  }

  /** A world with more than one thread has to be closed. */
  public World(long seed, Hardware hardware, int threads) {
    this.seed = seed;
    this.hardware = hardware;
    fabric = new Fabric(hardware);
    shards = new Shard[threads == 1 ? 1 : threads * SHARDS_PER_THREAD];
    Arrays.setAll(shards, i -> new Shard());
    mailroom = new DeferredActions(threads == 1 ? 1 : threads * LANES_PER_THREAD);
    roundThreads = new RoundThreads(threads);
  }

  /** Adds a machine outside the racks. */
  public Machine add(String name) {
    return add(name, Machine.NO_RACK);
  }

  /** Adds a machine with an empty disk and no process. Its name is the host of its address. */
  public Machine add(String name, int rack) {
    int index = machines.size();
    // Machines that share an uplink must take their turns on it in one thread.
    boolean sharesUplink = rack != Machine.NO_RACK && hardware.uplinkMbit() > 0;
    Shard shard = shards[(sharesUplink ? rack : index) % shards.length];
    Machine machine = new Machine(this, shard, index, name, rack);
    machine.drive().onDamage = () -> monitor.onHarm(machine, Monitor.Harm.DAMAGED);
    machine.install(buildLevel);
    fabric.plugIn(machine);
    machines.add(machine);
    return machine;
  }

  /** See {@link Machine#install}. It is for the machines that are added from now on. */
  public void install(int level) {
    buildLevel = level;
  }

  public List<Machine> machines() {
    return Collections.unmodifiableList(machines);
  }

  public void monitor(Monitor newMonitor) {
    monitor = newMonitor;
    tracing = newMonitor.tracing();
  }

  /** Lets {@link Environment#rarely} come true, for branches and at rates drawn from the seed. */
  public void takeRareBranches(boolean take) {
    takesRareBranches = take;
  }

  /** Keeps one rare branch from being taken, until the result is run. It is still drawn for. */
  public Runnable withholdRareBranch(String branch) {
    withheldBranches.add(branch);
    return () -> withheldBranches.remove(branch);
  }

  /** Silently loses all traffic between two sets of machines, until the result is run. */
  public Runnable cut(Collection<Machine> some, Collection<Machine> others) {
    Runnable there = cutOneWay(some, others);
    Runnable back = cutOneWay(others, some);
    return () -> {
      there.run();
      back.run();
    };
  }

  /** Silently loses what some machines send to others, until the result is run. */
  public Runnable cutOneWay(Collection<Machine> senders, Collection<Machine> receivers) {
    return fabric.cut(senders, receivers, 0);
  }

  /**
   * Silently loses the full packets that some machines send to others, until the result is run. A
   * connection works until its first long frame, and all that follows waits behind that.
   */
  public Runnable dropLargePackets(Collection<Machine> senders, Collection<Machine> receivers) {
    return dropPacketsFrom(Transmitter.SEGMENT_BYTES, senders, receivers);
  }

  /** The same for a path that fails only frames of so many bytes or more, as with a larger MTU. */
  public Runnable dropPacketsFrom(
      int bytes, Collection<Machine> senders, Collection<Machine> receivers) {
    return fabric.cut(senders, receivers, bytes);
  }

  /** Ends every cut, isolation and bad network. */
  public void heal() {
    fabric.healCuts();
    for (Machine machine : machines) {
      machine.rejoin();
      machine.degradeNetwork(0, Duration.ZERO);
    }
  }

  /** Runs a task inside the named machine's first turn from that time on, before anything else. */
  public void breakAt(String machine, long nanos, Runnable task) {
    breakpoint = new Breakpoint(machine, nanos, task);
  }

  /** Runs a task between windows, after the delay. */
  public void after(Duration delay, Runnable task) {
    actions.add(new Action(now + delay.toNanos(), actionCount++, task));
  }

  public void runFor(Duration time) {
    runUntil(() -> false, time);
  }

  /** Runs until the condition holds, and says whether it did within the limit. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    boolean held = runWindows(condition, now + limit.toNanos());
    deliverKeyed();
    return held;
  }

  /** Between windows: runs now what machines have left under keys for the next window. */
  public void deliverKeyed() {
    mailroom.collect();
    roundThreads.run(mailroom.lanes(), mailroom::deliver);
  }

  /** Whether no cut, isolation or loss of power parts the two, either way. */
  public boolean areLinked(Machine one, Machine other) {
    return fabric.carries(one, other, Transmitter.SEGMENT_BYTES)
        && fabric.carries(other, one, Transmitter.SEGMENT_BYTES);
  }

  private boolean runWindows(BooleanSupplier condition, long deadline) {
    while (true) {
      while (!actions.isEmpty() && actions.element().time() <= now) {
        actions.remove().task().run();
      }
      deliverNotices();
      if (condition.getAsBoolean()) {
        return true;
      }
      if (now >= deadline) {
        return false;
      }
      runWindow(actions.isEmpty() ? deadline : Math.min(deadline, actions.element().time()));
      deliverNotices();
    }
  }

  /** Runs until the condition holds, and fails with the seed if it does not within the limit. */
  public void await(BooleanSupplier condition, Duration limit) {
    if (!runUntil(condition, limit)) {
      throw new AssertionError("still waiting after " + limit + " with seed " + seed);
    }
  }

  private void runWindow(long limit) {
    long first = limit;
    for (Shard shard : shards) {
      first = Math.min(first, shard.nextTime());
    }
    long end = Math.min(limit, first + hardware.latencyNanos());
    mailroom.collect();
    if (shards.length == 1) {
      mailroom.deliver(0);
      shards[0].runBefore(end);
    } else {
      int lanes = mailroom.lanes();
      roundThreads.run(
          lanes + shards.length,
          task -> {
            if (task < shards.length) {
              shards[task].runBefore(end);
            } else {
              mailroom.deliver(task - shards.length);
            }
          });
    }
    now = end;
  }

  private void deliverNotices() {
    for (Shard shard : shards) {
      if (!shard.notices.isEmpty()) {
        notices.addAll(shard.notices);
        shard.notices.clear();
      }
    }
    if (notices.isEmpty()) {
      return;
    }
    try {
      notices.sort(NOTICE_ORDER);
      for (Shard.Notice notice : notices) {
        notice.action().run();
      }
    } finally {
      notices.clear();
    }
  }

  /** Lets the collector take processes that have ended, which their timers would keep until due. */
  public void releaseDeadProcesses() {
    Arrays.stream(shards).forEach(Shard::releaseDead);
  }

  /** True time since the world began. */
  public long nanos() {
    return now;
  }

  public Hardware hardware() {
    return hardware;
  }

  public long seed() {
    return seed;
  }

  public long events() {
    return Arrays.stream(shards).mapToLong(shard -> shard.events).sum();
  }

  /** Covers the time of every turn of every process, each frame's bytes and each disk write. */
  public long traceHash() {
    long hash = 0;
    for (Machine machine : machines) {
      hash = SeededRandom.mix(hash, machine.hash);
    }
    return hash;
  }

  public Coverage coverage() {
    Coverage all = new Coverage();
    for (Shard shard : shards) {
      all.addAll(shard.coverage);
    }
    return all;
  }

  @Override
  public void close() {
    roundThreads.close();
  }
}
