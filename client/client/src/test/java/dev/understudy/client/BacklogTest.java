package dev.understudy.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.CallMessage.ReadRequest;
import dev.understudy.protocol.CallMessage.Share;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.CallMessage.WriteRequest;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.Write;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a client does with calls that pile up. */
class BacklogTest {
  private static final byte[] COMMAND = {1};
  private static final int PARTITIONS = 200;

  private final ScriptedCluster cluster = new ScriptedCluster(PARTITIONS);
  private final World world = cluster.world;
  private final ScriptedCluster.Node primary = cluster.nodes.get(0);
  private final Client client = cluster.connect(ClientSettings.DEFAULTS);
  private int answered;

  /** Writes 100 a millisecond. */
  private void writeFor(int millis, IntFunction<String> keys) {
    for (int i = 0; i < 100 * millis; i++) {
      client.write(keys.apply(i), COMMAND, (outcome, body) -> answered++);
      if (i % 100 == 99) {
        world.runFor(ofMillis(1));
      }
    }
  }

  @Test
  void afterAFailoverTheOldestCallsGoFirstWhateverTheirPartition() {
    primary.machine.powerLoss();
    writeFor(700, i -> i % 5 == 0 ? "hot" : "key" + i);
    cluster.appoint(new Route(2, 1, List.of(2)));
    world.await(() -> answered == 70_000, ofMillis(200));
    int position = 0;
    for (Write write : cluster.applied) {
      long overtakers = position++ - write.sequence();
      assertTrue(overtakers < 7_000, write + " came " + overtakers + " places late");
    }
  }

  @Test
  void aBacklogWhoseIdsHaveExpiredIsNotSentTwice() {
    cluster.nodes.forEach(node -> node.script = request -> Status.NOT_PRIMARY);
    writeFor(200, i -> "key" + i);
    world.runFor(ofSeconds(10));
    cluster.horizonMillis = client.newId().issuedMillis() - 5_000;
    ScriptedCluster.Node successor = cluster.nodes.get(1);
    successor.script =
        request ->
            ((WriteRequest) request).write().issuedMillis() <= cluster.horizonMillis
                ? Status.EXPIRED
                : Status.OK;
    int before = successor.requests;
    cluster.appoint(new Route(2, 1, List.of(2)));
    world.await(() -> answered == 20_000, ofSeconds(5));
    assertTrue(successor.requests - before < 25_000, successor.requests - before + " attempts");
  }

  @Test
  void expiredWritesWidenAWindowThatRefusalsHaveShrunk() {
    primary.answerAfterNanos = 100_000_000;
    primary.script = request -> Status.OVERLOADED;
    for (int i = 0; i < 2_000; i++) {
      client.write(client.newId(), "hot", COMMAND, (outcome, body) -> answered++);
    }
    world.runFor(ofSeconds(1));

    primary.script = request -> Status.EXPIRED;
    world.await(() -> answered == 2_000, ofSeconds(3));
  }

  @Test
  void aPartitionThatWasStuckGetsItsBacklogAtOnce() {
    primary.answerAfterNanos = 100_000_000;
    primary.script = request -> Status.OVERLOADED;
    writeFor(8, i -> "hot");
    world.runFor(ofSeconds(3));

    primary.script = request -> Status.OK;
    world.await(() -> answered == 800, ofMillis(550));
  }

  @Test
  void aStuckPartitionIsSentLittleAndHoldsUpNoOtherOnItsNode() {
    int stuck = Partitioning.partitionOf("stuck", PARTITIONS);
    primary.script = request -> request.partition() == stuck ? null : Status.OK;
    writeFor(500, i -> "stuck");
    assertTrue(primary.requests < 10_000, primary.requests + " attempts");
    writeFor(100, i -> "healthy");
    world.await(() -> answered == 10_000, ofMillis(2));
    primary.script = request -> Status.OK;
    world.await(() -> answered == 60_000, ofSeconds(4));
    assertEquals(60_000, cluster.applied.size());
  }

  @Test
  void slowReadsDoNotKeepTheirPartitionsWritesInTheClient() {
    primary.script = request -> request instanceof ReadRequest ? null : Status.OK;
    for (int i = 0; i < 100; i++) {
      client.read("hot", COMMAND, (outcome, body) -> {});
    }
    primary.answerAfterNanos = 150_000_000;
    world.runFor(ofMillis(100));
    writeFor(20, i -> "hot");
    world.await(() -> answered == 2_000, ofMillis(600));
  }

  @Test
  void callsThatWaitForRoomOnALinkFollowTheirPartitionElsewhere() {
    primary.script = request -> null;
    writeFor(50, i -> "key" + i);
    cluster.appoint(new Route(2, 1, List.of(2)));
    world.await(() -> answered == 5_000, ofMillis(700));
  }

  @Test
  void aCrowdedNodeIsSentAboutWhatItTakesAndLaterAllAgain() {
    primary.answerAfterNanos = 10_000_000;
    primary.crowded = () -> cluster.applied.size() - answered >= 50;
    primary.share = 50;
    writeFor(100, i -> "key" + i);
    world.await(() -> answered == 10_000, ofMillis(2_500));
    assertEquals(10_000, cluster.applied.size());
    assertTrue(primary.requests < 11_500, primary.requests + " attempts");

    primary.crowded = () -> false;
    primary.share = Share.MOST_CALLS;
    world.runFor(ofSeconds(1));
    writeFor(200, i -> "key" + i);
    world.await(() -> answered == 30_000, ofMillis(100));
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_PRIMARY", "OVERLOADED"})
  void partitionsThatKeepRefusingDoNotUseUpASmallWindow(Status refusal) {
    int healthy = Partitioning.partitionOf("healthy", PARTITIONS);
    primary.script = request -> request.partition() == healthy ? Status.OK : refusal;
    primary.answerAfterNanos = 300_000_000;
    // Once answers are usually this slow, no partition counts as silent.
    writeFor(5, i -> "healthy");
    world.await(() -> answered == 500, ofSeconds(1));
    primary.crowded = () -> true;
    primary.share = Share.LEAST_CALLS;
    writeFor(1, i -> "key" + i % 6);
    world.runFor(ofMillis(50));
    primary.crowded = () -> false;

    client.write("healthy", COMMAND, (outcome, body) -> answered++);

    world.await(() -> answered == 501, ofSeconds(10));
  }

  @Test
  void aWaitInTheClientsOwnBacklogRaisesNoQuestions() {
    primary.answerAfterNanos = 10_000_000;
    primary.crowded = () -> cluster.applied.size() - answered >= 50;
    primary.share = 50;
    writeFor(200, i -> "key" + i);
    world.await(() -> answered >= 19_000, ofSeconds(5));
    assertEquals(0, cluster.nodes.get(1).locates + cluster.lookups);
  }

  @Test
  void aPrimaryThatStopsDuringABacklogIsLeftAsSoonAsEver() {
    primary.answerAfterNanos = 10_000_000;
    primary.crowded = () -> cluster.applied.size() - answered >= 50;
    primary.share = 50;
    writeFor(200, i -> "key" + i);
    primary.machine.powerLoss();
    cluster.appoint(new Route(2, 1, List.of(2)));
    world.await(() -> cluster.nodes.get(1).requests > 0, ofMillis(350));
  }
}
