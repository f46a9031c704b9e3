package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that falls due in many partitions at once takes only its share of a node's heap. */
class DueTogetherTest {
  private static final BoundService POSTS = Services.bind(Planner.class);
  private static final int PARTITIONS = 150;
  private static final int LARGE = 250_000;

  /** By topic, whether or not they are committed. */
  private static final Map<String, Long> POSTED_BYTES = new ConcurrentHashMap<>();

  interface Posts {
    @Write
    void plan(@Key String key, String topic, long atMillis);

    @Write
    void post(@Key String key, String topic, byte[] body);

    @Write
    void send(@Key String key, List<String> to);

    @Read
    long posts(@Key String key);

    @Read
    long now(@Key String key);
  }

  record Planner(Store store, Timers<Posts> timers, Outbox<Posts> outbox, Clock clock)
      implements Posts {
    @Override
    public void send(String key, List<String> to) {
      to.forEach(each -> outbox.send(posts -> posts.post(each, "sent", new byte[LARGE])));
    }

    @Override
    public void plan(String key, String topic, long atMillis) {
      timers.set(
          topic, Instant.ofEpochMilli(atMillis), later -> later.post(key, topic, new byte[LARGE]));
    }

    @Override
    public void post(String key, String topic, byte[] body) {
      POSTED_BYTES.merge(topic, (long) body.length, Long::sum);
      store.own("posts").put(new byte[0], Rows.key(posts(key) + 1));
    }

    @Override
    public long posts(String key) {
      byte[] row = store.own("posts").get(new byte[0]);
      return row == null ? 0 : Rows.number(row);
    }

    @Override
    public long now(String key) {
      return clock.millis();
    }
  }

  private static HeapRig withTheLeastHeap(int replicas) {
    HeapRig rig = new HeapRig(POSTS, POSTS, PARTITIONS, replicas);
    rig.state = rig.state.withCalls(rig.state.calls().within(160 << 20));
    rig.restartAll(POSTS);
    rig.awaitWhole();
    return rig;
  }

  private static String keyIn(int partition) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "k" + i)
        .filter(key -> Partitioning.partitionOf(key, PARTITIONS) == partition)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void largeTimersStartOnlyAsOthersAreCommitted() {
    try (HeapRig rig = withTheLeastHeap(1)) {
      List<String> keys = IntStream.range(0, PARTITIONS).mapToObj(DueTogetherTest::keyIn).toList();
      long dueMillis = (Long) rig.call("now", "any") + 5000;
      keys.forEach(key -> assertNull(rig.call("plan", key, "together", dueMillis)));
      rig.nodes.forEach(node -> node.drive().slow(Duration.ofMillis(100)));
      rig.await(() -> POSTED_BYTES.containsKey("together"));
      rig.world.runFor(Duration.ofMillis(50));
      long megabytes = POSTED_BYTES.getOrDefault("together", 0L) / rig.nodes.size() / (1 << 20);
      assertTrue(megabytes <= 5, megabytes + " MiB of timers were under way on each node");

      rig.run(3);
      keys.forEach(key -> assertEquals(1L, rig.call("posts", key)));
    }
  }

  @Test
  void aLateReceiptCountsThoughItsMessageHasMadeRoom() {
    try (HeapRig rig = withTheLeastHeap(1)) {
      rig.nodes.forEach(node -> node.drive().slow(Duration.ofMillis(450)));
      for (int from = 0; from < PARTITIONS; from++) {
        List<String> to =
            IntStream.range(from + 1, from + 4).mapToObj(at -> keyIn(at % PARTITIONS)).toList();
        var unused = rig.send("send", keyIn(from), to);
      }
      rig.run(18);

      assertEquals(0, rig.waitingMessages());
      assertEquals(3L, rig.call("posts", keyIn(0)));
    }
  }

  @Test
  void thoseOfPartitionsThatCannotCommitLeaveRoomForOthers() {
    try (HeapRig rig = withTheLeastHeap(2)) {
      List<Integer> healthy =
          IntStream.range(0, PARTITIONS)
              .filter(p -> !rig.membersOf(p).contains(2))
              .boxed()
              .toList();
      long nowMillis = (Long) rig.call("now", "any");
      for (int partition = 0; partition < PARTITIONS; partition++) {
        long dueMillis = nowMillis + (healthy.contains(partition) ? 7000 : 5000);
        assertNull(rig.call("plan", keyIn(partition), "stuck", dueMillis));
      }
      rig.manager.kill();
      rig.nodes.get(2).kill();
      rig.run(9);

      healthy.forEach(partition -> assertEquals(1L, rig.call("posts", keyIn(partition))));
    }
  }
}
