package dev.understudy.state.runs;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.World;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.file.Piece;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of files writes each byte once, resumes by pieces, and passes no damage on. */
class ShippingTest {
  private final PieceRig from = new PieceRig(new World(1), Levels.THIRD);
  private final PieceRig to = new PieceRig(from.world, Levels.THIRD);
  private long sentBytes;

  ShippingTest() {
    from.fill(PieceRig::noise);
    from.world.runFor(ofHours(25));
    from.write(3, seed -> PieceRig.noise(~seed));
    from.world.runFor(ofMinutes(2));
    from.change(changes -> changes.delete(PieceRig.groupOf(4), Rows.key(4)));
  }

  /** Returns whether the copy was installed. It stops once it has sent so much. */
  private boolean copy(long mostBytes, Consumer<byte[]> onTheWay) {
    Snapshots.Export rows = from.await(from.state::export);
    Snapshots.Import target =
        to.engine.startImport(
            0, new Position(rows.index(), rows.term()), built -> to.state = (RunState) built);
    Snapshots.Export files = rows.asFiles(target.piecesAtHand());
    sentBytes = 0;
    boolean isSound = true;
    for (byte[] next; isSound && (next = from.next(files)) != null; ) {
      byte[] block = next;
      sentBytes += block.length;
      onTheWay.accept(block);
      isSound =
          block.length > 0
              && sentBytes < mostBytes
              && to.<IOException>await(then -> target.add(block, then::accept)) == null;
    }
    files.close();
    isSound = isSound && to.<IOException>await(then -> target.finish(then::accept)) == null;
    target.abandon();
    return isSound;
  }

  private boolean copy() {
    return copy(Long.MAX_VALUE, block -> {});
  }

  private void assertCopied() {
    assertTrue(copy());
    to.machine.powerLoss();
    to.start();
    assertEquals(from.checksum(), to.checksum());
  }

  @Test
  void eachByteIsWrittenOnceAndThePiecesKeepTheirFiles() {
    assertCopied();

    assertTrue(to.writtenBytes() < 1.05 * from.state.storedBytes(), to.writtenBytes() + " bytes");
    List<Piece> pieces = to.state.shard.runs().lowest().pieces;
    assertEquals(
        from.state.shard.runs().lowest().pieces.size(),
        pieces.stream().map(piece -> piece.run().file).distinct().count());
  }

  @Test
  void theRowsThatItsRunsHideLeaveTheReceiverInTime() {
    byte[] replaced = PieceRig.noise(3L * PieceRig.ROWS);
    from.world.runFor(ofHours(11));
    assertCopied();
    assertTrue(to.isOnDisk(replaced));

    to.world.runFor(ofHours(2));

    assertFalse(to.isOnDisk(replaced));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondAttemptIsSentOnlyThePiecesThatAreMissing(boolean losesPower) {
    assertFalse(copy(40_000_000, block -> {}));
    to.world.runFor(ofSeconds(2));
    if (losesPower) {
      to.machine.powerLoss();
      to.start();
    }

    assertCopied();

    assertTrue(sentBytes < 20_000_000, sentBytes + " bytes");
  }

  @Test
  void whatNoAttemptTakesUpIsDeleted() {
    assertFalse(copy(40_000_000, block -> {}));

    to.world.runFor(ofMinutes(6));

    assertTrue(to.storedBytes() < 100_000, to.storedBytes() + " bytes");
  }

  @Test
  void aFullDiskFailsTheAttemptAndNoMore() {
    assertFalse(copy(Long.MAX_VALUE, block -> to.machine.drive().fill(sentBytes > 20_000_000)));
    assertEquals(0, to.state.appliedIndex());

    to.machine.drive().fill(false);

    assertCopied();
  }

  @Test
  void aRunThatArrivesChangedIsRefused() {
    assertFalse(
        copy(
            Long.MAX_VALUE,
            block -> block[block.length / 2] ^= (byte) (block.length > 100_000 ? 1 : 0)));

    assertCopied();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadSectorOfTheSenderIsFoundAndRestored(boolean unreadable) {
    Drive drive = from.machine.drive();
    String file = from.state.shard.runs().lowest().pieces.get(1).run().file.name;
    if (unreadable) {
      drive.failSector(file, 1_000_000);
    } else {
      drive.flipBit(file, 1_000_000);
    }

    assertFalse(copy());
    assertFalse(copy());
    assertNotNull(from.state.stop());
    from.world.await(() -> from.state.stop() == null, ofMinutes(1));

    assertCopied();
  }

  @Test
  void aShippedRunHasItsOwnParity() {
    assertCopied();
    to.machine
        .drive()
        .flipBit(to.state.shard.runs().lowest().pieces.get(1).run().file.name, 1_000_000);

    to.world.await(() -> to.state.stop() != null, Duration.ofDays(2));
    to.world.await(() -> to.state.stop() == null, ofMinutes(1));

    assertEquals(from.checksum(), to.checksum());
  }
}
