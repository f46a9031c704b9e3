package dev.understudy.simulation.audit;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.check.Checkers;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.CopySettings;
import dev.understudy.workload.scenario.Fleet;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** At the end of a run, fetches the state of every healthy member for the checkers. */
public final class RowAudit {
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private final World world;
  private final EmulatedCluster cluster;
  private final Checkers checkers;
  private final Machine machine;
  private final Environment env;
  private final Copies copies;
  private int awaited;

  public RowAudit(World world, EmulatedCluster cluster, Checkers checkers, Fleet fleet) {
    this.world = world;
    this.cluster = cluster;
    this.checkers = checkers;
    machine = world.add("auditor");
    env = machine.start();
    StateReader reader =
        new StateReader(
            (state, partition) ->
                machine.tell(partition, () -> checkers.onStateRead(partition, state)));
    copies =
        new Copies(
            env,
            new Switchboard(env, 0, Member.NOBODY),
            reader,
            CopySettings.DEFAULTS,
            fleet.ballastBytes(),
            Observer.NONE);
  }

  public void run(BooleanSupplier mustStop) {
    for (int partition = 0; partition < checkers.configurations().partitions(); partition++) {
      Config config = checkers.configurations().of(partition);
      if (config != null) {
        List<Integer> whole =
            config.members().stream()
                .map(Member::node)
                .filter(node -> !config.filling().contains(node))
                .filter(node -> cluster.node(node).healthySince() <= world.nanos())
                .toList();
        awaited += whole.size();
        int wanted = partition;
        env.schedule(0, () -> fetch(wanted, whole));
      }
    }
    world.runUntil(() -> awaited == 0 || mustStop.getAsBoolean(), LIMIT);
    world.deliverKeyed();
  }

  private void fetch(int partition, List<Integer> nodes) {
    if (!nodes.isEmpty()) {
      copies.receive(
          partition,
          1,
          () -> List.of(cluster.machine(nodes.get(0)).address()),
          true,
          () -> {
            env.reached("the rows of a replica are compared");
            machine.tell(() -> awaited--);
            env.schedule(0, () -> fetch(partition, nodes.subList(1, nodes.size())));
          });
    }
  }
}
