package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Events;
import dev.understudy.api.GroupsAreKeys;
import dev.understudy.api.Internal;
import dev.understudy.api.Key;
import dev.understudy.api.Outbox;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.state.calls.CallLimits;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service erases a key that has more bytes of events than a call may read. */
class ErasureAmongEventsTest {
  private static final String LARGE = "x".repeat(100_000);

  interface Wall {
    @Write
    void post(@Key String user, boolean rings);

    @Write
    String leave(@Key String user);
  }

  interface Bell {
    @Internal
    void ring(@Key String user);
  }

  @GroupsAreKeys
  record Walls(Store store, Events<String> events, Outbox<Bell> bell) implements Wall {
    @Override
    public void post(String user, boolean rings) {
      events.emit(rings ? "small" : LARGE);
      if (rings) {
        bell.send(it -> it.ring(user));
      }
    }

    @Override
    public String leave(String user) {
      store.eraseKey();
      return "gone";
    }
  }

  @GroupsAreKeys
  record Bells(Store store, Events<String> events) implements Bell {
    @Override
    public void ring(String user) {
      events.emit(LARGE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theirSizeDoesNotBarIt(boolean areAnothers) {
    BoundService both = Services.bind(List.of(Walls.class, Bells.class), Map.of());
    try (HeapRig rig = HeapRig.onDisks(both, 1)) {
      rig.state = rig.state.withCalls(new CallLimits(Long.MAX_VALUE, 2 << 20, 64 << 20));
      rig.restartAll(both);
      for (int post = 0; post < 40; post++) {
        assertEquals(null, rig.call("post", "ann", areAnothers));
      }
      rig.run(2);

      assertEquals("gone", rig.call("leave", "ann"));
    }
  }
}
