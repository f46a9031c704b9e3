package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.understudy.api.ServiceException;
import dev.understudy.client.Callback;
import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.Manager;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.manager.Operator;
import dev.understudy.node.Node;
import dev.understudy.node.NodeOptions;
import dev.understudy.node.session.StartCheck;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.settings.Tuning;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Settings;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes with one partition, each of which may run other code. A {@link Story} cannot show
 * what they make of that, since its checkers end the run at the first difference.
 */
final class HeapRig implements AutoCloseable {
  /** Each rig says how many streams it has. */
  private static final Settings SETTINGS = Scenario.parse("[settings]\nregroup = 0").settings();

  final World world = new World(1);
  final Machine manager;
  final List<Machine> nodes = new ArrayList<>();

  /** Each with the name of its process in front. */
  final List<String> alarms = new ArrayList<>();

  /** For the nodes that start from now on. */
  StateSettings state = Tuning.state(SETTINGS);

  StartCheck.Policy startCheck = StartCheck.Policy.IGNORE;

  private final @Nullable DiskStore store;
  private final Map<Integer, Node> running = new HashMap<>();
  private final int size;
  private final int streams;
  private final BoundService contract;
  private final List<Address> managers;
  private final Client client;
  private final Operator operator;

  HeapRig(BoundService contract, Service first) {
    this(contract, first, 1, 3);
  }

  /** With so many partitions, each on two of the nodes. */
  static HeapRig inPairs(BoundService service, int partitions) {
    return new HeapRig(service, service, partitions, 2);
  }

  /** With so many partitions, each on so many of the nodes. */
  HeapRig(BoundService contract, Service first, int partitions, int replicas) {
    this(contract, first, partitions, replicas, 3, false, 0);
  }

  /** With the disk store, and so many partitions, each on one of the nodes. */
  static HeapRig onDisks(BoundService service, int partitions) {
    return new HeapRig(service, service, partitions, 1, 3, true, 0);
  }

  /** With the disk store, and one partition on all nodes. */
  static HeapRig onAllDisks(BoundService service) {
    return new HeapRig(service, service, 1, 3, 3, true, 0);
  }

  /** With so many partitions in three streams, each on all nodes. */
  static HeapRig inStreams(BoundService service, int partitions) {
    return new HeapRig(service, service, partitions, 3, 3, true, 3);
  }

  /** With so many partitions on twice as many nodes, most of which share none. */
  static HeapRig inAFleet(BoundService service, int partitions) {
    return new HeapRig(service, service, partitions, 3, 2 * partitions, false, 0);
  }

  /** With one partition on all nodes, whose builds have that feature level. */
  static HeapRig atLevel(BoundService service, int buildLevel) {
    return new HeapRig(service, service, 1, 3, 3, false, 0, buildLevel);
  }

  private HeapRig(
      BoundService contract,
      Service first,
      int partitions,
      int replicas,
      int size,
      boolean onDisks,
      int streams) {
    this(contract, first, partitions, replicas, size, onDisks, streams, Environment.BUILD_LEVEL);
  }

  private HeapRig(
      BoundService contract,
      Service first,
      int partitions,
      int replicas,
      int size,
      boolean onDisks,
      int streams,
      int buildLevel) {
    world.install(buildLevel);
    this.streams = streams;
    this.size = size;
    store = onDisks ? new DiskStore(1) : null;
    this.contract = contract;
    world.monitor(
        new Monitor() {
          @Override
          public void onLog(long nanos, Machine machine, Environment.Level level, String message) {
            if (level == Environment.Level.ALARM) {
              alarms.add(machine.name() + " " + message);
            }
          }
        });
    manager = world.add("manager:0");
    managers = List.of(manager.address());
    startManagerWithInit(partitions, replicas);
    for (int node = 0; node < size; node++) {
      nodes.add(world.add("node:" + node, node));
      start(node, first);
    }
    operator = new Operator(world.add("operator").start(), managers);
    client = connect("client");
    awaitWhole();
  }

  void startManagerWithInit(int partitions, int replicas) {
    ManagerOptions options =
        new ManagerOptions(
            0,
            manager.address(),
            managers,
            Tuning.plan(
                new Settings(Map.of("streams", (long) streams)), partitions, replicas, size),
            Tuning.policy(SETTINGS),
            0);
    new EmulatedLogKeeper(manager, options, SETTINGS, loop -> Observer.NONE)
        .runBeside(Manager.start(manager.start(), options, Observer.NONE));
  }

  long waitingMessages() {
    return running.values().stream().mapToLong(node -> node.laterCalls().waitingMessages()).sum();
  }

  long readyNodes() {
    return running.values().stream().filter(Node::isReady).count();
  }

  void start(int node, Service service) {
    Machine machine = nodes.get(node);
    NodeOptions options =
        new NodeOptions(
            NodeIds.of(node, 0),
            1,
            Rack.of(node),
            machine.address(),
            managers,
            Tuning.timing(SETTINGS),
            Tuning.log(SETTINGS),
            state,
            startCheck);
    running.put(node, Node.start(machine.start(), options, service, store, Observer.NONE));
  }

  void slowStores(Duration access) {
    nodes.forEach(node -> node.slowBlockingReads(access.toNanos()));
  }

  boolean isReady(int node) {
    return running.get(node).isReady();
  }

  boolean isRegistered(int node) {
    return running.get(node).isRegistered();
  }

  /** Has a node hand its roles over, as at SIGTERM. */
  void leave(int node) {
    running.get(node).leave(() -> {});
  }

  /** Kills a node, and returns once it has come back with other code. */
  void restart(int node, Service service) {
    nodes.get(node).kill();
    start(node, service);
    run(4);
    awaitWhole();
  }

  void restartAll(Service service) {
    nodes.forEach(Machine::kill);
    for (int node = 0; node < nodes.size(); node++) {
      start(node, service);
    }
    run(8);
  }

  /** Gives the result, what the service threw, or why the call was given up. */
  CompletableFuture<Object> send(String name, Object... arguments) {
    return send(client, null, name, arguments);
  }

  CompletableFuture<Object> send(RequestId id, String name, Object... arguments) {
    return send(client, id, name, arguments);
  }

  /** The same with a command from another version of the interface. */
  CompletableFuture<Object> sendCommand(byte[] command, String name, Object... arguments) {
    return send(client, null, name, arguments, command);
  }

  RequestId newId() {
    return client.newId();
  }

  /** A call that does not queue behind the others. */
  Object callFromNewClient(String name, Object... arguments) {
    Client other = connect("client" + world.machines().size());
    return await(send(other, null, name, arguments));
  }

  private Client connect(String name) {
    return connect(world.add(name).start());
  }

  Client connect(Environment env) {
    Client made = Client.start(env, managers, ClientSettings.DEFAULTS, () -> {});
    await(made::isReady);
    return made;
  }

  CompletableFuture<Object> send(
      Client caller, @Nullable RequestId id, String name, Object[] arguments) {
    TypedMethod method = contract.contract().method(name).statingItsResults();
    return send(caller, id, name, arguments, method.encode(arguments));
  }

  private CompletableFuture<Object> send(
      Client caller, @Nullable RequestId id, String name, Object[] arguments, byte[] command) {
    TypedMethod method = contract.contract().method(name);
    CompletableFuture<Object> answer = new CompletableFuture<>();
    Callback done =
        (outcome, body) -> {
          try {
            answer.complete(
                outcome == Outcome.OK
                    ? method.decode(body)
                    : new String(body, StandardCharsets.UTF_8));
          } catch (ServiceException thrown) {
            answer.complete(thrown.detail());
          }
        };
    if (id != null) {
      caller.write(id, method.key(arguments), command, done);
    } else if (method.signature().write()) {
      caller.write(method.key(arguments), command, done);
    } else {
      caller.read(method.key(arguments), command, done);
    }
    return answer;
  }

  Object call(String name, Object... arguments) {
    return await(send(name, arguments));
  }

  <R> R ask(OperatorMessage.Request request, Class<R> expected) {
    CompletableFuture<OperatorMessage.Reply> reply = new CompletableFuture<>();
    operator.ask(request, Story.LIMIT.toNanos(), reply::complete);
    return assertInstanceOf(expected, await(reply));
  }

  OperatorMessage.Status status() {
    return ask(new OperatorMessage.AskStatus(), OperatorMessage.Status.class);
  }

  int primary() {
    return primaryOf(0);
  }

  /**
   * Gives a system command to a partition's primary as an operator does, and returns the result.
   */
  byte[] operate(int partition, SystemCommand command, boolean isWrite) {
    CallMessage request =
        isWrite
            ? new CallMessage.WriteRequest(
                0, partition, false, new Write(0, 0, 0, 0, command.encode()))
            : new CallMessage.ReadRequest(0, partition, false, command.encode());
    CallMessage.Response response = sendRaw(partition, Hello.Purpose.BACKUPS, request);
    assertEquals(CallMessage.Status.OK, response.status());
    return response.body();
  }

  CallMessage.Response sendRaw(int partition, Hello.Purpose purpose, CallMessage request) {
    CompletableFuture<CallMessage.Response> answer = new CompletableFuture<>();
    Channel.Handler<CallMessage> handler =
        new Channel.Handler<>() {
          @Override
          public void onMessage(Channel<CallMessage> from, CallMessage message) {
            if (message instanceof CallMessage.Response response) {
              answer.complete(response);
            }
          }

          @Override
          public void onClosed(Channel<CallMessage> closed, Channel.Ending ending, String reason) {}
        };
    Address primary = nodes.get(primaryOf(partition)).address();
    new Switchboard(world.add("caller" + world.machines().size()).start(), 0, Member.NOBODY)
        .connect(primary, purpose, CallMessage.CODEC, handler)
        .send(request);
    return await(answer);
  }

  int primaryOf(int partition) {
    return membersOf(partition).get(0);
  }

  /** The primary comes first. */
  List<Integer> membersOf(int partition) {
    var status =
        ask(new OperatorMessage.AskPartition(partition), OperatorMessage.PartitionStatus.class);
    return Stream.concat(Stream.of(status.primary()), status.backups().stream()).toList();
  }

  void awaitWhole() {
    for (int tries = 0; status().serving() < 1 || status().underReplicated() > 0; tries++) {
      if (tries == 30) {
        throw new AssertionError("not whole: " + status());
      }
      run(1);
    }
  }

  void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  <T> T await(CompletableFuture<T> future) {
    await(future::isDone);
    return future.join();
  }

  void await(BooleanSupplier condition) {
    world.await(condition, Story.LIMIT);
  }

  @Override
  public void close() {
    world.close();
  }
}
