package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.Mark;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharedLogTest {
  private static final LogSettings SMALL =
      new LogSettings(64 << 10, 128 << 10, 512 << 10, 2 << 20, 16 << 10);

  private final Host host = new Host(1, SMALL).open();

  @Test
  void oneTurnsChangesShareOneSync() {
    for (int partition = 0; partition < 50; partition++) {
      host.append(partition, 2);
    }
    assertEquals(0, host.partition(3).durableIndex());
    assertEquals(Map.of(), host.logged);
    host.sync();
    assertEquals(1, host.log().mark().position());
    assertEquals(2, host.partition(3).durableIndex());
    assertEquals(50, host.logged.size());
  }

  @Test
  void aRestartKeepsTheDiskAndRemembersWhereTheBootEnded() {

    host.log().join(99, 0, () -> {});
    host.append(1, 3);
    host.sync();
    Mark mark = host.log().mark();
    host.log().probe();
    host.sync();
    host.machine.powerLoss();
    host.logged.clear();
    host.open();
    assertTrue(host.log().self().sameDisk(mark.member()));
    assertEquals(List.of(mark), host.log().earlierBoots());

    assertEquals(99, host.log().cluster());
    assertEquals(Map.of(1, 3L), host.logged);
  }

  @Test
  void aResetOrRemovalIsNotDurableUntilSynced() {
    host.append(1, 3);
    host.append(2, 3);
    host.sync();
    host.partition(1).reset(40, 2);
    host.log().remove(2);
    assertEquals(-1, host.partition(1).durableIndex());
    assertEquals(-1, host.partition(2).durableIndex());
    host.sync();
    host.machine.powerLoss();
    assertEquals(List.of(1), host.open().log().partitions());
    assertEquals(40, host.partition(1).durableIndex());
  }

  @Test
  void aLogThatIsRemovedForGoodLeavesTheHeapUnlessItIsAskedForAgain() {
    List.of(1, 2).forEach(number -> host.append(number, 3));
    host.sync();
    PartitionLog ended = host.partition(1);
    List.of(1, 2).forEach(host.log()::removeForGood);
    PartitionLog revived = host.partition(2);
    for (int batch = 0; batch < 20; batch++) {
      host.append(3, 100);
      host.settle();
    }
    assertNotSame(ended, host.partition(1));
    assertSame(revived, host.partition(2));

    host.append(2, 1);
    host.sync();
    host.machine.powerLoss();
    assertEquals(List.of(2, 3), host.open().log().partitions());
  }

  @Test
  void anIdleLogIsSmallAndSchedulesNothing() {
    host.append(1, 1);
    host.settle();
    long events = host.world.events();
    host.world.runFor(Duration.ofMinutes(1));
    assertEquals(events, host.world.events());
    assertEquals(64 << 10, host.log().sizeBytes());
  }

  @Test
  void coldPartitionsAreCarriedForwardAndTheSizeLevelsOff() {
    for (int partition = 1; partition <= 20; partition++) {
      host.append(partition, 3);
    }
    long largest = load(0, 3000);
    assertTrue(largest < 1 << 20, "grew to " + largest);
    assertTrue(host.partition(0).baseIndex() > 50_000);
    assertTrue(host.checkpointsWanted.stream().allMatch(partition -> partition == 0));
    host.machine.powerLoss();
    host.open();
    for (int partition = 1; partition <= 20; partition++) {
      assertEquals(3, host.verify(partition));
    }
  }

  @Test
  void aCheckpointLeavesATail() {
    host.append(0, 800);
    host.sync();
    host.partition(0).checkpointed(800);
    host.append(0, 100);
    host.settle();
    assertEquals(900, host.verify(0));
  }

  @Test
  void aStateThatCameBackOlderKeepsItsEntries() {
    host.append(1, 10);
    host.sync();
    host.partition(1).checkpointed(10);
    host.log().join(99, 0, () -> {});
    host.sync();
    host.machine.powerLoss();
    host.open().partition(1).checkpointed(4);
    load(0, 1000);
    assertEquals(4, host.partition(1).baseIndex());
    assertEquals(6, host.verify(1));
  }

  @Test
  void aCostlyCheckpointIsAskedForLessOften() {
    load(0, 2000);
    int cheap = host.checkpointsWanted.size();
    host.checkpointsWanted.clear();
    host.partition(0).checkpointCost(1 << 20);
    load(0, 2000);
    assertTrue(
        2 * host.checkpointsWanted.size() <= cheap + 1, host.checkpointsWanted + " and " + cheap);
    assertFalse(host.checkpointsWanted.isEmpty());
  }

  @Test
  void entriesAreKeptForAnAbsentMemberUpToTheLimit() {
    host.partition(0).retainAfter(0);
    load(0, 500);
    assertEquals(0, host.partition(0).baseIndex());
    long largest = load(0, 2000);
    assertTrue(host.partition(0).baseIndex() > 0);
    assertTrue(largest < 3 << 20, "grew to " + largest);
  }

  @Test
  void onALargeDiskTheyAreKeptBeyondTheLimitAndTheReplayStaysShort() {
    Host roomy = hostOnALargeDisk(1 << 20);
    for (int batch = 0; batch < 1000; batch++) {
      loadWithCheckpoints(roomy);
    }
    assertEquals(0, roomy.partition(0).baseIndex());
    assertTrue(roomy.log().sizeBytes() > 5 << 20, "only " + roomy.log().sizeBytes());
    long unsaved = 50_000 - ((LoggedPartition) roomy.partition(0)).checkpointedIndex();
    assertTrue(unsaved < 25_000, unsaved + " entries would be replayed");

    for (int batch = 0; batch < 2000; batch++) {
      loadWithCheckpoints(roomy);
    }
    assertTrue(roomy.partition(0).baseIndex() > 0);
    assertTrue(roomy.log().sizeBytes() < 12 << 20, "grew to " + roomy.log().sizeBytes());
  }

  @Test
  void theirIndexStaysWithinItsShareOfTheHeap() {
    Host roomy = hostOnALargeDisk(8 << 10);
    for (int batch = 0; batch < 1000; batch++) {
      loadWithCheckpoints(roomy);
    }
    assertTrue(roomy.log().sizeBytes() < 4 << 20, "grew to " + roomy.log().sizeBytes());
  }

  private static Host hostOnALargeDisk(long indexBytes) {
    LogSettings growing =
        new LogSettings(
            64 << 10, 128 << 10, 512 << 10, 2 << 20, 16 << 10, SMALL.ageNanos(), indexBytes);
    Host roomy = new Host(1, growing).open();
    roomy.partition(0).retainAfter(0);
    roomy.log().fitBeside(120 << 20);
    return roomy;
  }

  private static void loadWithCheckpoints(Host on) {
    on.append(0, 50);
    on.sync();
    on.world.runFor(Duration.ofMillis(20));
    if (!on.checkpointsWanted.isEmpty()) {
      on.checkpointsWanted.clear();
      on.partition(0).checkpointed(on.partition(0).lastIndex());
    }
  }

  @Test
  void oneThatKeepsAllIsCarriedForwardEvenIfTheDiskHasNoRoom() {
    host.partition(1).keepAll(true);
    load(1, 10);
    host.partition(1).checkpointed(200);

    long largest = load(0, 4000);
    assertEquals(200, host.verify(1));
    assertTrue(largest < 3 << 20, "grew to " + largest);

    host.log().fitBeside(0);
    load(0, 2000);
    assertEquals(200, host.verify(1));
    assertEquals(0, host.partition(1).baseIndex());
    assertFalse(host.partition(1).hasNoRoomToKeepMore());

    load(1, 2000);
    host.log().fitBeside(0);
    assertTrue(host.partition(1).hasNoRoomToKeepMore());
    assertFalse(host.partition(0).hasNoRoomToKeepMore());
  }

  @Test
  void theyGoWhenTheDiskHasNoMoreRoom() {
    host.partition(0).retainAfter(0);
    load(0, 500);
    host.partition(0).checkpointed(host.partition(0).lastIndex());
    long capacity = host.log().sizeBytes();

    for (int batch = 0; batch < 1000; batch++) {
      host.drive.fill(host.log().sizeBytes() >= capacity);
      load(0, 1);
    }

    assertEquals(30_000, host.partition(0).durableIndex());
  }

  @Test
  void theyGoFromAnIdleLogWhoseDiskAnotherLoopHasFilled() {
    host.partition(0).retainAfter(0);
    load(0, 500);
    host.partition(0).checkpointed(host.partition(0).lastIndex());
    host.world.runFor(Duration.ofSeconds(5));

    host.drive.fill(true);
    host.log().fitBeside(0);
    host.world.runFor(Duration.ofSeconds(15));

    assertTrue(host.partition(0).baseIndex() > 0);
  }

  @Test
  void filesThatWaitForReuseGoWhenTheDiskIsShortOfSpace() {
    host.partition(0).retainAfter(0);
    load(0, 500);
    host.partition(0).checkpointed(host.partition(0).lastIndex());
    host.log().makeRoom();
    host.world.runFor(Duration.ofSeconds(15));
    long roomy = host.log().sizeBytes();

    host.log().fitBeside(0);
    host.world.runFor(Duration.ofSeconds(1));

    long freed = roomy - host.log().sizeBytes();
    assertTrue(freed >= 3L * SMALL.segmentBytes(), freed + " of " + roomy);
  }

  @Test
  void aPartitionThatCannotCheckpointDoesNotPinTheLog() {
    host.append(1, 3000);
    long largest = load(0, 4000);
    assertTrue(largest < 3 << 20, "grew to " + largest);
    assertEquals(3000, host.verify(1));
  }

  @Test
  void onlyDurableEntriesLeaveTheCache() {
    host.drive.stall(true);
    host.append(1, 1000);
    host.partition(1).uncacheThrough(500);
    host.settle();
    assertNotNull(host.partition(1).cached(1));
    host.drive.stall(false);
    host.sync();
    assertNull(host.partition(1).cached(501));
    assertNotNull(host.partition(1).cached(1000));
    assertEquals(1000, host.verify(1));
  }

  @Test
  void aFullDiskStallsTheLogUntilThereIsRoom() {
    host.drive.fill(true);
    host.append(1, 2000);
    host.world.runFor(Duration.ofSeconds(5));
    assertTrue(host.log().stalledNanos() > 4_900_000_000L);
    assertEquals(0, host.partition(1).durableIndex());
    host.drive.fill(false);
    host.sync();
    host.machine.powerLoss();
    assertEquals(2000, host.open().verify(1));
  }

  @Test
  void aFileWhoseSyncFailedIsNotWrittenAgain() {
    host.append(1, 5);
    host.sync();
    String failed = host.segments().get(0);
    host.drive.failSyncs(1);
    host.append(1, 5);
    host.world.runFor(Duration.ofMillis(10));
    byte[] content = host.drive.read(failed);
    host.sync();
    assertEquals(10, host.partition(1).durableIndex());
    assertArrayEquals(content, host.drive.read(failed));
  }

  /** Appends batches, checkpoints that partition when asked, and gives the log's largest size. */
  private long load(int partition, int batches) {
    long largest = 0;
    for (int batch = 0; batch < batches; batch++) {
      int asked = host.checkpointsWanted.size();
      host.append(partition, 20);
      host.sync();
      if (host.checkpointsWanted
          .subList(asked, host.checkpointsWanted.size())
          .contains(partition)) {
        host.partition(partition).checkpointed(host.partition(partition).lastIndex());
      }
      largest = Math.max(largest, host.log().sizeBytes());
    }
    return largest;
  }
}
