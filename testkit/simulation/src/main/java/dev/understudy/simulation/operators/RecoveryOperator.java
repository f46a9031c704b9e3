package dev.understudy.simulation.operators;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.WriteOff;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.audit.ProcessObserver;
import dev.understudy.simulation.check.Disks;
import dev.understudy.simulation.check.ExpectedAvailability;
import dev.understudy.simulation.faults.DiskHarms;
import dev.understudy.simulation.faults.Injector;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Target;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An operator who runs {@code recover} where a partition waits, and writes absent nodes off. Nobody
 * knows in advance when that will be, so the crashes that follow it are drawn here too.
 */
public final class RecoveryOperator {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final long PATIENCE_NANOS = 5_000_000_000L;
  private static final long IN_TOUCH_NANOS = 1_000_000_000L;
  private static final int LOOKS_PER_RECOVERY = 4;
  private static final Duration WRITE_OFF_PERIOD = Duration.ofSeconds(7);

  private final World world;
  private final EmulatedCluster cluster;
  private final ProcessObserver processObserver;
  private final Injector injector;
  private final DiskHarms harms;
  private final Consumer<List<Host>> onDisturbance;
  private final SeededRandom random;
  private final Machine machine;
  private final Environment env;
  private final Operator operator;

  public RecoveryOperator(
      World world,
      EmulatedCluster cluster,
      ProcessObserver processObserver,
      Injector injector,
      DiskHarms harms,
      Consumer<List<Host>> onDisturbance) {
    this.harms = harms;
    this.world = world;
    this.cluster = cluster;
    this.processObserver = processObserver;
    this.injector = injector;
    this.onDisturbance = onDisturbance;
    random = new SeededRandom(SeededRandom.mix(world.seed(), 3));
    machine = world.add("rescuer");
    env = machine.start();
    operator = new Operator(env, cluster.managerAddresses);
  }

  public void start() {
    new RebuildOperator(world, cluster, processObserver, harms, this::writeOff).lookLater();
    writeOffLater();
    for (int partition = 0;
        partition < processObserver.checkers.configurations().partitions();
        partition++) {
      lookLater(partition);
    }
  }

  private void lookLater(int partition) {
    world.after(POLL, () -> look(partition));
  }

  private void look(int partition) {
    Config config = config(partition);
    // Most waits end by themselves, and an operator is not always at hand.
    boolean inNoHurry = !isBeyondHelp(partition) || hasRunningMember(config);
    if (config.partitions().first() != partition
        || !waits(config)
        || (inNoHurry && random.nextInt(LOOKS_PER_RECOVERY) != 0)
        || !isBeyondHelp(partition)) {
      lookLater(partition);
      return;
    }
    long askedNanos = world.nanos();
    Set<Host> inTouch = inTouchBefore(askedNanos);
    long before = salvageable(partition, inTouch);
    ask(
        new Recover(partition, 0),
        reply -> {
          if (reply instanceof Recovery offer) {
            long owed =
                inTouchBefore(askedNanos).containsAll(inTouch)
                    ? Math.min(before, salvageable(partition, inTouch))
                    : 0;
            if (offer.lastIndex() < owed) {
              processObserver.verdicts.broken(
                  "P1",
                  partition,
                  "a dry run keeps all through entry %s, although live disks hold all through %s"
                      .formatted(offer.lastIndex(), owed));
            }
            world.after(Duration.ofNanos(drawNanos(10, 500, 3000)), () -> accept(offer, owed));
          } else {
            lookLater(partition);
          }
        });
  }

  /** The nodes that the leading manager cannot have missed, from a little before that time on. */
  private Set<Host> inTouchBefore(long nanos) {
    int leader = cluster.managerLeader();
    Predicate<Host> isSteady = host -> host.healthySince() <= nanos - IN_TOUCH_NANOS;
    return leader < 0 || !isSteady.test(cluster.managers.get(leader))
        ? Set.of()
        : cluster.nodes.stream()
            .filter(isSteady)
            .filter(host -> stalledUntil(host, cluster.managers.get(leader)) <= nanos)
            .filter(
                host ->
                    Arrays.stream(host.nodes).allMatch(node -> node != null && node.isRegistered()))
            .collect(Collectors.toSet());
  }

  private static long stalledUntil(Host node, Host leader) {
    Machine manager = leader.loops.get(0);
    return node.loops.stream().mapToLong(loop -> loop.stalledUntilNanos(manager)).max().orElse(0);
  }

  private long salvageable(int partition, Set<Host> among) {
    world.deliverKeyed();
    return processObserver.checkers.salvageable(
        partition, node -> among.contains(cluster.node(node)));
  }

  /** The checkers cannot follow a history that comes back after it was given up. */
  private void accept(Recovery offer, long salvageableIndex) {
    int partition = offer.partition();
    if (config(partition).partitions().first() != partition) {
      // Its stream is recovered as a whole, under its first partition.
      lookLater(partition);
      return;
    } else if (!isBeyondHelp(partition)
        || processObserver.checkers.mayRevive(partition, offer.source())) {
      lookLater(partition);
      return;
    }
    processObserver.note(
        machine.name(), "accepts for partition " + partition + ": " + offer.loss());
    processObserver.checkers.onLossAccepted(partition, offer.lastIndex(), salvageableIndex);
    boolean isSecond = config(partition).forcedAt() > 0 && !config(partition).isRecovering();
    ask(
        new Recover(partition, offer.version()),
        reply -> {
          if (config(partition).forcedAt() > offer.version()) {
            env.reached("an operator recovers a partition");
            if (isSecond) {
              env.reached("an operator recovers a recovered history");
            }
            onDisturbance.accept(config(partition).nodes().stream().map(cluster::node).toList());
            config(partition).members().stream()
                .findFirst()
                .ifPresent(source -> crashSoon(NodeIds.machine(source.node())));
          }
          lookLater(partition);
        });
  }

  /** Not while a partition waits, since the managers would refuse. */
  private void writeOffLater() {
    world.after(
        WRITE_OFF_PERIOD,
        () ->
            cluster.nodes.stream()
                .filter(
                    host ->
                        !doesAnyWait()
                            && !host.isRunning()
                            && !host.wasEverHurt()
                            && harms.allows(host, true))
                .findFirst()
                .ifPresentOrElse(host -> writeOff(host, this::writeOffLater), this::writeOffLater));
  }

  private void writeOff(Host host, Runnable then) {
    processObserver.note(machine.name(), "writes off " + host.name);
    Runnable onAnswered = harms.onWriteOffSent(host);
    ask(
        new WriteOff(List.of(cluster.nodes.indexOf(host)), List.of(), false, true),
        reply -> {
          onAnswered.run();
          if (reply instanceof OperatorMessage.Progress progress && progress.done()) {
            env.reached("an operator writes a node off");
          }
          onDisturbance.accept(List.of());
          then.run();
        });
  }

  private boolean doesAnyWait() {
    return IntStream.range(0, processObserver.checkers.configurations().partitions())
        .mapToObj(this::config)
        .anyMatch(this::waits);
  }

  private boolean waits(Config config) {
    world.deliverKeyed();
    return !processObserver
        .checkers
        .expectedAvailability()
        .needsNoOperator(config, node -> !cluster.node(node).isOut());
  }

  /**
   * A member that runs in its named boot may be serving out of the managers' sight, so it is never
   * given up. Nor is an absent one, if the scenario lets no write go.
   */
  private boolean isBeyondHelp(int partition) {
    Config config = config(partition);
    boolean waitsForNobody =
        ExpectedAvailability.voters(config).stream()
            .allMatch(each -> each.isLost() || !cluster.node(each.node()).isOut());
    return (harms.allowsDisasters() || config.members().isEmpty() || waitsForNobody)
        && config.members().stream().noneMatch(each -> mayServe(each, config))
        && waits(config);
  }

  private boolean mayServe(Member member, Config config) {
    Disks disks = processObserver.checkers.disks();
    return cluster.node(member.node()).isRunning()
        && (disks.isLatest(member)
            || (member.node() == config.primary().node() && disks.isLatest(config.primary())));
  }

  private boolean hasRunningMember(Config config) {
    return config.members().stream().anyMatch(each -> cluster.node(each.node()).isRunning());
  }

  private void crashSoon(int source) {
    List<String> targets = List.of("node:" + source, "node:" + source, "nodes", "any:1", "any:2");
    for (int crashes = random.nextInt(4); crashes > 0; crashes--) {
      Fault crash =
          Fault.of(
              drawNanos(10, 100, 1000, 5000),
              random.nextInt(3) == 0 ? Kind.KILL : Kind.POWER_LOSS,
              List.of(Target.parse(targets.get(random.nextInt(targets.size())))),
              MILLISECOND + drawNanos(10, 1000, 5000));
      injector.schedule(List.of(crash), Duration.ZERO);
    }
  }

  private long drawNanos(int... boundsMillis) {
    return random.nextLong(boundsMillis[random.nextInt(boundsMillis.length)] * MILLISECOND);
  }

  private Config config(int partition) {
    return Objects.requireNonNull(processObserver.checkers.configurations().of(partition));
  }

  /** The reply is taken on the world's thread. */
  private void ask(OperatorMessage.Request request, Consumer<Reply> then) {
    env.schedule(
        0,
        () ->
            operator.ask(request, PATIENCE_NANOS, reply -> machine.tell(() -> then.accept(reply))));
  }
}
