package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Events;
import dev.understudy.api.GroupsAreKeys;
import dev.understudy.api.Internal;
import dev.understudy.api.Key;
import dev.understudy.api.Outbox;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.client.Chain;
import dev.understudy.client.Client;
import dev.understudy.client.RequestId;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Condition;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.state.calls.CallLimits;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service erases a key in which other services have events too. */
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

  interface Door {
    @Write
    String knock(@Key String user);
  }

  @GroupsAreKeys
  record Doors(Store store, Events<String> events) implements Door {
    @Override
    public String knock(String user) {
      return "open";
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

  @Test
  void anotherServicesWriteCanStandBetweenAnErasureAndItsFollower() {
    BoundService both = Services.bind(List.of(Walls.class, Bells.class, Doors.class), Map.of());
    try (HeapRig rig = HeapRig.onDisks(both, 1)) {
      Environment env = rig.world.add("gateway").start();
      Client client = rig.connect(env);
      List<TypedMethod> methods =
          List.of(
              both.contracts().get(0).method("leave"),
              both.contracts().get(2).method("Door.knock"),
              both.contracts().get(0).method("leave"));
      long madeMillis = client.clusterMillis();
      for (int at = 0; at < methods.size(); at++) {
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        client.startIn(
            Chain.ofOne(),
            Condition.behind(at == 0 ? null : new Condition.Predecessor(at, 1, madeMillis)),
            true,
            new RequestId(at + 1, 1, madeMillis),
            "ann",
            methods.get(at).encode(new Object[] {"ann"}),
            (outcome, body) -> answer.complete(body),
            env.nanos());
        assertEquals(at == 1 ? "open" : "gone", methods.get(at).decode(rig.await(answer)));
      }
    }
  }
}
