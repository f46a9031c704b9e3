package dev.understudy.state.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Eight bytes as one number, which sorts as they do if it is taken to have no sign. */
final class Words {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Words() {}

  static long get(byte[] bytes, int at) {
    return (long) WORD.get(bytes, at);
  }

  static void set(byte[] bytes, long word) {
    WORD.set(bytes, 0, word);
  }

  /** The first eight bytes, filled up with zeros. */
  static long prefix(byte[] bytes) {
    return bytes.length >= Long.BYTES ? get(bytes, 0) : shortPrefix(bytes);
  }

  private static long shortPrefix(byte[] bytes) {
    long prefix = 0;
    for (byte next : bytes) {
      prefix = (prefix << 8) | (next & 0xFF);
    }
    return prefix << (8 * (Long.BYTES - bytes.length));
  }

  /** In unsigned byte order. */
  static int compare(byte[] left, byte[] right) {
    int order = Long.compareUnsigned(prefix(left), prefix(right));
    return order != 0 ? order : Arrays.compareUnsigned(left, right);
  }
}
