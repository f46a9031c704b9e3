package dev.understudy.emulator;

import dev.understudy.env.BootMemory;
import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import dev.understudy.env.MachineSigns;
import dev.understudy.env.Network;
import dev.understudy.env.Timer;
import dev.understudy.env.Work;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One life of a machine's process: a loop that works in turns. A turn happens at one instant, and
 * then keeps the loop busy for what it cost, so that whatever arrives meanwhile shares the next.
 */
final class EmulatedProcess implements Environment {
  private static final int BATCHES_FOR_AN_EVICTION = 8;
  private static final long PRETENDED_CALL_NANOS = 3_000_000;

  /** In lengths of the slowest call. More of them would be an overload. */
  private static final int SLOW_CALL_SPACING = 2;

  /** Lets time pass for a task that does nothing but ask for another. */
  private static final long TASK_NANOS = 500;

  private static final int MAX_END_OF_TURN_TASKS = 10_000_000;

  /** Keeps far-off timers from overflowing the clock. */
  private static final long LONGEST_DELAY_NANOS = 1L << 60;

  /** One in how many times a rare branch is taken. Each branch draws one for a whole run. */
  private static final int[] RARITIES = {0, 0, 0, 200, 20, 3};

  final Machine machine;

  /** What its files' names start with on the drive. It is empty unless this is a side loop. */
  final String directory;

  private final int buildLevel;
  final Sockets sockets;
  final Workers workers = new Workers(this);
  final Ticks ticks = new Ticks(this);
  boolean alive = true;

  /** What the turn in progress has cost so far. */
  long spentNanos;

  private final SeededRandom random;
  private final EmulatedDisk disk;
  private final BootMemory bootMemory;
  private final ArrayDeque<Runnable> ready = new ArrayDeque<>(4);
  private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>(4);
  private final Event nextTurn = Event.of(this::onTurnDue);
  private boolean turnDue;
  private long nextSlowCallNanos = Long.MIN_VALUE;
  private boolean inTurn;
  private boolean paused;
  private long busyUntil;
  private long loopNanos;

  EmulatedProcess(Machine machine, String directory) {
    this.directory = directory;
    this.machine = machine;
    buildLevel = machine.buildLevel;
    random = new SeededRandom(machine.random.nextLong());
    sockets = new Sockets(this);
    disk = new EmulatedDisk(this);
    bootMemory = new EmulatedMemory(this);
  }

  /** Called by an event: runs the task now if the loop is idle, or else in the next turn. */
  void wake(Runnable task) {
    if (alive) {
      ready.add(task);
      if (turnDue || inTurn || paused || machine.shard.now < busyUntil) {
        requestTurn();
      } else {
        turn();
      }
    }
  }

  /** As {@link #wake}, with all of them in one turn. */
  void wakeAll(List<Runnable> tasks) {
    if (alive) {
      ready.addAll(tasks.subList(0, tasks.size() - 1));
      wake(tasks.get(tasks.size() - 1));
    }
  }

  /** Runs the task in the next turn. */
  void defer(Runnable task) {
    if (alive) {
      ready.add(task);
      requestTurn();
    }
  }

  void setPaused(boolean pause) {
    paused = pause;
    requestTurn();
  }

  void end() {
    if (alive) {
      alive = false;
      EmulatedProcess sideLoop = machine.sideLoop;
      machine.sideLoop = null;
      if (directory.isEmpty()) {
        machine.process = null;
        if (sideLoop != null) {
          sideLoop.end();
        }
      }
      ready.clear();
      endOfTurn.clear();
      sockets.resetAll();
    }
  }

  private void requestTurn() {
    if (!turnDue && !inTurn && !paused && !(ready.isEmpty() && endOfTurn.isEmpty())) {
      turnDue = true;
      machine.schedule(Math.max(0, busyUntil - machine.shard.now), nextTurn);
    }
  }

  private void onTurnDue() {
    turnDue = false;
    if (alive && !paused) {
      turn();
    }
  }

  private void turn() {
    long now = machine.shard.now;
    machine.record(now);
    World.Breakpoint stop = machine.world.breakpoint;
    if (stop != null && now >= stop.nanos() && machine.name().equals(stop.machine())) {
      machine.world.breakpoint = null;
      stop.task().run();
    }
    inTurn = true;
    spentNanos = 0;
    if (now > busyUntil) {
      did(Work.WAKE_UP);
    }
    try {
      for (int left = ready.size(); left > 0 && alive; left--) {
        spentNanos += TASK_NANOS;
        ready.remove().run();
      }
      for (int done = 0; !endOfTurn.isEmpty(); done++) {
        if (done == MAX_END_OF_TURN_TASKS) {
          throw new IllegalStateException(
              "a turn does not end: "
                  + endOfTurn.element().getClass().getName().split("[$]", -1)[0]);
        }
        endOfTurn.remove().run();
      }
    } catch (Halted halted) {
      // The process has ended, and the monitor has been told why.
    } catch (RuntimeException | AssertionError | StackOverflowError | LinkageError thrown) {
      machine.haltReason = thrown.toString();
      end();
      machine.tell(() -> machine.world.monitor.onCrash(now, machine, thrown));
    }
    busyUntil = now + spentNanos;
    inTurn = false;
    loopNanos += spentNanos;
    machine.busyNanos += spentNanos;
    machine.longestTurnNanos = Math.max(machine.longestTurnNanos, spentNanos);
    spentNanos = 0;
    requestTurn();
  }

  @Override
  public void did(Work work) {
    did(work, 1);
  }

  void did(Work work, long count) {
    long nanos =
        machine.world.hardware.prices().nanos(work, count) * machine.processorPercent / 100;
    machine.work[work.ordinal()] += count;
    if (work == Work.CALL) {
      workers.block(nanos);
    } else if (work == Work.FREEZE) {
      workers.block(nanos);
      workers.delay();
    }
    if (!work.isOnLoop()) {
      machine.busyNanos += nanos;
    } else if (inTurn) {
      spentNanos += nanos;
    }
  }

  @Override
  public long nanos() {
    return machine.clock().nanos();
  }

  @Override
  public long loopNanos() {
    return nanos() + spentNanos;
  }

  @Override
  public long workerNanos() {
    return nanos() + workers.blockedNanos();
  }

  @Override
  public long wallMillis() {
    return machine.clock().wallMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    long delay = Math.max(0, Math.min(delayNanos, LONGEST_DELAY_NANOS));
    Alarm alarm = new Alarm(nanos() + delay, task);
    machine.schedule(machine.clock().trueNanos(delay), alarm);
    return alarm;
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    if (alive) {
      endOfTurn.add(task);
      requestTurn();
    }
  }

  @Override
  public <T> void offload(int worker, Supplier<T> work, Consumer<T> then) {
    workers.offload(worker, work, then);
  }

  @Override
  public <T> void offloadBulk(Supplier<T> work, Consumer<T> then) {
    workers.offloadBulk(work, then);
  }

  @Override
  public <T> void offloadRead(Supplier<T> work, Consumer<T> then) {
    workers.offloadRead(work, then);
  }

  @Override
  public long[] busyNanos() {
    return LongStream.concat(LongStream.of(loopNanos), workers.busyNanos()).toArray();
  }

  @Override
  public long diskWaitNanos() {
    return workers.diskWaitNanos();
  }

  @Override
  public Network network() {
    return sockets;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public BootMemory bootMemory() {
    return bootMemory;
  }

  @Override
  public boolean rarely(String branch) {
    if (!machine.world.takesRareBranches) {
      return false;
    }
    long draw = SeededRandom.mix(machine.world.seed(), branch.hashCode());
    int rarity = RARITIES[Math.floorMod(draw, RARITIES.length)];
    boolean isDrawn = rarity > 0 && machine.random.nextInt(rarity) == 0;
    boolean taken = isDrawn && !machine.world.withheldBranches.contains(branch);
    machine.shard.coverage.count(branch, taken ? 1 : 0);
    return taken;
  }

  @Override
  public boolean pretendsEviction() {
    return machine.hasColdData && machine.random.nextInt(BATCHES_FOR_AN_EVICTION) == 0;
  }

  @Override
  public long pretendedCallNanos() {
    boolean isSlow = machine.slowCallNanos > 0 && nanos() >= nextSlowCallNanos;
    if (isSlow) {
      reached("a call stays aside for long");
      nextSlowCallNanos = nanos() + SLOW_CALL_SPACING * machine.slowCallNanos;
    }
    return random.nextLong(isSlow ? machine.slowCallNanos : PRETENDED_CALL_NANOS);
  }

  @Override
  public void reached(String branch) {
    machine.shard.coverage.count(branch, 1);
  }

  @Override
  public void log(Level level, String message) {
    long now = machine.shard.now;
    machine.tell(() -> machine.world.monitor.onLog(now, machine, level, message));
  }

  @Override
  public boolean tracing() {
    return machine.world.tracing;
  }

  @Override
  public void trace(int partition, Object event) {
    if (tracing()) {
      long now = machine.shard.now;
      // A message's bytes may be used again before the monitor is told.
      String line = event.toString();
      machine.tell(
          () -> {
            machine.world.monitor.onTrace(now, machine, partition, line);
            machine.world.monitor.onEvent(machine, partition, event);
          });
    }
  }

  @Override
  public MachineSigns machineSigns() {
    return machine.signs;
  }

  @Override
  public int buildLevel() {
    return buildLevel;
  }

  @Override
  public void halt(String reason) {
    if (alive) {
      long now = machine.shard.now;
      end();
      if (directory.isEmpty()) {
        machine.haltReason = reason;
        machine.tell(() -> machine.world.monitor.onHalt(now, machine, reason));
      } else {
        machine.tell(() -> machine.world.monitor.onSideLoopHalt(now, machine, reason));
      }
    }
    if (inTurn) {
      throw new Halted();
    }
  }

  /** Unwinds the turn of a process that has halted. */
  private static final class Halted extends Error {
    private static final long serialVersionUID = 1;

    Halted() {
      super(null, null, false, false);
    }
  }

  private final class Alarm extends Event implements Timer, Runnable {
    private final long dueNanos;
    private @Nullable Runnable task;

    Alarm(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    @Override
    void fire() {
      if (task == null || !alive) {
        return;
      }
      long early = dueNanos - nanos();
      if (early > 0) {
        // The clock has slowed since the timer was set.
        machine.schedule(machine.clock().trueNanos(early), this);
      } else {
        wake(this);
      }
    }

    @Override
    public void run() {
      Runnable due = task;
      task = null;
      if (due != null) {
        due.run();
      }
    }

    @Override
    void releaseIfDead() {
      if (!alive) {
        cancel();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
