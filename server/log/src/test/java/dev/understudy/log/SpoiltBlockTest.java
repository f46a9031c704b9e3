package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A direct write repeats the earlier batches of its first block, and if it fails may spoil them.
 */
class SpoiltBlockTest {
  private static final int BLOCK_BYTES = 4096;

  @ParameterizedTest
  @CsvSource({"0, true", "85, true", "0, false", "85, false"})
  void theLossOfSyncedBatchesIsNoticed(byte filler, boolean goesOn) {
    Host host = new Host(1, new LogSettings(64 << 10, 1 << 20, 1 << 20, 1 << 20, 0)).open();
    for (int batch = 0; batch < 60; batch++) {
      host.append(1, 1);
      host.sync();
    }
    String segment = host.segments().get(host.segments().size() - 1);
    int end = lastBatchEnd(host.drive.read(segment), Segment.numberOf(segment));
    if (goesOn) {
      host.drive.failSyncs(1);
      host.append(1, 1);
      host.sync();
    }
    host.machine.kill();
    byte[] bytes = host.drive.read(segment);
    int block = (end - 1) / BLOCK_BYTES * BLOCK_BYTES;
    Arrays.fill(bytes, block, block + BLOCK_BYTES, filler);
    host.drive.write(segment, bytes);

    NodeLog log = host.open().log();
    assertTrue(log.isBehindProof() || log.lostUnknownPartitions() || host.partition(1).isDamaged());
  }

  @Test
  void aFailedWriteCostsNoneOfThem() {
    Host host = new Host(1, new LogSettings(64 << 10, 1 << 20, 1 << 20, 1 << 20, 0)).open();
    for (int batch = 1; batch <= 100; batch++) {
      host.drive.spoilDirectWrites(batch % 45 == 0 ? 1 : 0);
      host.append(1, 1);
      host.sync();
    }
    host.partition(1).uncacheThrough(100);
    assertEquals(100, host.verify(1));

    host.machine.powerLoss();

    assertEquals(100, host.open().verify(1));
  }

  private static int lastBatchEnd(byte[] bytes, int number) {
    int end = 0;
    for (Batch batch; (batch = Batch.at(bytes, end, bytes.length, number)) != null; ) {
      end = batch.end();
    }
    return end;
  }
}
