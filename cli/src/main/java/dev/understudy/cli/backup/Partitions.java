package dev.understudy.cli.backup;

import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.client.ClientSettings;
import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Response;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Connection;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.Schema;
import dev.understudy.state.archive.LogLinks;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.RestoreStep.Standing;
import dev.understudy.state.machine.SystemCommand;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operator's way to a cluster's partitions. Its calls block, and any thread may make them. */
public final class Partitions implements AutoCloseable {
  private static final long ATTEMPT_SECONDS = 3;
  private static final long LONGEST_PAUSE_MILLIS = 500;
  private static final long NO_TAG = 0;
  private static final Response NO_ANSWER = new Response(NO_TAG, Status.UNCERTAIN, new byte[0]);

  final long cluster;
  public final int count;
  public final int nodes;
  public final Schema schema;
  final Security security;

  /** How long a partition may make no progress. */
  final Duration patience;

  private final Operations operations;
  private final RealEnvironment env;
  private final Switchboard switchboard;
  private final Map<Integer, Address> addresses = new ConcurrentHashMap<>();
  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();

  // These belong to the loop.
  private final Map<Address, Link> links = new HashMap<>();
  private final LogLinks logLinks;
  private long lastTag;

  /** Where a partition's members are, as far as the managers know. */
  public record Route(@Nullable Address primary, List<Address> backups) {
    /** The primary comes first, if there is one. */
    public List<Address> members() {
      return Stream.concat(Stream.ofNullable(primary), backups.stream()).toList();
    }
  }

  public Partitions(ClusterOptions options, Duration patience) {
    this.patience = patience;
    security = options.security(Rights.OPERATOR);
    operations = options.operations();
    OperatorMessage.Status status = operations.status();
    if (status.partitions() == 0) {
      throw new Failure("the cluster has no partitions yet: " + Operations.summary(status));
    }
    cluster = status.cluster();
    count = status.partitions();
    nodes = status.nodes();
    ClientSettings settings = ClientSettings.DEFAULTS.withCluster(clusterId());
    try (Connection client =
        Connection.connect(options.managers(), security, settings.withLoadAllRoutes(false))) {
      schema = client.schema();
    } catch (CallFailedException failed) {
      throw new Failure(String.valueOf(failed.getMessage()));
    }

    env = RealEnvironment.start(RuntimeOptions.client("partitions", security, Halt::process));
    switchboard = new Switchboard(env, cluster, Member.NOBODY);
    logLinks = new LogLinks(env, switchboard);
  }

  /** One attempt, whose answer is NotNow if there was none. */
  public LogMessage askAboutLogs(Address node, LongFunction<LogMessage> question) {
    return askAboutLogs(node, question, 0);
  }

  private LogMessage askAboutLogs(Address node, LongFunction<LogMessage> question, int failures) {
    CompletableFuture<LogMessage> answer = new CompletableFuture<>();
    env.execute(
        () ->
            logLinks.ask(
                node,
                question,
                TimeUnit.SECONDS.toNanos(attemptSeconds(failures)),
                answer::complete));
    return answer.join();
  }

  /** Has the managers remember what code has written the rows that were saved under a schema. */
  void inherit(byte[] savedSchema) {
    operations.ask(new OperatorMessage.Inherit(savedSchema), OperatorMessage.Progress.class);
  }

  String clusterId() {
    return "%016x".formatted(cluster);
  }

  /** A read by the primary, so its position is at or after every write acknowledged so far. */
  Standing standing(int partition) {
    return Standing.CODEC.fromBytes(read(partition, RestoreStep.bare(0, 0, false)));
  }

  byte[] read(int partition, SystemCommand command) {
    byte[] bytes = command.encode();
    return call(partition, tag -> new CallMessage.ReadRequest(tag, partition, false, bytes));
  }

  /** The position that a saved state must reach. */
  Position end(int partition) {
    Standing standing = standing(partition);
    if (standing.stage() == Restoration.Stage.LOADING) {
      throw beingRestored(partition);
    }
    return standing.position();
  }

  static Failure beingRestored(int partition) {
    return new Failure("partition " + partition + " is being restored: finish that first");
  }

  /** Asks the primary whether its history still passes through a position that was committed. */
  LogMessage.Traced trace(int partition, Position position) {
    long deadline = System.nanoTime() + patience.toNanos();
    for (int failures = 0; ; failures++) {
      Address primary = route(partition, failures > 0).primary();
      if (primary != null
          && askAboutLogs(primary, tag -> new LogMessage.Trace(tag, partition, position), failures)
              instanceof LogMessage.Traced traced) {
        return traced;
      } else if (System.nanoTime() > deadline) {
        throw stalled(partition, "");
      }
      pauseAfter(failures);
    }
  }

  private static void pauseAfter(int failures) {
    Waiting.millis(Math.min(LONGEST_PAUSE_MILLIS, 10L * (failures + 1)));
  }

  /** Patience grows, or a slow link would never carry a whole step. */
  private static long attemptSeconds(int failures) {
    return ATTEMPT_SECONDS * Math.min(failures + 1, 10);
  }

  /** The step's number, and no request id, keeps it from taking effect twice. */
  Standing write(int partition, RestoreStep step) {
    return Standing.CODEC.fromBytes(write(partition, step.number(), step));
  }

  /** The command may run more than once. */
  byte[] write(int partition, long sequence, SystemCommand command) {
    Write write = new Write(0, sequence, 0, 0, command.encode());
    return call(partition, tag -> new CallMessage.WriteRequest(tag, partition, false, write));
  }

  /** Without an answer from the managers, it is the route that was known before. */
  public Route route(int partition, boolean askAgain) {
    Route known = routes.get(partition);
    if (known != null && !askAgain) {
      return known;
    }
    try {
      PartitionStatus status =
          operations.ask(new OperatorMessage.AskPartition(partition), PartitionStatus.class);
      if (askAgain || addresses.isEmpty() || !addresses.keySet().containsAll(status.backups())) {
        operations.nodes().forEach(node -> addresses.put(node.node(), node.address()));
      }
      Route route =
          new Route(
              status.primary() == NodeIds.NONE ? null : addresses.get(status.primary()),
              status.backups().stream().map(addresses::get).filter(Objects::nonNull).toList());
      routes.put(partition, route);
      return route;
    } catch (Failure noLeader) {
      return known == null ? new Route(null, List.of()) : known;
    }
  }

  private byte[] call(int partition, LongFunction<CallMessage> request) {
    long deadline = System.nanoTime() + patience.toNanos();
    for (int failures = 0; ; failures++) {
      Address primary = route(partition, failures > 0).primary();
      Response response = primary == null ? NO_ANSWER : attempt(primary, request, failures);
      String text = new String(response.body(), StandardCharsets.UTF_8);
      if (response.status() == Status.OK) {
        return response.body();
      } else if (response.status() == Status.INVALID) {
        throw new Failure("partition " + partition + " refused: " + text);
      } else if (System.nanoTime() > deadline) {
        throw stalled(partition, response.status() == Status.UNCERTAIN ? text : "");
      }
      pauseAfter(failures);
    }
  }

  Failure stalled(int partition, String detail) {
    return new Failure(
        "partition %d has made no progress for %d s%s. See `status`, and run the command again."
            .formatted(partition, patience.toSeconds(), detail.isEmpty() ? "" : ": " + detail));
  }

  private Response attempt(Address node, LongFunction<CallMessage> request, int failures) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    Link link =
        env.call(() -> links.computeIfAbsent(node, Link::new).send(request, response)).join();
    long seconds = attemptSeconds(failures);
    if (response.completeOnTimeout(NO_ANSWER, seconds, TimeUnit.SECONDS).join().tag() == NO_TAG) {
      env.execute(() -> link.end("no answer from " + node));
    }
    return response.join();
  }

  @Override
  public void close() {
    env.close();
    operations.close();
  }

  private final class Link implements Channel.Handler<CallMessage> {
    private final Address node;
    private final Channel<CallMessage> channel;
    private final Map<Long, CompletableFuture<Response>> open = new HashMap<>();

    Link(Address node) {
      this.node = node;
      channel = switchboard.connect(node, Hello.Purpose.BACKUPS, CallMessage.CODEC, this);
    }

    Link send(LongFunction<CallMessage> request, CompletableFuture<Response> response) {
      open.put(++lastTag, response);
      channel.send(request.apply(lastTag));
      return this;
    }

    @Override
    public void onMessage(Channel<CallMessage> from, CallMessage message) {
      if (message instanceof Response response && open.containsKey(response.tag())) {
        open.remove(response.tag()).complete(response);
      }
    }

    @Override
    public void onClosed(Channel<CallMessage> closed, Channel.Ending ending, String reason) {
      end(reason);
    }

    void end(String reason) {
      channel.close();
      links.remove(node, this);
      Response lost =
          new Response(NO_TAG, Status.UNCERTAIN, reason.getBytes(StandardCharsets.UTF_8));
      open.values().forEach(response -> response.complete(lost));
      open.clear();
    }
  }
}
