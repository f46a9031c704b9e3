package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealTest {
  private final Host host =
      new Host(1, new LogSettings(64 << 10, 1 << 20, 1 << 20, 1 << 20, 0)).open();

  @ParameterizedTest
  @ValueSource(ints = {0, Seal.SECTOR_BYTES})
  void eitherCopyExposesALostEnd(int spoiltAt) {
    loseASealedWrite();
    host.drive.flipBit(Seal.FILE, spoiltAt + 9);
    assertCostsTheDiskItsIdOnce();
  }

  @Test
  void aSealWithNoIntactCopyCountsAsALoss() {
    loseASealedWrite();
    host.drive.write(Seal.FILE, new byte[host.drive.read(Seal.FILE).length]);
    assertCostsTheDiskItsIdOnce();
  }

  @Test
  void oneBadCopyBesideAWholeLogIsWrittenAgain() {
    appendAndSeal();
    host.machine.powerLoss();
    host.drive.flipBit(Seal.FILE, 9);
    assertFalse(host.open().log().lostUnknownPartitions());
    byte[] bytes = host.drive.read(Seal.FILE);
    byte[] second = Arrays.copyOfRange(bytes, Seal.SECTOR_BYTES, bytes.length);
    assertArrayEquals(second, Arrays.copyOf(bytes, second.length));
  }

  @Test
  void aSealThatCannotBeReadStopsTheProcess() {
    appendAndSeal();
    host.machine.powerLoss();
    host.drive.failReads(Seal.FILE::equals);
    assertTrue(String.valueOf(host.tryOpening(Host.NODE)).contains("cannot read 'seal'"));
  }

  @Test
  void aFailedSealIsWrittenAgain() {
    appendAndSeal();
    host.append(1, 1);
    host.sync();
    host.drive.failSyncs(2);
    awaitSeal();
    host.machine.powerLoss();
    assertFalse(host.open().log().lostUnknownPartitions());
    assertEquals(2, host.verify(1));
  }

  @Test
  void noPowerLossLooksLikeDamage() {
    for (int turn = 0; turn < 400; turn++) {
      if (turn % 2 == 0) {
        appendAndSeal();
      }
      host.append(1, 1);
      host.sync();
      long sealed = host.partition(1).sealedIndex();
      host.append(1, 3);
      host.world.runFor(Duration.ofNanos(7_000L * turn));
      host.machine.powerLoss();
      assertFalse(host.open().log().lostUnknownPartitions());
      assertTrue(host.partition(1).lastIndex() >= sealed);
    }
  }

  /** Leaves the segments exactly as they were before the write, so that the tail looks clean. */
  private void loseASealedWrite() {
    appendAndSeal();
    Map<String, byte[]> before = new HashMap<>();
    host.segments().forEach(name -> before.put(name, host.drive.read(name)));
    appendAndSeal();
    host.machine.powerLoss();
    before.forEach(host.drive::write);
  }

  private void assertCostsTheDiskItsIdOnce() {
    assertTrue(host.open().log().lostUnknownPartitions());
    host.machine.powerLoss();
    assertFalse(host.open().log().lostUnknownPartitions());
  }

  private void appendAndSeal() {
    host.append(1, 1);
    awaitSeal();
  }

  private void awaitSeal() {
    PartitionLog partition = host.partition(1);
    host.world.await(() -> partition.sealedIndex() == partition.lastIndex(), Host.PATIENCE);
  }
}
