package dev.understudy.client;

import dev.understudy.api.Cursor;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * A cursor for each partition, which never changes. Lists that follow one another share the blocks
 * in which they do not differ, since each batch of a feed has one.
 */
final class Cursors extends AbstractList<Cursor> implements RandomAccess {
  private static final int BLOCK = 256;

  private final Cursor[][] blocks;
  private final int size;

  private Cursors(Cursor[][] blocks, int size) {
    this.blocks = blocks;
    this.size = size;
  }

  @Override
  public Cursor get(int partition) {
    return blocks[Objects.checkIndex(partition, size) / BLOCK][partition % BLOCK];
  }

  @Override
  public int size() {
    return size;
  }

  /** The cursors as they are now. */
  static final class Moving {
    final int size;
    private final Cursor[][] blocks;

    /** Whether a list has each block too. */
    private final boolean[] isShared;

    Moving(Cursor[] first) {
      size = first.length;
      blocks = new Cursor[(size + BLOCK - 1) / BLOCK][];
      Arrays.setAll(
          blocks, at -> Arrays.copyOfRange(first, at * BLOCK, Math.min(size, (at + 1) * BLOCK)));
      isShared = new boolean[blocks.length];
    }

    Cursor get(int partition) {
      return blocks[partition / BLOCK][partition % BLOCK];
    }

    void set(int partition, Cursor cursor) {
      int at = partition / BLOCK;
      if (isShared[at]) {
        isShared[at] = false;
        blocks[at] = blocks[at].clone();
      }
      blocks[at][partition % BLOCK] = cursor;
    }

    Cursors now() {
      Arrays.fill(isShared, true);
      return new Cursors(blocks.clone(), size);
    }
  }
}
