package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.log.LogSettings;
import dev.understudy.log.NodeLog;
import dev.understudy.log.SharedLog;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.call.TypedMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A node's real log and state on an emulated machine. The test plays the replica. */
final class StateRig implements NodeState.Listener, NodeLog.Listener {
  static final Duration LIMIT = Duration.ofSeconds(30);
  static final int NAMES = 50;

  enum Kind {
    MEMORY,

    DISK
  }

  record Outcome(Status status, long value) {}

  final World world;
  final Machine machine;
  final List<Integer> ready = new ArrayList<>();
  final List<Integer> damaged = new ArrayList<>();
  Kind kind;
  StateSettings settings = StateSettings.DEFAULTS.withWriteBackBytes(4096);
  int workers = 1;
  NodeLog log;
  NodeState states;
  private BoundService service;

  StateRig(World world, Kind kind) {
    this.world = world;
    this.kind = kind;
    machine = world.add("node" + world.machines().size());
    start();
  }

  void start() {
    states = null;
    service = Services.bind(Counters.Stored.class);
    Environment env = machine.start();
    SharedLog.open(
        env, machine.index(), LogSettings.TINY, Observer.NONE, opened -> open(env, opened));
    world.await(() -> states != null || !machine.isRunning(), LIMIT);
  }

  private void open(Environment env, NodeLog opened) {
    log = opened;
    NodeStates.open(
        env,
        new Switchboard(env, 1, log.self()),
        log,
        service,
        settings,
        kind == Kind.DISK ? new DiskStore(workers) : null,
        (host, engine) ->
            (partition, stored, owner) -> {
              throw new AssertionError("this rig has no heap data to convert");
            },
        Observer.NONE,
        found -> {
          states = found;
          states.listen(this);
          log.listen(this);
        });
  }

  /** The entry at an index increments the counter of that index modulo {@link #NAMES}. */
  Entry entry(long index) {
    byte[] command = increment("c" + index % NAMES);
    return new Entry(1, index, 0, 0, new Write(index % 3, index, 0, index - 10, command));
  }

  byte[] increment(String name) {
    return service.contract().method("increment").encode(name);
  }

  /** Logs and applies the next entries, without waiting. */
  void add(int partition, int entries) {
    for (int count = 0; count < entries; count++) {
      Entry entry = entry(log.partition(partition).lastIndex() + 1);
      log.partition(partition).append(entry);
      states.partition(partition).apply(entry, null);
    }
  }

  /** Logs a write at the next index, and returns its outcome. */
  Outcome commit(int partition, Write write, long millis) {
    Entry entry = new Entry(1, log.partition(partition).lastIndex() + 1, millis, millis, write);
    log.partition(partition).append(entry);
    return await(answer -> states.partition(partition).apply(entry, answer));
  }

  /** Applies what the log has beyond the state. */
  void replay(int partition) {
    PartitionState state = states.partition(partition);
    while (state.appliedIndex() < log.partition(partition).lastIndex()) {
      state.apply(entry(state.appliedIndex() + 1), null);
    }
  }

  void assertExact(int partition) {
    long applied = states.partition(partition).appliedIndex();
    for (int name = 0; name < NAMES; name++) {
      long expected = applied / NAMES + (name > 0 && name <= applied % NAMES ? 1 : 0);
      assertEquals(
          new Outcome(Status.OK, expected),
          value(states.partition(partition), "c" + name),
          "seed " + world.seed());
    }
  }

  Outcome value(PartitionCalls partition, String name) {
    byte[] command = service.contract().method("value").encode(name);
    return await(answer -> partition.read(command, answer));
  }

  void checkpoint(int partition) {
    states.partition(partition).checkpoint();
    world.runFor(Duration.ofSeconds(2));
  }

  void restart() {
    machine.powerLoss();
    start();
  }

  private Outcome await(Consumer<PartitionState.Answer> call) {
    List<Outcome> outcomes = new ArrayList<>();
    TypedMethod method = service.contract().method("value");
    call.accept(
        (status, result) ->
            outcomes.add(
                new Outcome(status, status == Status.OK ? (Long) method.decode(result) : 0)));
    world.await(() -> !outcomes.isEmpty(), LIMIT);
    return outcomes.get(0);
  }

  @Override
  public void onReady(int partition) {
    ready.add(partition);
  }

  @Override
  public void onDamaged(int partition) {
    damaged.add(partition);
  }

  @Override
  public void onDurable(int partition) {}

  @Override
  public void onCheckpointWanted(int partition) {
    states.partition(partition).checkpoint();
  }
}
