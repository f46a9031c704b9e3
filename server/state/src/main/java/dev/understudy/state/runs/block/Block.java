package dev.understudy.state.runs.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * {@link Item}s in order, then where each starts, then their number. Those numbers take two bytes
 * each, or four in a block of 64 KB or more.
 */
public record Block(byte[] bytes, int start, int end) {
  static final int LONGEST_NARROW = 0xFFFF;
  static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  public static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** The items of the group that an item of a run's outer tree stands for. */
  public static Block inside(Item group) {
    return new Block(group.bytes, group.bodyAt, group.end);
  }

  public int count() {
    return numberFromEnd(1);
  }

  public int startOf(int index, int count) {
    return start + numberFromEnd(1 + count - index);
  }

  /** The last item that starts before the place, or at it if that is allowed, or else -1. */
  public int floor(KeyBound place, boolean orAt, Item probe) {
    int count = count();
    int low = 0;
    int high = count - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      probe.readLow(bytes, startOf(middle, count));
      if (probe.low.compareTo(place) < (orAt ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return high;
  }

  private int numberFromEnd(int place) {
    return end - start <= LONGEST_NARROW
        ? (char) CHAR.get(bytes, end - Character.BYTES * place)
        : (int) INT.get(bytes, end - Integer.BYTES * place);
  }
}
