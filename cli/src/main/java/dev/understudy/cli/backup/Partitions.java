package dev.understudy.cli.backup;

import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.client.ClientSettings;
import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Rights;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Connection;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.archive.LogLinks;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.RestoreStep.Standing;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.reach.MemberLocations;
import dev.understudy.state.reach.Primaries;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operator's way to a cluster's partitions. Its calls block, and any thread may make them. */
public final class Partitions implements AutoCloseable {
  public static final Duration USUAL_PATIENCE = Duration.ofMinutes(1);

  private static final long ROUTE_PATIENCE_SECONDS = 10;

  final long cluster;
  public final int count;
  public final int nodes;
  final int replicas;
  public final int featureLevel;
  public final Schema schema;
  final Security security;
  final List<Address> managers;

  /** With its id, and all its managers. */
  final String address;

  /** How long a partition may make no progress. */
  final Duration patience;

  private final Operations operations;
  public final RealEnvironment env;

  // These belong to the loop.
  public final Primaries primaries;
  private final LogLinks logLinks;

  /** Where a partition's members are, as far as the managers know. */
  public record Route(@Nullable Address primary, List<Address> backups) {
    /** The primary comes first, if there is one. */
    public List<Address> members() {
      return Stream.concat(Stream.ofNullable(primary), backups.stream()).toList();
    }
  }

  public Partitions(ClusterOptions options, Duration patience) {
    this(options.operations(), options.managers(), options.security(Rights.OPERATOR), patience);
  }

  /** It closes the operations when it is closed itself. */
  public Partitions(
      Operations operations, List<Address> managers, Security security, Duration patience) {
    this.patience = patience;
    this.security = security;
    this.managers = managers;
    this.operations = operations;
    OperatorMessage.Status status = operations.status();
    if (status.partitions() == 0) {
      throw new Failure("the cluster has no partitions yet: " + Operations.summary(status));
    }
    cluster = status.cluster();
    // The managers' own names may resolve only where they run, unlike those that have just worked.
    address =
        ClusterAddress.including(
            new ClusterAddress(cluster, managers).toString(),
            Address.parseAll(Operations.addressOf(status)));
    count = status.partitions();
    nodes = status.nodes();
    replicas = status.replicas();
    featureLevel = status.featureLevel();
    ClientSettings settings = ClientSettings.DEFAULTS.withCluster(clusterId());
    try (Connection client =
        Connection.connect(managers, security, settings.withLoadAllRoutes(false))) {
      schema = client.schema();
    } catch (CallFailedException failed) {
      throw new Failure(String.valueOf(failed.getMessage()));
    }

    env = RealEnvironment.start(RuntimeOptions.client("partitions", security, Halt::process));
    Switchboard switchboard = new Switchboard(env, cluster, Member.NOBODY);
    primaries = env.call(() -> new Primaries(env, switchboard, managers, patience)).join();
    logLinks = new LogLinks(env, switchboard);
  }

  /**
   * A node sends four copies at once, so three leave room for a repair on every node. In a small
   * cluster they would slow every write, and be no faster than one: see journal/backups.md.
   */
  public int usualCopiesAtOnce() {
    return Math.max(1, Math.min(3, nodes / 3));
  }

  /** One attempt, whose answer is NotNow if there was none. */
  public LogMessage askAboutLogs(Address node, LongFunction<LogMessage> question) {
    return askAboutLogs(node, question, 0);
  }

  private LogMessage askAboutLogs(Address node, LongFunction<LogMessage> question, int failures) {
    CompletableFuture<LogMessage> answer = new CompletableFuture<>();
    env.execute(
        () -> logLinks.ask(node, question, Primaries.attemptNanos(failures), answer::complete));
    return answer.join();
  }

  /** Has the managers remember what code has written the rows that were saved under a schema. */
  void inherit(byte[] savedSchema) {
    operations.ask(new OperatorMessage.Inherit(savedSchema), OperatorMessage.Progress.class);
  }

  public void requireLevel(int level) {
    operations.requireLevel(level);
  }

  String clusterId() {
    return "%016x".formatted(cluster);
  }

  /** A read by the primary, so its position is at or after every write acknowledged so far. */
  Standing standing(int partition) {
    return Standing.CODEC.fromBytes(read(partition, RestoreStep.bare(0, 0, false)));
  }

  byte[] read(int partition, SystemCommand command) {
    return await((then, failed) -> primaries.read(partition, command, then, failed));
  }

  List<Integer> all() {
    return IntStream.range(0, count).boxed().toList();
  }

  List<Standing> standings(List<Integer> some) {
    return readAll(some, RestoreStep.bare(0, 0, false), Standing.CODEC::fromBytes);
  }

  /** The answers of those partitions, in their order. They are decoded on the loop. */
  public <T> List<T> readAll(
      List<Integer> some, SystemCommand command, Function<byte[], T> decode) {
    return new PartitionSweep(some.size())
        .ask(
            "asking the primaries",
            env,
            (at, then, failed) ->
                primaries.read(
                    some.get(at), command, bytes -> then.accept(decode.apply(bytes)), failed));
  }

  private static Consumer<byte[]> decoding(Consumer<Standing> then) {
    return bytes -> then.accept(Standing.CODEC.fromBytes(bytes));
  }

  /** The position that a saved state must reach. */
  public Position end(int partition) {
    return endOf(partition, standing(partition));
  }

  /** The same for each of those. */
  IntFunction<Position> ends(List<Integer> some) {
    return judged(some, Partitions::endOf);
  }

  /** The same, but it refuses a partition whose callers' writes go to another cluster. */
  IntFunction<Position> servedEnds(List<Integer> some) {
    return judged(some, this::servedEndOf);
  }

  private IntFunction<Position> judged(
      List<Integer> some, BiFunction<Integer, Standing, Position> judge) {
    List<Standing> found = standings(some);
    Map<Integer, Position> ends = new HashMap<>();
    for (int at = 0; at < some.size(); at++) {
      ends.put(some.get(at), judge.apply(some.get(at), found.get(at)));
    }
    return partition -> Objects.requireNonNull(ends.get(partition));
  }

  private Position servedEndOf(int partition, Standing standing) {
    if (standing.stage() == Restoration.Stage.SEALED) {
      String successor =
          Station.CODEC.fromBytes(read(partition, new AskStation(false))).successor();
      if (!successor.isEmpty()) {
        throw new Failure(
            ("the cluster has handed over to a standby, and lacks every write since. Back up %s,"
                    + " into another directory. `export` shows what this one holds.")
                .formatted(successor));
      }
    }
    return endOf(partition, standing);
  }

  private static Position endOf(int partition, Standing standing) {
    if (standing.stage() == Restoration.Stage.LOADING) {
      throw beingRestored(partition);
    }
    return standing.position();
  }

  static Failure beingRestored(int partition) {
    return new Failure(
        "partition " + partition + " is being restored, or is a standby's: finish that first");
  }

  /** Asks the primary whether its history still passes through a position that was committed. */
  LogMessage.Traced trace(int partition, Position position) {
    return askPrimary(
        partition, tag -> new LogMessage.Trace(tag, partition, position), LogMessage.Traced.class);
  }

  /** The same for many at once. */
  List<LogMessage.Traced> traceAll(List<LogMessage.Reached> all) {
    List<LogMessage> answers =
        new PartitionSweep(all.size())
            .ask(
                "comparing histories",
                env,
                (at, then, failed) -> {
                  LogMessage.Reached each = all.get(at);
                  logLinks.askPrimary(
                      primaries.memberLocations,
                      each.partition(),
                      tag -> new LogMessage.Trace(tag, each.partition(), each.position()),
                      then);
                });
    return IntStream.range(0, all.size())
        .mapToObj(
            at ->
                answers.get(at) instanceof LogMessage.Traced traced
                    ? traced
                    : trace(all.get(at).partition(), all.get(at).position()))
        .toList();
  }

  public Instant clusterTime() {
    return Instant.ofEpochMilli(trace(0, Position.EMPTY).wallMillis());
  }

  <T> T askPrimary(int partition, LongFunction<LogMessage> question, Class<T> expected) {
    long deadline = System.nanoTime() + patience.toNanos();
    for (int failures = 0; ; failures++) {
      Address primary = route(partition, failures > 0).primary();
      LogMessage answer = primary == null ? null : askAboutLogs(primary, question, failures);
      if (expected.isInstance(answer)) {
        return expected.cast(answer);
      } else if (System.nanoTime() > deadline) {
        throw stalled(partition, "");
      }
      Waiting.millis(Primaries.pauseNanos(failures) / 1_000_000);
    }
  }

  /** The step's number, and no request id, keeps it from taking effect twice. */
  Standing write(int partition, RestoreStep step) {
    return Standing.CODEC.fromBytes(writeCommand(partition, step));
  }

  /** The same for a small step to each partition. */
  List<Standing> writeAll(String activity, IntFunction<RestoreStep> steps) {
    return new PartitionSweep(count)
        .ask(
            activity,
            env,
            (at, then, failed) -> primaries.write(at, steps.apply(at), decoding(then), failed));
  }

  /** The command may run more than once. */
  byte[] writeCommand(int partition, SystemCommand command) {
    return await((then, failed) -> primaries.write(partition, command, then, failed));
  }

  /** Starts work on the loop, and waits until it gives its result or the reason for its failure. */
  public <T> T await(BiConsumer<Consumer<T>, Consumer<String>> work) {
    CompletableFuture<Supplier<T>> outcome = new CompletableFuture<>();
    Consumer<String> failed =
        reason ->
            outcome.complete(
                () -> {
                  throw new Failure(reason);
                });
    env.execute(() -> work.accept(result -> outcome.complete(() -> result), failed));
    return outcome.join().get();
  }

  /** Without an answer from the managers, it is the route that was known before. */
  public Route route(int partition, boolean askAgain) {
    MemberLocations memberLocations = primaries.memberLocations;
    CompletableFuture<List<Address>> found = new CompletableFuture<>();
    env.execute(() -> memberLocations.lookUp(partition, askAgain, found::complete));
    found.completeOnTimeout(List.of(), ROUTE_PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    return env.call(
            () -> new Route(memberLocations.primary(partition), memberLocations.backups(partition)))
        .join();
  }

  /** Sorts partitions by the members that they were last known to have. */
  Collection<List<Integer>> byMembers(List<Integer> some) {
    MemberLocations locations = primaries.memberLocations;
    return env.call(
            () ->
                some.stream()
                    .collect(
                        Collectors.groupingBy(
                            locations::known, LinkedHashMap::new, Collectors.toList())))
        .join()
        .values();
  }

  Failure stalled(int partition, String detail) {
    return new Failure(primaries.stalled(partition, detail));
  }

  @Override
  public void close() {
    env.close();
    operations.close();
  }
}
