package dev.understudy.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;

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
import dev.understudy.log.LogSettings;
import dev.understudy.manager.Manager;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.manager.Operator;
import dev.understudy.node.Node;
import dev.understudy.node.NodeOptions;
import dev.understudy.node.Timing;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on the disks that a release has left. The README beside the images says what each
 * holds.
 */
final class ReleasedRig implements AutoCloseable {
  final World world;
  final List<Machine> managers = new ArrayList<>();
  final List<Machine> nodes = new ArrayList<>();
  final List<String> alarms = new ArrayList<>();

  /** What the image says was acknowledged. */
  final Map<String, String> written = new TreeMap<>();

  /** For the nodes that start from now on. */
  StateSettings state = StateSettings.DEFAULTS.withLoggedBy("");

  /** How long a node may get no copies because it has failed often. */
  Duration backOff = Duration.ZERO;

  private final BoundService contract;
  private final List<Machine> withDiskStore = new ArrayList<>();
  private @Nullable Client client;
  private @Nullable Operator operator;

  ReleasedRig(String image, BoundService contract) {
    this(image, contract, 2);
  }

  /** The images were made with seed 1, which would draw their ids again. */
  ReleasedRig(String image, BoundService contract, long seed) {
    this.contract = contract;
    world = new World(seed);
    world.monitor(
        new Monitor() {
          @Override
          public void onLog(long nanos, Machine machine, Environment.Level level, String message) {
            if (level == Environment.Level.ALARM) {
              alarms.add(machine.name() + " " + message);
            }
          }
        });
    try (var zip = new ZipInputStream(getClass().getResourceAsStream("/" + image + ".zip"))) {
      unpack(zip);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void unpack(ZipInputStream zip) throws IOException {
    Map<String, Machine> machines = new TreeMap<>();
    Properties record = new Properties();
    for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
      String[] path = entry.getName().split("/", -1);
      if (path.length == 1) {
        record.load(zip);
        continue;
      }
      Machine machine = machines.computeIfAbsent(path[0].replace('-', ':'), this::addMachine);
      if (!entry.isDirectory()) {
        machine.drive().write(path[1], zip.readAllBytes());
      }
    }
    record.stringPropertyNames().forEach(key -> written.put(key, record.getProperty(key)));
    machines.forEach((name, machine) -> (name.startsWith("node") ? nodes : managers).add(machine));
  }

  private Machine addMachine(String name) {
    Machine machine = world.add(name);
    machine.clock().jump(Duration.ofDays(1));
    return machine;
  }

  private List<Address> addresses() {
    return managers.stream().map(Machine::address).toList();
  }

  private static int idOf(Machine machine) {
    return Integer.parseInt(machine.name().substring(machine.name().indexOf(':') + 1));
  }

  /** Starts whatever is down. */
  void startAll(Service service) {
    startAllBut(List.of(), service);
  }

  void startAllBut(List<Machine> absent, Service service) {
    for (Machine each : managers) {
      if (!each.isRunning()) {
        var options = new ManagerOptions(idOf(each), each.address(), addresses(), null);
        each.start(env -> Manager.start(env, options, Observer.NONE));
      }
    }
    nodes.stream()
        .filter(each -> !absent.contains(each) && !each.isRunning())
        .forEach(each -> start(each, service));
  }

  void start(Machine node, Service service) {
    var options =
        new NodeOptions(
            NodeIds.of(idOf(node), 0),
            1,
            Rack.of(idOf(node)),
            node.address(),
            addresses(),
            Timing.DEFAULTS,
            LogSettings.DEFAULTS,
            state);
    DiskStore store = withDiskStore.contains(node) ? new DiskStore(1) : null;
    node.start(env -> Node.start(env, options, service, store, Observer.NONE));
  }

  /** The node gets an empty disk, and the disk store with it. */
  void replaceDisk(Machine node) {
    node.wipe();
    withDiskStore.add(node);
  }

  void blackOut() {
    for (List<Machine> machines : List.of(managers, nodes)) {
      for (Machine machine : machines) {
        assertNull(machine.haltReason());
        machine.powerLoss();
      }
    }
  }

  void settle() {
    world.runFor(Story.LIMIT);
  }

  /** Gives the result, what the service threw, or why the call was given up. */
  Object call(String name, Object... arguments) {
    return callAs(null, name, arguments);
  }

  Object callAs(@Nullable String id, String name, Object... arguments) {
    TypedMethod method = contract.contract().method(name);
    CompletableFuture<Object> answer = new CompletableFuture<>();
    Callback then =
        (outcome, body) -> {
          try {
            answer.complete(outcome == Outcome.OK ? method.decode(body) : new String(body, UTF_8));
          } catch (ServiceException thrown) {
            answer.complete(thrown.detail());
          }
        };
    if (id != null) {
      client().write(RequestId.parse(id), method.key(arguments), method.encode(arguments), then);
    } else if (method.signature().write()) {
      client().write(method.key(arguments), method.encode(arguments), then);
    } else {
      client().read(method.key(arguments), method.encode(arguments), then);
    }
    world.await(answer::isDone, Story.LIMIT);
    return answer.join();
  }

  private Client client() {
    if (client == null) {
      client =
          Client.start(
              addMachine("client").start(),
              addresses(),
              ClientSettings.DEFAULTS.withTimeoutNanos(Long.MAX_VALUE),
              () -> {});
      world.await(client::isReady, Story.LIMIT);
    }
    return client;
  }

  <R> R ask(OperatorMessage.Request request, Class<R> expected) {
    if (operator == null) {
      operator = new Operator(addMachine("operator").start(), addresses());
    }
    List<OperatorMessage.Reply> replies = new ArrayList<>();
    operator.ask(request, Story.LIMIT.toNanos(), replies::add);
    world.await(() -> !replies.isEmpty(), Story.LIMIT);
    return assertInstanceOf(expected, replies.get(0), replies::toString);
  }

  OperatorMessage.Status status() {
    return ask(new OperatorMessage.AskStatus(), OperatorMessage.Status.class);
  }

  /** Returns the warnings that remain. */
  List<String> settleWhole() {
    settle();
    long endNanos = world.nanos() + backOff.toNanos();
    OperatorMessage.Status status = status();
    while (world.nanos() < endNanos
        && (status.serving() < status.partitions() || status.underReplicated() > 0)) {
      settle();
      status = status();
    }
    assertEquals(status.partitions(), status.serving(), status.toString());
    assertEquals(0, status.underReplicated(), status.toString());
    return status.warnings();
  }

  @Override
  public void close() {
    world.close();
  }
}
