package dev.understudy.process.code;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.ServiceException;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Observer;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.state.StateSettings;
import dev.understudy.state.calls.CallHost;
import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.work.Track;
import dev.understudy.state.work.WorkQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import javax.tools.ToolProvider;
import picocli.CommandLine;

/** A service that is loaded as a node loads it, with partitions on a real worker. */
final class HostedCode implements AutoCloseable, Host.Events {
  final BoundService bound;
  final Service service;
  private final RealEnvironment env;
  private final CallHost shared;
  private final Map<Integer, StoreCalls> partitions = new HashMap<>();

  HostedCode(Path root, String source, String className, Duration callTime) throws IOException {
    Path file = Files.writeString(root.resolve("Source.java"), source);
    String classes = root.resolve("classes").toString();
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler().run(null, null, null, "-d", classes, file.toString()));
    ServiceOptions options =
        CommandLine.populateCommand(
            new ServiceOptions(), "--service=" + className, "--classpath=" + classes);
    bound = options.bindCopyIn(root.resolve("node"));
    service = options.host(bound, root.resolve("node"));
    env =
        RealEnvironment.start(
            RuntimeOptions.client("node", Security.LOOPBACK, Throwable::printStackTrace));
    Host host = new Host(env, service, StateSettings.DEFAULTS, Observer.NONE, this);
    shared = new CallHost(host, new WorkQueue(env, callTime.toNanos(), () -> () -> {}), 1);
  }

  /** Gives the result, why the read was dropped, or the status with which it was sent back. */
  CompletableFuture<Object> send(int partition, String name, Object... arguments) {
    TypedMethod method = bound.contract().method(name);
    CompletableFuture<Object> answer = new CompletableFuture<>();
    env.execute(
        () ->
            partitions
                .computeIfAbsent(partition, this::open)
                .read(
                    method.encode(arguments),
                    (status, result) ->
                        answer.complete(status == Status.OK ? decode(method, result) : status)));
    return answer.orTimeout(1, MINUTES);
  }

  Object read(int partition, String name, Object... arguments) {
    return send(partition, name, arguments).join();
  }

  private static Object decode(TypedMethod method, byte[] result) {
    try {
      return Objects.requireNonNull(method.decode(result));
    } catch (ServiceException dropped) {
      return dropped.detail();
    }
  }

  private StoreCalls open(int partition) {
    PartitionMachine machine =
        shared.host.machine(() -> new GroupTable(0), Position.EMPTY, new byte[0]);
    return new StoreCalls(shared, partition, new Track(), () -> machine);
  }

  @Override
  public void onReady(int partition) {}

  @Override
  public void onDurable(int partition, Position position, long costBytes) {}

  @Override
  public void onDamaged(int partition, String reason) {}

  @Override
  public void close() {
    env.close();
  }
}
