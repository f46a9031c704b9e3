package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Disk;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log reads back whatever it or an earlier release wrote, and bounds what it writes. */
class BulkLoadTest {
  private static final int MIB = 1 << 20;

  private final Host host = new Host(1, LogSettings.DEFAULTS).open();

  @Test
  void aBatchTakesLittleMoreHeapThanItsEntries() {
    host.settle();
    for (int mebibytes : List.of(3, 5)) {
      IntStream.range(0, 4 * mebibytes).forEach(partition -> appendLarge(partition, MIB / 4));
      host.world.runFor(Duration.ofMillis(1));
      int heldBytes = ((SharedLog) host.log()).writer.heldBytes();
      assertEquals(mebibytes, (double) heldBytes / MIB, 0.1);
      host.sync();
    }
  }

  @Test
  void entriesOfAMegabyteNeedNoLargerArray() {
    host.settle();
    IntStream.range(0, 5).forEach(partition -> appendLarge(partition, 1_000_000));
    host.world.runFor(Duration.ofMillis(1));
    int heldBytes = ((SharedLog) host.log()).writer.heldBytes();
    assertTrue(heldBytes < MIB, heldBytes + " bytes");
    host.sync();
    host.settle();
    host.machine.powerLoss();

    host.open();
    IntStream.range(0, 5)
        .forEach(each -> assertEquals(1_000_000, host.read(each, 1, 1).get(0).write().length()));
  }

  @Test
  void aLongEntryIsNotCopiedIntoItsBatch() {
    host.settle();
    List<Integer> sizes = List.of(100, 16 * MIB, 100, 3 * MIB);
    sizes.forEach(size -> appendLarge(1, size));
    host.world.runFor(Duration.ofMillis(1));
    int heldBytes = ((SharedLog) host.log()).writer.heldBytes();
    assertTrue(heldBytes < 4 * MIB, heldBytes + " bytes");
    host.world.await(() -> host.partition(1).durableIndex() == sizes.size(), Host.PATIENCE);
    host.settle();
    host.machine.powerLoss();

    assertFalse(host.open().partition(1).isDamaged());
    for (int index = 1; index <= sizes.size(); index++) {
      assertEquals(sizes.get(index - 1), host.read(1, index, 1).get(0).write().length());
    }
  }

  @Test
  void aSegmentStaysNearItsSizeThoughSyncsAreSlow() {
    host.drive.slow(Duration.ofMillis(300));
    for (int batch = 0; batch < 30; batch++) {
      appendLarge(1, 3 * MIB);
      host.sync();
    }
    long longest = Collections.max(host.drive.list().values());
    assertTrue(longest <= 40 * MIB, longest + " bytes");
  }

  @Test
  void aLogThatGoesIdleWhileItWaitsForItsNextSegmentSyncsAgain() {
    Disk disk = ((SharedLog) host.log()).env.disk();
    for (int sync = 0; sync < 10_000; sync++) {
      disk.syncDirectory(Disk.Lane.BULK, failure -> {});
    }
    while (Collections.max(host.drive.list().values()) <= 64 * MIB) {
      appendLarge(1, 3 * MIB);
      host.sync();
    }

    host.log().probe();
    host.world.runFor(Host.PATIENCE);

    assertEquals(0, host.log().stalledNanos());
  }

  @Test
  void aBacklogIsWrittenInShortBatchesOfWhichACrashKeepsAPrefix() {
    for (int entry = 0; entry < 30; entry++) {
      appendLarge(entry % 3, MIB);
    }
    host.log().join(5, 1, () -> {});
    host.world.await(() -> host.partition(1).durableIndex() > 0, Host.PATIENCE);
    long durable = host.partition(1).durableIndex();
    assertTrue(host.partition(0).durableIndex() < 10, "the partitions take turns");
    assertTrue(host.log().unsyncedBytes() > 10 * MIB);
    host.machine.powerLoss();

    assertFalse(host.open().log().lostUnknownPartitions());
    assertTrue(host.partition(1).lastIndex() >= durable);
    assertTrue(IntStream.range(0, 3).noneMatch(each -> host.partition(each).isDamaged()));
  }

  @Test
  void batchesOfAnyLengthAreFoundAcrossWindows() {
    int[] sizes = {SegmentLoad.WINDOW_BYTES - 150, 10, 33 * MIB, 10, MIB, MIB, 10};
    for (int size : sizes) {
      appendLarge(1, size);
      host.sync();
    }
    host.machine.powerLoss();

    assertFalse(host.open().partition(1).isDamaged());
    assertEquals(sizes.length, host.partition(1).lastIndex());
    assertEquals(6, host.read(1, 6, 1).get(0).index());
  }

  /** Up to e2c9c0e7 a segment had no bound. Here a hole stands for most of its batches. */
  @Test
  void theEndOfAFileOfOverTwoGibibytesIsRead(@TempDir Path directory) throws Exception {
    String name = host.segments().get(0);
    host.settle();
    byte[] before = host.drive.read(name);
    host.append(1, 3);
    host.settle();
    byte[] after = host.drive.read(name);
    int cut = Arrays.mismatch(before, after);
    try (RandomAccessFile file = new RandomAccessFile(directory.resolve(name).toFile(), "rw")) {
      file.write(after, 0, cut);
      file.seek((2L << 30) + 5);
      file.write(after, cut, after.length - cut);
    }

    CompletableFuture<List<Entry>> read = new CompletableFuture<>();
    try (RealEnvironment env =
        RealEnvironment.start(
            new RuntimeOptions(
                "log", null, directory, Security.LOOPBACK, 0, read::completeExceptionally))) {
      env.execute(
          () ->
              SharedLog.open(
                  env,
                  Host.NODE,
                  LogSettings.DEFAULTS,
                  host,
                  log -> log.partition(1).read(1, MIB, read::complete)));
      assertEquals(3, read.get(5, TimeUnit.MINUTES).size());
    }
  }

  private void appendLarge(int partition, int bytes) {
    long index = host.partition(partition).lastIndex() + 1;
    host.partition(partition)
        .append(new Entry(1, index, index, 1, new Write(partition, index, 5, 0, new byte[bytes])));
  }
}
