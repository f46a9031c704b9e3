package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.env.Environment.Level;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.BoundService;
import dev.understudy.simulation.audit.ProcessEndAudit;
import dev.understudy.simulation.audit.ProcessObserver;
import dev.understudy.simulation.check.Violation;
import dev.understudy.simulation.faults.DiskHarms;
import dev.understudy.simulation.trace.TracedEvent;
import dev.understudy.workload.scenario.Scenario;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster for tests that go step by step, where a fault must fall between two given events. All
 * the emulator's checkers watch, and closing the story fails the test if one of them objected.
 */
final class Story implements AutoCloseable {
  /** The user whose partition the stories are about. */
  static final String USER = "alice";

  /** P4's limit, which is also the longest that any step may take. */
  static final Duration LIMIT = Duration.ofSeconds(15);

  final World world;
  final EmulatedCluster cluster;
  final BoundService inbox;
  final StoryClient client;
  final DiskHarms harms;
  private final ProcessObserver processObserver;
  private final ProcessEndAudit processEndAudit;
  private final int partitions;
  private final List<TracedEvent> sightings = new ArrayList<>();

  /** Set by a story that takes every disk which acknowledged some write. */
  boolean losesAWrite;

  /** See {@link #leaveTheModel}. */
  private boolean modelled = true;

  /** Starts a cluster of one partition on three nodes, unless the keys and values say otherwise. */
  Story(long seed, Object... keysAndValues) {
    this(keysAndValues, seed, Environment.BUILD_LEVEL);
  }

  /** The same with builds of that feature level. */
  Story(Object[] keysAndValues, long seed, int buildLevel) {
    this(keysAndValues, seed, buildLevel, true);
  }

  private Story(Object[] keysAndValues, long seed, int buildLevel, boolean keepsEvents) {
    Scenario scenario =
        Scenario.parse("[fleet]\nnodes = 3\npartitions = 1\n[settings]\nstore = 'memory'");
    for (int i = 0; i < keysAndValues.length; i += 2) {
      scenario = scenario.with((String) keysAndValues[i], keysAndValues[i + 1]);
    }
    partitions = scenario.fleet().partitions();
    inbox = Subject.inbox().service(scenario);
    world = new World(seed, ScenarioHardware.of(scenario), 1);
    world.install(buildLevel);
    processObserver = new ProcessObserver(world, scenario, inbox, false, null, null);
    processObserver.witness = sightings::add;
    processObserver.checkers.expectRecoveries();
    cluster = new EmulatedCluster(world, scenario, processObserver);
    harms = new DiskHarms(world, cluster, processObserver.checkers, scenario.settings());
    processEndAudit = new ProcessEndAudit(world, cluster, processObserver, harms, keepsEvents);
    world.monitor(processEndAudit);
    cluster.start();
    await(processObserver.checkers::allHaveStarted);
    client = new StoryClient(this);
    // A node that has just started owes the longest grace, which would hide a missing wait.
    run(Duration.ofSeconds(3));
  }

  /** The same at the last feature level at which a partition goes on with one member. */
  static Story withoutLogKeepers(long seed, Object... keysAndValues) {
    return new Story(keysAndValues, seed, Levels.SECOND);
  }

  /** The same for a fleet that has too many events to keep. */
  static Story withoutEvents(long seed, Object... keysAndValues) {
    return new Story(keysAndValues, seed, Environment.BUILD_LEVEL, false);
  }

  /** The same with that store, and a log that rolls and asks for checkpoints at that size. */
  static Story withSmallLog(long seed, String store, String size, Object... keysAndValues) {
    return new Story(seed, smallLog(store, size, keysAndValues));
  }

  static Object[] smallLog(String store, String size, Object... keysAndValues) {
    List<Object> all = new ArrayList<>(List.of(keysAndValues));
    all.addAll(List.of("settings.store", store));
    all.addAll(List.of("settings.segment_bytes", size, "settings.checkpoint_bytes", size));
    return all.toArray();
  }

  Config config() {
    return config(USER);
  }

  Config config(String user) {
    return Objects.requireNonNull(
        processObserver.checkers.configurations().of(Partitioning.partitionOf(user, partitions)));
  }

  Stream<Config> configs() {
    return IntStream.range(0, partitions)
        .mapToObj(
            each -> Objects.requireNonNull(processObserver.checkers.configurations().of(each)));
  }

  /** Whether the checkers would owe the partition service if a node stayed away. */
  boolean isOwedServiceWithout(int absent) {
    return processObserver
        .checkers
        .expectedAvailability()
        .needsNoOperator(config(), node -> node != absent);
  }

  int primary() {
    return config().primary().node();
  }

  List<Integer> backups() {
    return config().members().stream().map(Member::node).filter(node -> node != primary()).toList();
  }

  /** Runs until a member logs new writes while it still lacks the state, and gives it. */
  int standIn() {
    if (config().members().size() == config().completeMembers()) {
      // Only a write that has waited makes one a member. This one changes nothing.
      client.send("markRead", USER, 0L);
    }
    await(() -> config().members().size() > config().completeMembers());
    return backups().stream().filter(config().filling()::contains).findFirst().orElseThrow();
  }

  int logKeeper() {
    return backups().stream().filter(NodeIds::isLogKeeper).findFirst().orElseThrow();
  }

  Machine node(int number) {
    return cluster.nodes.get(number).loops.get(0);
  }

  List<Machine> nodes() {
    return machines(cluster.nodes);
  }

  List<Machine> managers() {
    return machines(cluster.managers);
  }

  /** Stops a node in the given way. It stays down until {@link #start}. */
  void stop(int node, Consumer<Machine> how) {
    cluster.nodes.get(node).hold(how);
  }

  /** Stops a node, reboots its machine, and puts the image in place of its disk. */
  void rollBack(int node, Drive.Snapshot image) {
    cluster.nodes.get(node).mayHalt = true;
    stop(node, machine -> machine.rollback(image));
  }

  /** Has a write find the primary's disk full for a moment. */
  void runOutOfRoom() {
    Drive drive = node(primary()).drive();
    drive.fill(true);
    List<StoryClient.Pending> writes = new ArrayList<>();
    do {
      writes.add(client.sendAppend("x".repeat(1000)));
      run(Duration.ofMillis(100));
    } while (writes.get(writes.size() - 1).outcome != null);
    drive.fill(false);
    writes.forEach(StoryClient.Pending::result);
    run(Duration.ofSeconds(1));
  }

  Drive.Snapshot image(int node) {
    return node(node).drive().snapshot();
  }

  /** Flips two bits where the node's log holds the text, as it would put one right. */
  void damage(int node, String text) {
    Drive drive = node(node).drive();
    damageAt(
        node,
        text,
        (file, at) -> {
          drive.flipBit(file, at);
          drive.flipBit(file, at + 1);
        });
  }

  /** Overwrites sectors of 4 KB in a node's log, from the one in which that text starts. */
  void spoilSectors(int node, String text, int count, byte filling) {
    Drive drive = node(node).drive();
    damageAt(
        node,
        text,
        (file, at) -> {
          byte[] bytes = drive.read(file);
          int start = at - at % 4096;
          Arrays.fill(bytes, start, Math.min(bytes.length, start + count * 4096), filling);
          drive.write(file, bytes);
          // Unlike a write, this tells the checkers of damage.
          drive.flipBit(file, at);
        });
  }

  private void damageAt(int node, String text, ObjIntConsumer<String> damage) {
    cluster.nodes.get(node).mayHalt = true;
    Drive drive = node(node).drive();
    for (String file : drive.list().keySet()) {
      int at =
          file.startsWith("log-")
              ? new String(drive.read(file), StandardCharsets.ISO_8859_1).indexOf(text)
              : -1;
      if (at >= 0) {
        damage.accept(file, at);
        return;
      }
    }
    throw new AssertionError("no log holds " + text);
  }

  /** Shows the checkers a line as if that process had logged it. */
  void raise(Machine machine, Level level, String message) {
    processEndAudit.onLog(world.nanos(), machine, level, message);
  }

  void wipe(int node) {
    cluster.nodes.get(node).mayHalt = true;
    stop(node, Machine::wipe);
  }

  /** Lets a recovery lose what this dry run says, and no more. */
  void allowLoss(Recovery offer) {
    processObserver.checkers.onLossAccepted(offer.partition(), offer.lastIndex());
  }

  /** Lets any partition be recovered, if it keeps all that those nodes' disks lead to. */
  void allowLossOfWhatIsNotOn(IntPredicate nodes) {
    world.deliverKeyed();
    for (int partition = 0; partition < partitions; partition++) {
      long owed = processObserver.checkers.salvageable(partition, nodes);
      processObserver.checkers.onLossAccepted(partition, owed, owed);
    }
  }

  /** Tells the checkers that an operator is about to write the node off. */
  void expectWriteOff(int node) {
    harms.onWriteOffSent(cluster.nodes.get(node)).run();
  }

  void start(int node) {
    cluster.nodes.get(node).release();
  }

  void run(Duration time) {
    world.runFor(time);
  }

  void await(BooleanSupplier condition) {
    boolean met = world.runUntil(() -> condition.getAsBoolean() || !violations().isEmpty(), LIMIT);
    assertEquals(List.of(), violations());
    assertTrue(met, "seed " + world.seed() + ": still waiting after " + LIMIT.toSeconds() + " s");
  }

  /** Fails if the user's inbox can be read within that time. */
  void assertWaits(Duration time) {
    StoryClient.Pending read = client.send("unread", USER);
    run(time);
    assertNull(read.outcome, "answered without a saved write");
  }

  /** Runs until such an event happens anew. */
  void awaitEvent(Seen wanted) {
    int[] next = {sightings.size()};
    await(
        () -> {
          List<TracedEvent> news = sightings.subList(next[0], sightings.size());
          next[0] = sightings.size();
          return news.stream().anyMatch(wanted);
        });
  }

  /** How often such an event has happened. */
  long count(Seen wanted) {
    return sightings.stream().filter(wanted).count();
  }

  /** Runs until the user's partition has so many members again, and nothing else. */
  void awaitWhole(int members) {
    await(
        () ->
            config().members().size() == members
                && config().learners().isEmpty()
                && config().filling().isEmpty()
                && config().members().stream()
                    .allMatch(
                        member -> member.boot() != Member.LOST && node(member.node()).isRunning()));
  }

  @Override
  public void close() {
    world.close();
    if (modelled) {
      assertEquals(
          losesAWrite,
          processObserver.checkers.hasExcusedLoss(),
          "whether a write went with all its disks");
    }
    assertEquals(List.of(), violations());
  }

  /**
   * For a story in which every process that is up has forgotten the latest history. The checkers
   * follow only one, so from here on the story must assert the data itself.
   */
  void leaveTheModel() {
    assertEquals(List.of(), violations());
    modelled = false;
  }

  private List<Violation> violations() {
    return modelled ? processObserver.verdicts.violations() : List.of();
  }

  private static List<Machine> machines(List<Host> hosts) {
    return hosts.stream().map(host -> host.loops.get(0)).toList();
  }

  /** Moves those machines' wall clocks, as a fault that the checkers know of. */
  void jumpClocks(List<Machine> machines, Duration by) {
    processObserver.hasClockJumps = true;
    machines.forEach(machine -> machine.clock().jump(by));
  }
}
