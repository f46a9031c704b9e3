package dev.understudy.state.runs;

import java.util.Arrays;

/** Gathers the items of a {@link Block}. */
final class BlockBuilder {
  private byte[] bytes = new byte[256];
  private int[] starts = new int[16];
  private int length;
  private int count;

  /** The size of all blocks that its items stand for. */
  long bytesBelow;

  int count() {
    return count;
  }

  /** Of the items alone. */
  int length() {
    return length;
  }

  byte[] bytes() {
    return bytes;
  }

  int startOf(int index) {
    return starts[index];
  }

  /** Makes room for an item, and returns where in {@link #bytes} it goes. */
  int reserve(int size) {
    makeRoom(size);
    if (count == starts.length) {
      starts = Arrays.copyOf(starts, 2 * count);
    }
    starts[count++] = length;
    length += size;
    return length - size;
  }

  void add(byte[] item, int from, int to) {
    int at = reserve(to - from);
    System.arraycopy(item, from, bytes, at, to - from);
  }

  void addAll(BlockBuilder other) {
    for (int i = 0; i < other.count; i++) {
      add(other.bytes, other.starts[i], i + 1 < other.count ? other.starts[i + 1] : other.length);
    }
    bytesBelow += other.bytesBelow;
  }

  /** Completes the block, which is valid until the next change. */
  Block seal() {
    boolean narrow = length + Character.BYTES * (count + 1) <= Block.LONGEST_NARROW;
    int width = narrow ? Character.BYTES : Integer.BYTES;
    makeRoom(width * (count + 1));
    for (int i = 0; i <= count; i++) {
      int number = i < count ? starts[i] : count;
      if (narrow) {
        Block.CHAR.set(bytes, length + width * i, (char) number);
      } else {
        Block.INT.set(bytes, length + width * i, number);
      }
    }
    return new Block(bytes, 0, length + width * (count + 1));
  }

  void clear() {
    length = 0;
    count = 0;
    bytesBelow = 0;
  }

  private void makeRoom(int more) {
    if (bytes.length - length < more) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + more + 64));
    }
  }
}
