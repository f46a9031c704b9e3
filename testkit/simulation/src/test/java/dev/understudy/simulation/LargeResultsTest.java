package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.state.StateSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes whose results come faster than the nodes may forget them. */
public class LargeResultsTest {
  private static final int ROOM_BYTES = 1 << 20;
  private static final int RESULT_BYTES = 20_000;

  public interface Tap {
    @Write
    byte[] draw(@Key String key);

    @Write
    long count(@Key String key);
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
}
