package dev.understudy.simulation;

import static dev.understudy.simulation.TestConsumer.GROUP;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Client;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.consumers.ConsumerMessage.Kind;
import dev.understudy.service.consumers.GroupCommand.Start;
import dev.understudy.service.consumers.GroupSettings;
import dev.understudy.simulation.Bell.Ring;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An idle partition of a stream leaves its primary's heap, and nobody can tell. */
class RestingPartitionsTest {
  private static final int PARTITIONS = 600;
  private static final List<String> KEYS = IntStream.range(0, 30).mapToObj(n -> "k" + n).toList();

  /** Long enough for a partition to rest. */
  private static final int IDLE_SECONDS = 64;

  private static long rests(HeapRig rig) {
    return rig.world.coverage().counts().getOrDefault("a partition of a stream rests", 0L);
  }

  private static List<Object> forEachKey(
      HeapRig rig, Function<String, CompletableFuture<Object>> call) {
    return KEYS.stream().map(call).toList().stream().map(rig::await).toList();
  }

  private static void assertRangOnTime(HeapRig rig, List<Object> setMillis, long delayMillis) {
    for (int i = 0; i < KEYS.size(); i++) {
      List<?> rings = (List<?>) rig.call("rings", KEYS.get(i));
      assertEquals(1, rings.size());
      long dueMillis = (Long) setMillis.get(i) + delayMillis;
      assertEquals(dueMillis + 10.0, (double) ((Ring) rings.get(0)).millis(), 10);
    }
  }

  @Test
  void aTimerWakesItsPartitionOnTime() {
    try (HeapRig rig = HeapRig.inStreams(Services.bind(Bell.InAStore.class), PARTITIONS)) {
      List<Object> setMillis = forEachKey(rig, key -> rig.send("set", key, "late", 80_000L));

      rig.run(IDLE_SECONDS);
      long rested = rests(rig);
      rig.run(20);

      assertTrue(rested > KEYS.size() / 2 && rested <= KEYS.size(), rested + " have rested");
      assertRangOnTime(rig, setMillis, 80_000);
    }
  }

  @Test
  void aNewPrimaryFindsTheTimersAndWakesNoBlankPartition() {
    try (HeapRig rig = HeapRig.inStreams(Services.bind(Bell.InAStore.class), PARTITIONS)) {
      List<Object> setMillis = forEachKey(rig, key -> rig.send("set", key, "late", 20_000L));

      rig.restartAll(Services.bind(Bell.InAStore.class));
      long rested = rests(rig);
      rig.run(15);

      assertTrue(rested > KEYS.size() / 2 && rested <= KEYS.size(), rested + " have rested");
      assertRangOnTime(rig, setMillis, 20_000);
    }
  }

  @Test
  void aPartitionThatIsCalledDuringATakeoverFindsItsTimers() {
    BoundService service = Services.bind(Bell.InAStore.class);
    try (HeapRig rig = HeapRig.inStreams(service, PARTITIONS)) {
      List<Object> setMillis = forEachKey(rig, key -> rig.send("set", key, "late", 20_000L));

      // The backups have yet to hear of the last commit.
      rig.nodes.get(0).kill();
      forEachKey(rig, key -> rig.send("now", key));
      rig.run(25);

      assertRangOnTime(rig, setMillis, 20_000);
    }
  }

  @Test
  void messagesLeaveAndReachPartitionsThatHaveRested() {
    try (HeapRig rig = HeapRig.inStreams(Services.bind(Post.InAStore.class), PARTITIONS)) {
      rig.call("send", "ann", KEYS, "first");
      rig.run(IDLE_SECONDS);
      assertTrue(rests(rig) > KEYS.size() / 2);

      rig.call("send", "ann", KEYS, "second");
      rig.run(1);

      KEYS.forEach(key -> assertEquals(List.of("first", "second"), rig.call("taken", key)));
      assertEquals(0, rig.waitingMessages());
    }
  }

  @Test
  void messagesFollowAStreamToItsNextPrimary() {
    try (HeapRig rig = HeapRig.inStreams(Services.bind(Post.InAStore.class), PARTITIONS)) {
      rig.nodes.get(0).kill();

      forEachKey(rig, key -> rig.send("send", key, KEYS, key));
      rig.run(1);

      KEYS.forEach(key -> assertEquals(KEYS.size(), ((List<?>) rig.call("taken", key)).size()));
    }
  }

  @Test
  void aRetryIsKnownAfterARest() {
    try (HeapRig rig = HeapRig.inStreams(Services.bind(Bell.InAStore.class), PARTITIONS)) {
      var id = rig.newId();
      Object first = rig.await(rig.send(id, "cancel", "ann", "none"));
      rig.run(IDLE_SECONDS);
      assertEquals(1, rests(rig));
      rig.call("cancel", "ann", "none");

      assertEquals(first, rig.await(rig.send(id, "cancel", "ann", "none")));
    }
  }

  @Test
  void aGroupThatHasCaughtUpRestsAndMissesNothing() {
    BoundService service = Services.bind(Herald.InAStore.class);
    try (HeapRig rig = HeapRig.inStreams(service, PARTITIONS)) {
      Client client = rig.connect(rig.world.add("consumer").start());
      CompletableFuture<Object> created = new CompletableFuture<>();
      client
          .groups()
          .admin
          .create(
              GROUP, GroupSettings.DEFAULTS, Start.OLDEST, created::complete, created::complete);
      assertEquals(true, rig.await(created));
      TestConsumer consumer = new TestConsumer(client, Kind.HANDLER, service.description());
      forEachKey(rig, key -> rig.send("tell", key, "first", 1));
      rig.run(IDLE_SECONDS);
      assertEquals(PARTITIONS, rests(rig));
      assertEquals(1, rig.status().laterCalls().groups().size());

      forEachKey(rig, key -> rig.send("tell", key, "second", 1));
      rig.world.runFor(Duration.ofMillis(120));

      KEYS.forEach(key -> assertEquals(2, consumer.valuesOf(key).size()));
    }
  }
}
