package dev.understudy.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.protocol.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogRecoveryTest {
  private final Host host =
      new Host(1, new LogSettings(8 << 10, 1 << 20, 1 << 20, 1 << 20, 0)).open();
  private final Member first = host.log().self();

  @Test
  void damageFlagsOnlyThePartitionsOfItsBatch() {
    writeRounds(4);
    host.damage(2, 3);
    restart();
    assertEquals(List.of(2), flagged());
    assertEquals(2, host.verify(2));
    assertEquals(4, host.verify(3));
    assertTrue(host.log().self().sameDisk(first));
    restart();
    assertEquals(List.of(2), flagged());
  }

  @Test
  void damageToTheLastEntryOfAnIdleLogIsNotTakenForATornWrite() {
    writeRounds(4);
    host.settle();
    host.damage(3, 4);
    restart();
    assertEquals(List.of(3), flagged());
  }

  @Test
  void aTornWriteFlagsNothing() {
    writeRounds(4);
    host.append(1, 30);
    host.world.runFor(Duration.ofNanos(100_000));
    host.machine.kill();
    host.damage(1, 20);
    host.damage(1, 21);
    host.open();
    assertEquals(List.of(), flagged());
    assertEquals(4, host.verify(1));
  }

  @Test
  void aBadLastBatchOnADiskWithOtherDamageIsNotTakenForATornWrite() {
    writeRounds(4);
    host.append(1, 3);
    host.sync();
    host.machine.kill();
    host.damage(2, 2);
    host.damage(1, 6);
    host.damage(1, 7);
    host.open();
    assertTrue(host.log().lostUnknownPartitions());
    assertFalse(host.log().self().sameDisk(first));
  }

  @Test
  void oneWhoseWriteNeverReachedItsEndIsTornWhateverElseIsDamaged() {
    writeRounds(4);
    host.append(1, 3);
    host.sync();
    host.machine.powerLoss();
    String name = host.segments().get(host.segments().size() - 1);
    byte[] bytes = host.drive.read(name);
    int end = 0;
    for (Batch batch;
        (batch = Batch.at(bytes, end, bytes.length, Segment.numberOf(name))) != null; ) {
      end = batch.end();
    }
    Arrays.fill(bytes, end - 20, bytes.length, (byte) 0);
    host.drive.write(name, bytes);
    host.damage(2, 2);

    host.open();

    assertFalse(host.log().lostUnknownPartitions());
    assertTrue(host.log().self().sameDisk(first));
  }

  @Test
  void noFlippedBitInTheLastBatchLosesASyncedEntry() {
    writeRounds(4);
    host.append(1, 3);
    host.append(3, 1);
    host.sync();
    host.machine.kill();
    Drive.Snapshot crashed = host.drive.snapshot();
    String name = host.segments().get(host.segments().size() - 1);
    byte[] bytes = host.drive.read(name);
    int start = 0;
    int end = 0;
    for (Batch batch;
        (batch = Batch.at(bytes, end, bytes.length, Segment.numberOf(name))) != null; ) {
      start = end;
      end = batch.end();
    }
    assertTrue(end - start > 100);
    for (int position = start; position < end; position++) {
      host.machine.rollback(crashed);
      host.drive.flipBit(name, position);
      for (int boot = 0; boot < 2; boot++) {
        restart();
        assertEquals(List.of(), flagged());
        assertEquals(List.of(7, 4, 5), List.of(host.verify(1), host.verify(2), host.verify(3)));
      }
    }
  }

  @Test
  void damageThatHasCostTheDiskItsIdDoesNotCostItAnother() {
    writeRounds(4);
    host.damage(2, 2);
    tearABatch();
    assertTrue(host.open().log().lostUnknownPartitions());
    Member renewed = host.log().self();

    tearABatch();
    assertFalse(host.open().log().lostUnknownPartitions());
    assertTrue(host.log().self().sameDisk(renewed));
  }

  @Test
  void aReadThatFindsDamageCutsTheLogBack() {
    writeRounds(4);
    host.partition(2).uncacheThrough(4);
    host.damage(2, 3);
    assertEquals(2, host.read(2, 1, 1 << 20).size());
    assertEquals(List.of(2), host.damaged);
    assertEquals(2, host.partition(2).lastIndex());
  }

  @Test
  void damageBelowACheckpointOnlyRaisesTheBase() {
    writeRounds(4);
    host.partition(2).checkpointed(3);
    host.partition(2).uncacheThrough(4);
    host.damage(2, 2);
    assertEquals(List.of(), host.read(2, 2, 1 << 20));
    assertEquals(2, host.partition(2).baseIndex());
    assertEquals(2, host.verify(2));
    assertEquals(List.of(), flagged());
  }

  @Test
  void aMissingSegmentFlagsThePartitionsThatNeededIt() {
    writeRounds(150);
    host.append(4, 1);
    host.settle();
    host.machine.kill();
    host.drive.delete(host.segments().get(1));
    host.open();
    assertEquals(List.of(1, 2, 3), flagged());
    assertFalse(host.log().lostUnknownPartitions());
  }

  @Test
  void aMissingLastSegmentMakesTheDiskNewForGood() {
    writeRounds(150);
    host.settle();
    host.machine.kill();
    host.drive.delete(host.segments().get(host.segments().size() - 1));
    assertTrue(host.open().log().lostUnknownPartitions());
    restart();
    assertFalse(host.log().self().sameDisk(first));
    assertEquals(List.of(1, 2, 3), flagged());
  }

  @Test
  void aShortenedSegmentIsNoticed() {
    writeRounds(8);
    host.machine.kill();
    String name = host.segments().get(0);
    host.drive.write(name, Arrays.copyOf(host.drive.read(name), 1000));
    assertTrue(host.open().log().lostUnknownPartitions());
  }

  @Test
  void aDamagedIdentityIsRestoredFromTheLog() {
    writeRounds(2);
    host.machine.kill();
    host.drive.flipBit(IdentityFile.FILE, 25);
    assertRefused(8, "belongs to node:7");
    assertTrue(host.open().log().self().sameDisk(first));
    assertEquals(2, host.verify(1));
  }

  @Test
  void aLogIsNotGivenUpOnTheWordOfAnotherLogsIdentity() {
    writeRounds(2);
    host.machine.kill();
    host.drive.write(
        IdentityFile.FILE, new IdentityFile(Host.NODE, 0, 1, 1, 0).toBytes(IdentityFile.FORMAT));
    assertRefused(Host.NODE, "belongs to another log");
    host.drive.delete(IdentityFile.FILE);
    assertTrue(host.open().log().self().sameDisk(first));
    assertEquals(2, host.verify(1));
  }

  /** Otherwise the next boot would count the same damage against a torn tail. */
  @Test
  void aDamagedIdentityIsMendedBeforeTheLogOpens() throws IdentityFile.Foreign {
    host.machine.kill();
    host.drive.flipBit(IdentityFile.FILE, 25);
    host.open();
    assertNotNull(IdentityFile.fromBytes(host.drive.read(IdentityFile.FILE)));
  }

  @Test
  void anotherNodesDirectoryIsRefused() {
    host.machine.kill();
    assertRefused(8, "node:8 cannot use this data directory: it belongs to node:7");
  }

  @Test
  void aLogOfTheFirstReleaseOpensWhole() throws IOException {
    host.machine.wipe();
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/log-0.1.0"))) {
      for (Path file : files.toList()) {
        host.drive.write(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
    host.open();
    assertEquals(List.of(), flagged());
    assertFalse(host.log().lostUnknownPartitions());
    assertEquals(List.of(4, 4, 4), List.of(host.verify(1), host.verify(2), host.verify(3)));
  }

  @Test
  void aCommitPointOutlivesRestartsButNotItsEntry() {
    writeRounds(4);
    host.partition(1).committed(3);
    host.partition(2).committed(3);
    host.settle();
    host.partition(2).reset(0, 0);
    host.sync();
    restart();
    restart();
    assertEquals(3, host.partition(1).committedIndex());
    assertEquals(0, host.partition(2).committedIndex());
  }

  @Test
  void anotherFormatIsRefused() {
    host.machine.kill();
    host.drive.write(
        IdentityFile.FILE,
        new IdentityFile(Host.NODE, 0, 1, 1, 0).toBytes(IdentityFile.FORMAT + 1));
    assertRefused(Host.NODE, "log format " + (IdentityFile.FORMAT + 1));
  }

  @Test
  void aManagersDirectoryIsRefused() {
    host.machine.wipe();
    host.drive.write("raft-log", new byte[10]);
    assertRefused(Host.NODE, "belongs to a manager");
  }

  @Test
  void aStrangersFileIsNotOverwritten() {
    host.machine.wipe();
    host.drive.write(IdentityFile.FILE, "somebody's notes".getBytes(UTF_8));
    assertRefused(Host.NODE, "is not a node's");
  }

  private void assertRefused(int node, String reason) {
    Map<String, Long> before = host.drive.list();
    String actual = String.valueOf(host.tryOpening(node));
    assertTrue(actual.contains(reason), actual);
    assertEquals(before, host.drive.list());
  }

  /** Gives each of three partitions an entry in a batch of its own, that many times. */
  private void writeRounds(int rounds) {
    for (int batch = 0; batch < 3 * rounds; batch++) {
      host.append(1 + batch % 3, 1);
      host.sync();
    }
  }

  private void tearABatch() {
    long first = host.partition(1).lastIndex() + 1;
    host.append(1, 30);
    host.sync();
    host.machine.kill();
    for (long index = first; index < first + 30; index++) {
      if (Host.entry(1, index, 1).weightBytes() > 64) {
        host.damage(1, index);
      }
    }
  }

  private void restart() {
    host.machine.powerLoss();
    host.open();
  }

  private List<Integer> flagged() {
    return host.log().partitions().stream()
        .filter(each -> host.partition(each).isDamaged())
        .toList();
  }
}
