package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Write;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.OperatorMessage.AskPartition;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.state.StateSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes whose results come faster than the nodes may forget them. */
public class LargeResultsTest {
  private static final int ROOM_BYTES = 1 << 20;
  private static final int RESULT_BYTES = 20_000;

  public enum Level {
    FULL
  }

  public record Glass(Level level, byte[] water) {}

  public interface Tap {
    @Write
    byte[] draw(@Key String key);

    @Write
    long count(@Key String key);

    @Write
    Glass fill(@Key String key);

    @Write
    Level look(@Key String key);
  }

  public static class CountingTap implements Tap, HeapState<Long> {
    private long drawn;

    @Override
    public byte[] draw(String key) {
      drawn++;
      return new byte[RESULT_BYTES];
    }

    @Override
    public long count(String key) {
      return drawn;
    }

    @Override
    public Glass fill(String key) {
      return new Glass(Level.FULL, draw(key));
    }

    @Override
    public Level look(String key) {
      return Level.FULL;
    }

    @Override
    public Long save() {
      return drawn;
    }

    @Override
    public void load(Long saved) {
      drawn = saved;
    }
  }

  @Test
  void theyWaitWhileTheNodeIsFullAndOtherWritesDoNot() {
    BoundService tap = Services.bind(CountingTap.class);
    try (HeapRig rig = new HeapRig(tap, tap)) {
      rig.state = StateSettings.DEFAULTS.withIdBytes(ROOM_BYTES);
      rig.restartAll(tap);
      rig.call("draw", "k");
      List<CompletableFuture<Object>> writes =
          Stream.generate(() -> rig.send(rig.newId(), "draw", "k")).limit(200).toList();
      rig.run(2);

      long keptBytes = RESULT_BYTES * (Long) rig.callFromNewClient("count", "k");
      assertTrue(keptBytes > ROOM_BYTES / 2 && keptBytes < 2 * ROOM_BYTES, "kept " + keptBytes);
      // The ids of those that wait for longer than the shortened window expire.
      long answered = writes.stream().map(rig::await).filter(byte[].class::isInstance).count();
      assertEquals(1 + answered, rig.call("count", "k"));
      assertInstanceOf(byte[].class, rig.await(rig.send(rig.newId(), "draw", "k")));
    }
  }

  /** The commands of both begin with the constants that their caller knows. */
  @Test
  void aSmallWriteThatReturnsAnEnumIsNotTakenForALargeOne() {
    BoundService tap = Services.bind(CountingTap.class);
    try (HeapRig rig = new HeapRig(tap, tap)) {
      rig.state = StateSettings.DEFAULTS.withIdBytes(ROOM_BYTES);
      rig.restartAll(tap);
      rig.call("fill", "k");
      List<CompletableFuture<Object>> large =
          Stream.generate(() -> rig.send(rig.newId(), "fill", "k")).limit(200).toList();
      rig.run(2);

      long before = rig.world.nanos();
      IntStream.range(0, 10).forEach(write -> rig.callFromNewClient("look", "k"));

      long millis = (rig.world.nanos() - before) / 1_000_000;
      assertTrue(millis < 500, "took " + millis + " ms");
      assertFalse(large.stream().allMatch(CompletableFuture::isDone));
    }
  }

  @Test
  void thoseOfStuckPartitionsLeaveRoomForTheOthers() {
    BoundService tap = Services.bind(CountingTap.class);
    try (HeapRig rig = HeapRig.inPairs(tap, 48)) {
      rig.state = StateSettings.DEFAULTS.withIdBytes(ROOM_BYTES);
      rig.restartAll(tap);
      List<String> keys = IntStream.range(0, 100).mapToObj(key -> "k" + key).toList();
      keys.forEach(key -> rig.call("draw", key));
      rig.run(10);
      List<String> healthy = keys.stream().filter(key -> !isOnNode(rig, key, 2)).toList();
      rig.manager.kill();
      rig.nodes.get(2).kill();
      rig.run(2);
      Map<String, CompletableFuture<Object>> first = new TreeMap<>();
      keys.forEach(key -> first.put(key, rig.send("draw", key)));
      rig.run(5);

      assertFalse(healthy.isEmpty());
      assertEquals(List.of(), healthy.stream().filter(key -> !first.get(key).isDone()).toList());
    }
  }

  private static boolean isOnNode(HeapRig rig, String key, int node) {
    PartitionStatus where =
        rig.ask(new AskPartition(Partitioning.partitionOf(key, 48)), PartitionStatus.class);
    return where.primary() == node || where.backups().contains(node);
  }
}
