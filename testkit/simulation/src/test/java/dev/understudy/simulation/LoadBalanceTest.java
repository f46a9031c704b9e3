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

/** What the managers move when a few partitions take most of the requests. */
class LoadBalanceTest {
  private static final int NODES = 9;
  private static final int PARTITIONS = 180;

  /** A node must stay hot for a minute. */
  private static final Duration SETTLING = Duration.ofSeconds(90);

  private final Story story =
      new Story(1, "fleet.nodes", NODES, "fleet.racks", 3, "fleet.partitions", PARTITIONS);
  private final String[] users = new String[PARTITIONS];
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
    int[] hot = heat(2, 600, config -> config.primary().node() == 0);
    List<Set<Integer>> holders = holders();
    settle();
    assertNotEquals(primaryOf(hot[0]), primaryOf(hot[1]));
    assertEquals(holders, holders());
  }

  @Test
  void aNodeThatLeadsManyWarmPartitionsIsRelieved() {
    heat(16, 80, config -> config.primary().node() == 0);
    settle();
    assertTrue(busiestNode() <= 1000, "a node takes " + busiestNode());
  }

  @Test
  void aHotPartitionIsNotHandedToANodeThatIsNearlyAsBusy() {
    int[] hot = heat(2, 520, config -> config.primary().node() == 0);
    int neighbour = config(hot[0]).members().stream().mapToInt(m -> m.node()).max().orElseThrow();
    heat(20, 45, config -> config.primary().node() == neighbour);
    settle();
    assertTrue(busiestNode() <= 1000, "a node takes " + busiestNode());
  }

  @Test
  void replicasMoveWhenEveryMemberIsBusy() {
    Set<Integer> crowded = holders().get(0);
    int[] hot = heat(5, 520, config -> crowded.containsAll(config.nodes()));
    settle();
    assertEquals(5, Arrays.stream(hot).map(this::primaryOf).distinct().count());
    assertTrue(holders().stream().allMatch(nodes -> nodes.size() == 3));
  }

  @Test
  void oneHotPartitionStaysWhereItIs() {
    heat(1, 1100, config -> true);
    List<Config> before = configs();
    story.run(SETTLING);
    assertEquals(before, configs());
  }

  @Test
  void aPassingSkewMovesNothing() {
    heat(2, 600, config -> config.primary().node() == 0);
    List<Config> before = configs();
    story.run(Duration.ofSeconds(45));
    Arrays.fill(rates, 0);
    story.run(Duration.ofSeconds(45));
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

  /** A fifth of a second's reads at a time, which the emulator runs faster than single ones. */
  private void offerLoad() {
    TypedMethod unread = story.inbox.contract().method("unread");
    for (int partition = 0; partition < PARTITIONS; partition++) {
      for (int i = 0; i < rates[partition] / 5; i++) {
        story.client.client.read(
            users[partition],
            unread.encode(users[partition]),
            (outcome, result) -> assertEquals(Outcome.OK, outcome));
      }
    }
    story.client.env.schedule(200_000_000, this::offerLoad);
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
