package dev.understudy.simulation.faults;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.World;
import dev.understudy.protocol.NodeIds;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.check.Checkers;
import dev.understudy.workload.scenario.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Tells the checkers what is done to disks, and says when a scenario's rule forbids more. */
public final class DiskHarms {
  public final ManagerDisks managers;

  private final World world;
  private final EmulatedCluster cluster;
  private final Checkers checkers;
  private final String rule;
  private final Map<Machine, Integer> nodeIds = new LinkedHashMap<>();

  public DiskHarms(World world, EmulatedCluster cluster, Checkers checkers, Settings settings) {
    this.world = world;
    this.cluster = cluster;
    this.checkers = checkers;
    rule = settings.text("disk_faults", "any");
    managers = new ManagerDisks(world, cluster.managers);
    for (int node = 0; node < cluster.nodes.size(); node++) {
      List<Machine> loops = cluster.nodes.get(node).loops;
      for (int loop = 0; loop < loops.size(); loop++) {
        nodeIds.put(loops.get(loop), NodeIds.of(node, loop));
      }
    }
  }

  List<Integer> nodeIds() {
    return List.copyOf(nodeIds.values());
  }

  public void onHarm(Machine machine, Monitor.Harm harm) {
    Host host = cluster.hostOf(machine);
    if (host != null) {
      host.onHarm(harm);
    }
    tell(machine, node -> checkers.disks().onHarm(node, harm), id -> onManagerHarm(id, harm));
  }

  private void onManagerHarm(int id, Monitor.Harm harm) {
    managers.onHarm(id, harm);
    if (managers.areAllImages()) {
      checkers.onManagersRestored();
    }
  }

  public void onDamageFound(Machine machine) {
    Integer node = nodeIds.get(machine);
    int manager = cluster.managers.indexOf(cluster.hostOf(machine));
    if (node != null || manager >= 0) {
      checkers.disks().onDamageFound(node != null ? node : NodeIds.logKeeperOf(manager));
    }
  }

  public void onBootMemoryLost(Machine machine) {
    tell(machine, checkers.disks()::onBootMemoryLost, managers::onBootMemoryLost);
  }

  /** Gives what to run once the command has been answered or given up. */
  public Runnable onWriteOffSent(Host node) {
    world.deliverKeyed();
    node.everHurt = true;
    List<Runnable> ends =
        node.loops.stream().map(nodeIds::get).map(checkers.disks()::onWriteOffSent).toList();
    return () -> ends.forEach(Runnable::run);
  }

  /** Whether the scenario keeps every loss of a write from going unnoticed. */
  public boolean sparesDisks() {
    return !rule.equals("any");
  }

  /** Whether the scenario lets every copy of a write go, as long as that cannot be overlooked. */
  public boolean allowsDisasters() {
    return !rule.equals("spare_one");
  }

  /** Whether every manager may be restored now, which intact nodes cannot overlook. */
  boolean allowsImagesOfManagers() {
    world.deliverKeyed();
    return allowsDisasters()
        && managers.mayAllBeRestored()
        && !checkers.acknowledgements().mayMislead()
        && cluster.nodes.stream().noneMatch(Host::wasEverHurt);
  }

  /**
   * Whether the process's disks may be harmed now.
   *
   * @param noticed whether the harm is of a kind that cannot be overlooked
   */
  public boolean allows(Host host, boolean noticed) {
    if (!sparesDisks()) {
      return true;
    } else if (managers.areAllImages()) {
      return false;
    }
    world.deliverKeyed();
    // Only the managers could tell an old image or a given-up history from the latest.
    boolean needsManagers = checkers.acknowledgements().mayMislead();
    // Nor can they be rebuilt from nothing.
    boolean isLastWitness =
        !checkers
            .disks()
            .isAnyUnharmed(
                node ->
                    !NodeIds.isLogKeeper(node)
                        && isNamed(node)
                        && !cluster.node(node).equals(host));
    needsManagers |= isLastWitness;
    boolean mayTakeAll = noticed && allowsDisasters();
    int manager = cluster.managers.indexOf(host);
    if (manager >= 0) {
      mayTakeAll &= !needsManagers || checkers.acknowledgements().keepsEveryWrite();
      int keeper = NodeIds.logKeeperOf(manager);
      return managers.canSpare(manager, cluster.managerLeader(), mayTakeAll)
          && checkers.acknowledgements().canSpare(node -> node == keeper, mayTakeAll);
    } else if (isLastWitness && managers.haveLostHalf()) {
      return false;
    }
    return checkers
        .acknowledgements()
        .canSpare(
            node -> cluster.node(node).equals(host),
            mayTakeAll && !(needsManagers && managers.haveEverLostHalf()));
  }

  /** Whether every partition is whole on some other node's intact disk. */
  boolean isRedundant(Host node) {
    return checkers.acknowledgements().canSpare(loop -> cluster.node(loop).equals(node), false);
  }

  /** A node that has never held anything may not have been told of the cluster. */
  private boolean isNamed(int node) {
    return IntStream.range(0, checkers.configurations().partitions())
        .mapToObj(checkers.configurations()::of)
        .anyMatch(config -> config != null && config.nodes().contains(node));
  }

  private void tell(Machine machine, IntConsumer ofNode, IntConsumer ofManager) {
    // What the machine did in the last window came before this.
    world.deliverKeyed();
    Integer node = nodeIds.get(machine);
    int manager = cluster.managers.indexOf(cluster.hostOf(machine));
    if (node != null) {
      ofNode.accept(node);
    } else if (manager >= 0) {
      ofManager.accept(manager);
      ofNode.accept(NodeIds.logKeeperOf(manager));
    }
  }
}
