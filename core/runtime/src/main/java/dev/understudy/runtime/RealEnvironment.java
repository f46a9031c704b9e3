package dev.understudy.runtime;

import dev.understudy.env.Address;
import dev.understudy.env.BootMemory;
import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import dev.understudy.env.LeftThread;
import dev.understudy.env.MachineSigns;
import dev.understudy.env.Network;
import dev.understudy.env.Pacing;
import dev.understudy.env.Timer;
import dev.understudy.runtime.disk.BootFiles;
import dev.understudy.runtime.disk.DataDirectory;
import dev.understudy.runtime.disk.LaneDisk;
import dev.understudy.runtime.disk.MappedMemory;
import dev.understudy.runtime.disk.ReadThreads;
import dev.understudy.runtime.disk.Storage;
import dev.understudy.runtime.net.NettyNetwork;
import dev.understudy.runtime.net.Ports;
import dev.understudy.runtime.obituary.ObituaryProcess;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One loop on epoll and real files. Other threads reach it through {@link #execute} and {@link
 * #call}; the methods of {@link Environment}, other than the clocks, are for the loop's own thread.
 */
public final class RealEnvironment implements Environment, Executor, AutoCloseable {
  private static final long WATCH_PAUSE_NANOS = 100_000_000;

  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  final Loop loop;
  private final NettyNetwork network;
  private final @Nullable DataDirectory directory;
  private final @Nullable LaneDisk disk;
  private final MappedMemory bootMemory;
  private final String name;
  private final List<Worker> workers = new CopyOnWriteArrayList<>();
  private final ExecutorService bulkWorker;
  private final ReadThreads readThreads;
  private final ExecutorService watcher;
  private volatile MachineSigns machineSigns = MachineSigns.UNKNOWN;

  private RealEnvironment(
      RuntimeOptions options, @Nullable DataDirectory directory, UnaryOperator<Storage> wrapper) {
    this.directory = directory;
    loop = new Loop(options.name(), options.onFatal());
    network = new NettyNetwork(loop, options);
    disk = directory == null ? null : new LaneDisk(loop, wrapper.apply(directory));
    bootMemory = openBootMemory(options);
    name = options.name();
    bulkWorker = loop.newHelper("copies");
    readThreads = new ReadThreads(name + "-reads-");
    watcher = loop.newHelper("directory");
  }

  private MappedMemory openBootMemory(RuntimeOptions options) {
    Path directory = options.directory();
    try {
      return directory == null
          ? MappedMemory.none()
          : BootFiles.ofThisMachine().open(directory, options.name());
    } catch (IOException failure) {
      loop.log(
          Level.WARN,
          "cannot keep a proof of the disk in /dev/shm, so a crash of this process will count as"
              + " a power loss: "
              + failure);
      return MappedMemory.none();
    }
  }

  /**
   * Checks the address, locks the directory and starts the loop.
   *
   * @throws SetupException if the port is taken or not allowed, or the directory is in use
   */
  public static RealEnvironment start(RuntimeOptions options) {
    return start(options, UnaryOperator.identity());
  }

  /** As {@link #start(RuntimeOptions)}, with something between the loop and its files. */
  public static RealEnvironment start(RuntimeOptions options, UnaryOperator<Storage> wrapper) {
    Address listen = options.listen();
    if (listen != null) {
      Ports.requireFree(options.security().bindable(listen));
    }
    Path directory = options.directory();
    if (directory == null) {
      return new RealEnvironment(options, null, wrapper);
    }
    DataDirectory locked = DataDirectory.lock(directory);
    RealEnvironment env = new RealEnvironment(options, locked, wrapper);
    if (listen != null) {
      env.machineSigns = ThisMachine.signs(options.security().bindable(listen).getAddress());
    }
    env.startThreads();
    env.watcher.execute(() -> env.loop.guard(() -> watch(locked)));
    return env;
  }

  /** A server may be unable to start a thread later, and it cannot do without these. */
  private void startThreads() {
    bulkWorker.execute(() -> {});
    readThreads.execute(() -> {});
  }

  /**
   * Holds the loop's directory open until the process ends, so that no file of a volume that is
   * mounted late is ever touched. It must come before the first use of the disk.
   *
   * @return the path for code that opens files there by itself. Messages show the usual one.
   */
  public Path holdDirectory() {
    return Objects.requireNonNull(directory, "this loop has no directory").hold();
  }

  /** What a process goes on writing to a hidden directory is missing at its next start. */
  private static void watch(DataDirectory directory) {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        directory.requireInPlace();
      } catch (IOException unknown) {
        // That does not show that another directory is there.
      }
      LockSupport.parkNanos(WATCH_PAUSE_NANOS);
    }
  }

  /** Has the companion send this loop's obituaries. It must come before their first use. */
  public void setCompanion(ObituaryProcess obituaryProcess) {
    network.obituaries.obituaryProcess = obituaryProcess;
  }

  /** Runs a task on the loop. Safe from any thread; a stopped loop drops it. */
  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  /** Computes a value on the loop, for another thread. An exception goes to the caller only. */
  public <T> CompletableFuture<T> call(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this);
  }

  /** Lets the loop gather work for up to this long, as {@link Pacing} decides. */
  public void setTurnGap(long nanos) {
    pace(new Pacing(nanos, new Processors(loop.poller().busy)::busyShare));
    execute(() -> loop.poller().mayGather = nanos > 0);
  }

  void pace(Pacing pacing) {
    execute(() -> loop.ticks.follow(pacing));
  }

  /** Polls for this long after sending anything, since waking a thread takes tens of µs. */
  public void setSpin(long nanos) {
    execute(() -> loop.setSpin(nanos));
  }

  public boolean inLoop() {
    return loop.isCurrent();
  }

  /** For Netty servers that share this loop's thread. */
  public EventLoop eventLoop() {
    return loop.netty();
  }

  /** Linux counts this clock from boot, so it is positive and a machine's processes share it. */
  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, task);
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  public long giveWay() {
    long startNanos = nanos();
    Thread.yield();
    return nanos() - startNanos;
  }

  @Override
  public void onCall() {
    loop.poller().gathering.onCall();
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    loop.atEndOfTurn(task);
  }

  @Override
  public <T> void offload(int number, Supplier<T> work, Consumer<T> then) {
    while (workers.size() <= number) {
      workers.add(new Worker(name + "-worker" + (workers.isEmpty() ? "" : "-" + workers.size())));
    }
    runOn(workers.get(number), work, then);
  }

  @Override
  public <T> void offloadRead(Supplier<T> work, Consumer<T> then) {
    runOn(readThreads, work, then);
  }

  @Override
  public <T> void offloadBulk(Supplier<T> work, Consumer<T> then) {
    runOn(bulkWorker, work, then);
  }

  @Override
  public @Nullable LeftThread replaceWorker(int number) {
    return workers.get(number).replaceThread();
  }

  @Override
  public long[] busyNanos() {
    long now = nanos();
    long[] totals = new long[1 + workers.size()];
    Arrays.setAll(
        totals, i -> (i == 0 ? loop.poller().busy : workers.get(i - 1).busy).totalNanos(now));
    return totals;
  }

  @Override
  public long diskWaitNanos() {
    long now = nanos();
    return workers.stream()
        .mapToLong(worker -> worker.diskWaitNanos(now))
        .reduce(readThreads.diskWaitNanos(now), Math::max);
  }

  @Override
  public void collectGarbage() {
    System.gc();
  }

  @Override
  public double heapShare() {
    return Heap.longLivedShare();
  }

  private <T> void runOn(Executor helper, Supplier<T> work, Consumer<T> then) {
    helper.execute(
        () ->
            loop.guard(
                () -> {
                  T result = work.get();
                  loop.execute(() -> then.accept(result));
                }));
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public Disk disk() {
    return Objects.requireNonNull(disk, "this loop has no directory");
  }

  @Override
  public MachineSigns machineSigns() {
    return machineSigns;
  }

  /** Gives a loop that does not listen the signs of another in its process. */
  public void shareMachineWith(RealEnvironment other) {
    machineSigns = other.machineSigns;
  }

  @Override
  public BootMemory bootMemory() {
    return bootMemory;
  }

  @Override
  public void log(Level level, String message) {
    loop.log(level, withPlainPaths(message));
  }

  private String withPlainPaths(String message) {
    return directory == null ? message : directory.withPlainPaths(message);
  }

  @Override
  public void halt(String reason) {
    Halt halt = new Halt(withPlainPaths(reason));
    loop.fail(halt);
    throw halt;
  }

  /** Stops the loop, closes its connections and files, and frees its port and directory. */
  @Override
  public void close() {
    loop.close();
    workers.forEach(Worker::shutdown);
    bulkWorker.shutdown();
    readThreads.shutdown();
    watcher.shutdownNow();
    network.close();
    bootMemory.close();
    if (disk != null) {
      disk.close();
    }
  }
}
