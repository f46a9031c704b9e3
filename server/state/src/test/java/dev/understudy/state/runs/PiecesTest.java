package dev.understudy.state.runs;

import static dev.understudy.state.runs.PieceRig.PAYLOAD_BYTES;
import static dev.understudy.state.runs.PieceRig.ROWS;
import static dev.understudy.state.runs.PieceRig.USERS;
import static dev.understudy.state.runs.PieceRig.groupOf;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.World;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.runs.block.GroupKeys;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.file.Piece;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a large partition rewrites, how much room that needs, and how much its rows take. */
class PiecesTest {
  private final PieceRig rig = new PieceRig(new World(1), Levels.THIRD);

  private void fillAndSettle() {
    rig.fill(PieceRig::noise);
    rig.world.runFor(ofHours(25));
    assertEquals(1, rig.state.shard.runs().tiers.size());
  }

  @Test
  void aDeletedRowLeavesTheDiskWithinADayForThePriceOfItsPieceAndTheFirst() {
    fillAndSettle();
    byte[] row = PieceRig.noise(400L * ROWS + 5);
    assertTrue(rig.isOnDisk(row));
    long before = rig.writtenBytes();

    rig.change(changes -> changes.delete(groupOf(400), Rows.key(5)));
    rig.world.runFor(ofHours(24));

    assertFalse(rig.isOnDisk(row));
    long written = rig.writtenBytes();
    assertTrue(written - before < 2.2 * rig.engine.pieceBytes(), written - before + " bytes");
    rig.world.runFor(Duration.ofDays(3));
    assertEquals(written, rig.writtenBytes());
  }

  @Test
  void theListForgetsAnErasedKeyWithWhichAPieceBeganOrEnded() {
    fillAndSettle();
    KeyRange range = rig.state.shard.runs().pieces().get(2).range();
    List<byte[]> names =
        List.of(GroupKeys.nameOf(range.from().key()), GroupKeys.nameOf(range.to().key()));

    names.forEach(
        name -> rig.change(changes -> changes.deleteRange(name, Rows.key(0), Rows.key(ROWS))));
    rig.world.runFor(ofHours(24));

    names.forEach(name -> assertFalse(rig.isOnDisk(name)));
  }

  /** The disk's size leaves less than a fifth of the partition free. */
  @Test
  void aPartitionThatFillsMostOfItsDiskIsOverwrittenAndShrinks() {
    for (int user = USERS; user < 6 * USERS; user++) {
      rig.write(user, PieceRig::noise);
    }
    fillAndSettle();
    Drive drive = rig.machine.drive();
    drive.resize(1L << 40);
    long full = drive.space().usedBytes();
    drive.resize((long) (full / 0.85));
    drive.takeFullest();

    for (int step = 0; step < 2 * USERS; step++) {
      rig.write(step * 7 % (6 * USERS), seed -> PieceRig.noise(~seed));
      rig.world.runFor(ofMillis(500));
    }
    for (int user = 0; user < 6 * USERS; user += 2) {
      byte[] group = groupOf(user);
      rig.change(changes -> changes.deleteRange(group, Rows.key(0), Rows.key(ROWS)));
    }
    rig.world.runFor(ofMinutes(5));

    assertTrue(drive.takeFullest() < 0.99);
    assertTrue(drive.space().usedBytes() < 0.6 * full, "nothing came back");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aMergeThatLosesPowerAfterSomePiecesChangesNoRow(int pieces) {
    fillAndSettle();
    for (int user = 0; user < USERS; user++) {
      byte[] group = groupOf(user);
      rig.change(changes -> changes.delete(group, Rows.key(7)));
    }
    rig.world.runFor(ofMinutes(2));
    long rows = rig.checksum();
    Piece last = rig.state.shard.runs().lowest().pieces.get(pieces);

    rig.world.await(() -> !rig.state.shard.uses(last.run()), ofHours(24));
    rig.machine.powerLoss();
    rig.start();

    assertTrue(rig.state.shard.runs().tiers.get(0).pieces.get(0).isCut(), "it was not under way");
    assertEquals(rows, rig.checksum());
    rig.world.runFor(ofHours(1));
    assertEquals(1, rig.state.shard.runs().tiers.size());
    assertEquals(rows, rig.checksum());
  }

  @Test
  void aShardKeepsNothingOfAnErasedPartitionOrOfADeletion() {
    RunState first = rig.engine.attachBeside(1, null);
    RunState second = rig.engine.attachBeside(2, first.shard);
    rig.state = first;
    rig.write(1, PieceRig::noise);
    rig.world.runFor(ofMinutes(2));

    rig.state = second;
    rig.change(changes -> changes.delete(groupOf(77), Rows.key(1)));
    rig.world.runFor(ofMinutes(2));
    assertTrue(rig.isOnDisk(groupOf(77)));

    rig.engine.erase(1);
    rig.world.runFor(ofHours(24));

    assertFalse(rig.isOnDisk(groupOf(77)));
    assertFalse(rig.isOnDisk(groupOf(1)));
  }

  @Test
  void coldTextTakesUnderHalfOfItsBytes() {
    rig.fill(PieceRig::text);
    long rows = rig.checksum();

    rig.world.runFor(ofHours(25));

    assertTrue(rig.storedBytes() < PAYLOAD_BYTES / 2, rig.storedBytes() + " bytes");
    assertEquals(rows, rig.checksum());
    long written = rig.writtenBytes();
    rig.world.runFor(ofHours(25));
    assertEquals(written, rig.writtenBytes());
  }

  @Test
  void aMergeThatIsBehindUnpacksNothing() {
    rig.fill(PieceRig::text);
    rig.world.runFor(ofHours(25));
    rig.machine.slowBlockingReads(ofMillis(30).toNanos());
    boolean wasBehind = false;

    for (int step = 0; step < 2 * USERS; step++) {
      rig.write(step * 7 % USERS, seed -> PieceRig.text(~seed));
      wasBehind |= rig.engine.hasManyRuns();
      assertFalse(rig.state.shard.runs().lowest().hasAny(run -> run.savedBytes == 0));
    }

    assertTrue(wasBehind);
  }

  @Test
  void belowTheThirdLevelItWritesWhatEarlierReleasesReadAndThenConverts() {
    PieceRig old = new PieceRig(rig.world, Levels.SECOND);
    old.fill(PieceRig::text);
    old.world.runFor(ofHours(25));
    assertEquals(1, old.machine.drive().read(StoreFiles.LIST)[Integer.BYTES]);
    assertEquals(1, old.state.shard.runs().pieces().size());
    assertTrue(old.storedBytes() > PAYLOAD_BYTES);

    old.machine.powerLoss();
    old.level = Levels.THIRD;
    old.start();
    old.write(0, PieceRig::text);
    long rows = old.checksum();
    old.world.runFor(ofHours(25));
    assertTrue(old.storedBytes() < PAYLOAD_BYTES / 2);

    // A start has yet to hear the level, and must not list compressed runs for an earlier release.
    old.machine.powerLoss();
    old.level = Levels.FIRST;
    old.start();
    assertEquals(rows, old.checksum());
    old.write(0, PieceRig::text);
    old.world.runFor(ofMinutes(2));
    assertEquals(3, old.machine.drive().read(StoreFiles.LIST)[Integer.BYTES]);
  }
}
