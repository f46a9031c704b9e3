package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.runs.block.Block;
import dev.understudy.state.runs.block.BlockSource;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.LayerCursor;
import dev.understudy.state.runs.block.TreeCursor;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How many of a run's leaves a read needs, each of which may cost a trip to the disk. */
class BlocksReadTest implements BlockSource {
  private static final int KEYS = 10_000;
  private static final byte[] VALUE = new byte[200];

  private final RunBuilder builder = new RunBuilder(new RunFile(1), new Encoder(0));
  private final Item found = new Item();
  private int leaves;

  @Override
  public Block read(Run run, long offset, int length, int plainLength) {
    Block block = run.checked(offset, builder.output().array(), (int) offset, length);
    Item first = new Item();
    first.readLow(block.bytes(), block.start());
    leaves += first.kind == Item.CHILD ? 0 : 1;
    return block;
  }

  private static KeyBound key(long number) {
    return KeyBound.before(Rows.key(number));
  }

  private Block onlyGroupOf(Run run) {
    Item group = new Item();
    assertTrue(run.find(run.root(this), key(0), this, group));
    return Block.inside(group);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbsentGroupOrRowSeldomCostsOne(boolean inOneGroup) {
    builder.style = new RunBuilder.Style(false, false, null);
    for (int even = 0; even < 2 * KEYS; even += 2) {
      builder.addRow(key(even), VALUE, 0, 20);
      if (!inOneGroup) {
        builder.endGroup(key(even));
      }
    }
    builder.endGroup(key(0));
    Run run = builder.endRun(new byte[0], 0, 0, 0);
    Block top = inOneGroup ? onlyGroupOf(run) : run.root(this);
    for (int number = 0; number < 2 * KEYS; number++) {
      assertEquals(number % 2 == 0, run.find(top, key(number), this, found));
    }
    assertTrue(leaves < KEYS * 1.05, leaves + " leaves");
  }

  @Test
  void aKeyBetweenOldDeletionsAndRecentChangesCostsNone() {
    byte[] deletion = new byte[Item.size(Long.BYTES, 0)];
    for (int row = 0; row <= 100; row++) {
      Item.begin(deletion, 0, Item.DELETED, key(row < 100 ? row : 990), 0);
      builder.add(Item.DELETED, deletion, 0, deletion.length);
    }
    for (int row = 1000; row < 1100; row++) {
      builder.addRow(key(row), VALUE, 0, VALUE.length);
    }
    builder.endGroup(key(0));
    Run run = builder.endRun(new byte[0], 0, 0, 0);
    Block root = onlyGroupOf(run);
    leaves = 0;
    assertFalse(run.find(root, key(100), this, found));
    assertEquals(0, leaves);
    assertTrue(run.find(root, key(990), this, found));
  }

  @Test
  void aGroupsNewestPageCostsOne() {
    for (int rows = 20; rows < 300; rows++) {
      for (int row = 0; row < rows; row++) {
        builder.addRow(key(row), VALUE, 0, VALUE.length);
      }
      builder.endGroup(key(0));
      Run run = builder.endRun(new byte[0], 0, 0, 0);
      LayerCursor[] cursors = {new TreeCursor(run, this, onlyGroupOf(run), true, key(rows))};
      MergedCursor items = new MergedCursor(cursors, 1, true, key(rows), null);
      leaves = 0;
      for (int age = 1; age <= 20; age++) {
        assertTrue(items.next());
        assertEquals(rows - age, Rows.number(items.item().low.key()));
      }
      assertEquals(1, leaves, "of " + rows + " rows");
    }
  }
}
