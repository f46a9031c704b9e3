package dev.understudy.process;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.node.keeper.LogKeeper;
import dev.understudy.process.diagnosis.CallLines;
import dev.understudy.process.recording.Program;
import dev.understudy.process.recording.Recorder;
import dev.understudy.process.support.Hosts;
import dev.understudy.process.support.Ranges;
import dev.understudy.process.support.Termination;
import dev.understudy.process.support.Waiting;
import dev.understudy.process.web.WebServer;
import dev.understudy.rocks.Migration;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.LogPipe;
import dev.understudy.runtime.OwnThreads;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.faults.FaultyEnvironment;
import dev.understudy.runtime.net.Ports;
import dev.understudy.runtime.obituary.ObituaryProcess;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The life of a node's or manager's process: its loops, its endpoints and its orderly stop. */
public final class Server implements Endpoints.Roles {
  /** Ends the line that tells whoever started the process that it is part of the cluster. */
  public static final String READY = " is ready";

  private static final long HANDOVER_SECONDS = 15;
  private static final long DOOM_CHECK_NANOS = 200_000_000;

  /** A companion takes some 15 MB of its own, which is too much beside a smaller heap. */
  private static final long ACCOMPANIED_HEAP_BYTES = 512L << 20;

  private final String name;
  private final boolean isNode;
  private final ServerOptions options;
  private final Security security;
  private final long turnGapNanos;
  private final List<Hosted> hosted = new ArrayList<>();
  private final @Nullable FaultFile faults;
  private @Nullable ObituaryProcess obituaryProcess;
  private @Nullable LogKeeperLoop logKeeper;
  private volatile boolean leaving;
  private BiConsumer<Environment, ProcessRole> onReady = (loop, role) -> {};

  /** Says what a loop is to run. It is asked on that loop. */
  public interface Starter {
    Program prepare(int loop);
  }

  private record Hosted(RealEnvironment loop, ProcessRole role) {}

  /** See {@link RealEnvironment#setTurnGap} for the gap. */
  public Server(Identity identity, ServerOptions options, long turnGapNanos) throws IOException {
    OwnThreads.add(Thread.currentThread());
    Thread.setDefaultUncaughtExceptionHandler(OwnThreads::onUncaught);
    name = identity.toString();
    isNode = identity.rights() == Rights.NODE;
    this.options = options;
    security = options.security.security(identity);
    this.turnGapNanos = turnGapNanos;
    faults = options.faults == null ? null : new FaultFile(options.faults);
    if (options.tethered) {
      var unused = Waiting.inBackground("tether", Server::stopAtEndOfInput);
    }
  }

  /** Sets what runs on each loop once all have joined the cluster. It is not recorded. */
  Server whenReady(BiConsumer<Environment, ProcessRole> task) {
    onReady = task;
    return this;
  }

  /** Gives a manager's process its log keeper, which runs only once it has been needed. */
  Server withLogKeeper(LogKeeper.Options keeper) {
    Path directory = options.directory.resolve(LogKeeper.DIRECTORY);
    logKeeper = new LogKeeperLoop(name, directory, security, faults, keeper);
    return this;
  }

  /**
   * Runs one loop in each subdirectory, until the process is stopped.
   *
   * @param identity what must never change about the process that uses the directory
   */
  public int run(
      String identity, List<String> subdirectories, int defaultMaxConnections, Starter starter)
      throws IOException {
    int maxConnections =
        Ranges.require(
            "--max-connections",
            Objects.requireNonNullElse(options.maxConnections, defaultMaxConnections),
            1,
            1_000_000);
    for (int loop = 0; loop < subdirectories.size(); loop++) {
      Ports.requireFree(security.bindable(options.listening(options.address(loop).port())));
    }
    if (options.httpPort != 0) {
      Ports.requireFree(
          security.bindable(
              options.listening(Ranges.require("--http-port", options.httpPort, 1, 65_535))));
    }
    if (options.bind == null) {
      Hosts.requireReachable(options.host, options.managers().stream().map(Address::host).toList());
    }
    DirectoryOwner.claim(options.directory, identity);
    LogPipe.install();
    CallLines.install();
    if (isNode && Runtime.getRuntime().maxMemory() > ACCOMPANIED_HEAP_BYTES) {
      startCompanion();
    }
    for (int loop = 0; loop < subdirectories.size(); loop++) {
      Path directory = options.directory.resolve(subdirectories.get(loop));
      Migration.run(directory, LoggerFactory.getLogger(name)::warn);
      String loopName = subdirectories.size() == 1 ? name : name + "." + loop;
      Address listen = options.listening(options.address(loop).port());
      host(
          RuntimeOptions.server(loopName, listen, directory, security)
              .withMaxConnections(maxConnections),
          loop,
          starter);
      List<Hosted> started = List.copyOf(hosted);
      Termination.before(() -> handOver(started));
    }
    if (logKeeper != null) {
      logKeeper.runBeside(hosted.get(0).loop(), hosted.get(0).role());
    }
    if (faults != null) {
      faults.follow();
    }
    if (options.httpPort != 0) {
      WebServer.start(
          options.listening(options.httpPort), security, new Endpoints(this, security.tls()));
    }
    while (leaving || !all(ProcessRole::hasJoined).join()) {
      Waiting.millis(20);
    }
    hosted.forEach(each -> each.loop().execute(() -> onReady.accept(each.loop(), each.role())));
    System.out.println(name + READY);
    System.err.println("understudy: stopped: " + awaitDoom());
    // Exiting runs the handover.
    return 1;
  }

  private void startCompanion() {
    try {
      obituaryProcess = new ObituaryProcess();
    } catch (IOException failure) {
      System.err.println(
          name + " cannot start its companion, so its death will be noticed later: " + failure);
    }
  }

  private String awaitDoom() {
    CompletableFuture<String> doom = new CompletableFuture<>();
    hosted.forEach(each -> each.loop().execute(() -> watchForDoom(each, doom)));
    return doom.join();
  }

  private static void watchForDoom(Hosted each, CompletableFuture<String> doom) {
    String reason = each.role().doom();
    if (reason == null) {
      each.loop().schedule(DOOM_CHECK_NANOS, () -> watchForDoom(each, doom));
    } else {
      doom.complete(reason);
    }
  }

  private void host(RuntimeOptions runtime, int loop, Starter starter) {
    FaultyEnvironment faulty = faults == null ? null : faults.start(runtime);
    RealEnvironment real = faulty == null ? RealEnvironment.start(runtime) : faulty.real();
    real.setTurnGap(turnGapNanos);
    if (obituaryProcess != null) {
      real.setCompanion(obituaryProcess);
    }
    real.holdDirectory();
    Environment env = faulty == null ? real : faulty;
    Supplier<ProcessRole> start =
        () -> {
          Program program = starter.prepare(loop);
          return options.record == null
              ? program.start(env, null)
              : Recorder.start(
                  program, runtime.name(), env, real, options.record, options.recordBytes());
        };
    hosted.add(new Hosted(real, real.call(start).join()));
  }

  @Override
  public CompletableFuture<Boolean> all(Predicate<ProcessRole> test) {
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (Hosted each : hosted) {
      all = all.thenCombine(each.loop().call(() -> test.test(each.role())), Boolean::logicalAnd);
    }
    return all;
  }

  @Override
  public boolean isLeaving() {
    return leaving;
  }

  /** Everything acknowledged is on disk already, so nothing but the handover is left to do. */
  private void handOver(List<Hosted> started) {
    leaving = true;
    CountDownLatch left = new CountDownLatch(started.size() + 1);
    if (logKeeper == null) {
      left.countDown();
    } else {
      logKeeper.stop(left::countDown);
    }
    started.forEach(each -> each.loop().execute(() -> leave(each.role(), left)));
    try {
      boolean inTime = left.await(HANDOVER_SECONDS, TimeUnit.SECONDS);
      if (inTime) {
        // The JVM takes up to 300 ms to halt. A client with an old route would wait on the open
        // connection, where a closed one sends it to the successor at once.
        started.forEach(each -> each.loop().close());
      }
      System.err.println(name + (inTime ? " has stopped" : " has stopped without a full handover"));
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private static void leave(ProcessRole role, CountDownLatch left) {
    role.leave(
        () -> {
          if (role.hasLeftWithLastCopy()) {
            Termination.fail();
          }
          left.countDown();
        });
  }

  private static boolean stopAtEndOfInput() throws IOException {
    try {
      return System.in.transferTo(OutputStream.nullOutputStream()) >= 0;
    } finally {
      Halt.withCode(1);
    }
  }
}
