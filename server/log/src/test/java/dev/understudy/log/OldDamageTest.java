package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Disk;
import dev.understudy.protocol.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A disk loses its id for a bad tail beside new damage, and for nothing that only looks so. */
class OldDamageTest {
  private static final LogSettings SETTINGS =
      new LogSettings(8 << 10, 24 << 10, 1 << 20, 1 << 20, 0);

  private final Host host = new Host(1, SETTINGS).open();
  private final Member first = host.log().self();

  @Test
  void damageThatABootFoundIsNotHeldAgainstLaterTornWrites() {
    writeThrough(6);
    host.damage(1, 3);
    restart();
    repair(6);
    for (int boot = 0; boot < 3; boot++) {
      spoilALastBatch();
      assertWhole(6);
    }
  }

  @Test
  void damageThatAReadFoundIsNotHeldAgainstALaterTornWrite() {
    writeThrough(6);
    host.damage(1, 3);
    readAndRepair(6);
    spoilALastBatch();
    assertWhole(6);
  }

  @Test
  void damageIsFoundAtOnceEvenIfTheIdentityAndTheFirstBatchHaveSomeToo() {
    writeThrough(6);
    host.damage(1, 3);
    String oldest = host.segments().get(0);
    while (newest().equals(oldest) || batches(newest()).size() < 2) {
      writeThrough(host.partition(1).lastIndex() + 1);
    }
    // Or the power loss might bring back the identity from before the roll, which is whole.
    host.settle();
    host.drive.flipBit(oldest, 13);
    host.drive.flipBit(oldest, 14);
    host.drive.flipBit(IdentityFile.FILE, 14);
    restart();
    host.settle();
    spoilALastBatch();
    assertFalse(host.log().lostUnknownPartitions());
  }

  @Test
  void aRunOfBadBatchesThatAReadFoundIsNotAnUntracedLossLater() {
    writeThrough(6);
    host.damage(1, 3);
    host.damage(1, 4);
    readAndRepair(6);
    restart();
    assertWhole(6);
  }

  @Test
  void newDamageCountsWhereverItLies() {
    for (int index : new int[] {2, 3, 5, 6}) {
      host.machine.wipe();
      host.open();
      writeThrough(8);
      host.damage(1, 4);
      restart();
      repair(8);
      // The repair has stored some of these entries again, and only the old copy is to be hit.
      String oldest = host.segments().get(0);
      Batch hit = batches(oldest).stream().filter(b -> b.position() == index).findFirst().get();
      host.drive.flipBit(oldest, hit.recordsAt());
      host.drive.flipBit(oldest, hit.recordsAt() + 1);
      spoilALastBatch();
      assertTrue(host.log().lostUnknownPartitions(), "entry " + index);
    }
  }

  @Test
  void whatARecycledFileHeldBeforeIsNoBadTail() {
    // The restarts fall all over a segment, so some find a recycled spare waiting as well.
    for (int extra = 0; extra < 80; extra += 4) {
      long last = writeIntoARecycledFile(extra);
      host.damage(1, last - 3);
      restart();
      assertFalse(host.log().lostUnknownPartitions(), "after " + extra);
      assertTrue(host.partition(1).isDamaged());
      repair(last);
    }
  }

  @Test
  void aBadLastBatchInARecycledFileStillCounts() {
    long last = writeIntoARecycledFile(0);
    host.damage(1, last - 3);
    spoilALastBatch();
    assertTrue(host.log().lostUnknownPartitions());
  }

  @Test
  void aLastBatchWhoseStartWasZeroedInARecycledFileStillCounts() {
    long last = writeIntoARecycledFile(0);
    host.damage(1, last - 3);
    int start = end(newest());
    host.append(2, 1);
    host.sync();
    host.machine.kill();
    String name = newest();
    byte[] bytes = host.drive.read(name);
    Arrays.fill(bytes, start, start + 32, (byte) 0);
    host.drive.write(name, bytes);
    assertTrue(host.open().log().lostUnknownPartitions());
  }

  @Test
  void aBadFirstBatchOfASegmentCountsAsABadTail() {
    writeThrough(6);
    host.damage(1, 3);
    // The identity file learns of a new segment only later.
    byte[] identity = host.drive.read(IdentityFile.FILE);
    while (host.segments().size() == 1) {
      writeThrough(host.partition(1).lastIndex() + 1);
    }
    host.machine.kill();
    String name = newest();
    byte[] bytes = host.drive.read(name);
    // Nothing but the first batch is left, and that with its start destroyed.
    Arrays.fill(bytes, batches(name).get(0).end(), bytes.length, (byte) 0);
    Arrays.fill(bytes, 0, 32, (byte) 0);
    host.drive.write(name, bytes);
    host.drive.write(IdentityFile.FILE, identity);
    assertTrue(host.open().log().lostUnknownPartitions());
  }

  @Test
  void aFileThatAKilledBootNeverSyncedIsNotFoundShortAfterItIsRecycled() {
    int oddBytes = (16 << 10) + 8;
    for (int seed = 1; seed <= 40; seed++) {
      Host killed = new Host(seed, SETTINGS).open();
      killed.machine.kill();
      // So it is when a process is killed while it fills its next segment with zeros.
      Disk disk = killed.machine.start().disk();
      disk.open(new Segment(9, 0).name(), Disk.Lane.BULK)
          .write(0, new byte[oddBytes], oddBytes, any -> {});
      killed.settle();
      killed.machine.kill();
      killed.open();
      BooleanSupplier reused =
          () ->
              killed.segments().stream()
                  .anyMatch(name -> killed.drive.read(name).length == oddBytes);
      while (!reused.getAsBoolean()) {
        assertTrue(killed.partition(1).lastIndex() < 5000, "the file was never used again");
        killed.partition(1).checkpointed(killed.partition(1).durableIndex());
        killed.append(1, 10);
        killed.world.runFor(Duration.ofNanos(1));
        killed.world.await(
            () -> reused.getAsBoolean() || killed.log().stalledNanos() == 0, Host.PATIENCE);
      }
      killed.machine.powerLoss();
      assertFalse(killed.open().log().lostUnknownPartitions(), "seed " + seed);
    }
  }

  /** Gives the last index. The last few entries are beyond the checkpoint. */
  private long writeIntoARecycledFile(int extra) {
    do {
      writeThrough(host.partition(1).lastIndex() + 40);
      host.partition(1).checkpointed(host.partition(1).lastIndex());
      host.settle();
    } while (!isRecycled(newest()));
    writeThrough(host.partition(1).lastIndex() + extra + 6);
    // A command that is too short to be unique cannot be found, and so cannot be damaged.
    while (Host.entry(1, host.partition(1).lastIndex() - 3, 1).weightBytes() < 100) {
      writeThrough(host.partition(1).lastIndex() + 1);
    }
    host.settle();
    return host.partition(1).lastIndex();
  }

  private boolean isRecycled(String name) {
    byte[] bytes = host.drive.read(name);
    int from = Math.min(bytes.length, end(name) + 64);
    return !Arrays.equals(bytes, from, bytes.length, new byte[bytes.length], from, bytes.length);
  }

  /** One batch for each entry. */
  private void writeThrough(long index) {
    while (host.partition(1).lastIndex() < index) {
      host.append(1, 1);
      host.sync();
    }
  }

  private void readAndRepair(long index) {
    host.partition(1).uncacheThrough(index);
    host.read(1, 1, 1 << 20);
    repair(index);
  }

  private void repair(long index) {
    assertTrue(host.partition(1).isDamaged());
    writeThrough(index);
    host.partition(1).setDamaged(false);
    host.settle();
  }

  /** Restarts with a last batch that may have been torn, or damaged after its sync. */
  private void spoilALastBatch() {
    host.append(2, 3);
    host.sync();
    host.machine.kill();
    String name = newest();
    int end = end(name);
    host.drive.flipBit(name, end - 1);
    host.drive.flipBit(name, end - 2);
    host.open();
  }

  private void restart() {
    host.machine.powerLoss();
    host.open();
  }

  private void assertWhole(int entries) {
    assertTrue(host.log().self().sameDisk(first));
    assertFalse(host.partition(1).isDamaged());
    assertEquals(entries, host.verify(1));
  }

  private String newest() {
    List<String> names = host.segments();
    return names.get(names.size() - 1);
  }

  private int end(String name) {
    List<Batch> batches = batches(name);
    return batches.get(batches.size() - 1).end();
  }

  private List<Batch> batches(String name) {
    byte[] bytes = host.drive.read(name);
    int number = Segment.numberOf(name);
    List<Batch> batches = new ArrayList<>();
    Batch batch = Batch.at(bytes, 0, bytes.length, number);
    while (batch != null) {
      batches.add(batch);
      int from = batch.end();
      batch = null;
      for (int at = from; batch == null && at <= bytes.length - Batch.FIXED_BYTES; at++) {
        batch = Batch.at(bytes, at, bytes.length, number);
      }
    }
    return batches;
  }
}
