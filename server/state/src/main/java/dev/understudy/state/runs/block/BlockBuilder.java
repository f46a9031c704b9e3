package dev.understudy.state.runs.block;

import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;

/** Gathers the items of a {@link Block}. */
public final class BlockBuilder {
  private static final int KEPT_BYTES = 256 << 10;

  private byte[] bytes = new byte[256];
  private int[] starts = new int[16];
  private byte[] tail = {};
  private int length;
  private int count;

  /** The size of all blocks that its items stand for. */
  public long bytesBelow;

  /** Whether the bytes are another's, and never change. */
  private boolean isBorrowed;

  /** A block of just the item with which that array starts. Nothing may be added to it. */
  public static BlockBuilder around(byte[] item, int length) {
    BlockBuilder block = new BlockBuilder();
    block.bytes = item;
    block.length = length;
    block.count = 1;
    block.isBorrowed = true;
    return block;
  }

  public int count() {
    return count;
  }

  /** Of the items alone. */
  public int length() {
    return length;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int startOf(int index) {
    return index == count ? length : starts[index];
  }

  /** Makes room for an item, and returns where in {@link #bytes} it goes. */
  private int reserve(int size) {
    makeRoom(size);
    if (count == starts.length) {
      starts = Arrays.copyOf(starts, 2 * count);
    }
    starts[count++] = length;
    length += size;
    return length - size;
  }

  public void add(byte[] item, int from, int to) {
    int at = reserve(to - from);
    System.arraycopy(item, from, bytes, at, to - from);
  }

  public void add(int kind, KeyBound low, byte[] body, int bodyAt, int bodyLength) {
    int at = reserve(Item.size(low.length, bodyLength));
    System.arraycopy(body, bodyAt, bytes, Item.begin(bytes, at, kind, low, bodyLength), bodyLength);
  }

  /** How many items start before a place. */
  public int countBefore(int place) {
    int found = Arrays.binarySearch(starts, 0, count, place);
    return found < 0 ? ~found : found;
  }

  public void addAll(BlockBuilder other) {
    for (int i = 0; i < other.count; i++) {
      add(other.bytes, other.starts[i], other.startOf(i + 1));
    }
    bytesBelow += other.bytesBelow;
  }

  /** Appends a block of its first so many items. */
  public void sealInto(Encoder out, int items) {
    int end = startOf(items);
    boolean narrow = end + Character.BYTES * (items + 1) <= Block.LONGEST_NARROW;
    if (isBorrowed) {
      out.putShared(bytes, 0, end);
    } else {
      out.putRaw(bytes, 0, end);
    }
    int width = narrow ? Character.BYTES : Integer.BYTES;
    int tailBytes = width * (items + 1);
    tail = tail.length < tailBytes ? new byte[2 * tailBytes] : tail;
    for (int i = 0; i <= items; i++) {
      int number = i < items ? starts[i] : items;
      if (narrow) {
        Block.CHAR.set(tail, i * Character.BYTES, (char) number);
      } else {
        Block.INT.set(tail, i * Integer.BYTES, number);
      }
    }
    out.putRaw(tail, 0, tailBytes);
  }

  /** Pointers go only all together. */
  public void dropFirst(int items) {
    int dropped = startOf(items);
    length -= dropped;
    count -= items;
    System.arraycopy(bytes, dropped, bytes, 0, length);
    for (int i = 0; i < count; i++) {
      starts[i] = starts[i + items] - dropped;
    }
    bytesBelow = 0;
  }

  public void clear() {
    length = 0;
    count = 0;
    bytesBelow = 0;
    bytes = bytes.length > KEPT_BYTES ? new byte[256] : bytes;
  }

  private void makeRoom(int more) {
    if (bytes.length - length < more) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + more + 64));
    }
  }
}
