package dev.understudy.state.cache;

import java.util.Arrays;

/**
 * The ranges into which a large group's keys are cut, lowest first. Each has a page, or is a hole
 * of which nothing is known.
 */
final class Directory {
  static final int HOLE = 0;

  final byte[] name;
  final int hash;

  /** What stands for it in the {@link GroupIndex}. It is negative. */
  int code;

  private long[] prefixes = new long[4];
  private byte[][] starts = new byte[4][];
  private int[] addresses = new int[4];
  private boolean[] dirty = new boolean[4];
  private int count;

  Directory(Page only) {
    name = only.name();
    hash = only.hash();
    insert(0, Key.LOWEST, only);
  }

  int count() {
    return count;
  }

  /** The range that holds a key, or with {@code below} the keys just under it. */
  int locate(Key key, boolean below) {
    int low = 1;
    int high = count - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = Long.compareUnsigned(prefixes[middle], key.prefix());
      order = order != 0 ? order : Arrays.compareUnsigned(starts[middle], key.bytes());
      if (order < 0 || (order == 0 && !below)) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return low - 1;
  }

  Key start(int range) {
    return new Key(starts[range], prefixes[range]);
  }

  int address(int range) {
    return addresses[range];
  }

  void setAddress(int range, int address) {
    addresses[range] = address;
  }

  boolean isDirty(int range) {
    return dirty[range];
  }

  void setDirty(int range, boolean isDirty) {
    dirty[range] = isDirty;
  }

  void insert(int range, Key start, Page page) {
    if (count == addresses.length) {
      prefixes = Arrays.copyOf(prefixes, 2 * count);
      starts = Arrays.copyOf(starts, 2 * count);
      addresses = Arrays.copyOf(addresses, 2 * count);
      dirty = Arrays.copyOf(dirty, 2 * count);
    }
    shift(range, range + 1);
    prefixes[range] = start.prefix();
    starts[range] = start.bytes().clone();
    addresses[range] = page.address;
    dirty[range] = page.isDirty();
  }

  /** Leaves its keys to the range before it. */
  void remove(int range) {
    shift(range + 1, range);
  }

  /** Makes a clean range a hole, which joins any beside it. */
  void punch(int range) {
    addresses[range] = HOLE;
    if (range + 1 < count && addresses[range + 1] == HOLE) {
      remove(range + 1);
    }
    if (range > 0 && addresses[range - 1] == HOLE) {
      remove(range);
    }
  }

  private void shift(int from, int to) {
    int moved = count - from;
    System.arraycopy(prefixes, from, prefixes, to, moved);
    System.arraycopy(starts, from, starts, to, moved);
    System.arraycopy(addresses, from, addresses, to, moved);
    System.arraycopy(dirty, from, dirty, to, moved);
    count = to + moved;
  }
}
