package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.node.session.StartCheck;
import dev.understudy.service.BoundService;
import dev.understudy.service.NamedService;
import dev.understudy.service.Services;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that starts on an empty disk has no state yet on which to try a new jar. */
class NewNodeCheckTest {
  private static final BoundService SOUND = Services.bind(Sound.class);

  interface Bank {
    @Write
    long add(@Key String user, int amount);

    @Read
    long sum(@Key String user);
  }

  static class Sound implements Bank, KeyState<Long> {
    long sum;

    @Override
    public long add(String user, int amount) {
      sum += amount;
      return sum;
    }

    @Override
    public long sum(String user) {
      return sum;
    }

    @Override
    public Long save() {
      return sum;
    }

    @Override
    public void load(Long saved) {
      sum = saved;
    }
  }

  static final class Capping extends Sound {
    @Override
    public void load(Long saved) {
      sum = Math.min(saved, 100);
    }
  }

  static final class Plain implements Bank, KeyState<Plain.State> {
    private State state = new State(0);

    record State(long sum) {}

    @Override
    public long add(String user, int amount) {
      state = new State(state.sum + amount);
      return state.sum;
    }

    @Override
    public long sum(String user) {
      return state.sum;
    }

    @Override
    public State save() {
      return state;
    }

    @Override
    public void load(State saved) {
      state = saved;
    }
  }

  static final class Extended implements Bank, KeyState<Extended.Longer> {
    private Longer state = new Longer(0, Optional.empty());

    record Longer(long sum, Optional<Integer> last) {}

    @Override
    public long add(String user, int amount) {
      state = new Longer(state.sum + amount, Optional.of(amount));
      return state.sum;
    }

    @Override
    public long sum(String user) {
      return state.sum;
    }

    @Override
    public Longer save() {
      return state;
    }

    @Override
    public void load(Longer saved) {
      state = saved;
    }
  }

  private static HeapRig withALargeSum(HeapRig rig) {
    for (int node = 0; node < 3; node++) {
      rig.restart(node, new NamedService(SOUND, 1));
    }
    assertEquals(500L, rig.call("add", "ann", 500));
    rig.startCheck = StartCheck.Policy.CHECK;
    return rig;
  }

  private static void replace(HeapRig rig, int node, Class<? extends Bank> code) {
    rig.nodes.get(node).wipe();
    rig.start(node, new NamedService(Services.bind(code), 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withALossyLoadItStopsBeforeItIsReady(boolean inStreams) {
    try (HeapRig rig =
        withALargeSum(inStreams ? HeapRig.inStreams(SOUND, 6) : HeapRig.onAllDisks(SOUND))) {
      replace(rig, 0, Capping.class);

      rig.await(() -> !rig.nodes.get(0).isRunning() || rig.isReady(0));

      assertFalse(rig.nodes.get(0).isRunning());
      assertEquals(500L, rig.call("sum", "ann"));
      replace(rig, 0, Sound.class);
      rig.await(() -> rig.isReady(0));
    }
  }

  @Test
  void ifItMustLeadBeforeThatItAnswersNoReadFromALossyLoad() {
    try (HeapRig rig = withALargeSum(HeapRig.onAllDisks(SOUND))) {
      replace(rig, 0, Capping.class);
      rig.await(() -> rig.isRegistered(0));
      for (int tries = 0; rig.status().underReplicated() > 0; tries++) {
        assertTrue(tries < 10_000, "it gets no copy");
        rig.world.runFor(Duration.ofMillis(1));
      }
      // The check runs on a helper's thread, and calls on the workers.
      rig.nodes.get(0).slowWorkers(worker -> worker < -1, Duration.ofSeconds(20).toNanos());
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();

      Object answer = rig.call("sum", "ann");

      assertTrue(answer.toString().contains("lose stored values"), answer.toString());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CHECK", "PASSED"})
  void norFromAStateThatReachesItAfterItsCheck(StartCheck.Policy policy) {
    try (HeapRig rig = withALargeSum(HeapRig.onAllDisks(SOUND))) {
      rig.startCheck = policy;
      assertEquals(50L, rig.call("add", "ann", -450));
      replace(rig, 0, Capping.class);
      rig.await(() -> rig.isReady(0));
      rig.run(2);
      rig.nodes.get(0).kill();
      assertEquals(500L, rig.call("add", "ann", 450));
      rig.start(0, new NamedService(Services.bind(Capping.class), 2));
      rig.run(4);
      rig.awaitWhole();
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();

      String answer = rig.call("sum", "ann").toString();

      assertTrue(
          answer.equals("500") || answer.contains("lose stored values"), "it read " + answer);
    }
  }

  @Test
  void anEarlierVersionStillReadsAStateWithANewField() {
    BoundService plain = Services.bind(Plain.class);
    try (HeapRig rig = HeapRig.onAllDisks(plain)) {
      rig.startCheck = StartCheck.Policy.CHECK;
      rig.restartAll(new NamedService(plain, 1));
      rig.restart(0, new NamedService(Services.bind(Extended.class), 2));
      rig.restart(1, new NamedService(Services.bind(Extended.class), 2));
      rig.restart(2, new NamedService(plain, 1));
      assertEquals(500L, rig.call("add", "ann", 500));
      rig.nodes.get(0).kill();
      rig.nodes.get(1).kill();

      assertEquals(500L, rig.call("sum", "ann"));
    }
  }
}
