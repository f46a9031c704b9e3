package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.World;
import dev.understudy.env.Work;
import dev.understudy.protocol.Entry;
import dev.understudy.state.rows.Changes;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory store gives the space of deleted rows back, though its log asks for nothing. */
class ShrunkCheckpointsTest {
  private static final byte[] GROUP = {1};
  private static final int ROWS = 2000;
  private static final int ROW_BYTES = 1000;

  private final StateRig rig = new StateRig(new World(1), StateRig.Kind.MEMORY);

  @ParameterizedTest
  @CsvSource({"1, false", "10, false", "10, true"})
  void whenTheDiskIsShortOfSpace(int stride, boolean restarts) {
    changeRows(1, (changes, key) -> changes.put(GROUP, key, new byte[ROW_BYTES]));
    rig.checkpoint(0);
    if (restarts) {
      rig.restart();
    }
    changeRows(stride, (changes, key) -> changes.delete(GROUP, key));
    long before = storedBytes();

    wantSpace();
    long freed = before - storedBytes();
    assertTrue(freed >= ROWS / stride * (long) ROW_BYTES, freed + " of " + before);

    long written = rig.machine.count(Work.DISK_BYTE);
    wantSpace();
    assertEquals(written, rig.machine.count(Work.DISK_BYTE));
  }

  private void changeRows(int stride, BiConsumer<Changes, byte[]> change) {
    Changes changes = new Changes();
    for (int row = 0; row < ROWS; row += stride) {
      change.accept(changes, Rows.key(row));
    }
    PartitionState state = rig.states.partition(0);
    Entry bare = new Entry(1, state.appliedIndex() + 1, 0, 0, null);
    rig.log.partition(0).append(bare);
    state.apply(bare.withEffect(changes.toEffect(new byte[0])), null);
    rig.world.runFor(Duration.ofSeconds(1));
  }

  private void wantSpace() {
    for (int second = 0; second < 5; second++) {
      ((NodeStates) rig.states).engine.giveBackSpace();
      rig.world.runFor(Duration.ofSeconds(1));
    }
  }

  private long storedBytes() {
    return rig.machine.drive().list().values().stream().mapToLong(Long::longValue).sum();
  }
}
