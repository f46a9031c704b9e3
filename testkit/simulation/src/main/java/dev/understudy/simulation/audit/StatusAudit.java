package dev.understudy.simulation.audit;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.manager.Operator;
import dev.understudy.manager.serve.StatusView;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.operations.OperatorMessage.AskPartition;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.check.BackInTime;
import dev.understudy.simulation.check.Checkers;
import dev.understudy.simulation.faults.ReachabilityTracker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** At the end of a run, {@code status} must tell a wait for an operator from a failover. */
public final class StatusAudit {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int MOST_PARTITIONS = 20;

  private final World world;
  private final EmulatedCluster cluster;
  private final ProcessObserver processObserver;
  private final Checkers checkers;
  private final ReachabilityTracker conditions;

  public StatusAudit(
      World world,
      EmulatedCluster cluster,
      ProcessObserver processObserver,
      ReachabilityTracker conditions) {
    this.world = world;
    this.cluster = cluster;
    this.processObserver = processObserver;
    this.conditions = conditions;
    checkers = processObserver.checkers;
  }

  public void run(BooleanSupplier mustStop) {
    world.deliverKeyed();
    IntStream.range(0, checkers.configurations().partitions())
        .filter(this::needsAnOperator)
        .limit(MOST_PARTITIONS)
        .forEach(partition -> judge(partition, mustStop));
  }

  private boolean needsAnOperator(int partition) {
    Config config = checkers.configurations().of(partition);
    return config != null
        && !awaitsOnlyAWrite(config)
        && (Arrays.stream(config.holderIds()).anyMatch(this::isAwaitedByTheManagers)
            || config.nodes().stream()
                .noneMatch(
                    leader ->
                        checkers
                            .expectedAvailability()
                            .needsNoOperator(
                                config,
                                node ->
                                    !conditions.isOut(node)
                                        && conditions.areLinked(leader, node))));
  }

  /**
   * The checkers count a node as unheard, or a disk as harmed, whenever it may be. An offer to go
   * on alone shows that the managers hold nothing back, and a primary that cannot take it gives
   * way.
   */
  private boolean awaitsOnlyAWrite(Config config) {
    return config.solo() == Config.Solo.OFFERED
        && conditions.isSinceTheLastDoubt(config)
        && config.member(config.primary().node()) != null
        && conditions.works(config.primary().node());
  }

  private boolean isAwaitedByTheManagers(int node) {
    return conditions.isUnheard(node) && conditions.isOut(node);
  }

  private void judge(int partition, BooleanSupplier mustStop) {
    Machine machine = world.add("status:" + partition);
    Environment env = machine.start();
    Operator operator = new Operator(env, cluster.managerAddresses);
    long deadline = world.nanos() + BackInTime.LIMIT.toNanos();
    while (!mustStop.getAsBoolean() && needsAnOperator(partition)) {
      List<Reply> replies = new ArrayList<>();
      env.schedule(
          0,
          () ->
              operator.ask(
                  new AskPartition(partition),
                  PERIOD.toNanos(),
                  reply -> machine.tell(() -> replies.add(reply))));
      world.runUntil(() -> !replies.isEmpty(), BackInTime.LIMIT);
      if (replies.isEmpty()
          || !(replies.get(0) instanceof PartitionStatus said)
          || !passesForAFailover(said)) {
        return;
      } else if (world.nanos() > deadline) {
        processObserver.verdicts.broken(
            "status", partition, "it needs an operator, who is told " + said);
        return;
      }
      world.runUntil(mustStop, PERIOD);
      world.deliverKeyed();
    }
  }

  private static boolean passesForAFailover(PartitionStatus said) {
    return !said.serving()
        && (said.note().isEmpty()
            || said.note().startsWith(StatusView.IN_A_FAILOVER)
            || said.note().endsWith(StatusView.REPLICAS_MISSING)
            || said.note().equals(StatusView.STATE_ON_ONE_DISK)
            || said.note().equals(StatusView.ON_ONE_DISK));
  }
}
