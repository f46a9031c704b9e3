package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Resume;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import dev.understudy.simulation.HeapReplicasTest.Plain;
import dev.understudy.simulation.HeapReplicasTest.WithFee;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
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
  public static class LoadedOnlyOnce extends Plain {
    @Override
    public List<Integer> save() {
      return Stream.concat(deposits.stream(), Stream.of(0)).toList();
    }

    @Override
    public void load(List<Integer> state) {
      if (state.contains(0)) {
        throw new IllegalStateException("a bad migration");
      }
      super.load(state);
    }
  }

  /** As a load is that fails for only some states. */
  public static class Unloadable extends WithFee {
    static final AtomicBoolean FAILS = new AtomicBoolean();

    @Override
    public void load(List<Integer> state) {
      if (FAILS.get()) {
        throw new IllegalStateException("a balance of zero");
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

  /** Leaves each node with a checkpoint that its version cannot load, and a write behind that. */
  private void checkpointWithABadLoad() {
    Service faulty = keeping(Plain.class, Unloadable.class);
    Unloadable.FAILS.set(false);
    rig = new HeapRig(PLAIN, keeping(Plain.class));
    rig.call("deposit", "k", 99);
    rig.restartAll(faulty);
    rig.restartAll(faulty);
    rig.call("deposit", "k", 10);
    Unloadable.FAILS.set(true);
    rig.restartAll(faulty);
    assertSays("until an operator resumes it", rig.call("balance", "k"));
  }

  private void resume() {
    rig.ask(new Resume(0, true), Progress.class);
    rig.run(8);
  }

  @Test
  void anOperatorHasAMendedVersionLoadWhatItsOwnCannot() {
    checkpointWithABadLoad();
    Service mended = keeping(Plain.class, Unloadable.class, WithFee.class);
    rig.restartAll(mended);
    assertSays("until an operator resumes it", rig.call("balance", "k"));

    resume();

    assertEquals(108L, rig.call("balance", "k"));
    assertEquals(List.of(), rig.status().warnings());
    rig.restartAll(mended);
    assertEquals(109L, rig.call("deposit", "k", 2));
  }

  @Test
  void itIsStillHeldToWhatCallersHaveSeen() {
    checkpointWithABadLoad();
    rig.restartAll(keeping(Plain.class, Unloadable.class, Plain.class));

    resume();
    assertSays("gave another result", rig.call("balance", "k"));

    resume();
    assertEquals(109L, rig.call("balance", "k"));
  }
}
