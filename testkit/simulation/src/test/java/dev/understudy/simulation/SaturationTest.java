package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Callback;
import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.Event;
import dev.understudy.service.call.TypedMethod;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens when machines are too slow for their share of a steady stream of writes. */
@Order(0)
class SaturationTest {
  private static final int NODES = 6;
  private static final int PARTITIONS = 240;
  private static final long CALL_EVERY_NANOS = 500_000;
  private static final int EVEN_SHARE = PARTITIONS / NODES;

  private final String[] users = new String[PARTITIONS];
  private final TreeMap<Long, Long> openSinceNanos = new TreeMap<>();
  private Story story;
  private long calls;
  private long longestNanos;

  private void start(long seed) {
    start(seed, NODES);
  }

  /** With its own prices, a stream that is quick to emulate takes half of each node's time. */
  private void start(long seed, int nodes) {
    story =
        new Story(
            seed,
            "fleet.nodes",
            nodes,
            "fleet.racks",
            nodes,
            "fleet.partitions",
            PARTITIONS,
            "settings.cpu_write",
            "200us",
            "settings.cpu_message",
            "100us",
            "settings.cpu_wake_up",
            "19500ns",
            "settings.cpu_frame",
            "25300ns",
            "settings.cpu_kb",
            "2150ns",
            "settings.cpu_connection",
            "41700ns",
            "settings.cpu_disk_call",
            "47200ns",
            "settings.cpu_role",
            "59us",
            "settings.cpu_decision",
            "7300ns",
            "settings.cpu_configuration",
            "1600ns",
            "settings.cpu_sync",
            "131us",
            "settings.cpu_disk_kb",
            "990ns");
    for (int user = 0; user < 20 * PARTITIONS; user++) {
      users[Partitioning.partitionOf("u" + user, PARTITIONS)] = "u" + user;
    }
    story.client.machine.scaleProcessorTime(0);
    story.run(Duration.ofSeconds(3));
    call();
  }

  @AfterEach
  void close() {
    story.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSlowMachineShedsPrimariesOnceAndGetsThemBackWhenItRecovers(long seed) {
    start(seed);
    story.node(0).scaleProcessorTime(250);
    for (int second = 0; second < 40; second++) {
      long ledBefore = led(0);
      assertAtMost(1000, longestWaitMillis(1000));
      assertAtMost(ledBefore, led(0));
    }
    assertAtMost(EVEN_SHARE / 4, led(0));
    List<Config> relieved = configs();
    assertAtMost(50, longestWaitMillis(15_000));
    assertEquals(relieved, configs());
    assertEquals(3 * EVEN_SHARE, held(0));

    story.node(0).scaleProcessorTime(100);
    assertAtMost(50, longestWaitMillis(15_000));
    assertAtMost(EVEN_SHARE / 10, EVEN_SHARE - led(0));
  }

  /** As a healthy node is while its code is being compiled. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aMachineThatIsFlatOutForAWhileKeepsItsRoles(long seed) {
    start(seed);
    List<Config> before = configs();
    story.node(0).scaleProcessorTime(235);
    long waited = longestWaitMillis(16_000);
    assertTrue(waited > 50, "the node was meant to fall behind");
    assertAtMost(250, waited);
    story.node(0).scaleProcessorTime(100);
    story.run(Duration.ofSeconds(3));
    assertEquals(before, configs());
  }

  @Test
  void aMachineThatNoneCouldReplaceStaysAMemberUnlessItCrawlsForLong() {
    start(1, 3);
    story.nodes().forEach(node -> node.scaleProcessorTime(50));
    List<Config> before = configs();
    story.node(0).scaleProcessorTime(250);
    assertTrue(longestWaitMillis(2000) > 400, "the node was meant to hold writes up");
    assertItHasOnlyShedSince(before);
    story.node(0).scaleProcessorTime(50);
    story.run(Duration.ofSeconds(6));
    assertEquals(0, story.count(Seen.decided(Event.Kind.NODE_SATURATED, Event.Kind.DISK_SLOW)));
    assertEquals(PARTITIONS, held(0));
    story.await(() -> led(0) >= PARTITIONS / 3 * 9 / 10);

    story.node(0).scaleProcessorTime(250);
    story.run(Duration.ofSeconds(6));
    assertEquals(0, held(0));
  }

  @Test
  void aMachineThatIsTooSlowEvenForABackupIsSetAside() {
    start(1);
    story.node(0).scaleProcessorTime(600);
    assertAtMost(1600, longestWaitMillis(2500));
    assertEquals(0, held(0));
    assertAtMost(50, longestWaitMillis(3000));
  }

  @Test
  void aNewLeaderDoesNotTrySuchAMachineAtOnce() {
    start(1);
    story.node(0).scaleProcessorTime(600);
    story.run(Duration.ofMillis(2500));
    story.cluster.managers.get(story.cluster.managerLeader()).hold(Machine::kill);
    story.run(Duration.ofSeconds(6));

    assertEquals(2, story.count(Seen.decided(Event.Kind.MANAGER_ELECTED)));
    assertEquals(0, story.count(Seen.decided(Event.Kind.NODE_BACK)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 18, 42})
  void nothingMovesWhenAllAreEquallySaturated(long seed) {
    start(seed);
    List<Config> before = configs();
    story.nodes().forEach(node -> node.scaleProcessorTime(260));
    assertTrue(longestWaitMillis(5000) > 100, "the nodes were meant to fall behind");
    assertEquals(before, configs());
  }

  @Test
  void anOverloadEndsOnceItsBacklogIsWorkedOff() {
    start(1);
    overloadAllFourfold();
    assertAtMost(Story.LIMIT.toMillis(), longestWaitMillis(6000));
    assertAtMost(50, longestWaitMillis(2000));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void anOverloadAloneCausesNoFailover(long seed) {
    start(seed);
    overloadAllFourfold();
    story.run(Duration.ofSeconds(6));
    assertEquals(0, story.count(Seen.decided(Event.Kind.NODE_SILENT)));
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 8000})
  void noRoleMovesWhenAllAreSwampedAtOnce(int percent) {
    start(1);
    List<Config> before = configs();
    story.nodes().forEach(node -> node.scaleProcessorTime(percent));
    story.run(Duration.ofSeconds(20));
    assertEquals(before, configs());
  }

  @Test
  void turnsOfSeveralSecondsCauseNoFailover() {
    start(1);
    story.nodes().forEach(node -> node.scaleProcessorTime(20_000));
    story.run(Duration.ofSeconds(10));
    assertEquals(0, story.count(Seen.decided(Event.Kind.NODE_SILENT)));
  }

  private void overloadAllFourfold() {
    story.nodes().forEach(node -> node.scaleProcessorTime(800));
    story.run(Duration.ofSeconds(6));
    story.nodes().forEach(node -> node.scaleProcessorTime(100));
  }

  /** No partition has other members, and node 0 leads none that it did not. */
  private void assertItHasOnlyShedSince(List<Config> before) {
    List<Config> now = configs();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      Config old = before.get(partition);
      Config config = now.get(partition);
      assertEquals(Set.copyOf(old.members()), Set.copyOf(config.members()));
      assertTrue(old.primary().node() == 0 || config.primary().node() != 0, "it gained " + config);
    }
  }

  private static void assertAtMost(long limit, long actual) {
    assertTrue(actual <= limit, actual + " is over " + limit);
  }

  private void call() {
    TypedMethod append = story.inbox.contract().method("append");
    TypedMethod unread = story.inbox.contract().method("unread");
    String user = users[story.client.env.random().nextInt(PARTITIONS)];
    long call = calls++;
    openSinceNanos.put(call, story.world.nanos());
    Callback done =
        (outcome, result) -> {
          assertEquals(Outcome.OK, outcome);
          longestNanos = Math.max(longestNanos, story.world.nanos() - openSinceNanos.remove(call));
        };
    if (call % 2 == 0) {
      story.client.client.write(user, append.encode(user, "hello"), done);
    } else {
      story.client.client.read(user, unread.encode(user), done);
    }
    story.client.env.schedule(CALL_EVERY_NANOS, this::call);
  }

  /** Runs for that long. Calls that are still open count too. */
  private long longestWaitMillis(long millis) {
    longestNanos = 0;
    story.run(Duration.ofMillis(millis));
    long oldestNanos = openSinceNanos.values().stream().findFirst().orElse(story.world.nanos());
    return Math.max(longestNanos, story.world.nanos() - oldestNanos) / 1_000_000;
  }

  private long led(int node) {
    return configs().stream().filter(config -> config.primary().node() == node).count();
  }

  private long held(int node) {
    return configs().stream().filter(config -> config.member(node) != null).count();
  }

  private List<Config> configs() {
    return Arrays.stream(users).map(story::config).toList();
  }
}
