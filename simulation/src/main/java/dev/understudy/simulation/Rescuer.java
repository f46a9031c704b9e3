package dev.understudy.simulation;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Target;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An operator who runs {@code recover} on each partition that no promise will bring back. Nobody
 * knows in advance when that will be, so the crashes that follow it are drawn here too.
 */
final class Rescuer {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final long PATIENCE_NANOS = 5_000_000_000L;
  private static final long MILLIS = 1_000_000;
  private static final Pattern NAMED_ENTRY = Pattern.compile("ends at entry ([0-9]+)");

  private final World world;
  private final Cluster cluster;
  private final Watch watch;
  private final Injector injector;
  private final Runnable onDisturbance;
  private final SeededRandom random;
  private final Machine machine;
  private final Environment env;
  private final Operator operator;

  Rescuer(World world, Cluster cluster, Watch watch, Injector injector, Runnable onDisturbance) {
    this.world = world;
    this.cluster = cluster;
    this.watch = watch;
    this.injector = injector;
    this.onDisturbance = onDisturbance;
    random = new SeededRandom(SeededRandom.mix(world.seed(), 3));
    machine = world.add("rescuer");
    env = machine.start();
    operator = new Operator(env, cluster.managerAddresses);
  }

  /** The last entry that a dry run promises to keep. */
  static long namedEntry(Recovery offer) {
    Matcher named = NAMED_ENTRY.matcher(offer.loss());
    if (named.find() == (offer.source() == NodeIds.NONE)) {
      throw new IllegalStateException("cannot understand the dry run: " + offer.loss());
    }
    return offer.source() == NodeIds.NONE ? 0 : Long.parseLong(named.group(1));
  }

  void start() {
    for (int partition = 0; partition < watch.checkers.configurations().partitions(); partition++) {
      lookLater(partition);
    }
  }

  private void lookLater(int partition) {
    world.after(POLL, () -> look(partition));
  }

  private void look(int partition) {
    if (!isBeyondHelp(partition)) {
      lookLater(partition);
      return;
    }
    ask(
        new Recover(partition, 0),
        reply -> {
          if (reply instanceof Recovery offer) {
            world.after(Duration.ofNanos(drawNanos(10, 500, 3000)), () -> accept(offer));
          } else {
            lookLater(partition);
          }
        });
  }

  private void accept(Recovery offer) {
    int partition = offer.partition();
    if (!isBeyondHelp(partition) || config(partition).version() != offer.version()) {
      lookLater(partition);
      return;
    }
    watch.note(machine.name(), "accepts for partition " + partition + ": " + offer.loss());
    watch.checkers.onLossAccepted(partition, namedEntry(offer));
    ask(
        new Recover(partition, offer.version()),
        reply -> {
          if (config(partition).forcedAt() > offer.version()) {
            world.coverage().count("an operator recovers a partition", 1);
            onDisturbance.run();
            config(partition).members().stream()
                .findFirst()
                .ifPresent(source -> crashSoon(NodeIds.machine(source.node())));
          }
          lookLater(partition);
        });
  }

  /**
   * A member that still runs may be serving out of the managers' sight, so it is never given up.
   */
  private boolean isBeyondHelp(int partition) {
    Config config = config(partition);
    return !watch.checkers.hasForked(partition)
        && !watch.checkers.backInTime().hasIntactReplica(config, new Circumstances(cluster, 1))
        && config.members().stream()
            .allMatch(each -> each.boot() == Member.LOST || !cluster.node(each.node()).isRunning());
  }

  private void crashSoon(int source) {
    List<String> targets = List.of("node:" + source, "node:" + source, "nodes", "any:1", "any:2");
    for (int crashes = random.nextInt(4); crashes > 0; crashes--) {
      Fault crash =
          Fault.of(
              drawNanos(10, 100, 1000, 5000),
              random.nextInt(3) == 0 ? Kind.KILL : Kind.POWER_LOSS,
              List.of(Target.parse(targets.get(random.nextInt(targets.size())))),
              MILLIS + drawNanos(10, 1000, 5000));
      injector.schedule(List.of(crash), Duration.ZERO);
    }
  }

  private long drawNanos(int... boundsMillis) {
    return random.nextLong(boundsMillis[random.nextInt(boundsMillis.length)] * MILLIS);
  }

  private Config config(int partition) {
    return Objects.requireNonNull(watch.checkers.configurations().of(partition));
  }

  /** The reply is taken on the world's thread. */
  private void ask(Recover request, Consumer<Reply> then) {
    env.schedule(
        0,
        () ->
            operator.ask(request, PATIENCE_NANOS, reply -> machine.tell(() -> then.accept(reply))));
  }
}
