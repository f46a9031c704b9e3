package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.Monitor.Harm;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Environment;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.simulation.audit.ProcessEndAudit;
import dev.understudy.simulation.audit.ProcessObserver;
import dev.understudy.simulation.check.Configurations;
import dev.understudy.simulation.faults.DiskHarms;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.reach.Primaries;
import dev.understudy.state.standby.PromotionStakes;
import dev.understudy.state.standby.StandbySetup;
import dev.understudy.state.standby.StationPoll;
import dev.understudy.state.standby.Switchover;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Two clusters of {@link Tokens}, 80 ms apart, and an operator beside the second. */
final class TwoRegions implements Monitor, AutoCloseable {
  static final BoundService SERVICE = Services.bind(Tokens.Stored.class);

  private static final long ONE_WAY_NANOS = 40_000_000;
  private static final Duration PATIENCE = ofSeconds(20);

  final World world;
  final Random random;
  final Region source;
  final Region standby;
  final Machine operator;

  private final Scenario base;
  private final List<Region> all = new ArrayList<>();
  private final List<String> mishaps = new ArrayList<>();
  private boolean drawsFaults;
  private int lastingFaults;

  /** One cluster, with checkers of its own. */
  final class Region {
    final EmulatedCluster cluster;
    final int partitions;
    final List<Machine> machines = new ArrayList<>();
    private final int zone;
    private final ProcessObserver processObserver;
    private final DiskHarms harms;
    String address = "";

    Region(int zone, int partitions, BoundService service) {
      this.zone = zone;
      this.partitions = partitions;
      Scenario drawn =
          base.with("fleet.partitions", partitions)
              .with("fleet.nodes", 3 + random.nextInt(2))
              .with("settings.store", random.nextBoolean() ? "memory" : "disk");
      Scenario scenario = base.settings().count("streams", 0) == 0 ? drawn : drawStreams(drawn);
      processObserver = new ProcessObserver(world, scenario, service, false, null, null);
      cluster = new EmulatedCluster(world, scenario, processObserver, "standby-".repeat(zone));
      harms = new DiskHarms(world, cluster, processObserver.checkers, scenario.settings());
      Stream.concat(cluster.managers.stream(), cluster.nodes.stream())
          .forEach(host -> settle(host.loops.get(0)));
      all.add(this);
      cluster.start();
    }

    /**
     * A count above 1 stays. In one world of three, one of the first two regions has none. Every
     * other world regroups them.
     */
    private Scenario drawStreams(Scenario drawn) {
      if (base.settings().count("streams", 0) > 1) {
        return drawn.with("settings.store", "disk");
      }
      Scenario laidOut =
          world.seed() % 3 == 0 && zone == world.seed() / 3 % 2
              ? drawn.with("settings.streams", 0)
              : drawn
                  .with("settings.streams", 1 + random.nextInt(Math.min(partitions, 3)))
                  .with("settings.store", "disk");
      return world.seed() % 2 == 0
          ? laidOut.with("settings.regroup", 1 + random.nextInt(2)).with("settings.store", "disk")
          : laidOut;
    }

    Machine add(String name) {
      return settle(world.add(name + ":" + world.machines().size()));
    }

    private Machine settle(Machine machine) {
      machine.placeInZone(zone, ONE_WAY_NANOS);
      machines.add(machine);
      return machine;
    }

    <R> R ask(OperatorMessage.Request request, Class<R> expected) {
      List<OperatorMessage.Reply> replies = new ArrayList<>();
      operator.kill();
      new Operator(operator.start(), cluster.managerAddresses)
          .ask(request, PATIENCE.toNanos(), replies::add);
      await("the managers answer", () -> !replies.isEmpty());
      assertTrue(
          expected.isInstance(replies.get(0)), () -> "seed " + world.seed() + ": " + replies);
      return expected.cast(replies.get(0));
    }

    OperatorMessage.Status status() {
      return ask(new OperatorMessage.AskStatus(), OperatorMessage.Status.class);
    }

    void awaitStatus(String goal, Predicate<OperatorMessage.Status> isReached) {
      for (int tries = 0; !isReached.test(status()); tries++) {
        assertTrue(
            tries < 120,
            () -> "seed " + world.seed() + ": never " + goal + ": " + status().warnings());
        run(ofMillis(500));
      }
    }

    /**
     * Sums over partitions leave out those that are changing their primary. The emulator's own
     * regroupings never end, so they pause meanwhile. Those that the managers want go on.
     */
    OperatorMessage.Status steadyStatus() {
      Runnable resume = world.withholdRareBranch("manager: streams are regrouped for no reason");
      for (int tries = 0; tries < 20; tries++) {
        long before = status().reconfigurations();
        run(ofSeconds(3));
        OperatorMessage.Status status = status();
        if (status.reconfigurations() == before) {
          resume.run();
          return status;
        }
      }
      throw new AssertionError("seed " + world.seed() + ": the partitions keep changing");
    }

    Host primaryOf(int partition) {
      int node =
          ask(new OperatorMessage.AskPartition(partition), OperatorMessage.PartitionStatus.class)
              .primary();
      return cluster.nodes.get(NodeIds.machine(node));
    }

    /** Every node loses its disk, and the operator has each partition start empty. */
    void loseAllAndRecover() {
      lose(cluster.nodes);
      recover(IntStream.range(0, partitions).boxed().toList());
    }

    /** One partition's members lose their disks. Returns the partitions that had no other. */
    List<Integer> loseMembers(int partition) {
      List<Host> lost = membersOf(partition);
      List<Integer> emptied =
          IntStream.range(0, partitions)
              .filter(each -> lost.containsAll(membersOf(each)))
              .boxed()
              .toList();
      lose(lost);
      return emptied;
    }

    private List<Host> membersOf(int partition) {
      return Objects.requireNonNull(processObserver.checkers.configurations().of(partition))
          .members()
          .stream()
          .map(member -> cluster.node(member.node()))
          .toList();
    }

    private void lose(List<Host> lost) {
      lost.forEach(node -> node.hold(Machine::wipe));
      lost.forEach(Host::release);
      run(ofSeconds(15));
    }

    void recover(List<Integer> emptied) {
      Configurations configs = processObserver.checkers.configurations();
      // A stream that has been recovered may be divided before its other partitions' turn.
      Set<Integer> logs = new HashSet<>();
      List<Integer> oneOfEach =
          emptied.stream()
              .filter(each -> logs.add(Objects.requireNonNull(configs.of(each)).partition()))
              .toList();
      for (int partition : oneOfEach) {
        OperatorMessage.Recovery offer =
            ask(new OperatorMessage.Recover(partition, 0), OperatorMessage.Recovery.class);
        processObserver.checkers.expectRecoveries();
        processObserver.checkers.onLossAccepted(partition, offer.lastIndex());
        assertTrue(
            ask(
                    new OperatorMessage.Recover(partition, offer.version()),
                    OperatorMessage.Recovery.class)
                .done());
      }
    }

    Primaries primaries(Environment env) {
      Switchboard switchboard = new Switchboard(env, ClusterAddress.idIn(address), Member.NOBODY);
      return new Primaries(env, switchboard, Address.parseAll(address), PATIENCE);
    }

    StationPoll canvass(Environment env) {
      Operator managers = new Operator(env, cluster.managerAddresses, ClusterAddress.idIn(address));
      return new StationPoll(
          env,
          address,
          partitions,
          PATIENCE,
          (request, then) -> managers.ask(request, PATIENCE.toNanos(), then));
    }
  }

  /** An operator's command, on a process of its own. */
  @FunctionalInterface
  interface Command {
    void start(Environment env, Runnable done, Consumer<String> failed);
  }

  TwoRegions(long seed, int partitions, int factor) {
    this(seed, partitions, factor, SERVICE, scenario());
  }

  TwoRegions(long seed, int partitions, int factor, BoundService service, Scenario base) {
    this(seed, partitions, factor, service, base, Environment.BUILD_LEVEL);
  }

  TwoRegions(
      long seed, int partitions, int factor, BoundService service, Scenario base, int level) {

    this.base = base;
    random = new Random(SeededRandom.mix(seed, 1));
    world = new World(seed, ScenarioHardware.of(base), 1);
    world.monitor(this);
    world.install(level);
    source = new Region(0, partitions, service);
    standby = new Region(1, partitions * factor, service);
    operator = standby.add("operator");
    all.forEach(this::awaitService);
  }

  private void awaitService(Region region) {
    await("the partitions serve", region.processObserver.checkers::allHaveStarted);
    region.address =
        new ClusterAddress(region.status().cluster(), region.cluster.managerAddresses).toString();
  }

  /** One that suffers no drawn faults. */
  Region addRegion(int partitions) {
    return addRegion(partitions, SERVICE);
  }

  Region addRegion(int partitions, BoundService service) {
    Region region = new Region(all.size(), partitions, service);
    awaitService(region);
    return region;
  }

  /** One that is in no region, and so reaches each during a cut. */
  Client clientOf(Region region) {
    Client client =
        Client.start(
            world.add("client:" + world.machines().size()).start(),
            region.cluster.managerAddresses,
            ClientSettings.DEFAULTS,
            () -> {});
    await("the client is ready", client::isReady);
    return client;
  }

  private Region regionOf(Machine machine) {
    return all.stream().filter(each -> each.machines.contains(machine)).findFirst().orElse(standby);
  }

  /** Its logs last for about three seconds of {@link TokenUsers}. */
  static Scenario scenario() {
    return Scenario.parse(
        "[fleet]\nnodes = 3\n[settings]\nsegment_bytes = '32KB'\ncheckpoint_bytes = '128KB'\nlog_bytes = '512KB'");
  }

  /** Has each region draw a count of streams. */
  static Scenario withStreams(Scenario base) {
    return base.with("settings.streams", 1);
  }

  Command enlist(boolean acceptsLoss) {
    return enlist(standby, source, acceptsLoss);
  }

  static Command enlist(Region follower, Region followed, boolean acceptsLoss) {
    return (env, done, failed) ->
        new StandbySetup(
                followed.canvass(env),
                follower.canvass(env),
                new Transition.Enlist(followed.address, followed.partitions, acceptsLoss),
                done,
                failed)
            .start();
  }

  Command switchOver() {
    return switchOver(source, standby);
  }

  static Command switchOver(Region from, Region to) {
    return (env, done, failed) ->
        new Switchover(env, from.canvass(env), to.canvass(env), schema -> null, done, failed)
            .start(PATIENCE);
  }

  Command force() {
    return force(standby);
  }

  static Command force(Region to) {
    return (env, done, failed) ->
        Switchover.force(
            to.canvass(env), to.address, List.of(), false, unused -> done.run(), failed);
  }

  Command giveUp() {
    return (env, done, failed) -> Switchover.giveUp(source.canvass(env), done, failed);
  }

  List<Station> stations(Region region) {
    List<Station> found = new ArrayList<>();
    finish(
        (env, done, failed) ->
            region
                .canvass(env)
                .once(
                    unused -> new AskStation(true),
                    all -> {
                      found.addAll(all);
                      done.run();
                    },
                    failed));
    return found;
  }

  PromotionStakes stakes() {
    List<Role> roles = new ArrayList<>();
    start((env, done, failed) -> standby.canvass(env).askRole(roles::add, failed));
    await("the managers tell the role", () -> !roles.isEmpty());
    return PromotionStakes.of(stations(standby), roles.get(0));
  }

  /** Ends the last command, and starts this. The list gets its failure, or an empty string. */
  List<String> start(Command command) {
    List<String> outcome = new ArrayList<>();
    operator.kill();
    command.start(operator.start(), () -> outcome.add(""), outcome::add);
    return outcome;
  }

  /** Returns its failure, or an empty string. */
  String attempt(Command command) {
    List<String> outcome = start(command);
    await("the command ends", () -> !outcome.isEmpty());
    return outcome.get(0);
  }

  void finish(Command command) {
    assertEquals("", attempt(command), "seed " + world.seed());
  }

  /** The command's process is killed a few times, and the faults end before its last try. */
  void finishAfterInterruptions(Command command) {
    for (int left = random.nextInt(4); left > 0; left--) {
      start(command);
      run(ofMillis(random.nextInt(random.nextInt(4) == 0 ? 15_000 : 1500)));
    }
    endFaults();
    if (!attempt(command).isEmpty()) {
      finish(command);
    }
  }

  /** Has machines of both regions fail, and cuts the two apart for longer than the logs last. */
  void startFaults() {
    drawsFaults = true;
    drawFault();
  }

  void endFaults() {
    drawsFaults = false;
    await("the faults end", () -> lastingFaults == 0);
  }

  private void drawFault() {
    if (!drawsFaults) {
      return;
    }
    world.after(ofMillis(300 + random.nextInt(3000)), this::drawFault);
    EmulatedCluster cluster = (random.nextBoolean() ? source : standby).cluster;
    List<Host> hosts = random.nextInt(5) == 0 ? cluster.managers : cluster.nodes;
    Host host = hosts.get(random.nextInt(hosts.size()));
    Machine machine = host.loops.get(0);
    int kind = random.nextInt(8);
    if (kind < 4) {
      host.hold(kind < 2 ? Machine::kill : Machine::powerLoss);
      undoWithin(4000, host::release);
    } else if (kind == 4 && machine.isRunning()) {
      machine.pause();
      undoWithin(3000, machine::resume);
    } else if (kind == 5) {
      undoWithin(
          3000,
          world.cut(
              List.of(machine),
              world.machines().stream().filter(other -> !other.equals(machine)).toList()));
    } else if (kind == 6) {
      undoWithin(10_000, cutRegions());
    }
  }

  Runnable cutRegions() {
    return world.cut(source.machines, standby.machines);
  }

  private void undoWithin(int millis, Runnable undo) {
    lastingFaults++;
    world.after(
        ofMillis(1 + random.nextInt(millis)),
        () -> {
          undo.run();
          lastingFaults--;
        });
  }

  void run(Duration time) {
    world.runFor(time);
    assertSound();
  }

  void await(String goal, BooleanSupplier condition) {
    boolean isMet =
        world.runUntil(() -> condition.getAsBoolean() || !mishaps.isEmpty(), ofSeconds(90));
    assertSound();
    assertTrue(isMet, "seed " + world.seed() + ": still waiting until " + goal);
  }

  private void assertSound() {
    assertEquals(List.of(), mishaps, "seed " + world.seed());
    all.forEach(
        each ->
            assertEquals(
                List.of(), each.processObserver.verdicts.violations(), "seed " + world.seed()));
  }

  long count(String branch) {
    return world.coverage().counts().getOrDefault(branch, 0L);
  }

  @Override
  public void onHarm(Machine machine, Harm harm) {
    regionOf(machine).harms.onHarm(machine, harm);
  }

  @Override
  public void onBootMemoryLost(Machine machine) {
    regionOf(machine).harms.onBootMemoryLost(machine);
  }

  @Override
  public void onLog(long nanos, Machine machine, Environment.Level level, String message) {
    if (message.contains(Channel.REFUSED_VALUE) || message.contains("cannot follow")) {
      mishaps.add(machine + ": " + message);
    }
  }

  @Override
  public void onHalt(long nanos, Machine machine, String reason) {
    mishaps.add(machine + ": " + reason);
  }

  @Override
  public void onCrash(long nanos, Machine machine, Throwable thrown) {
    mishaps.add(machine + ": " + ProcessEndAudit.describe(thrown));
  }

  @Override
  public void close() {
    world.close();
  }
}
