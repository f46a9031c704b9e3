package dev.understudy.state.runs;

import static dev.understudy.state.runs.PieceRig.ROWS;
import static dev.understudy.state.runs.PieceRig.USERS;
import static dev.understudy.state.runs.PieceRig.groupOf;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.World;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.block.GroupKeys;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.difference.DifferenceBlocks;
import dev.understudy.state.runs.difference.DifferenceExport;
import dev.understudy.state.runs.shipping.FrozenPartition;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot or a difference arrives as rows, and is stored as a merge would store it. */
class RowCopyTest {
  private final PieceRig from = new PieceRig(new World(1), Levels.THIRD);
  private final PieceRig to = new PieceRig(from.world, Levels.THIRD);

  private void copy(LongFunction<byte[]> values, boolean isDifference) {
    from.fill(values);
    Snapshots.Export whole = from.await(from.state::export);
    Position end = new Position(whole.index(), whole.term());
    Consumer<LiveState> built = state -> to.state = (RunState) state;
    Snapshots.Export rows =
        isDifference
            ? DifferenceExport.fromNothing(
                from.engine, (FrozenPartition.Holder) whole, whole::close)
            : whole;
    Snapshots.Import target =
        isDifference
            ? to.engine.startImport(new DifferenceBlocks(to.engine, 0, end, List.of()), built)
            : to.engine.startImport(0, end, built);
    for (byte[] next; (next = from.next(rows)) != null; ) {
      byte[] block = next;
      assertNull(to.<IOException>await(then -> target.add(block, then::accept)));
    }
    rows.close();
    assertNull(to.<IOException>await(then -> target.finish(then::accept)));
    to.machine.powerLoss();
    to.start();
    assertEquals(from.checksum(), to.checksum());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void textTakesUnderHalfOfItsBytes(boolean isDifference) {
    copy(PieceRig::text, isDifference);

    assertTrue(to.storedBytes() < PieceRig.PAYLOAD_BYTES / 2, to.storedBytes() + " bytes");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesFreeItsRoomOnAFullDisk(boolean isDifference) {
    copy(PieceRig::noise, isDifference);
    Drive drive = to.machine.drive();
    long full = to.storedBytes();
    drive.resize((long) (1.6 * full));

    for (int user = 0; user < USERS; user += 2) {
      byte[] group = groupOf(user);
      to.change(changes -> changes.deleteRange(group, Rows.key(0), Rows.key(ROWS)));
    }
    to.world.runFor(ofMinutes(2));

    assertTrue(to.storedBytes() < 0.6 * full, "nothing came back");
  }

  @Test
  void theListForgetsAnErasedKeyAtWhichItWasCut() {
    copy(PieceRig::noise, true);
    KeyRange range = to.state.shard.runs().pieces().get(2).range();
    List<byte[]> names =
        List.of(GroupKeys.nameOf(range.from().key()), GroupKeys.nameOf(range.to().key()));

    names.forEach(
        name -> to.change(changes -> changes.deleteRange(name, Rows.key(0), Rows.key(ROWS))));
    to.world.runFor(ofHours(24));

    names.forEach(name -> assertFalse(to.isOnDisk(name)));
  }
}
