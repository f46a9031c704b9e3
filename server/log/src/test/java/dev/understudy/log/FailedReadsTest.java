package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.Member;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read that fails shows nothing about what is stored. */
class FailedReadsTest {
  private final Host host =
      new Host(1, new LogSettings(8 << 10, 1 << 20, 1 << 20, 1 << 20, 0)).open();

  FailedReadsTest() {
    for (int batch = 0; batch < 20; batch++) {
      host.append(1, 10);
      host.sync();
    }
    host.machine.kill();
    host.open();
  }

  @Test
  void readsThatKeepFailingCutNothingAndGoOnOnceTheErrorHasPassed() {
    host.drive.failReads(name -> true);
    assertEquals(List.of(), host.read(1, 1, 1 << 20));
    host.world.runFor(Duration.ofMinutes(1));
    assertEquals(List.of(), host.damaged);
    assertTrue(host.machine.isRunning());
    assertEquals(1, host.partition(1).firstUnreadIndex());

    host.drive.heal();
    host.world.runFor(Duration.ofSeconds(3));
    assertEquals(0, host.partition(1).unreadIndex());
    assertEquals(200, host.verify(1));

    host.machine.kill();
    host.open();
    assertFalse(host.partition(1).isDamaged());
    assertEquals(200, host.verify(1));
  }

  @Test
  void aBadSectorFailsNoReadOfThePartitionsAroundIt() {
    Host mixed = new Host(1, new LogSettings(256 << 10, 1 << 20, 1 << 20, 1 << 20, 0)).open();
    for (int turn = 0; turn < 3; turn++) {
      mixed.append(1, 5);
      mixed.sync();
      mixed.append(2, 150);
      mixed.sync();
    }
    mixed.machine.kill();
    mixed.open();
    long between = (mixed.partition(1).placeOf(1) + mixed.partition(1).placeOf(6)) / 2;
    mixed.drive.failSector(mixed.segments().get(0), between);

    assertEquals(15, mixed.verify(1));
    assertEquals(List.of(), mixed.read(2, 1, 1 << 20));
    assertEquals(150, mixed.partition(2).unreadIndex());
    assertEquals(0, mixed.partition(1).unreadIndex());
  }

  @Test
  void anotherLogsCopyReplacesUnreadEntriesForGood() {
    String oldest = host.segments().get(0);
    restartWithABadSectorIn(oldest);
    PartitionLog log = host.partition(1);
    long first = log.firstUnreadIndex();
    assertTrue(first > 1, "only those in the sector are missing");
    assertFalse(log.replaceUnread(List.of(Host.entry(1, first, 2)), () -> {}));

    assertTrue(
        log.replaceUnread(
            LongStream.rangeClosed(first, 200).mapToObj(at -> Host.entry(1, at, 1)).toList(),
            () -> {}));
    host.sync();
    assertEquals(200, host.verify(1));
    restartWithABadSectorIn(oldest);
    assertEquals(200, host.verify(1));
  }

  @Test
  void aPassingFailureIsOutwaited() {
    host.drive.failReads(name -> true);
    host.world.after(Duration.ofSeconds(2), host.drive::heal);
    assertEquals(200, host.verify(1));
  }

  @Test
  void aNodeStartsThoughOneOldSegmentCannotBeRead() {
    host.drive.failReads(host.segments().get(0)::equals);
    host.machine.kill();
    assertEquals(null, host.tryOpening(Host.NODE));
  }

  @Test
  void anIdentityThatCannotBeReadIsRestoredFromAWholeLog() {
    Member before = host.log().self();
    host.machine.kill();
    host.drive.failSector(IdentityFile.FILE, 0);
    assertEquals(null, host.tryOpening(Host.NODE));
    assertTrue(host.log().self().sameDisk(before));
    assertEquals(200, host.verify(1));
  }

  @Test
  void besideDamageItStopsTheNode() {
    host.machine.kill();
    host.drive.failSector(IdentityFile.FILE, 0);
    host.drive.flipBit(host.segments().get(0), 1000);
    host.drive.flipBit(host.segments().get(0), 1001);
    assertTrue(String.valueOf(host.tryOpening(Host.NODE)).contains("cannot read 'identity'"));
  }

  private void restartWithABadSectorIn(String segment) {
    host.machine.kill();
    host.drive.failSector(segment, 5000);
    host.open();
  }

  @Test
  void entriesThatCannotBeReadAreKeptThroughAnyNumberOfStarts() {
    String oldest = host.segments().get(0);
    for (int start = 0; start < 3; start++) {
      restartWithABadSectorIn(oldest);
      assertFalse(host.partition(1).isDamaged());
      assertEquals(List.of(), host.read(1, 1, 1 << 20));
      assertFalse(host.read(1, host.partition(1).unreadIndex() + 1, 1 << 20).isEmpty());
      host.append(1, 10);
      host.sync();
    }
    host.machine.kill();
    host.drive.heal();
    host.open();
    assertEquals(0, host.partition(1).unreadIndex());
    assertEquals(230, host.verify(1));
  }

  @Test
  void aCheckpointPastThemEndsTheNeedForThem() {
    String oldest = host.segments().get(0);
    restartWithABadSectorIn(oldest);
    long unread = host.partition(1).unreadIndex();
    host.partition(1).checkpointed(unread - 1);
    assertEquals(unread, host.partition(1).unreadIndex());
    host.partition(1).checkpointed(unread);
    host.sync();
    restartWithABadSectorIn(oldest);
    assertEquals(0, host.partition(1).unreadIndex());
    assertEquals(200 - unread, host.verify(1));
  }

  @Test
  void ofTheNewestSegmentOnlyTheSectorsSinceItsLastManifestAreNeeded() {
    int needed = 0;
    for (int offset = 0; offset < 256 << 10; offset += SegmentLoad.BLOCK_BYTES) {
      Host large = new Host(1, new LogSettings(256 << 10, 1 << 20, 1 << 20, 1 << 20, 0)).open();
      for (int batch = 0; batch < 100; batch++) {
        large.append(1, 10);
        large.sync();
      }
      large.machine.kill();
      int bad = offset;
      large.segments().forEach(segment -> large.drive.failSector(segment, bad));
      if (large.tryOpening(Host.NODE) != null) {
        needed++;
      } else {
        assertEquals(1000, large.partition(1).lastIndex());
        large.machine.kill();
      }
      large.drive.heal();
      large.open();
      assertFalse(large.partition(1).isDamaged());
      assertEquals(1000, large.verify(1));
    }
    assertTrue(needed >= 1 && needed <= 3, needed + " sectors were needed");
  }

  @Test
  void anEndThatCannotBeReadStopsTheNodeAndCutsNothing() {
    List<String> segments = host.segments();
    host.machine.kill();
    host.drive.failSector(segments.get(segments.size() - 1), 0);
    assertTrue(String.valueOf(host.tryOpening(Host.NODE)).contains("cannot read"));
    host.drive.heal();
    host.open();
    assertEquals(200, host.verify(1));
  }

  @Test
  void aNodeStartsThoughItsNewestSegmentCannotBeRead() {
    host.log().join(99, 0, () -> {});
    host.settle();
    List<String> segments = host.segments();
    host.machine.kill();
    host.drive.failSector(segments.get(segments.size() - 1), 0);
    assertTrue(String.valueOf(host.tryOpening(Host.NODE)).startsWith("cannot read 'log-"));

    host.isSpare = true;
    assertEquals(null, host.tryOpening(Host.NODE));

    assertTrue(host.partition(1).isDamaged());
    assertEquals(200, host.verify(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatItLogsAfterGivingUpItsEndOutlastsTheNextStart(boolean errorPasses) {
    Host large = new Host(1, new LogSettings(256 << 10, 1 << 20, 1 << 20, 1 << 20, 0)).open();
    large.log().join(99, 0, () -> {});
    for (int batch = 0; batch < 20; batch++) {
      large.append(1, 10);
      large.sync();
    }
    long disk = large.log().self().disk();
    large.machine.kill();
    large.drive.failSector(large.segments().get(0), large.partition(1).endPlace() - 1);
    large.isSpare = true;

    long left = large.open().partition(1).lastIndex();
    assertTrue(left > 0 && left < 200, left + " entries");
    large.partition(1).append(Host.entry(1, left + 1, 2));
    large.settle();
    large.machine.powerLoss();
    large.isSpare = false;
    if (errorPasses) {
      large.drive.heal();
    }

    assertEquals(disk, large.open().log().self().disk());
    assertEquals(left + 1, large.verify(1));
    assertEquals(2, large.partition(1).termAt(left + 1));
  }

  /** Another partition turns the log over meanwhile. */
  private static Host withAnEndSetAside() {
    Host host = new Host(1, new LogSettings(32 << 10, 0, 64 << 10, 64 << 10, 0)).open();
    host.log().join(99, 0, () -> {});
    for (int batch = 0; batch < 10; batch++) {
      host.append(1, 10);
      host.sync();
    }
    host.machine.kill();
    host.drive.failSector(host.segments().get(0), host.partition(1).endPlace() - 1);
    host.isSpare = true;
    assertTrue(host.open().partition(1).lastIndex() < 100);
    host.isSpare = false;
    for (int batch = 0; batch < 100; batch++) {
      host.append(2, 50);
      host.sync();
      host.partition(2).checkpointed(host.partition(2).lastIndex());
      host.world.runFor(Duration.ofMillis(100));
    }
    return host;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anEndThatWasSetAsideComesBackOnceItCanBeRead(int starts) {
    Host aside = withAnEndSetAside();
    for (int start = 0; start < starts; start++) {
      aside.machine.powerLoss();
      aside.open().settle();
    }
    aside.drive.heal();
    aside.world.runFor(Duration.ofSeconds(3));
    assertEquals(100, aside.verify(1));

    aside.machine.powerLoss();
    assertEquals(100, aside.open().verify(1));
    assertTrue(aside.partition(1).isDamaged(), "only its peers know that nothing else is missing");
  }

  @Test
  void itsFileGoesOnceEveryLogHasCaughtUp() {
    Host aside = withAnEndSetAside();
    String first = "log-0000000001";
    assertTrue(aside.drive.list().containsKey(first));
    aside.partition(1).setDamaged(false);
    aside.world.runFor(Duration.ofSeconds(3));
    assertFalse(aside.drive.list().containsKey(first));
    assertTrue(aside.drive.list().keySet().stream().noneMatch(name -> name.startsWith("aside")));
  }

  @Test
  void itDoesNotReplaceWhatWasLoggedSince() {
    Host aside = withAnEndSetAside();
    long next = aside.partition(1).lastIndex() + 1;
    aside.partition(1).append(Host.entry(1, next, 2));
    aside.drive.heal();
    aside.world.runFor(Duration.ofSeconds(3));
    assertEquals(next, aside.partition(1).lastIndex());
  }
}
