package dev.understudy.state.runs.block;

import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.compression.Zstandard;
import java.util.Arrays;

/**
 * What a layer says about a range of keys, read where it lies. A layer's items never overlap.
 *
 * <pre>
 * item    head:var key length:var body     head = key's length * 8 + starts after it * 4 + kind
 * a range's body    end:var key [offset:var size total:var filter]    end = length * 2 + after
 * size    length:var, or for a compressed block 0 method:var length:var plain-length:var
 * </pre>
 */
public class Item {
  public static final int ROW = 0;
  public static final int DELETED = 1;

  /** Whatever older layers have in this range is deleted. */
  public static final int GAP = 2;

  /** Stands for a block of items, which is read only if a key in its range is needed. */
  public static final int CHILD = 3;

  private static final byte[] NOTHING = {};

  public final KeyBound low = new KeyBound();
  public final KeyBound high = new KeyBound();
  public byte[] bytes = NOTHING;
  public int kind;
  public int start;
  public int bodyAt;
  public int end;

  // These are of a child. The total includes all blocks under it.
  public long childOffset;
  public int childLength;
  public long childTotal;

  /** It is 0 unless the child is compressed. */
  public int childPlainLength;

  int filterAt;

  private int next;

  /** The bytes must have passed their checksum. */
  public final void read(byte[] array, int at) {
    readLow(array, at);
    int bodyLength = (int) number();
    bodyAt = next;
    end = next + bodyLength;
    if (kind <= DELETED) {
      high.set(low, true);
      return;
    }
    int head = (int) number();
    high.set(array, next, head >>> 1, (head & 1) != 0);
    next += head >>> 1;
    if (kind == CHILD) {
      childOffset = number();
      childLength = (int) number();
      childPlainLength = 0;
      if (childLength == 0) {
        if (number() != Zstandard.METHOD) {
          throw new IllegalStateException("a block has an unknown method of compression");
        }
        childLength = (int) number();
        childPlainLength = (int) number();
      }
      childTotal = number();
      filterAt = next;
    }
  }

  public final void forgetBytes() {
    bytes = NOTHING;
    high.set(low.set(NOTHING, 0, 0, false));
  }

  /** Only as much as a search needs. */
  public final void readLow(byte[] array, int at) {
    if (bytes != array) {
      bytes = array;
    }
    start = at;
    next = at;
    int head = (int) number();
    kind = head & 3;
    low.set(array, next, head >>> 3, (head & 4) != 0);
    next += head >>> 3;
  }

  public final byte[] value() {
    return Arrays.copyOfRange(bytes, bodyAt, end);
  }

  private long number() {
    long value = bytes[next++];
    if (value < 0) {
      value &= 0x7F;
      for (int shift = 7; bytes[next - 1] < 0; shift += 7) {
        value |= (bytes[next++] & 0x7FL) << shift;
      }
    }
    return value;
  }

  /** The size of an item with a key and a body of those lengths. */
  public static int size(int keyLength, int bodyLength) {
    return sizeOf(keyLength << 3) + keyLength + sizeOf(bodyLength) + bodyLength;
  }

  /** Writes all but the body, and returns where that goes. */
  public static int begin(byte[] into, int at, int kind, KeyBound low, int bodyLength) {
    int keyAt = put(into, at, headOf(kind, low));
    System.arraycopy(low.bytes, low.at, into, keyAt, low.length);
    return put(into, keyAt + low.length, bodyLength);
  }

  public static byte[] gap(KeyBound low, KeyBound high) {
    return range(GAP, low, bodyUpTo(high, new Encoder(high.length + Integer.BYTES)));
  }

  /** Begins the body of a range. */
  public static Encoder bodyUpTo(KeyBound high, Encoder body) {
    return body.putVar((long) high.length << 1 | (high.after ? 1 : 0))
        .putRaw(high.bytes, high.at, high.length);
  }

  private static byte[] range(int kind, KeyBound low, Encoder body) {
    byte[] item = new byte[size(low.length, body.length())];
    System.arraycopy(
        body.array(), 0, item, begin(item, 0, kind, low, body.length()), body.length());
    return item;
  }

  private static int headOf(int kind, KeyBound low) {
    return low.length << 3 | (low.after ? 4 : 0) | kind;
  }

  private static int sizeOf(int number) {
    return number < 0x80 ? 1 : (38 - Integer.numberOfLeadingZeros(number)) / 7;
  }

  private static int put(byte[] into, int at, int number) {
    int place = at;
    int rest = number;
    for (; rest >= 0x80; rest >>>= 7) {
      into[place++] = (byte) (rest | 0x80);
    }
    into[place] = (byte) rest;
    return place + 1;
  }
}
