package dev.understudy.emulator;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Identity;
import dev.understudy.env.MachineSigns;
import dev.understudy.env.Rights;
import dev.understudy.env.Work;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A computer with clocks, a disk, a network link and at most one process. */
public final class Machine {
  public static final int NO_RACK = -1;

  /** A machine outside the zones is as near to all as they are within one. */
  private static final int NO_ZONE = -1;

  /** Stands for a worker's number where a thread that only reads is meant. */
  static final int READER = -1;

  private static final int PORT = 7000;
  private static final long LONG_BLOCK_NANOS = 1_000_000_000;
  private static final int SEQUENCE_BITS = 43;

  final World world;
  final Shard shard;
  final Bandwidth out;
  final Bandwidth in;
  final Fabric.@Nullable Uplink uplink;

  final long[] work = new long[Work.values().length];

  /** Drives the hardware. Each process has a stream of its own. */
  final SeededRandom random;

  @Nullable EmulatedProcess process;

  /** A loop of that process which has a directory of its own, and no port. */
  @Nullable EmulatedProcess sideLoop;

  @Nullable String haltReason;

  /** By the directory of the loop that stored it. */
  final Map<String, byte[]> bootMemory = new HashMap<>();

  Identity identity = Identity.any(Rights.ALL);
  int buildLevel = Environment.BUILD_LEVEL;
  MachineSigns signs = MachineSigns.UNKNOWN;
  boolean powered = true;
  boolean isolated;
  boolean portClosed;
  boolean hasCompanion = true;
  long slowCallNanos;
  int powerLosses;
  final Map<Machine, Long> stalledUntil = new HashMap<>();
  int bootMemoryLosses;
  double packetLoss;
  long extraDelayNanos;
  long hash;
  long framesSent;
  long framesReceived;
  long busyNanos;
  long longestTurnNanos;
  long turnGapNanos;
  long workerDelayNanos;
  long blockingReadNanos;
  boolean hasColdData;
  IntPredicate slowedWorkers = number -> true;
  long processorPercent = 100;

  private final int index;
  private final int rack;
  private int zone = NO_ZONE;
  private long zoneDelayNanos;
  private final String name;
  private Address address;
  private final Clock clock;
  private final Drive drive;
  private boolean diskBlocksWorkers;
  private long nextOrder;
  private long nextLetter;

  Machine(World world, Shard shard, int index, String name, int rack) {
    this.world = world;
    this.shard = shard;
    this.index = index;
    this.rack = rack;
    this.name = name;
    address = new Address(name, PORT);
    random = new SeededRandom(SeededRandom.mix(world.seed(), index));
    out = new Bandwidth(world.hardware.networkMbit());
    in = new Bandwidth(world.hardware.networkMbit());
    uplink = world.fabric.uplink(rack);
    clock = new Clock(shard);
    drive = new Drive(world.hardware, random);
    nextOrder = (long) index << SEQUENCE_BITS;
    nextLetter = nextOrder;
  }

  /**
   * Powers the machine on and starts a process, whose environment may also be used between runs.
   */
  public Environment start() {
    return launch();
  }

  /** Starts a process that runs {@code main} in its first turn. */
  public void start(Consumer<Environment> main) {
    EmulatedProcess started = launch();
    started.schedule(0, () -> main.accept(started));
  }

  private EmulatedProcess launch() {
    if (process != null) {
      throw new IllegalStateException(this + " is already running");
    }
    powered = true;
    haltReason = null;
    clock.restartAt(random.nextLong(1_000_000_000L, 1_000_000_000_000_000L));
    process = new EmulatedProcess(this, "");
    return process;
  }

  /**
   * Adds a loop to the running process, unless it has one. The loop shares every fault of the
   * machine, only dials, and may halt by itself. It is for that process to call.
   */
  public void startSideLoop(String directory, Consumer<Environment> main) {
    if (sideLoop == null && process != null) {
      EmulatedProcess started = new EmulatedProcess(this, directory + "/");
      sideLoop = started;
      started.schedule(0, () -> main.accept(started));
    }
  }

  /** Makes others see its connections as they would under TLS with that certificate. */
  public void certify(Identity holder) {
    identity = holder;
  }

  /** Sets {@link Environment#buildLevel} for the processes that start here from now on. */
  public void install(int level) {
    buildLevel = level;
  }

  /** Gives its processes those signs, as if it were one machine with others that have them. */
  public void show(MachineSigns shown) {
    signs = shown;
  }

  /** Makes all work take this share of its price, as on a slower or faster machine. */
  public void scaleProcessorTime(int percent) {
    processorPercent = percent;
  }

  /** Ends the process, if any. Its connections are reset, and unsynced writes stay in the cache. */
  public void kill() {
    if (process != null) {
      process.end();
    }
  }

  /** Sets whether the end of a process here is announced by an obituary. */
  public void setCompanion(boolean present) {
    hasCompanion = present;
  }

  /** Sets how long a few of the calls that a rare branch sets aside may stay there. */
  public void setSlowCall(long nanos) {
    slowCallNanos = nanos;
  }

  /** Silences the machine until the next start. Unsynced writes are lost or torn. */
  public void powerLoss() {
    powered = false;
    powerLosses++;
    kill();
    drive.files.losePower(random);
    loseBootMemory();
  }

  /** A kill, after which the system writes out its cache and boots again. */
  public void reboot() {
    kill();
    drive.files.flush();
    loseBootMemory();
  }

  /**
   * Empties the memory that outlives a process. One that runs goes on storing where nobody will
   * read, as it does when its file is deleted.
   */
  public void loseBootMemory() {
    bootMemory.clear();
    bootMemoryLosses++;
    world.monitor.onBootMemoryLost(this);
  }

  /** A power loss, after which the disk is empty. */
  public void wipe() {
    powerLoss();
    drive.files = new FileSystem();
    drive.holdBallast(0);
    world.monitor.onHarm(this, Monitor.Harm.EMPTIED);
  }

  /** A power loss, after which the disk is as it was at the snapshot. */
  public void rollback(Drive.Snapshot snapshot) {
    powerLoss();
    restore(snapshot);
  }

  /** A kill, after which the disk is as it was at the snapshot. The machine does not reboot. */
  public void restore(Drive.Snapshot snapshot) {
    kill();
    drive.files = snapshot.files.copy();
    world.monitor.onHarm(this, Monitor.Harm.RESTORED);
  }

  /** Freezes the process while its clock runs on. */
  public void pause() {
    setPaused(true);
  }

  public void resume() {
    setPaused(false);
  }

  private void setPaused(boolean paused) {
    if (process != null) {
      process.setPaused(paused);
    }
    if (sideLoop != null) {
      sideLoop.setPaused(paused);
    }
  }

  /** Called from offloaded work: its result, and all work behind it, comes this much later. */
  public void blockWorker(long nanos) {
    if (process == null) {
      return;
    }
    if (diskBlocksWorkers
        || (nanos >= LONG_BLOCK_NANOS && process.rarely("a worker's long wait is for the disk"))) {
      process.workers.hang(nanos);
    } else {
      process.workers.block(nanos);
    }
  }

  /** Makes the kernel show such waits to be for the disk, as when a read hangs. */
  public void blameDiskForBlocks() {
    diskBlocksWorkers = true;
  }

  /** Blocks a worker for this long in each piece of work, and again in each read or freeze. */
  public void slowWorkers(long nanos) {
    slowWorkers(number -> true, nanos);
  }

  /** The same for only some. */
  public void slowWorkers(IntPredicate numbers, long nanos) {
    slowedWorkers = numbers;
    workerDelayNanos = nanos;
  }

  /** Blocks a worker for this long in each read, and nowhere else. */
  public void slowBlockingReads(long nanos) {
    blockingReadNanos = nanos;
  }

  /** The same, with caches that keep losing all, as if the data were far larger. */
  public void setColdReads(long nanos) {
    blockingReadNanos = nanos;
    hasColdData = true;
  }

  /** Ends such a wait early. */
  public void unblockWorker() {
    if (process != null) {
      process.workers.unblock();
    }
  }

  /** Silently loses all traffic to and from this machine. */
  public void isolate() {
    isolated = true;
  }

  public void rejoin() {
    isolated = false;
  }

  /** Silently drops every dial, as a firewall does. Open connections go on. */
  public void closePort(boolean closed) {
    portClosed = closed;
  }

  /** Loses this share of the packets, and delays the rest, in both directions. */
  public void degradeNetwork(double loss, Duration delay) {
    packetLoss = loss;
    extraDelayNanos = delay.toNanos();
  }

  /** Changes the speed of its link, both ways. */
  public void limitNetwork(long mbit) {
    out.setMbit(mbit);
    in.setMbit(mbit);
  }

  /**
   * Lets code that runs on this machine reach state that machines share: the action runs on the
   * world's thread after this window, in order of time and then of machine.
   */
  public void tell(Runnable action) {
    shard.notices.add(new Shard.Notice(shard.now, index, action));
  }

  /**
   * As {@link #tell(Runnable)}, for an action that changes only state that belongs to the key. It
   * runs during the next window, beside those of other keys, and must not call the world.
   */
  public void tell(int key, Runnable action) {
    world.mailroom.post(key, shard.now, nextLetter++, action);
  }

  /** True time, as of the event that this machine is handling. */
  public long trueNanos() {
    return shard.now;
  }

  /**
   * Until when waits to retransmit hold up every connection between the two machines. That may be
   * long after their cause.
   */
  public long stalledUntilNanos(Machine remote) {
    long last =
        Math.max(stalledUntil.getOrDefault(remote, 0L), remote.stalledUntil.getOrDefault(this, 0L));
    return process == null ? last : Math.min(last, process.sockets.flowsSinceNanos(remote));
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Why the last process halted or crashed, if it did. */
  public @Nullable String haltReason() {
    return haltReason;
  }

  public Drive drive() {
    return drive;
  }

  public Clock clock() {
    return clock;
  }

  public Address address() {
    return address;
  }

  /** As pods may while they are down. Each keeps its name and its disk. */
  public void swapAddressWith(Machine other) {
    Address own = address;
    address = other.address;
    other.address = own;
    world.fabric.move(this);
    world.fabric.move(other);
  }

  public String name() {
    return name;
  }

  /** The machine's position in {@link World#machines}. */
  public int index() {
    return index;
  }

  public int rack() {
    return rack;
  }

  /** Call it before the machine starts. What it sends to another zone takes that much longer. */
  public void placeInZone(int zone, long delayNanos) {
    this.zone = zone;
    zoneDelayNanos = delayNanos;
  }

  long zoneDelayNanosTo(Machine other) {
    return other.zone == zone || other.zone == NO_ZONE ? 0 : zoneDelayNanos;
  }

  /** What the machine's processes have done so far. */
  public Usage usage() {
    return new Usage(framesSent, framesReceived, busyNanos);
  }

  /** Running totals. Processor time is the model's, and includes that of the disk's threads. */
  public record Usage(long framesSent, long framesReceived, long busyNanos) {}

  /** How much of that work the machine's processes have done so far. */
  public long count(Work kind) {
    return work[kind.ordinal()];
  }

  /** The longest turn since this was last asked. */
  public long takeLongestTurnNanos() {
    long longest = longestTurnNanos;
    longestTurnNanos = 0;
    return longest;
  }

  /** Lets the loop leave its connections unread for up to this long, as a real one would. */
  public void setTurnGap(long nanos) {
    turnGapNanos = nanos;
  }

  @Override
  public String toString() {
    return name();
  }

  void schedule(long delayNanos, Event event) {
    stamp(event, shard.now + delayNanos);
    shard.add(event);
  }

  void stamp(Event event, long time) {
    event.time = time;
    event.order = nextOrder++;
  }

  void record(long value) {
    hash = SeededRandom.mix(hash, value);
  }
}
