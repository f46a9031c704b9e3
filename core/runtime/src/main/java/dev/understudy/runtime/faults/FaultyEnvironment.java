package dev.understudy.runtime.faults;

import dev.understudy.env.BootMemory;
import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import dev.understudy.env.LeftThread;
import dev.understudy.env.MachineSigns;
import dev.understudy.env.Network;
import dev.understudy.env.Timer;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A real loop whose network, disk and clocks can be made to misbehave, for drills. */
public final class FaultyEnvironment implements Environment {
  private final RealEnvironment real;
  private final FaultyNetwork network;
  private final @Nullable FaultyStorage storage;
  private volatile Clock clock;

  private record Clock(long realNanos, long shownNanos, long driftPpm, long wallOffsetMillis) {
    long at(long now) {
      long elapsed = now - realNanos;
      return shownNanos + elapsed + (long) (elapsed * (driftPpm / 1e6));
    }
  }

  private FaultyEnvironment(RuntimeOptions options, Conditions first) {
    Path directory = options.directory();
    FaultyStorage files = directory == null ? null : new FaultyStorage(directory, first);
    storage = files;
    real = RealEnvironment.start(options, locked -> Objects.requireNonNull(files).over(locked));
    network = new FaultyNetwork(real, first);
    clock = new Clock(real.nanos(), real.nanos(), first.driftPpm(), first.wallOffsetMillis());
  }

  /** See {@link RealEnvironment#start(RuntimeOptions)}. */
  public static FaultyEnvironment start(RuntimeOptions options, Conditions first) {
    return new FaultyEnvironment(options, first);
  }

  /** The loop beneath, through which other threads reach this one. */
  public RealEnvironment real() {
    return real;
  }

  /** Changes the conditions, from any thread but the loop's. A power loss is over on return. */
  public void apply(Conditions next) {
    if (next.powerOff()) {
      losePower();
      return;
    }
    if (storage != null) {
      storage.apply(next);
    }
    real.execute(
        () -> {
          long now = real.nanos();
          clock = new Clock(now, clock.at(now), next.driftPpm(), next.wallOffsetMillis());
          network.apply(next);
        });
  }

  private void losePower() {
    CompletableFuture<Void> frozen = new CompletableFuture<>();
    real.execute(
        () -> {
          network.losePower();
          frozen.complete(null);
          while (true) {
            LockSupport.park();
          }
        });
    frozen.join();
    try {
      if (storage != null) {
        real.bootMemory().store(new byte[0], 0);
        storage.losePower(real.random());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public long nanos() {
    return clock.at(real.nanos());
  }

  @Override
  public long wallMillis() {
    Clock current = clock;
    long now = real.nanos();
    return real.wallMillis() + current.wallOffsetMillis() + (current.at(now) - now) / 1_000_000;
  }

  @Override
  public RandomGenerator random() {
    return real.random();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return real.schedule((long) Math.ceil(delayNanos / (1 + clock.driftPpm() / 1e6)), task);
  }

  @Override
  public long giveWay() {
    return real.giveWay();
  }

  @Override
  public void onCall() {
    real.onCall();
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    real.atEndOfTurn(task);
  }

  @Override
  public <T> void offload(int worker, Supplier<T> work, Consumer<T> then) {
    real.offload(worker, work, then);
  }

  @Override
  public <T> void offloadRead(Supplier<T> work, Consumer<T> then) {
    real.offloadRead(work, then);
  }

  @Override
  public <T> void offloadBulk(Supplier<T> work, Consumer<T> then) {
    real.offloadBulk(work, then);
  }

  @Override
  public @Nullable LeftThread replaceWorker(int worker) {
    return real.replaceWorker(worker);
  }

  @Override
  public long[] busyNanos() {
    return real.busyNanos();
  }

  @Override
  public long diskWaitNanos() {
    return real.diskWaitNanos();
  }

  @Override
  public void collectGarbage() {
    real.collectGarbage();
  }

  @Override
  public double heapShare() {
    return real.heapShare();
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public Disk disk() {
    return real.disk();
  }

  @Override
  public MachineSigns machineSigns() {
    return real.machineSigns();
  }

  @Override
  public BootMemory bootMemory() {
    return real.bootMemory();
  }

  @Override
  public void log(Level level, String message) {
    real.log(level, message);
  }

  @Override
  public void halt(String reason) {
    real.halt(reason);
  }
}
