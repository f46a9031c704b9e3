package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.call.TypedMethod;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What moves when a few partitions take most of the requests. */
class LoadBalanceTest {
  private static final int ROUNDS_A_SECOND = 100;
  private static final int NODES = 9;
  private static final int PARTITIONS = 180;

  /** Each copy waits until a node has stayed hot for half a minute. */
  private static final Duration SETTLING = Duration.ofSeconds(90);

  /** A node can run 100 calls a second. */
  private final Story story =
      new Story(
          1,
          "fleet.nodes",
          NODES,
          "fleet.racks",
          3,
          "fleet.partitions",
          PARTITIONS,
          "settings.cpu_call",
          "10ms");

  private final String[] users = new String[PARTITIONS];
  private final int[] owed =
      IntStream.range(0, PARTITIONS).map(each -> 37 * each % ROUNDS_A_SECOND).toArray();
  private final int[] rates = new int[PARTITIONS];

  LoadBalanceTest() {
    for (int user = 0; user < 20 * PARTITIONS; user++) {
      users[Partitioning.partitionOf("u" + user, PARTITIONS)] = "u" + user;
    }
    offerLoad();
  }

  @AfterEach
  void close() {
    story.close();
  }

  @Test
  void twoHotPartitionsStopSharingAPrimaryWithoutACopy() {
    int[] hot = heat(2, 60, config -> config.primary().node() == 0);
    List<Set<Integer>> holders = holders();
    settle();
    assertNotEquals(primaryOf(hot[0]), primaryOf(hot[1]));
    assertEquals(holders, holders());
  }

  @Test
  void aNodeThatLeadsManyWarmPartitionsIsRelieved() {
    heat(16, 8, config -> config.primary().node() == 0);
    settle();
    assertTrue(busiestNode() <= 100, "a node takes " + busiestNode());
  }

  @Test
  void aHotPartitionIsNotHandedToANodeThatIsNearlyAsBusy() {
    int[] hot = heat(2, 52, config -> config.primary().node() == 0);
    int neighbour = config(hot[0]).members().stream().mapToInt(m -> m.node()).max().orElseThrow();
    heat(15, 6, config -> config.primary().node() == neighbour);
    settle();
    assertTrue(busiestNode() <= 100, "a node takes " + busiestNode());
  }

  @Test
  void replicasMoveWhenEveryMemberIsBusy() {
    Set<Integer> crowded = holders().get(0);
    int[] hot = heat(5, 52, config -> crowded.containsAll(config.nodes()));
    settle();
    assertEquals(5, Arrays.stream(hot).map(this::primaryOf).distinct().count());
    assertTrue(holders().stream().allMatch(nodes -> nodes.size() == 3));
  }

  @Test
  void oneHotPartitionStaysWhereItIs() {
    heat(1, 90, config -> true);
    List<Config> before = configs();
    story.run(SETTLING);
    assertEquals(before, configs());
  }

  @Test
  void aPassingSkewCopiesNothing() {
    Set<Integer> crowded = holders().get(0);
    heat(5, 52, config -> crowded.containsAll(config.nodes()));
    List<Set<Integer>> before = holders();
    story.run(Duration.ofSeconds(20));
    Arrays.fill(rates, 0);
    story.run(Duration.ofSeconds(70));
    assertEquals(before, holders());
  }

  @Test
  void aPassingOverloadMovesOnePrimaryOnceAndNothingBack() {
    int[] hot = heat(2, 60, config -> config.primary().node() == 0);
    List<Config> before = configs();
    story.run(Duration.ofSeconds(10));
    List<Config> parted = configs();
    assertNotEquals(primaryOf(hot[0]), primaryOf(hot[1]));
    assertEquals(PARTITIONS - 1, parted.stream().filter(before::contains).count());

    story.run(Duration.ofSeconds(35));
    Arrays.fill(rates, 0);
    story.run(Duration.ofSeconds(45));
    assertEquals(parted, configs());
  }

  @Test
  void aSkewThatKeepsNoCallWaitingMovesNothing() {
    heat(2, 20, config -> config.primary().node() == 0);
    List<Config> before = configs();
    story.run(SETTLING);
    assertEquals(before, configs());
  }

  /** Also shows that nothing moves back, even under a leader that did not make the moves. */
  private void settle() {
    story.run(SETTLING);
    List<Config> settled = configs();
    story.cluster.managers.forEach(manager -> manager.hold(machine -> machine.kill()));
    story.cluster.managers.forEach(Host::release);
    story.run(Duration.ofSeconds(15));
    assertEquals(settled, configs());
  }

  private int[] heat(int count, int requestsPerSecond, Predicate<Config> among) {
    int[] hot =
        IntStream.range(0, PARTITIONS)
            .filter(partition -> among.test(config(partition)))
            .limit(count)
            .toArray();
    assertEquals(count, hot.length);
    Arrays.stream(hot).forEach(partition -> rates[partition] = requestsPerSecond);
    return hot;
  }

  private void offerLoad() {
    TypedMethod unread = story.inbox.contract().method("unread");
    for (int partition = 0; partition < PARTITIONS; partition++) {
      owed[partition] += rates[partition];
      if (owed[partition] >= ROUNDS_A_SECOND) {
        owed[partition] -= ROUNDS_A_SECOND;
        story.client.client.read(
            users[partition],
            unread.encode(users[partition]),
            (outcome, result) -> assertEquals(Outcome.OK, outcome));
      }
    }
    story.client.env.schedule(1_000_000_000 / ROUNDS_A_SECOND, this::offerLoad);
  }

  private int busiestNode() {
    int[] loads = new int[NODES];
    IntStream.range(0, PARTITIONS).forEach(each -> loads[primaryOf(each)] += rates[each]);
    return Arrays.stream(loads).max().orElseThrow();
  }

  private Config config(int partition) {
    return story.config(users[partition]);
  }

  private int primaryOf(int partition) {
    return config(partition).primary().node();
  }

  private List<Config> configs() {
    return IntStream.range(0, PARTITIONS).mapToObj(this::config).toList();
  }

  private List<Set<Integer>> holders() {
    return configs().stream().map(config -> Set.copyOf(config.nodes())).toList();
  }
}
