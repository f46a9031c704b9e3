package dev.understudy.process;

import dev.understudy.env.Environment;
import dev.understudy.node.keeper.LogKeeper;
import dev.understudy.protocol.Observer;
import dev.understudy.runtime.OwnThreads;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.faults.FaultyEnvironment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs a manager's {@link LogKeeper} on a loop of its own. Whatever stops that loop leaves the
 * manager running.
 */
final class LogKeeperLoop {

  private final String name;
  private final Path directory;
  private final Security security;
  private final @Nullable FaultFile faults;
  private final LogKeeper.Options options;
  private final AtomicBoolean isWanted = new AtomicBoolean();

  /** Opening a directory blocks, which the manager's loop must not. It owns the fields below. */
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(OwnThreads.factory("log-keeper"));

  private @Nullable Running running;
  private volatile @Nullable RealEnvironment managersLoop;
  private boolean isStopped;

  private record Running(RealEnvironment loop, Environment env, LogKeeper keeper) {}

  LogKeeperLoop(
      String manager,
      Path directory,
      Security security,
      @Nullable FaultFile faults,
      LogKeeper.Options options) {
    name = manager + "." + LogKeeper.DIRECTORY;
    this.directory = directory;
    this.security = security;
    this.faults = faults;
    this.options = options;
  }

  /** One that has run before starts at once, since a rebuild of the managers must hear it. */
  void runBeside(RealEnvironment managersLoop, ProcessRole manager) {
    this.managersLoop = managersLoop;
    if (Files.exists(directory)) {
      want();
    }
    managersLoop.execute(() -> manager.whenLogKeeperIsNeeded(this::want));
  }

  private void want() {
    if (!isWanted.getAndSet(true)) {
      thread.execute(this::start);
    }
  }

  private void start() {
    if (isStopped) {
      return;
    }
    RuntimeOptions runtime = new RuntimeOptions(name, null, directory, security, 0, this::onFatal);
    try {
      FaultyEnvironment faulty = faults == null ? null : faults.start(runtime);
      RealEnvironment loop = faulty == null ? RealEnvironment.start(runtime) : faulty.real();
      Environment env = faulty == null ? loop : faulty;
      loop.holdDirectory();
      loop.shareMachineWith(Objects.requireNonNull(managersLoop));
      running =
          new Running(
              loop, env, loop.call(() -> LogKeeper.start(env, options, new Observer() {})).join());
    } catch (RuntimeException failure) {
      onFatal(failure);
    }
  }

  private void onFatal(Throwable cause) {
    LoggerFactory.getLogger(name)
        .error("ALARM: the log keeper has stopped, and will start again", cause);
    thread.execute(
        () -> {
          if (running != null) {
            if (faults != null) {
              faults.forget(running.env);
            }
            running.loop.close();
            running = null;
          }
          var unused =
              thread.schedule(this::start, LogKeeper.RESTART_PAUSE.toSeconds(), TimeUnit.SECONDS);
        });
  }

  void stop(Runnable then) {
    thread.execute(
        () -> {
          isStopped = true;
          Running last = running;
          if (last == null) {
            then.run();
          } else {
            last.loop.execute(() -> last.keeper.stop(then));
          }
        });
  }
}
