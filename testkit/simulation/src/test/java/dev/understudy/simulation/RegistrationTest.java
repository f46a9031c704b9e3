package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.log.LogSettings;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.Manager;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.node.Node;
import dev.understudy.node.NodeOptions;
import dev.understudy.node.Timing;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.service.Services;
import dev.understudy.state.StateSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which nodes the managers let in, and when a new version of a service is enabled. */
public class RegistrationTest {
  public interface Counter {
    @Write
    long add(@Key String name);
  }

  /** Holds the next version of the same service. */
  public interface Next {
    interface Counter extends RegistrationTest.Counter {
      @Read
      long get(@Key String name);
    }
  }

  public static class First implements Counter, HeapState<Long> {
    long count;

    @Override
    public long add(String name) {
      return ++count;
    }

    @Override
    public Long save() {
      return count;
    }

    @Override
    public void load(Long state) {
      count = state;
    }
  }

  public static class Second extends First implements Next.Counter {
    @Override
    public long get(String name) {
      return count;
    }
  }

  private final World world = new World(1);
  private final List<Machine> managers =
      IntStream.range(0, 3).mapToObj(id -> world.add("manager" + id)).toList();
  private final List<Address> addresses = managers.stream().map(Machine::address).toList();
  private final List<Machine> nodes =
      IntStream.range(0, 3).mapToObj(id -> world.add("node" + id, id)).toList();
  private final List<Manager> running = new ArrayList<>();
  private int partitions = 6;

  /** Only one manager is given the plan, whichever comes to lead. */
  private void startProcesses(int founder) {
    for (int id = 0; id < 3; id++) {
      ClusterPlan plan = id == founder ? new ClusterPlan(partitions, 3, 3) : null;
      ManagerOptions options = new ManagerOptions(id, addresses.get(id), addresses, plan);
      running.add(Manager.start(managers.get(id).start(), options, Observer.NONE));
      startNode(nodes.get(id), id, First.class);
    }
  }

  private void startCluster(int founder) {
    startProcesses(founder);
    awaitServing();
  }

  private void startNode(Machine machine, int id, Class<?> service) {
    startLoop(machine, id, 1, service);
  }

  private void startLoop(Machine machine, int id, int loops, Class<?> service) {
    startLoop(machine, machine, id, loops, service);
  }

  private void startLoop(Machine machine, Machine named, int id, int loops, Class<?> service) {
    NodeOptions options =
        new NodeOptions(
            id,
            loops,
            Rack.of(NodeIds.machine(id)),
            named.address(),
            addresses,
            Timing.DEFAULTS,
            LogSettings.DEFAULTS,
            StateSettings.DEFAULTS);
    Node.start(machine.start(), options, Services.bind(service), null, Observer.NONE);
  }

  private void awaitServing() {
    world.await(
        () -> running.stream().anyMatch(m -> m.status().serving() == partitions), Story.LIMIT);
  }

  private void restart(int id, Class<?> service) {
    nodes.get(id).kill();
    startNode(nodes.get(id), id, service);
    world.runFor(Duration.ofSeconds(3));
  }

  private byte[] enabledSchema() {
    Environment env = world.add("client" + world.machines().size()).start();
    Client client = Client.start(env, addresses, ClientSettings.DEFAULTS, () -> {});
    world.await(client::isReady, Story.LIMIT);
    return client.schema();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anyOneManagerCanCreateTheCluster(int founder) {
    startCluster(founder);
    assertEquals(3, Objects.requireNonNull(running.get(0).config(5)).members().size());
  }

  @Test
  void aLayoutSurvivesTheLossOfItsLeader() {
    partitions = 7600;
    startProcesses(0);
    world.await(
        () ->
            running.stream()
                .anyMatch(m -> m.status().racks().stream().anyMatch(rack -> rack.replicas() > 0)),
        Story.LIMIT);
    Manager leader = running.stream().filter(Manager::isLeader).findAny().orElseThrow();
    assertEquals(0, leader.status().partitions());
    managers.get(running.indexOf(leader)).kill();
    running.remove(leader);
    awaitServing();
    assertEquals(0, running.get(0).status().reconfigurations());
  }

  @Test
  void aNewMethodIsEnabledOnlyWhenEveryNodeHasItAndThenCannotBeTakenBack() {
    startCluster(0);
    restart(0, Second.class);
    restart(1, Second.class);
    assertArrayEquals(Services.bind(First.class).schema(), enabledSchema());
    restart(2, Second.class);
    assertArrayEquals(Services.bind(Second.class).schema(), enabledSchema());

    restart(2, First.class);
    String reason = String.valueOf(nodes.get(2).haltReason());
    assertTrue(reason.contains("refused this node") && reason.contains("get"), reason);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondProcessWithARunningNodesNumberIsRefusedAndCostsNothing(boolean sameHostName) {
    startCluster(0);
    Machine impostor = world.add("impostor", 0);
    startLoop(impostor, sameHostName ? nodes.get(0) : impostor, 0, 1, First.class);
    world.runFor(Duration.ofSeconds(5));
    assertTrue(String.valueOf(impostor.haltReason()).contains("already running"));
    assertEquals(0, running.get(0).status().reconfigurations());
  }

  @Test
  void nodesThatComeBackAtEachOthersAddressesAreFound() {
    startCluster(0);
    nodes.get(0).powerLoss();
    nodes.get(1).powerLoss();
    world.runFor(Duration.ofSeconds(3));
    Drive.Snapshot first = nodes.get(0).drive().snapshot();
    nodes.get(0).restore(nodes.get(1).drive().snapshot());
    nodes.get(1).restore(first);
    startNode(nodes.get(0), 1, First.class);
    startNode(nodes.get(1), 0, First.class);
    world.runFor(Duration.ofSeconds(8));
    Status status = running.get(0).status();
    assertEquals(3, status.nodesUp());
    assertEquals(0, status.underReplicated());
  }

  @Test
  void aNodeIsReplacedByAnEmptyOneAtAnotherAddress() {
    startCluster(0);
    nodes.get(0).powerLoss();
    startNode(world.add("replacement", 0), 0, First.class);
    world.runFor(Duration.ofSeconds(5));
    awaitServing();
    Status status = running.get(0).status();
    assertEquals(3, status.nodesUp());
    assertEquals(0, status.underReplicated());
  }

  private void awaitLoops(int count) {
    world.await(
        () ->
            running.stream()
                .map(Manager::status)
                .anyMatch(status -> status.serving() == partitions && status.nodes() == count),
        Duration.ofMinutes(15));
  }

  @Test
  void aLoopThatIsNoLongerRunIsForgottenAndMayReturn() {
    startCluster(0);
    List<Machine> loops = List.of(world.add("loop0", 3), world.add("loop1", 3));
    Runnable startBoth =
        () ->
            IntStream.range(0, 2)
                .forEach(loop -> startLoop(loops.get(loop), NodeIds.of(3, loop), 2, First.class));
    startBoth.run();
    awaitLoops(5);
    world.runFor(Duration.ofSeconds(60));
    loops.forEach(Machine::kill);
    Machine empty = world.add("empty", 3);
    startNode(empty, 3, First.class);
    awaitLoops(4);
    empty.kill();
    startBoth.run();
    awaitLoops(5);
    world.runFor(Duration.ofSeconds(10));
    assertTrue(loops.stream().allMatch(Machine::isRunning));
  }
}
