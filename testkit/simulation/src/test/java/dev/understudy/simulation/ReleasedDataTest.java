package dev.understudy.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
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
import dev.understudy.service.NamedService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.TypedMethod;
import dev.understudy.service.WrappedService;
import dev.understudy.state.StateSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The disks of whole clusters, as commit 6bfe78a left them, open with every acknowledged write. The
 * README beside the images says what each holds.
 */
class ReleasedDataTest {
  private static final BoundService INBOX = Services.bind(StoredInbox.class);

  /** The images were made with seed 1, which would draw their ids again. */
  private final World world = new World(2);

  private final Map<String, Machine> machines = new TreeMap<>();
  private final Properties written = new Properties();
  private final AtomicInteger laterUses = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "killed",
        "blackout",
        "stopped-in-turn",
        "stopped-together",
        "alone",
        "stand-in",
        "heir",
        "shelved",
        "copying",
        "recovered"
      })
  void inboxesOpenWhole(String image) throws IOException {
    open(image, INBOX, this::checkInboxAndAppend);
  }

  /** A witness is empty, and no member has a proof. */
  @Test
  void inboxesBesideAWipedMemberAreRecoveredWhole() throws IOException {
    unpack("stand-in-with-last-member-wiped");
    startAllBut(List.of(), INBOX);
    Caller caller = new Caller(INBOX);
    world.runFor(Story.LIMIT);
    var offer = (OperatorMessage.RecoveryOfAll) caller.ask(new OperatorMessage.RecoverAll(0));
    caller.ask(new OperatorMessage.RecoverAll(offer.version()));
    checkEachUser(caller, this::checkInboxAndAppend);
  }

  private void checkInboxAndAppend(Caller caller, String user) {
    List<String> bodies = new ArrayList<>();
    for (Object message : (List<?>) caller.call("list", user, 1000)) {
      bodies.add(0, ((Message) message).body());
    }
    int count = writesOf(user);
    assertEquals(IntStream.rangeClosed(1, count).mapToObj(id -> user + " " + id).toList(), bodies);
    assertEquals(count + 1L, caller.call("append", user, user + " " + (count + 1)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"blackout", "copying"})
  void nodesThatComeWithLaterCodeTakeACopyInsteadOfRunningLoggedCalls(String image)
      throws IOException {
    unpack(image);
    List<Machine> nodes =
        machines.values().stream().filter(each -> !managers().contains(each.address())).toList();
    List<Machine> late = nodes.subList(nodes.size() - 1, nodes.size());
    startAllBut(late, new NamedService(INBOX, 1));
    world.runFor(Story.LIMIT);
    late.forEach(machine -> start(machine, laterInbox()));
    new Caller(INBOX).awaitWhole();

    // Each node in turn gets the later code too, so the late one comes to lead.
    for (Machine machine : nodes) {
      assertNull(machine.haltReason());
      machine.powerLoss();
      world.runFor(Story.LIMIT);
      start(machine, laterInbox());
      new Caller(INBOX).awaitWhole();
    }
    assertEquals(0, laterUses.get());
    checkEachUser(new Caller(INBOX), this::checkInboxAndAppend);
  }

  @Test
  void loggedCallsWaitForTheirCodeIfNoReplicaHasRunThem() throws IOException {
    unpack("blackout");
    List<Machine> nodes =
        machines.values().stream().filter(each -> !managers().contains(each.address())).toList();
    startAllBut(nodes.subList(1, nodes.size()), new NamedService(INBOX, 1));
    world.runFor(Story.LIMIT);
    nodes.get(0).powerLoss();
    nodes.forEach(machine -> start(machine, laterInbox()));
    world.runFor(Story.LIMIT);
    assertEquals(0, laterUses.get());

    for (Machine machine : nodes) {
      machine.powerLoss();
      start(machine, new NamedService(INBOX, 1));
    }
    checkEachUser(new Caller(INBOX), this::checkInboxAndAppend);
  }

  /** A second version of the inbox, which counts how often it is opened to run a call. */
  private Service laterInbox() {
    return new NamedService(
        new WrappedService(
            INBOX,
            store -> {
              laterUses.incrementAndGet();
              return INBOX.open(store);
            }),
        2);
  }

  @Test
  void aHeapServiceOpensWhole() throws IOException {
    open(
        "heap",
        Services.bind(Tally.OnHeap.class),
        (caller, user) -> assertEquals(writesOf(user) + 1L, caller.call("add", user, 1)));
  }

  /** The tally, as a later jar with another meaning of its write would have it. */
  public static final class Doubling implements Tally, HeapState<Map<String, Long>> {
    private final Tally.OnHeap tally = new Tally.OnHeap();

    @Override
    public long add(String name, int amount) {
      return tally.add(name, 2 * amount);
    }

    @Override
    public long total(String name) {
      return tally.total(name);
    }

    @Override
    public Map<String, Long> save() {
      return tally.save();
    }

    @Override
    public void load(Map<String, Long> state) {
      tally.load(state);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The first release stored neither its code's version nor what a logged call gave",
      withExceptions = AssertionError.class)
  void aJarThatIsChangedInTheUpgradeItselfChangesNoAnswer() throws IOException {
    BoundService later = Services.bind(Doubling.class);
    unpack("heap");
    startAllBut(List.of(), later);

    checkEachUser(
        new Caller(later),
        (caller, user) -> assertEquals((long) writesOf(user), caller.call("total", user)));
  }

  /** Checks each user and adds one write, after the upgrade and again after a blackout. */
  private void open(String image, BoundService service, BiConsumer<Caller, String> checkAndWrite)
      throws IOException {
    unpack(image);
    assertTrue(written.size() > 0);
    for (int boot = 0; boot < 2; boot++) {
      startAllBut(List.of(), service);
      checkEachUser(new Caller(service), checkAndWrite);
      for (Machine machine : machines.values()) {
        assertNull(machine.haltReason());
        machine.powerLoss();
      }
    }
  }

  private void checkEachUser(Caller caller, BiConsumer<Caller, String> checkAndWrite) {
    for (String user : written.stringPropertyNames().stream().sorted().toList()) {
      checkAndWrite.accept(caller, user);
      written.setProperty(user, Integer.toString(writesOf(user) + 1));
    }
    caller.awaitWhole();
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

  private void startAllBut(List<Machine> absent, Service service) {
    machines.values().stream()
        .filter(each -> !absent.contains(each))
        .forEach(each -> start(each, service));
  }

  private void start(Machine machine, Service service) {
    String name = machine.name();
    int id = Integer.parseInt(name.substring(name.indexOf(':') + 1));
    Address address = machine.address();
    if (managers().contains(address)) {
      var options = new ManagerOptions(id, address, managers(), null, Policy.DEFAULTS);
      machine.start(env -> Manager.start(env, options, Observer.NONE));
    } else {
      var options =
          new NodeOptions(
              NodeIds.of(id, 0),
              1,
              id,
              address,
              managers(),
              Timing.DEFAULTS,
              LogSettings.DEFAULTS,
              StateSettings.DEFAULTS);
      machine.start(env -> Node.start(env, options, service, null, Observer.NONE));
    }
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

    OperatorMessage.Reply ask(OperatorMessage.Request request) {
      List<OperatorMessage.Reply> replies = new ArrayList<>();
      operator.ask(request, Story.LIMIT.toNanos(), replies::add);
      world.await(() -> !replies.isEmpty(), Story.LIMIT);
      return replies.get(0);
    }

    void awaitWhole() {
      world.runFor(Story.LIMIT);
      var status = (OperatorMessage.Status) ask(new OperatorMessage.AskStatus());
      assertEquals(status.partitions(), status.serving(), status.toString());
      assertEquals(0, status.underReplicated(), status.toString());
      assertEquals(List.of(), status.warnings());
    }
  }
}
