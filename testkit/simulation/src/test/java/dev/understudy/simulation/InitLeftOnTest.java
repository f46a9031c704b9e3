package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.manager.Manager;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.node.Node;
import dev.understudy.node.NodeOptions;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Rack;
import dev.understudy.service.Services;
import dev.understudy.settings.Tuning;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Settings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every manager always has init, and a supervisor probes only the process that it has started. */
class InitLeftOnTest {
  private static final Settings SETTINGS = Scenario.parse("").settings();
  private static final Duration PATIENCE = ofSeconds(30);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aNewClusterComesUpThoughEachManagerStartsOnlyOnceTheLastIsReady(int managers) {
    try (Fleet fleet = new Fleet(managers)) {
      fleet.nodes.forEach(fleet::start);
      for (Machine manager : fleet.managers) {
        assertTrue(fleet.startAndProbe(manager));
      }

      fleet.nodes.forEach(node -> fleet.world.await(fleet.probes.get(node), PATIENCE));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEmptiedManagerWhosePeersAreDownIsNotReady(boolean nodesRun) {
    try (Fleet fleet = new Fleet(3).running()) {
      fleet.managers.forEach(Machine::kill);
      if (!nodesRun) {
        fleet.nodes.forEach(Machine::kill);
      }

      assertEquals(0, fleet.replaceInTurn(fleet.managers));
    }
  }

  @Test
  void supervisorsOfManagersAndOfNodesDoNotVouchForEachOther() {
    try (Fleet fleet = new Fleet(3).running()) {
      fleet.world.machines().forEach(Machine::kill);

      assertEquals(0, fleet.replaceInTurn(fleet.nodes));
      assertEquals(0, fleet.replaceInTurn(fleet.managers));
      assertFalse(fleet.probes.get(fleet.nodes.get(0)).getAsBoolean());
    }
  }

  @Test
  void twoBlankNodesDoNotOutweighOneThatHasData() {
    try (Fleet fleet = new Fleet(3).running()) {
      fleet.managers.forEach(Machine::kill);
      fleet.managers.get(0).wipe();
      assertFalse(fleet.startAndProbe(fleet.managers.get(0)));

      fleet.nodes.subList(0, 2).forEach(Machine::wipe);
      fleet.nodes.subList(0, 2).forEach(fleet::start);
      assertFalse(fleet.world.runUntil(fleet.probes.get(fleet.managers.get(0)), PATIENCE));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "3, true"})
  void managersThatWereEmptiedTogetherTakeNoEmptiedNode(int managers, boolean nodesThenStop) {
    try (Fleet fleet = new Fleet(managers).running()) {
      fleet.managers.forEach(Machine::wipe);
      fleet.managers.forEach(fleet::start);
      fleet.world.runFor(ofSeconds(5));
      if (nodesThenStop) {
        fleet.nodes.forEach(Machine::kill);
      }

      assertEquals(0, fleet.replaceInTurn(fleet.nodes));
      fleet.managers.forEach(manager -> assertFalse(fleet.probes.get(manager).getAsBoolean()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void norIsOneReadyIfNoOldNodeHasEverCalledThem(int managers) {
    try (Fleet fleet = new Fleet(managers).running()) {
      fleet.nodes.forEach(Machine::kill);
      fleet.managers.forEach(Machine::wipe);
      fleet.managers.forEach(fleet::start);

      assertEquals(0, fleet.replaceInTurn(fleet.nodes));
    }
  }

  @Test
  void anOperatorStartsAfreshByStoppingTheOldNodesAndRestartingTheManagers() {
    try (Fleet fleet = new Fleet(1).running()) {
      Machine manager = fleet.managers.get(0);
      manager.wipe();
      fleet.start(manager);
      fleet.world.runFor(ofSeconds(5));
      fleet.nodes.forEach(Machine::wipe);
      manager.kill();

      assertTrue(fleet.startAndProbe(manager));
      fleet.nodes.forEach(fleet::start);
      fleet.nodes.forEach(node -> fleet.world.await(fleet.probes.get(node), PATIENCE));
    }
  }

  private static final class Fleet implements AutoCloseable {
    final World world = new World(1);
    final List<Machine> managers;
    final List<Machine> nodes;
    final Map<Machine, BooleanSupplier> probes = new HashMap<>();

    Fleet(int managerCount) {
      managers = IntStream.range(0, managerCount).mapToObj(n -> world.add("manager:" + n)).toList();
      nodes = IntStream.range(0, 3).mapToObj(n -> world.add("node:" + n, n)).toList();
    }

    Fleet running() {
      Stream.concat(managers.stream(), nodes.stream()).forEach(this::start);
      world.runFor(ofSeconds(10));
      assertTrue(probes.values().stream().allMatch(BooleanSupplier::getAsBoolean));
      return this;
    }

    /** Gives how many became ready on empty disks, before one held the supervisor up. */
    int replaceInTurn(List<Machine> machines) {
      int done = 0;
      for (Machine machine : machines) {
        machine.wipe();
        if (!startAndProbe(machine)) {
          break;
        }
        done++;
      }
      return done;
    }

    boolean startAndProbe(Machine machine) {
      start(machine);
      return world.runUntil(probes.get(machine), PATIENCE);
    }

    void start(Machine machine) {
      List<Address> addresses = managers.stream().map(Machine::address).toList();
      if (managers.contains(machine)) {
        ManagerOptions options =
            new ManagerOptions(
                managers.indexOf(machine),
                machine.address(),
                addresses,
                Tuning.plan(SETTINGS, 3, 3, nodes.size()),
                Tuning.policy(SETTINGS),
                0);
        probes.put(machine, Manager.start(machine.start(), options, Observer.NONE)::isReady);
        return;
      }
      int number = nodes.indexOf(machine);
      NodeOptions options =
          new NodeOptions(
              NodeIds.of(number, 0),
              1,
              Rack.of(number),
              machine.address(),
              addresses,
              Tuning.timing(SETTINGS),
              Tuning.log(SETTINGS),
              Tuning.state(SETTINGS));
      Node node =
          Node.start(
              machine.start(),
              options,
              Services.bind(CodecUpgradeTest.Bare.class),
              null,
              Observer.NONE);
      probes.put(machine, node::isReady);
    }

    @Override
    public void close() {
      world.close();
    }
  }
}
