package dev.understudy.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Callback;
import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.inbox.Message;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.log.LogSettings;
import dev.understudy.manager.Manager;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.manager.Operator;
import dev.understudy.manager.Policy;
import dev.understudy.node.Node;
import dev.understudy.node.NodeOptions;
import dev.understudy.node.Timing;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.TypedMethod;
import dev.understudy.state.StateSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The disks of whole clusters, as commit 6bfe78a left them, open with every acknowledged write. The
 * README beside the images says what each holds.
 */
class ReleasedDataTest {
  /** The images were made with seed 1, which would draw their ids again. */
  private final World world = new World(2);

  private final Map<String, Machine> machines = new TreeMap<>();
  private final Properties written = new Properties();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "killed",
        "blackout",
        "stopped-in-turn",
        "stopped-together",
        "alone",
        "stand-in",
        "stand-in-with-last-member-wiped",
        "heir",
        "shelved",
        "copying",
        "recovered"
      })
  void inboxesOpenWhole(String image) throws IOException {
    open(
        image,
        Services.bind(StoredInbox.class),
        (caller, user) -> {
          List<String> bodies = new ArrayList<>();
          for (Object message : (List<?>) caller.call("list", user, 1000)) {
            bodies.add(0, ((Message) message).body());
          }
          int count = writesOf(user);
          assertEquals(
              IntStream.rangeClosed(1, count).mapToObj(id -> user + " " + id).toList(), bodies);
          assertEquals(count + 1L, caller.call("append", user, user + " " + (count + 1)));
        });
  }

  @Test
  void aHeapServiceOpensWhole() throws IOException {
    open(
        "heap",
        Services.bind(Tally.OnHeap.class),
        (caller, user) -> assertEquals(writesOf(user) + 1L, caller.call("add", user, 1)));
  }

  /** Checks each user and adds one write, after the upgrade and again after a blackout. */
  private void open(String image, BoundService service, BiConsumer<Caller, String> checkAndWrite)
      throws IOException {
    unpack(image);
    assertTrue(written.size() > 0);
    for (int boot = 0; boot < 2; boot++) {
      start(service);
      Caller caller = new Caller(service);
      for (String user : written.stringPropertyNames().stream().sorted().toList()) {
        checkAndWrite.accept(caller, user);
        written.setProperty(user, Integer.toString(writesOf(user) + 1));
      }
      caller.awaitWhole();
      for (Machine machine : machines.values()) {
        assertNull(machine.haltReason());
        machine.powerLoss();
      }
    }
  }

  private int writesOf(String user) {
    return Integer.parseInt(written.getProperty(user));
  }

  private void unpack(String image) throws IOException {
    String resource = "/left-by-6bfe78a/" + image + ".zip";
    try (var zip = new ZipInputStream(getClass().getResourceAsStream(resource))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        String[] path = entry.getName().split("/", -1);
        if (path.length == 1) {
          written.load(zip);
          continue;
        }
        Machine machine = machines.computeIfAbsent(path[0].replace('-', ':'), this::addMachine);
        if (!entry.isDirectory()) {
          machine.drive().write(path[1], zip.readAllBytes());
        }
      }
    }
  }

  private Machine addMachine(String name) {
    Machine machine = world.add(name);
    machine.clock().jump(Duration.ofDays(1));
    return machine;
  }

  private List<Address> managers() {
    return machines.values().stream()
        .filter(machine -> machine.name().startsWith("manager"))
        .map(Machine::address)
        .toList();
  }

  private void start(BoundService service) {
    machines.forEach(
        (name, machine) -> {
          int id = Integer.parseInt(name.substring(name.indexOf(':') + 1));
          Address address = machine.address();
          if (managers().contains(address)) {
            var options = new ManagerOptions(id, address, managers(), null, Policy.DEFAULTS);
            machine.start(env -> Manager.start(env, options, Observer.NONE));
          } else {
            var options =
                new NodeOptions(
                    NodeIds.of(id, 0),
                    id,
                    address,
                    managers(),
                    Timing.DEFAULTS,
                    LogSettings.DEFAULTS,
                    StateSettings.DEFAULTS);
            machine.start(env -> Node.start(env, options, service, null, Observer.NONE));
          }
        });
  }

  private final class Caller {
    private final BoundService service;
    private final Client client;
    private final Operator operator;

    Caller(BoundService service) {
      this.service = service;
      int number = world.machines().size();
      client =
          Client.start(
              addMachine("client:" + number).start(),
              managers(),
              ClientSettings.DEFAULTS.withTimeoutNanos(Long.MAX_VALUE),
              () -> {});
      operator = new Operator(addMachine("operator:" + number).start(), managers());
      world.await(client::isReady, Story.LIMIT);
    }

    Object call(String name, Object... arguments) {
      TypedMethod method = service.contract().method(name);
      List<Object> results = new ArrayList<>();
      Callback then =
          (outcome, body) -> {
            assertEquals(Outcome.OK, outcome, () -> new String(body, UTF_8));
            results.add(Objects.requireNonNull(method.decode(body)));
          };
      if (method.signature().write()) {
        client.write(method.key(arguments), method.encode(arguments), then);
      } else {
        client.read(method.key(arguments), method.encode(arguments), then);
      }
      world.await(() -> !results.isEmpty(), Story.LIMIT);
      return results.get(0);
    }

    void awaitWhole() {
      List<OperatorMessage.Reply> replies = new ArrayList<>();
      world.runFor(Story.LIMIT);
      operator.ask(new OperatorMessage.AskStatus(), Story.LIMIT.toNanos(), replies::add);
      world.await(() -> !replies.isEmpty(), Story.LIMIT);
      var status = (OperatorMessage.Status) replies.get(0);
      assertEquals(status.partitions(), status.serving(), status.toString());
      assertEquals(0, status.underReplicated(), status.toString());
      assertEquals(List.of(), status.warnings());
    }
  }
}
