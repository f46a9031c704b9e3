package dev.understudy.state.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Eight bytes as one number, which sorts as they do if it is taken to have no sign. */
public final class Words {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Words() {}

  static long get(byte[] bytes, int at) {
    return (long) WORD.get(bytes, at);
  }

  static void set(byte[] bytes, long word) {
    set(bytes, 0, word);
  }

  public static void set(byte[] bytes, int at, long word) {
    WORD.set(bytes, at, word);
  }

  /** The first eight bytes, filled up with zeros. */
  public static long prefix(byte[] bytes) {
    return from(bytes, 0);
  }

  /** The same from a place on. */
  public static long from(byte[] bytes, int at) {
    return bytes.length - at >= Long.BYTES ? get(bytes, at) : rest(bytes, at);
  }

  private static long rest(byte[] bytes, int at) {
    long word = 0;
    for (int next = at; next < bytes.length; next++) {
      word = (word << 8) | (bytes[next] & 0xFF);
    }
    return word << (8 * (Long.BYTES - (bytes.length - at)));
  }

  /** In unsigned byte order. */
  public static int compare(byte[] left, byte[] right) {
    int order = Long.compareUnsigned(prefix(left), prefix(right));
    return order != 0 ? order : Arrays.compareUnsigned(left, right);
  }
}
