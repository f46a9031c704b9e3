package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Migrates;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas of a heap service whose code misbehaves, or is not the same everywhere. */
@SuppressWarnings("SameNameButDifferent") // Versions of one service share their names.
public class HeapReplicasTest {
  private static final int POISON = 666;

  public interface Purse {
    @Write
    long deposit(@Key String key, int cents);

    @Write
    void give(@Key String key, int cents);

    @Read
    long balance(@Key String key);
  }

  public static class Plain implements Purse, HeapState<List<Integer>> {
    List<Integer> deposits = new ArrayList<>();

    @Override
    public long deposit(String key, int cents) {
      deposits.add(cents);
      return balance(key);
    }

    @Override
    public void give(String key, int cents) {
      deposit(key, cents);
    }

    @Override
    public long balance(String key) {
      return deposits.stream().mapToLong(cents -> cents).sum();
    }

    @Override
    public List<Integer> save() {
      return deposits;
    }

    @Override
    public void load(List<Integer> state) {
      deposits = state;
    }
  }

  public static class WithFee extends Plain {
    @Override
    public long deposit(String key, int cents) {
      return super.deposit(key, cents - 1);
    }
  }

  /** Too large to be saved for a single call. */
  public static class Large extends Plain {
    public Large() {
      deposits.addAll(Collections.nCopies(1_100_000, 0));
    }
  }

  public static class LargeWithFee extends Large {
    @Override
    public long deposit(String key, int cents) {
      return super.deposit(key, cents - 1);
    }
  }

  /** Fails after it has changed its state. */
  public static class Overflowing extends Plain {
    @Override
    public long deposit(String key, int cents) {
      long sum = super.deposit(key, cents);
      return cents == POISON ? deposit(key, cents) + 1 : sum;
    }

    @Override
    public long balance(String key) {
      return key.equals("deep") ? balance(key) + 1 : super.balance(key);
    }
  }

  public static class Unloadable extends WithFee {
    @Override
    public void load(List<Integer> state) {
      throw new IllegalStateException("a bad migration");
    }
  }

  /** The next version's interface, with a parameter and a method more. */
  public static final class Next {
    public interface Purse {
      @Write
      long deposit(@Key String key, int cents, Optional<Integer> tip);

      @Write
      void give(@Key String key, int cents);

      @Read
      long balance(@Key String key, Optional<Integer> since);

      @Write
      void empty(@Key String key);
    }

    public static class Unloadable implements Purse, HeapState<List<Integer>> {
      @Override
      public long deposit(String key, int cents, Optional<Integer> tip) {
        return -1;
      }

      @Override
      public void give(String key, int cents) {}

      @Override
      public long balance(String key, Optional<Integer> since) {
        return -1;
      }

      @Override
      public void empty(String key) {}

      @Override
      public List<Integer> save() {
        return List.of();
      }

      @Override
      public void load(List<Integer> state) {
        throw new IllegalStateException("a bad migration");
      }
    }
  }

  private static final BoundService PLAIN = Services.bind(Plain.class);
  private static final BoundService WITH_FEE = Services.bind(WithFee.class);
  private static final BoundService LARGE = Services.bind(Large.class);
  private static final BoundService LARGE_WITH_FEE = Services.bind(LargeWithFee.class);
  private static final BoundService OVERFLOWING = Services.bind(Overflowing.class);

  private HeapRig rig;

  @AfterEach
  void close() {
    rig.close();
  }

  /** A node whose own version is the last of these. */
  private static Service keeping(Service... kept) {
    List<Long> names = List.of(1L, 2L, 3L).subList(0, kept.length);
    return new Versions(names, kept.length, name -> kept[(int) name - 1], () -> {});
  }

  private static void assertSays(String expected, Object text) {
    assertTrue(text.toString().contains(expected), text.toString());
  }

  @Test
  void aNewVersionRunsOnlyOnceEveryNodeHasItAndNeverAnOldWrite() {
    rig = new HeapRig(PLAIN, keeping(PLAIN));
    assertEquals(100L, rig.call("deposit", "k", 100));
    rig.restart(0, keeping(PLAIN, WITH_FEE));
    rig.restart(1, keeping(PLAIN, WITH_FEE));
    assertEquals(200L, rig.call("deposit", "k", 100));

    rig.restartAll(keeping(PLAIN, WITH_FEE));

    assertEquals(200L, rig.call("balance", "k"));
    assertEquals(299L, rig.call("deposit", "k", 100));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void aNodeThatNeverHadTheRunningVersionIsRefused() {
    rig = new HeapRig(PLAIN, keeping(PLAIN));
    rig.nodes.get(0).wipe();

    rig.start(0, new Versions(List.of(2L), 2, name -> WITH_FEE, () -> {}));
    rig.run(3);

    assertSays("has never had it", rig.nodes.get(0).haltReason());
  }

  @Test
  void aVersionThatCannotLoadTheStateIsNotUsed() {
    rig = new HeapRig(PLAIN, keeping(PLAIN));
    rig.call("deposit", "k", 100);

    for (int node = 0; node < 3; node++) {
      rig.restart(node, keeping(PLAIN, Services.bind(Unloadable.class)));
    }

    assertEquals(200L, rig.call("deposit", "k", 100));
    assertSays("a bad migration", rig.alarms);
  }

  @Test
  void aPartitionThatStaysOnItsVersionDropsCallsThatUseTheNext() {
    BoundService next = Services.bind(Next.Unloadable.class);
    rig = new HeapRig(next, keeping(PLAIN));
    rig.call("give", "k", 100);
    for (int node = 0; node < 3; node++) {
      rig.restart(node, keeping(PLAIN, next));
    }

    assertSays("cannot take the call", rig.call("deposit", "k", 1, Optional.of(5)));
    assertSays("cannot take the call", rig.call("balance", "k", Optional.of(5)));
    assertSays("cannot take the call", rig.call("empty", "k"));
    assertEquals(101L, rig.call("deposit", "k", 1, Optional.empty()));
    rig.restartAll(keeping(PLAIN, next));
    assertEquals(101L, rig.call("balance", "k", Optional.empty()));
  }

  @Test
  void aBadWriteFailsAloneThoughItsPrimaryDiesOfIt() {
    rig = new HeapRig(PLAIN, OVERFLOWING);
    rig.call("deposit", "k", 1);
    int primary = rig.primary();
    CompletableFuture<Object> answer = rig.send("deposit", "k", POISON);
    rig.await(() -> rig.world.coverage().counts().containsKey("a group of writes is undone"));

    rig.nodes.get(primary).kill();

    assertSays("it changed nothing", rig.await(answer));
    assertEquals(3L, rig.call("deposit", "k", 2));
    rig.restart(primary, OVERFLOWING);
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void aCallThatOverflowsItsStackFailsAlone() {
    rig = new HeapRig(PLAIN, OVERFLOWING);
    rig.call("deposit", "k", 1);

    List<CompletableFuture<Object>> answers =
        List.of(POISON, 2, POISON, 4).stream()
            .map(cents -> rig.send("deposit", "k", cents))
            .toList();

    assertSays("overflowed its stack; it changed nothing", rig.await(answers.get(0)));
    assertEquals(3L, rig.await(answers.get(1)));
    assertSays("overflowed its stack", rig.await(answers.get(2)));
    assertEquals(7L, rig.await(answers.get(3)));
    assertSays("balance overflowed its stack", rig.call("balance", "deep"));
    rig.restartAll(OVERFLOWING);
    assertEquals(7L, rig.call("balance", "k"));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void aHandoverWaitsForTheWritesThatMayYetFail() {
    rig = new HeapRig(PLAIN, OVERFLOWING);
    int leaver = rig.primary();
    rig.call("deposit", "k", 1);

    rig.leave(leaver);
    List<CompletableFuture<Object>> answers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      answers.add(rig.send("deposit", "k", POISON));
      rig.world.runFor(Duration.ofNanos(500_000));
    }

    answers.forEach(answer -> assertSays("it changed nothing", rig.await(answer)));
    assertNotEquals(leaver, rig.primary());
    assertEquals(1L, rig.call("balance", "k"));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void backupsThatWouldSurviveADroppedWriteLeaveItOut() {
    rig = new HeapRig(PLAIN, OVERFLOWING);
    int primary = rig.primary();
    rig.restart((primary + 1) % 3, PLAIN);
    rig.restart((primary + 2) % 3, PLAIN);
    rig.call("deposit", "k", 1);

    assertSays("overflowed", rig.call("deposit", "k", POISON));
    rig.nodes.get(primary).kill();

    assertEquals(1L, rig.call("balance", "k"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasReadFromADeadPrimaryStaysThoughNoOtherCodeWouldHaveGivenIt(boolean isLarge) {
    rig = new HeapRig(PLAIN, isLarge ? LARGE_WITH_FEE : WITH_FEE);
    int primary = rig.primary();
    rig.restart((primary + 1) % 3, isLarge ? LARGE : PLAIN);
    rig.restart((primary + 2) % 3, isLarge ? LARGE : PLAIN);
    rig.call("give", "k", 100);
    assertEquals(99L, rig.call("balance", "k"));
    rig.nodes.get(primary).kill();

    assertEquals(99L, rig.call("balance", "k"));
    assertEquals(100L, rig.call("deposit", "k", 1));
    assertEquals(List.of(), rig.alarms);
  }

  @ParameterizedTest
  @ValueSource(classes = {WithFee.class, Overflowing.class})
  void aRestartRunsNoWriteAgain(Class<?> otherCode) {
    rig = new HeapRig(PLAIN, PLAIN);
    rig.call("deposit", "k", POISON);
    rig.restartAll(Services.bind(otherCode));

    assertEquals((long) POISON, rig.call("balance", "k"));
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void aStateThatCannotBeLoadedIsKeptForAVersionThatCan() {
    BoundService unloadable = Services.bind(Unloadable.class);
    rig = new HeapRig(PLAIN, keeping(PLAIN));
    rig.call("deposit", "k", 100);
    rig.restartAll(keeping(unloadable));
    assertSays("a bad migration", rig.call("balance", "k"));
    assertSays("a bad migration; it changed nothing", rig.call("deposit", "k", 1));

    rig.restartAll(keeping(unloadable, PLAIN));
    assertEquals(100L, rig.call("balance", "k"));
  }

  /** Its load marks a state once, and later versions may rely on that. */
  @Migrates
  public static class Migrating extends Plain {
    @Override
    public void load(List<Integer> state) {
      super.load(state);
      if (!state.contains(1000)) {
        state.add(1000);
      }
    }
  }

  @Test
  void anIdlePartitionPassesThroughEveryVersion() {
    BoundService migrating = Services.bind(Migrating.class);
    rig = new HeapRig(PLAIN, keeping(PLAIN));
    rig.call("deposit", "k", 1);
    rig.restartAll(keeping(PLAIN, migrating));
    rig.restartAll(keeping(PLAIN, migrating, PLAIN));

    assertEquals(1001L, rig.call("balance", "k"));
  }

  /** The reads of the instances that exist at some moment need a broken class from then on. */
  public static class Outdating extends Plain {
    static final AtomicLong RELOADS = new AtomicLong();

    private final long reloads = RELOADS.get();

    @Override
    public long balance(String key) {
      if (reloads != RELOADS.get()) {
        throw new NoClassDefFoundError("Words");
      }
      return super.balance(key);
    }
  }

  @Test
  void aReadThatNeedsNewClassesGetsTheNextOneANewInstance() {
    rig = new HeapRig(PLAIN, Services.bind(Outdating.class));
    rig.call("deposit", "k", 1);
    Outdating.RELOADS.incrementAndGet();

    assertSays("Words", rig.call("balance", "k"));
    assertEquals(1L, rig.call("balance", "k"));
    assertEquals(2L, rig.call("deposit", "k", 1));
  }
}
