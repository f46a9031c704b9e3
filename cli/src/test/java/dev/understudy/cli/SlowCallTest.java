package dev.understudy.cli;

import static dev.understudy.cli.SlowServices.CAUGHT;
import static dev.understudy.cli.SlowServices.GO_ON;
import static dev.understudy.cli.SlowServices.HOARDED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.ServiceException;
import dev.understudy.cli.SlowServices.Counter;
import dev.understudy.cli.SlowServices.HeapCounter;
import dev.understudy.cli.SlowServices.NeverLoaded;
import dev.understudy.cli.SlowServices.Sleeper;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entry;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.state.calls.CallLimits;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Upgrade;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that block or fail badly, on real threads, which the emulator does not have. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Isolated
class SlowCallTest {
  private final CompletableFuture<Entry> upgraded = new CompletableFuture<>();
  @TempDir Path directory;

  private final RealPartitions rig = new RealPartitions(Counter.class);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowCallHoldsUpOnlyItsOwnPartition(boolean disk) {
    start(disk, CallLimits.NO_TIME_LIMIT);
    CompletableFuture<Object> slow = rig.write(0, "addAroundWait");
    CompletableFuture<Object> behind = rig.write(0, "add");

    assertEquals(1L, rig.write(1, "add").join());
    assertFalse(slow.isDone() || behind.isDone());
    GO_ON.release();

    assertEquals(List.of(2L, 3L), List.of(slow.join(), behind.join()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallPastItsTimeLosesItsChangesAndItsStore(boolean disk) throws InterruptedException {
    start(disk, new CallLimits(1_000_000_000, 1 << 20, 64 << 20));
    rig.write(0, "add").join();

    assertDropped("addAroundWait ran for over 1000 ms", rig.write(0, "addAroundWait"));
    assertDropped("the same call has overrun its time", rig.write(0, "addAroundWait"));
    assertEquals(2L, rig.write(0, "add").join());
    GO_ON.release();

    assertTrue(CAUGHT.take().getMessage().contains("may not use its store"));
    assertEquals(3L, rig.write(0, "add").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatBreaksALimitNamesItAndLeavesNothing(boolean disk) {
    start(disk, new CallLimits(Long.MAX_VALUE, 16 << 20, 64 << 20));
    rig.write(0, "add").join();
    TypedMethod read = rig.service.contract().method("readWithoutEnd");
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    rig.env.execute(
        () ->
            rig.partitions
                .get(0)
                .read(read.encode("k"), (status, result) -> answer.complete(result)));

    assertDropped("readWithoutEnd read over 16 MiB", answer.thenApply(read::decode));
    assertDropped("recurse overflowed its stack", rig.write(0, "recurse"));
    assertDropped("returned over 4 MiB", rig.write(0, "addAndReturnTooMuch"));
    assertDropped("addAndLitter allocated over 64 MiB", rig.write(0, "addAndLitter"));
    assertEquals(2L, rig.write(0, "add").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteWaitsForAtMostTwoOfTheReadsThatRunOutOfTime(boolean disk) {
    start(disk, new CallLimits(200_000_000, 1 << 20, 64 << 20));
    TypedMethod sleep = rig.service.contract().method("sleep");
    List<Status> outcomes = new ArrayList<>();
    rig.env.execute(
        () ->
            IntStream.range(0, 20)
                .forEach(
                    key ->
                        rig.partitions
                            .get(0)
                            .read(
                                sleep.encode("k" + key),
                                (status, result) -> outcomes.add(status))));

    assertEquals(1L, rig.write(0, "add").join());

    assertEquals(2, Collections.frequency(outcomes, Status.OK));
    assertEquals(18, Collections.frequency(outcomes, Status.OVERLOADED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatUsesItsStoreFromAnotherThreadIsDropped(boolean disk) {
    start(disk, CallLimits.NO_TIME_LIMIT);
    assertDropped("used its store from another thread", rig.write(0, "addOnTwoThreads"));
    assertEquals(1L, rig.write(0, "add").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRowsOfShortRangesDoNotCountTowardsTheLimitOfChanges(boolean disk) {
    start(disk, CallLimits.NO_TIME_LIMIT);
    for (long batch = 1; batch <= 3; batch++) {
      assertEquals(batch, rig.write(0, "fillNextGroups").join());
    }
    assertEquals(0L, rig.write(0, "clearGroups").join());
  }

  @Test
  void theSmallestHeapTakesSmallerChanges() {
    start(true, CallLimits.DEFAULTS.within(160 << 20));
    assertDropped("changed over 8 MiB", rig.write(0, "changeTwelveMebibytes"));
    assertEquals(1L, rig.write(0, "add").join());
  }

  @Test
  void twiceThatHeapTakesLargerOnes() {
    start(true, CallLimits.DEFAULTS.within(320 << 20));
    assertEquals(1L, rig.write(0, "changeTwelveMebibytes").join());
  }

  @Test
  void garbageIsNoReasonToDropACallUnlessThatIsAskedFor() {
    start(false, CallLimits.NO_TIME_LIMIT);
    assertEquals(1L, rig.write(0, "addAfterMuchGarbage").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeWriteWaitsForOthersToCommitAndASmallOneDoesNot(boolean disk) {
    start(disk, new CallLimits(Long.MAX_VALUE, 16 << 20, Long.MAX_VALUE / 2));
    Entry open = rig.run(0, "fill").join();

    Entry refused = rig.run(1, "fill").join();
    assertEquals(Status.OVERLOADED, refused.effect().status());
    rig.commit(1, refused).join();
    assertEquals(1L, rig.write(1, "add").join());

    rig.commit(0, open).join();
    assertEquals(0L, rig.write(1, "fill").join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeapThatFillsCostsTheInstancesTheirFieldsAndTheStoreNothing(boolean disk) {
    start(disk, CallLimits.NO_TIME_LIMIT);
    assertEquals(1L, rig.write(0, "callsOfThisInstance").join());
    Entry open = rig.run(0, "add").join();

    rig.heapShare = 0.8;
    rig.write(1, "add").join();
    // This timer falls due after the watchdog's.
    CompletableFuture<Boolean> watched = new CompletableFuture<>();
    rig.env.execute(() -> rig.env.schedule(100_000_000, () -> watched.complete(true)));
    watched.join();
    rig.commit(0, open).join();

    assertEquals(1L, rig.write(0, "callsOfThisInstance").join());
    assertEquals(2L, rig.write(0, "callsOfThisInstance").join());
    assertEquals(2L, rig.write(0, "add").join());
  }

  @Test
  void whatOneCallHoardsRaisesNoAlarmForAGrowingService() {
    CompletableFuture<String> alarm = rig.logOf("may be keeping too much");
    start(false, CallLimits.NO_TIME_LIMIT);
    CompletableFuture<Object> hoarding =
        rig.write(0, "hoard").whenComplete((result, dropped) -> rig.heapShare = 0);
    // This write comes back only once the other has been set aside.
    rig.write(1, "add").join();
    GO_ON.release();
    HOARDED.acquireUninterruptibly();

    // So one sample both blames the call and passes the alarm's threshold.
    rig.heapShare = 0.8;
    assertDropped("was filling the heap", hoarding);
    GO_ON.release();
    rig.write(0, "add").join();
    assertFalse(alarm.isDone());

    rig.heapShare = 0.8;
    rig.write(0, "add").join();
    assertTrue(alarm.join().contains("80% full"), alarm.join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadThatHasJustRunOutOfTimeIsNotRunAgain(boolean onHeap) {
    rig.service = Services.bind(onHeap ? Sleeper.class : Counter.class);
    start(false, new CallLimits(200_000_000, 1 << 20, 64 << 20));
    TypedMethod sleep = rig.service.contract().method("sleep");
    CompletableFuture<byte[]> first = new CompletableFuture<>();
    CompletableFuture<byte[]> repeat = new CompletableFuture<>();
    rig.env.execute(
        () -> {
          rig.partitions.get(0).read(sleep.encode("k"), (status, result) -> first.complete(result));
          rig.partitions
              .get(0)
              .read(sleep.encode("k"), (status, result) -> repeat.complete(result));
        });

    assertDropped("sleep ran for over 200 ms", first.thenApply(sleep::decode));
    assertDropped("has just run out of time", repeat.thenApply(sleep::decode));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMethodThatKeepsRunningOutOfTimeRestsWhateverItsArguments(boolean onHeap) {
    rig.service = Services.bind(onHeap ? Sleeper.class : Counter.class);
    start(false, new CallLimits(1_000_000_000, 1 << 20, 64 << 20));
    TypedMethod sleep = rig.service.contract().method("sleep");
    LiveState partition = rig.partitions.get(0);
    CompletableFuture<byte[]> fourth = new CompletableFuture<>();
    Runnable sendTwoMore =
        () -> {
          partition.read(sleep.encode("c"), (status, result) -> {});
          partition.read(sleep.encode("d"), (status, result) -> fourth.complete(result));
        };

    rig.env.execute(
        () -> {
          partition.read(sleep.encode("a"), (status, result) -> {});
          partition.read(sleep.encode("b"), (status, result) -> rig.env.execute(sendTwoMore));
        });

    assertDropped("keeps running out of time", fourth.thenApply(sleep::decode));
  }

  @Test
  void aHeapServicesSlowWriteIsSavedWithoutTheNextOne() {
    rig.service = Services.bind(HeapCounter.class);
    start(false, CallLimits.NO_TIME_LIMIT);
    CompletableFuture<Entry> first = new CompletableFuture<>();
    CompletableFuture<Entry> second = new CompletableFuture<>();
    rig.env.execute(
        () -> {
          rig.partitions.get(0).run(rig.draft(0, "addAfterWait"), first::complete);
          rig.partitions.get(0).run(rig.draft(0, "addAfterWait"), second::complete);
        });
    rig.run(1, "add").join();

    GO_ON.release();
    assertEquals(1, first.join().carried().size());
    GO_ON.release();
    assertEquals(1, second.join().carried().size());
  }

  @Test
  void aChangeOfVersionWhoseLoadNeverReturnsFails() {
    String alarm = changeVersion(new CallLimits(100_000_000, 1 << 20, 64 << 20)).join();

    assertTrue(alarm.contains("ran for over 1600 ms"), alarm);
  }

  @Test
  void soDoesOneWhosePartitionHasGoneOnMeanwhile() {
    CompletableFuture<String> alarm = changeVersion(new CallLimits(500_000_000, 1 << 20, 64 << 20));
    upgraded.join();

    assertFalse(alarm.isDone());
    assertTrue(alarm.join().contains("ran for over 8000 ms"), alarm.join());
  }

  @Test
  void soDoesOneThatFillsTheHeap() {
    CompletableFuture<String> alarm = changeVersion(CallLimits.NO_TIME_LIMIT);
    // This write comes back only once the load has been set aside.
    rig.run(1, "add").join();
    rig.heapShare = 0.8;

    assertTrue(alarm.join().contains("was filling the heap"), alarm.join());
  }

  private CompletableFuture<String> changeVersion(CallLimits limits) {
    rig.service = Services.bind(HeapCounter.class);
    BoundService next = Services.bind(NeverLoaded.class);
    CompletableFuture<String> alarm = rig.logOf("stays on its version");
    rig.start(
        directory,
        new Versions(List.of(1L, 2L), 2, name -> name == 1 ? rig.service : next, () -> {}),
        false,
        limits);
    rig.commit(0, rig.run(0, "add").join()).join();
    rig.commit(1, rig.run(1, "add").join()).join();
    NeverLoaded.BEGUN.drainPermits();
    rig.enabledVersion = 2;
    Entry upgrade = new Entry(1, 2, 0, 0, SystemCommand.writeOf(0, 0, new Upgrade().encode()));
    rig.env.execute(() -> rig.partitions.get(0).run(upgrade, upgraded::complete));
    NeverLoaded.BEGUN.acquireUninterruptibly();
    return alarm;
  }

  private static void assertDropped(String cause, CompletableFuture<Object> call) {
    ServiceException thrown =
        (ServiceException) assertThrows(RuntimeException.class, call::join).getCause();
    assertTrue(thrown.wasDropped() && thrown.detail().contains(cause), thrown.getMessage());
  }

  private void start(boolean disk, CallLimits limits) {
    rig.start(directory, disk, limits);
  }

  @AfterEach
  void stop() {
    rig.env.close();
  }
}
