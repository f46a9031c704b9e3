package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Migrates;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import dev.understudy.service.WrappedService;
import dev.understudy.simulation.HeapReplicasTest.Plain;
import dev.understudy.simulation.HeapReplicasTest.WithFee;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mistake in a heap service's {@code save} or {@code load} can be mended by a later version. */
public class HeapMendingTest {
  private static final BoundService PLAIN = Services.bind(Plain.class);

  public static class NeverSaved extends Plain {
    @Override
    public List<Integer> save() {
      throw new IllegalStateException("a bad migration");
    }
  }

  /** It takes what the earlier version saves, and not what it saves itself. */
  @Migrates
  public static class LoadedOnlyOnce extends NoZeros {
    @Override
    public List<Integer> save() {
      return Stream.concat(deposits.stream(), Stream.of(0)).toList();
    }
  }

  public static class NoZeros extends Plain {
    @Override
    public void load(List<Integer> state) {
      if (state.contains(0)) {
        throw new IllegalStateException("a bad migration");
      }
      super.load(state);
    }
  }

  private HeapRig rig;

  @AfterEach
  void close() {
    rig.close();
  }

  /** A node whose own version is the last of these. */
  private static Service keeping(Class<?>... kept) {
    return new Versions(
        LongStream.rangeClosed(1, kept.length).boxed().toList(),
        kept.length,
        name -> Services.bind(kept[(int) name - 1]),
        () -> {});
  }

  private static void assertSays(String expected, Object text) {
    assertTrue(text.toString().contains(expected), text.toString());
  }

  @ParameterizedTest
  @ValueSource(classes = {NeverSaved.class, LoadedOnlyOnce.class})
  void aVersionThatCouldNotBeLeftIsNotUsed(Class<?> bad) {
    rig = new HeapRig(PLAIN, keeping(Plain.class));
    rig.call("deposit", "k", 100);

    rig.restartAll(keeping(Plain.class, bad));
    rig.restartAll(keeping(Plain.class, bad, WithFee.class));

    assertEquals(199L, rig.call("deposit", "k", 100));
    assertSays("a bad migration", rig.alarms);
  }

  @Test
  void aChangeOfVersionThatFailsOnlyOnThePrimaryIsMadeByNoBackup() {
    rig = new HeapRig(PLAIN, keeping(Plain.class));
    rig.call("give", "k", 100);
    rig.restart(0, keeping(Plain.class, HeapReplicasTest.Unloadable.class));
    rig.restart(1, keeping(Plain.class, HeapReplicasTest.Unloadable.class));
    rig.restart(2, keeping(Plain.class, WithFee.class));
    rig.run(5);

    assertSays("a bad migration", rig.alarms);
    assertEquals(200L, rig.call("deposit", "k", 100));
    rig.awaitWhole();
  }

  @Test
  void aStateThatCannotBeLoadedFailsOnlyItsOwnPartition() {
    rig = HeapRig.inPairs(PLAIN, 24);
    rig.call("deposit", "bad", 0);
    rig.call("deposit", "good", 100);

    rig.restartAll(Services.bind(NoZeros.class));

    assertSays("a bad migration", rig.call("balance", "bad"));
    assertEquals(101L, rig.call("deposit", "good", 1));
  }

  /** On real threads, those that began together would all be set aside, each with its copies. */
  @Test
  void aLoopChangesTheVersionOfTwoPartitionsAtATime() {
    rig = HeapRig.inPairs(PLAIN, 24);
    rig.restartAll(keeping(Plain.class));
    IntStream.range(0, 200).forEach(key -> rig.call("give", "k" + key, 1));
    List<Long> openedNanos = new ArrayList<>();
    Service noted =
        new WrappedService(
            PLAIN,
            store -> {
              openedNanos.add(rig.nodes.get(0).trueNanos());
              return PLAIN.open(store);
            });
    for (int node = 0; node < 3; node++) {
      Service next = node == 0 ? noted : PLAIN;
      rig.restart(
          node, new Versions(List.of(1L, 2L), 2, name -> name == 1 ? PLAIN : next, () -> {}));
    }

    // Each takes four instances.
    assertTrue(openedNanos.size() > 32, openedNanos.toString());
    assertTrue(
        openedNanos.stream().allMatch(nanos -> Collections.frequency(openedNanos, nanos) <= 8),
        openedNanos.toString());
  }
}
