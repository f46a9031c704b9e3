package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Disk.Lane;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Resume;
import dev.understudy.service.BoundService;
import dev.understudy.service.OutdatedClasses;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** As a read of the system clock would be. */
  public static class Erratic extends Plain {
    private static final AtomicLong TICKS = new AtomicLong();

    @Override
    public void give(String key, int cents) {
      deposits.add(cents);
    }

    @Override
    public long balance(String key) {
      return TICKS.incrementAndGet();
    }
  }

  public static class Unloadable extends WithFee {
    @Override
    public void load(List<Integer> state) {
      throw new IllegalStateException("a bad migration");
    }
  }

  /** As a write would be that meets a full heap when it is run again. */
  public static class FailingForAWhile extends Plain {
    static final AtomicBoolean FAILS = new AtomicBoolean();

    @Override
    public long deposit(String key, int cents) {
      if (FAILS.get()) {
        throw new OutOfMemoryError("for now");
      }
      return super.deposit(key, cents);
    }
  }

  /** The reads of the instances that exist at some moment need a broken class from then on. */
  public static class Outdating extends Plain {
    static final AtomicLong RELOADS = new AtomicLong();

    private final long reloads = RELOADS.get();

    @Override
    public long balance(String key) {
      if (key.equals("rare") && reloads != RELOADS.get()) {
        throw new OutdatedClasses(new NoClassDefFoundError("Words"));
      }
      return super.balance(key);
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
    List<Long> names = kept.length == 1 ? List.of(1L) : List.of(1L, 2L);
    return new Versions(names, kept.length, name -> kept[(int) name - 1], () -> {});
  }

  private int backup() {
    return (rig.primary() + 1) % 3;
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
  void aWriteThatTheLastReleaseAcknowledgedWithoutItsNewArgumentStays() {
    BoundService next = Services.bind(Next.Unloadable.class);
    rig = HeapRig.onImage("left-behind", next, keeping(PLAIN, next));

    assertEquals(101L, rig.call("balance", "k", Optional.empty()));
  }

  @Test
  void aBackupWithAnotherResultNamesTheWriteAndIsRepaired() {
    rig = new HeapRig(PLAIN, PLAIN);
    int odd = backup();
    rig.restart(odd, WITH_FEE);
    rig.call("deposit", "k", 100);

    rig.await(() -> !rig.alarms.isEmpty());
    rig.run(3);

    assertEquals(1, rig.alarms.stream().filter(alarm -> alarm.startsWith("node:")).count());
    assertSays("node:" + odd + " partition 0 has stopped", rig.alarms);
    assertSays("deposit (request ", rig.alarms);
    rig.nodes.stream().filter(node -> node.rack() != odd).forEach(node -> node.wipe());
    rig.start((odd + 1) % 3, PLAIN);
    assertEquals(100L, rig.call("balance", "k"));
  }

  @Test
  void aBackupWhoseStateDiffersUnseenDoesNotLead() {
    for (int offset = 1; offset <= 2; offset++) {
      if (rig != null) {
        rig.close();
      }
      rig = new HeapRig(PLAIN, PLAIN);
      int odd = (rig.primary() + offset) % 3;
      rig.restart(odd, WITH_FEE);
      int primary = rig.primary();
      rig.call("give", "k", 100);
      rig.await(() -> !rig.alarms.isEmpty());

      rig.nodes.get(primary).kill();

      assertEquals(100L, rig.call("balance", "k"));
      assertEquals(3 - primary - odd, rig.primary());
      assertSays("give (request ", rig.alarms);
      assertSays("left another state", rig.alarms);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, deposit", "2, deposit", "1, give", "2, give"})
  void whatACallerHasSeenOutlivesAPrimaryThatDiesAtOnce(int offset, String write) {
    rig = new HeapRig(PLAIN, PLAIN);
    int odd = (rig.primary() + offset) % 3;
    rig.restart(odd, WITH_FEE);
    int primary = rig.primary();
    Object seen = rig.call(write, "k", 100);
    assertEquals(100L, write.equals("give") ? rig.call("balance", "k") : seen);

    rig.nodes.get(primary).kill();

    assertEquals(100L, rig.call("balance", "k"));
    assertEquals(3 - primary - odd, rig.primary());
    rig.run(3);
    assertSays("node:" + odd + " partition 0 has stopped", rig.alarms);
    assertSays(write + " (request ", rig.alarms);
  }

  @Test
  void ifOnlyTheDeadPrimaryHadWhatWasReadFromALargeStateThePartitionGoesOnWithAnAlarm() {
    int primary = readFromAPrimaryThatDiffers(LARGE, LARGE_WITH_FEE);

    rig.nodes.get(primary).kill();

    assertEquals(100L, rig.call("balance", "k"));
    assertSays("so give (request ", rig.alarms);
    assertEquals(101L, rig.call("deposit", "k", 1));
  }

  @Test
  void aReadThatDependsOnMoreThanTheStateRaisesNoAlarmOnceASampleHasShownThat() {
    rig = new HeapRig(PLAIN, Services.bind(Erratic.class));
    rig.call("give", "k", 1);
    rig.call("balance", "k");
    rig.run(3);
    int primary = rig.primary();
    rig.call("give", "k", 1);
    rig.call("balance", "k");

    rig.nodes.get(primary).kill();

    rig.call("balance", "k");
    rig.run(3);
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void aBadWriteFailsAloneThoughItsPrimaryDiesOfIt() {
    rig = new HeapRig(PLAIN, OVERFLOWING);
    rig.call("deposit", "k", 1);
    int primary = rig.primary();
    CompletableFuture<Object> answer = rig.send("deposit", "k", POISON);
    rig.await(() -> rig.world.coverage().counts().containsKey("a heap state stops"));

    rig.nodes.get(primary).kill();

    assertSays("it changed nothing", rig.await(answer));
    assertEquals(3L, rig.call("deposit", "k", 2));
    rig.restart(primary, OVERFLOWING);
    assertEquals(List.of(), rig.alarms);
  }

  @Test
  void ifAllReplicasDifferNoneAnswersAndNothingIsLost() {
    rig = new HeapRig(PLAIN, PLAIN);
    rig.call("deposit", "k", 100);
    rig.run(3);

    rig.restartAll(WITH_FEE);

    assertSays("until an operator resumes it: deposit", rig.call("balance", "k"));
    assertEquals(0, rig.status().serving());
    assertSays("partition 0 is out of service", rig.status().warnings());
    rig.nodes.get(0).kill();
    rig.start(0, PLAIN);
    rig.run(10);
    assertEquals(100L, rig.call("balance", "k"));
    assertEquals(List.of(), rig.status().warnings());
  }

  @Test
  void anOperatorCanAcceptTheDifference() {
    rig = new HeapRig(PLAIN, PLAIN);
    rig.call("deposit", "k", 100);
    rig.run(3);
    rig.ask(new Resume(0, true), Refused.class);
    rig.restartAll(WITH_FEE);

    assertSays("Nothing has changed", rig.ask(new Resume(0, false), Progress.class).text());
    rig.run(2);
    assertEquals(0, rig.status().serving());
    rig.ask(new Resume(0, true), Progress.class);
    rig.awaitWhole();

    assertEquals(99L, rig.call("balance", "k"));
    rig.restartAll(WITH_FEE);
    assertEquals(198L, rig.call("deposit", "k", 100));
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
  void aReadThatNeedsNewClassesIsAnsweredByANewInstance() {
    rig = new HeapRig(PLAIN, Services.bind(Outdating.class));
    rig.call("deposit", "k", 1);
    Outdating.RELOADS.incrementAndGet();

    CompletableFuture<Object> read = rig.send("balance", "rare");
    CompletableFuture<Object> write = rig.send("deposit", "k", 0);

    assertEquals(List.of(1L, 1L), List.of(rig.await(read), rig.await(write)));
    rig.run(10);
    assertEquals(List.of(), rig.status().warnings());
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
  void onlyThePrimaryRunsAWriteThatFails() {
    rig = new HeapRig(PLAIN, OVERFLOWING);

    rig.call("deposit", "k", POISON);
    rig.run(5);

    assertEquals(1, rig.world.coverage().counts().get("a heap state goes back to its checkpoint"));
  }

  @Test
  void backupsThatWouldSurviveASkippedWriteLeaveItOut() {
    rig = new HeapRig(PLAIN, OVERFLOWING);
    int primary = rig.primary();
    rig.restart((primary + 1) % 3, PLAIN);
    rig.restart((primary + 2) % 3, PLAIN);
    rig.call("deposit", "k", 1);

    assertSays("overflowed", rig.call("deposit", "k", POISON));
    rig.nodes.get(primary).kill();

    assertEquals(1L, rig.call("balance", "k"));
  }

  @Test
  void anAnsweredWriteThatFailsInAReplayIsSkippedOnlyByAnOperator() {
    rig = new HeapRig(PLAIN, PLAIN);
    rig.call("deposit", "k", POISON);
    rig.call("give", "k", 1);

    rig.restartAll(OVERFLOWING);

    assertSays("deposit (request ", rig.status().warnings());
    assertSays("overflowed its stack", rig.call("deposit", "k", 1));
    rig.ask(new Resume(-1, true), Progress.class);
    rig.awaitWhole();
    assertEquals(1L, rig.call("balance", "k"));
  }

  @Test
  void aWriteDuringWhichTheNodeDiedTwiceIsNotRunAgain() {
    rig = new HeapRig(PLAIN, PLAIN);
    rig.call("deposit", "k", 100);
    int node = backup();
    rig.nodes.get(node).kill();
    var disk = rig.nodes.get(node).start().disk();
    disk.open("slow-write-0-2-1", Lane.LOG).close();
    disk.open("slow-write-0-2-2", Lane.LOG).close();
    rig.run(1);

    rig.restart(node, PLAIN);
    rig.run(5);

    assertSays("runs it no more", rig.alarms);
    assertEquals(List.of(), rig.status().warnings());
    assertFalse(rig.nodes.get(node).drive().list().containsKey("slow-write-0-2-1"));
  }

  @Test
  void anAnsweredWriteThatFailsInAReplayIsRunAgainUntilTheCauseHasPassed() {
    rig = new HeapRig(PLAIN, PLAIN);
    rig.call("deposit", "k", 100);
    FailingForAWhile.FAILS.set(true);
    rig.restartAll(Services.bind(FailingForAWhile.class));
    assertEquals(0, rig.status().serving());

    FailingForAWhile.FAILS.set(false);
    rig.awaitWhole();

    assertEquals(100L, rig.call("balance", "k"));
  }

  @Test
  void anAnsweredWriteOutlivesTwoKillsOfEveryNodeDuringItsReplay() {
    rig = new HeapRig(PLAIN, PLAIN);
    rig.call("deposit", "k", 100);
    rig.run(1);
    for (Machine node : rig.nodes) {
      node.kill();
      node.drive().write("slow-write-0-2-1", new byte[0]);
      node.drive().write("slow-write-0-2-2", new byte[0]);
    }

    rig.restartAll(PLAIN);

    assertEquals(100L, rig.call("balance", "k"));
  }

  @Test
  void whatWasReadFromTheDeadPrimaryAloneIsNeverContradicted() {
    int primary = readFromAPrimaryThatDiffers(PLAIN, WITH_FEE);

    rig.nodes.get(primary).kill();

    assertSays("until an operator resumes it: give", rig.call("balance", "k"));
    rig.start(primary, WITH_FEE);
    rig.run(10);
    assertEquals(99L, rig.call("balance", "k"));
  }

  @Test
  @ExpectedToFail(
      value = "A large state is not sampled for a read, which may only have looked at the clock",
      withExceptions = AssertionError.class)
  void norIsWhatWasReadFromALargeState() {
    int primary = readFromAPrimaryThatDiffers(LARGE, LARGE_WITH_FEE);

    rig.nodes.get(primary).kill();

    assertNotEquals(100L, rig.call("balance", "k"));
  }

  private int readFromAPrimaryThatDiffers(BoundService usual, BoundService withFee) {
    rig = new HeapRig(PLAIN, withFee);
    int primary = rig.primary();
    rig.restart((primary + 1) % 3, usual);
    rig.restart((primary + 2) % 3, usual);
    rig.call("give", "k", 100);
    assertEquals(99L, rig.call("balance", "k"));
    return primary;
  }
}
