package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the framework reads from the disk for one partition does not hold up the node's others. */
class ColdLaterCallsTest {
  private static final int PARTITIONS = 6;
  private static final Duration ACCESS = Duration.ofMillis(30);
  private static final String COLD = "ann";

  private static String keyBeside(HeapRig rig) {
    int cold = Partitioning.partitionOf(COLD, PARTITIONS);
    return IntStream.range(0, 1000)
        .mapToObj(number -> "k" + number)
        .filter(key -> Partitioning.partitionOf(key, PARTITIONS) != cold)
        .filter(
            key -> rig.primaryOf(Partitioning.partitionOf(key, PARTITIONS)) == rig.primaryOf(cold))
        .findFirst()
        .orElseThrow();
  }

  /** Leaves all rows in the stores, and none in the caches. */
  private static void cool(HeapRig rig, BoundService service) {
    rig.run(120);
    rig.restartAll(service);
    rig.run(120);
    rig.slowStores(ACCESS);
  }

  private static void assertAlwaysPrompt(HeapRig rig, Duration time, Runnable call) {
    for (long end = rig.world.nanos() + time.toNanos(); rig.world.nanos() < end; ) {
      long began = rig.world.nanos();
      call.run();
      Duration took = Duration.ofNanos(rig.world.nanos() - began);
      assertTrue(took.compareTo(ACCESS.dividedBy(2)) < 0, "a call beside it took " + took);
      rig.world.runFor(ACCESS.dividedBy(6));
    }
  }

  @Test
  void aDelivery() {
    BoundService service = Services.bind(Post.InAStore.class);
    try (HeapRig rig = HeapRig.onDisks(service, PARTITIONS)) {
      String warm = keyBeside(rig);
      rig.call("take", COLD, warm, "first");
      cool(rig, service);
      rig.call("taken", warm);
      rig.call("send", warm, List.of(COLD), "second");
      assertAlwaysPrompt(rig, Duration.ofSeconds(1), () -> rig.call("taken", warm));
      assertEquals(List.of("first", "second"), rig.call("taken", COLD));
    }
  }

  @Test
  void deliveriesToOnePartitionWaitForTheDiskTogetherAndHoldUpNoCaller() {
    BoundService service = Services.bind(Post.ByKey.class);
    try (HeapRig rig = HeapRig.onDisks(service, 1)) {
      List<String> keys = IntStream.range(0, 60).mapToObj(number -> "k" + number).toList();
      keys.forEach(key -> rig.call("take", key, "warm", "x".repeat(3000)));
      cool(rig, service);
      rig.call("taken", "warm");
      rig.call("send", "warm", keys, "second");
      assertAlwaysPrompt(
          rig, ACCESS.multipliedBy(keys.size() / 3), () -> rig.call("taken", "warm"));
      assertEquals(2, ((List<?>) rig.call("taken", keys.get(keys.size() - 1))).size());
    }
  }

  @Test
  void deliveriesThatWaitForTheDiskLeaveColdCallersTheirRoom() {
    Duration access = Duration.ofMillis(300);
    BoundService service = Services.bind(Post.InAStore.class);
    try (HeapRig rig = HeapRig.onDisks(service, 270)) {
      List<String> keys = IntStream.range(0, 2700).mapToObj(number -> "k" + number).toList();
      keys.stream()
          .map(key -> rig.send("take", key, "warm", "x".repeat(3000)))
          .toList()
          .forEach(taken -> rig.world.await(taken::isDone, Duration.ofMinutes(1)));
      rig.call("take", COLD, "warm", "x".repeat(3000));
      rig.state = rig.state.withCacheBytes(2 << 20);
      cool(rig, service);
      rig.slowStores(Duration.ZERO);
      // This opens each partition, and leaves its other keys cold.
      IntStream.range(0, 2000).forEach(number -> rig.call("take", "other" + number, "warm", "x"));
      rig.slowStores(access);
      rig.call("send", "other0", keys, "second");
      rig.world.runFor(access.multipliedBy(2));
      long began = rig.world.nanos();

      assertEquals(1, ((List<?>) rig.call("taken", COLD)).size());

      long reads = (rig.world.nanos() - began) / access.toNanos();
      assertTrue(reads < 4, "it took as long as " + reads + " reads");
    }
  }

  @Test
  void aTimer() {
    BoundService service = Services.bind(Bell.InAStore.class);
    try (HeapRig rig = HeapRig.onDisks(service, PARTITIONS)) {
      String warm = keyBeside(rig);
      rig.call("set", COLD, "late", 250_000L);
      cool(rig, service);
      assertEquals(List.of(), rig.call("rings", COLD));
      assertAlwaysPrompt(rig, Duration.ofSeconds(3), () -> rig.call("now", warm));
      assertEquals(1, ((List<?>) rig.call("rings", COLD)).size());
    }
  }

  @Test
  void aReadOfEvents() {
    BoundService service = Services.bind(Herald.Lasting.class);
    try (HeapRig rig = HeapRig.onDisks(service, PARTITIONS)) {
      String warm = keyBeside(rig);
      rig.call("tell", COLD, "old", 1);
      cool(rig, service);
      Follower follower =
          new Follower(rig.connect(rig.world.add("reader").start()), COLD, Cursor.OLDEST);
      assertAlwaysPrompt(rig, Duration.ofSeconds(1), () -> rig.call("tell", warm, "", 0));
      assertEquals(List.of("old"), follower.values);
    }
  }
}
