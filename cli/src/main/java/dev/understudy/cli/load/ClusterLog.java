package dev.understudy.cli.load;

import dev.understudy.api.ServiceException;
import dev.understudy.cli.support.Failure;
import dev.understudy.client.RequestId;
import dev.understudy.env.Address;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.BoundService;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.simulation.check.MessageLedger;
import dev.understudy.simulation.check.Verdicts;
import dev.understudy.simulation.trace.Narrator;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.reach.MemberLocations;
import dev.understudy.state.reach.Primaries;
import dev.understudy.workload.check.Finding;
import dev.understudy.workload.check.LoggedWrite;
import dev.understudy.workload.check.Reruns;
import dev.understudy.workload.history.History;
import dev.understudy.workload.history.Request;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a cluster's logs during a load, for what no client sees: timers, messages, and the time
 * and randomness of each write. The keys of a partition that it loses are checked without it.
 */
final class ClusterLog implements Reruns, LogTail.Listener {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 2;
  private static final int CALL_OVERHEAD_BYTES = 400;

  /** By how much the cluster's time is taken to differ from this machine's. */
  private static final long SKEW_MILLIS = 20;

  private final RealEnvironment env;
  private final Primaries primaries;
  private final BoundService service;
  private final long originMillis = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
  private final MessageLedger messages;
  private final Map<String, List<LoggedWrite>> byKey = new HashMap<>();

  /** For each partition, the time before which it has every write. */
  private final long[] throughMillis;

  private final Set<Integer> lost = new HashSet<>();

  /** The keys that have had a call which only a later version of the service has. */
  private final Set<String> beyondTheModel = new HashSet<>();

  private final Map<ByteBuffer, Schema> schemas = new HashMap<>();

  /** By the key that set the timer or sent the message, which may be none of the load's. */
  private final Map<String, List<Finding>> failedByOrigin = new TreeMap<>();

  private long bytes;
  private boolean takesArrivals = true;

  /** It gets every entry that is committed once this has returned. */
  ClusterLog(List<Address> managers, Security operator, int partitions, BoundService service) {
    this.service = service;
    throughMillis = new long[partitions];
    messages =
        new MessageLedger(partitions, call -> Narrator.describe(service.description(), call));
    env = RealEnvironment.start(RuntimeOptions.client("log", operator, Halt::process));
    Switchboard switchboard = new Switchboard(env, 0, Member.NOBODY);
    primaries = env.call(() -> new Primaries(env, switchboard, managers, PATIENCE)).join();
    List<Supplier<Position>> asked = IntStream.range(0, partitions).mapToObj(this::askEnd).toList();
    List<Position> starts = asked.stream().map(Supplier::get).toList();
    env.execute(() -> LogTail.start(env, switchboard, starts, this));
  }

  /** What it returns waits for the answer. */
  private Supplier<Position> askEnd(int partition) {
    CompletableFuture<Supplier<byte[]>> standing = new CompletableFuture<>();
    Consumer<String> failed =
        reason ->
            standing.complete(
                () -> {
                  throw new Failure(reason);
                });
    env.execute(
        () ->
            primaries.read(
                partition,
                RestoreStep.bare(0, 0, false),
                result -> standing.complete(() -> result),
                failed));
    return () -> RestoreStep.Standing.CODEC.fromBytes(standing.join().get()).position();
  }

  /** Stops once it has all that the load has caused, and says what is wrong with its messages. */
  List<String> finish(History history) {
    Set<String> keys = new HashSet<>();
    history.shards().forEach(shard -> history.forEachKey(shard, (key, requests) -> keys.add(key)));
    catchUp();
    synchronized (this) {
      messages.judgeOnly(keys::contains);
      messages.closeAccounts();
    }
    await(() -> messages.missing((from, to) -> true) == null);
    synchronized (this) {
      // A sender's log may be read later than its target's.
      takesArrivals = false;
    }
    catchUp();
    env.close();
    failedByOrigin.keySet().retainAll(messages.withAllReachedFrom(keys));
    Verdicts verdicts = new Verdicts(() -> 0);
    messages.compare(verdicts);
    String wrong =
        verdicts.isClean()
            ? messages.missing((from, to) -> true)
            : verdicts.violations().get(0).text();
    if (!lost.isEmpty()) {
      System.err.println(
          "Note: the logs of " + lost.size() + " partitions could not be followed to the end.");
    }
    return wrong == null ? List.of() : List.of("M1 " + wrong);
  }

  private void catchUp() {
    long nowMillis = System.currentTimeMillis();
    await(() -> Arrays.stream(throughMillis).allMatch(each -> each > nowMillis));
    synchronized (this) {
      for (int partition = 0; partition < throughMillis.length; partition++) {
        if (throughMillis[partition] <= nowMillis) {
          lose(partition);
        }
      }
    }
  }

  private void await(BooleanSupplier condition) {
    for (long end = System.nanoTime() + PATIENCE.toNanos();
        System.nanoTime() < end;
        Waiting.millis(100)) {
      synchronized (this) {
        if (condition.getAsBoolean()) {
          return;
        }
      }
    }
  }

  @Override
  public void locate(int partition, Consumer<List<Address>> then) {
    MemberLocations memberLocations = primaries.memberLocations;
    memberLocations.doubt(partition);
    memberLocations.whenLoaded(
        () -> env.schedule(0, () -> then.accept(memberLocations.known(partition))));
  }

  @Override
  public synchronized void onEntries(int partition, Entries run, byte[] schema) {
    bytes += 2L * run.weightBytes() + (long) CALL_OVERHEAD_BYTES * run.count();
    if (bytes > MOST_BYTES) {
      lose(partition);
      return;
    }
    for (Entry entry : LogMessage.entriesOf(run)) {
      if (entry.effect() != null) {
        messages.addSent(partition, entry);
        if (takesArrivals) {
          messages.addRan(partition, entry);
        }
        entry.writes().forEach(each -> addCall(each, schema));
      }
    }
  }

  private void addCall(Entry entry, byte[] writersSchema) {
    Write write = Objects.requireNonNull(entry.write());
    Effect effect = Objects.requireNonNull(entry.effect());
    byte[] call = SystemCommand.callOf(entry);
    if (call == null || write.onlyReads() || effect.kind() != Effect.Kind.RAN) {
      return;
    }
    SystemCommand system = SystemCommand.in(write);
    Parcel.Message message = MessageLedger.messageOf(system);
    boolean isKnown = service.description().unknownIn(call) == null;
    Signature method = (isKnown ? service.description() : decoded(writersSchema)).methodOf(call);
    if (!isKnown) {
      beyondTheModel.add(method.key(call));
    }
    if (system != null && DroppedResults.is(effect.result())) {
      String origin =
          message == null ? method.key(call) : new String(message.from(), StandardCharsets.UTF_8);
      addFailed(origin, method, call, effect.result());
    }
    // A message's claim needs the rows of other keys. The ledger checks it.
    boolean isTimer = message == null;
    byKey
        .computeIfAbsent(method.key(call), key -> new ArrayList<>())
        .add(
            new LoggedWrite(
                system == null ? new RequestId(write.client(), write.sequence(), 0) : null,
                call,
                new Inputs(entry.wallMillis(), PartitionMachine.seedOf(entry, write), 0),
                effect.result(),
                system != null && isTimer ? system::claim : any -> true));
  }

  private Schema decoded(byte[] schema) {
    return schemas.computeIfAbsent(ByteBuffer.wrap(schema), first -> Schema.decode(schema));
  }

  private void addFailed(String origin, Signature method, byte[] call, byte[] result) {
    try {
      method.plainResult(result);
    } catch (ServiceException failure) {
      failedByOrigin
          .computeIfAbsent(origin, key -> new ArrayList<>())
          .add(
              Finding.ofFailedLaterCall(
                  method.key(call), method.name(), String.valueOf(failure.getMessage())));
    }
  }

  @Override
  public synchronized List<Finding> failedLaterCalls() {
    return failedByOrigin.values().stream().flatMap(List::stream).toList();
  }

  @Override
  public synchronized void onCaughtUp(int partition, PollTime time) {
    throughMillis[partition] = Math.max(throughMillis[partition], time.ownMillis());
  }

  @Override
  public synchronized void onBroken(int partition, LogTail.Break cause) {
    lose(partition);
  }

  private void lose(int partition) {
    lost.add(partition);
    messages.forget(partition);
    throughMillis[partition] = Long.MAX_VALUE;
  }

  @Override
  public @Nullable List<LoggedWrite> logOf(String key) {
    return beyondTheModel.contains(key)
            || lost.contains(Partitioning.partitionOf(key, throughMillis.length))
        ? null
        : byKey.getOrDefault(key, List.of());
  }

  @Override
  public LongStream timesOf(Request read) {
    return LongStream.rangeClosed(
        originMillis + read.startNanos() / 1_000_000 - SKEW_MILLIS,
        originMillis + read.endNanos() / 1_000_000 + SKEW_MILLIS);
  }

  @Override
  public List<BoundService> versions() {
    return List.of(service);
  }

  @Override
  public @Nullable Inputs inputsOf(Request write) {
    return null;
  }

  @Override
  public boolean isComplete() {
    return false;
  }
}
