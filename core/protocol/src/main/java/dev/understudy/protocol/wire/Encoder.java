package dev.understudy.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** A growing buffer of little-endian and variable-length values. */
public final class Encoder {
  /** A heap has room for only a few arrays of this length, so they are passed on, not copied. */
  public static final int SHARED_BYTES = 2 << 20;

  private static final int LARGE_BYTES = 1 << 20;

  /** The most changes of a write, with the fields around them. */
  private static final int USUAL_MOST_BYTES = (16 << 20) + (256 << 10);

  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final int limit;
  private byte[] bytes;
  private int length;
  private @Nullable Object precedent;

  /** Null unless it is {@link #sharing}. */
  private @Nullable List<Shared> shared;

  private int leastSharedBytes;
  private int sharedBytes;

  /** Bytes that belong before a position of the encoder's own array. */
  private record Shared(int position, ByteBuffer bytes, boolean isTail) {}

  /**
   * An encoder whose own array leaves out what is long and {@link #putShared shared}. Only {@link
   * #parts}, {@link #wholeLength} and {@link #toBytes} tell of that.
   */
  public static Encoder sharing(int capacity) {
    return sharing(capacity, SHARED_BYTES);
  }

  /** The same, where so many bytes count as long. */
  public static Encoder sharing(int capacity, int leastSharedBytes) {
    Encoder made = new Encoder(capacity);
    made.leastSharedBytes = leastSharedBytes;
    made.shared = new ArrayList<>(0);
    return made;
  }

  public Encoder(int capacity) {
    this(capacity, Integer.MAX_VALUE);
  }

  /** An encoder that throws {@link BufferOverflowException} rather than grow far past a limit. */
  public Encoder(int capacity, int limit) {
    this.limit = limit;
    bytes = new byte[capacity];
  }

  public Encoder putByte(int value) {
    reserve(1);
    bytes[length++] = (byte) value;
    return this;
  }

  public Encoder putBoolean(boolean value) {
    return putByte(value ? 1 : 0);
  }

  public Encoder putInt(int value) {
    reserve(4);
    INT.set(bytes, length, value);
    length += 4;
    return this;
  }

  /** Overwrites four bytes written earlier, such as a length or a checksum. */
  public void setInt(int position, int value) {
    INT.set(bytes, position, value);
  }

  public Encoder putLong(long value) {
    reserve(8);
    LONG.set(bytes, length, value);
    length += 8;
    return this;
  }

  /** Seven bits a byte: short for small values that are not negative. */
  public Encoder putVar(long value) {
    reserve(10);
    long rest = value;
    int at = length;
    while ((rest & ~0x7FL) != 0) {
      bytes[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[at] = (byte) rest;
    length = at + 1;
    return this;
  }

  /** Short for small values of either sign. */
  public Encoder putSigned(long value) {
    return putVar((value << 1) ^ (value >> 63));
  }

  /** The length, then the bytes. */
  public Encoder putBytes(byte[] value) {
    return putVar(value.length).putRaw(value, 0, value.length);
  }

  public Encoder putString(String value) {
    return putBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public Encoder putRaw(byte[] value, int offset, int count) {
    reserve(count);
    System.arraycopy(value, offset, bytes, length, count);
    length += count;
    return this;
  }

  /** Adds so many bytes, which the caller must fill in, and returns their place in the array. */
  public int putRoom(int count) {
    reserve(count);
    length += count;
    return length - count;
  }

  /** As {@link #putRaw}, for bytes that never change. */
  public Encoder putShared(byte[] value, int offset, int count) {
    return putShared(value, offset, count, false);
  }

  private Encoder putShared(byte[] value, int offset, int count, boolean isTail) {
    if (shared == null || count < leastSharedBytes) {
      return putRaw(value, offset, count);
    }
    shared.add(new Shared(length, ByteBuffer.wrap(value, offset, count), isTail));
    sharedBytes += count;
    return this;
  }

  /**
   * As {@link #putBytes}, for an array that never changes and may end its frame. Only {@link
   * Decoder#getTail} may read it.
   */
  public Encoder putTail(byte[] value) {
    return putVar(value.length).putShared(value, 0, value.length, true);
  }

  /** Whether the last of its parts is one from {@link #putTail}. */
  boolean endsWithTail() {
    Shared last = shared == null || shared.isEmpty() ? null : shared.get(shared.size() - 1);
    return last != null && last.isTail && last.position == length;
  }

  /** All that follows a position of its own array, in parts that are not empty. */
  public List<ByteBuffer> parts(int from) {
    List<ByteBuffer> parts = new ArrayList<>(1);
    int at = from;
    for (Shared each : shared == null ? List.<Shared>of() : shared) {
      if (each.position >= from) {
        parts.add(ByteBuffer.wrap(bytes, at, each.position - at));
        parts.add(each.bytes.duplicate());
        at = each.position;
      }
    }
    parts.add(ByteBuffer.wrap(bytes, at, length - at));
    parts.removeIf(part -> !part.hasRemaining());
    return parts;
  }

  /** Gives a checksum all that follows a position of its own array. */
  public void feed(Checksum checksum, int from) {
    if (sharedBytes == 0) {
      checksum.update(bytes, from, length - from);
    } else {
      parts(from).forEach(checksum::update);
    }
  }

  public int wholeLength() {
    return length + sharedBytes;
  }

  /** Leaves room for the length of what follows, which {@link #endSized} fills in. */
  public int beginSized() {
    return putByte(0).length;
  }

  public void endSized(int start) {
    int count =
        sharedBytes == 0
            ? length - start
            : parts(start).stream().mapToInt(ByteBuffer::remaining).sum();
    int extra = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(count | 1)) / 7;
    if (extra > 0) {
      reserve(extra);
      System.arraycopy(bytes, start, bytes, start + extra, length - start);
      length += extra;
      if (shared != null && sharedBytes > 0) {
        shared.replaceAll(
            each ->
                each.position < start
                    ? each
                    : new Shared(each.position + extra, each.bytes, each.isTail));
      }
    }
    for (int i = 0; i <= extra; i++) {
      bytes[start - 1 + i] = (byte) (((count >>> (7 * i)) & 0x7F) | (i < extra ? 0x80 : 0));
    }
  }

  /** The backing array, valid up to {@link #length} until the next put. */
  public byte[] array() {
    return bytes;
  }

  public int length() {
    return length;
  }

  public byte[] toBytes() {
    if (sharedBytes == 0) {
      return Arrays.copyOf(bytes, length);
    }
    ByteBuffer whole = ByteBuffer.allocate(wholeLength());
    parts(0).forEach(whole::put);
    return whole.array();
  }

  /** Takes back what was put after a position. Nothing shared may lie there. */
  public void cutAt(int position) {
    length = Math.min(length, position);
  }

  public void clear() {
    length = 0;
    precedent = null;
    if (shared != null && sharedBytes > 0) {
      shared.clear();
      sharedBytes = 0;
    }
  }

  /** A value written earlier, to which later ones may refer: see {@link Decoder#precedent}. */
  public @Nullable Object precedent() {
    return precedent;
  }

  public void setPrecedent(Object written) {
    precedent = written;
  }

  private void reserve(int count) {
    if (bytes.length - length < count) {
      if (length > limit || count > limit) {
        throw new BufferOverflowException();
      }
      int needed = Math.addExact(length, count);
      // After an exact fit, the next small field would double a buffer of megabytes.
      int room =
          Math.max(bytes.length * 2, Math.addExact(needed, count < LARGE_BYTES ? 0 : count / 64));
      bytes =
          Arrays.copyOf(
              bytes, needed <= USUAL_MOST_BYTES ? Math.min(room, USUAL_MOST_BYTES) : room);
    }
  }
}
