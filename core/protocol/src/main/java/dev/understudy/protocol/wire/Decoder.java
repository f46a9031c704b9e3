package dev.understudy.protocol.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads what an {@link Encoder} wrote. Bad input throws {@link MalformedException}, and never makes
 * it allocate more than the input's size.
 */
public final class Decoder {
  private final byte[] bytes;
  private final int end;
  private int position;
  private int mostItems = Integer.MAX_VALUE;
  private @Nullable Decoder outer;
  private @Nullable Object precedent;
  private boolean isLent = true;
  private byte @Nullable [] tail;

  /** Of the tail, until it is read. */
  private int tailBytes;

  public Decoder(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public Decoder(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  /** An unsigned byte. */
  public int getByte() {
    return bytes[skip(1)] & 0xFF;
  }

  public boolean getBoolean() {
    return getByte() != 0;
  }

  public int getInt() {
    return (int) Encoder.INT.get(bytes, skip(4));
  }

  /** What {@link #getInt} would read there. */
  public static int intAt(byte[] bytes, int position) {
    return (int) Encoder.INT.get(bytes, position);
  }

  public long getLong() {
    return (long) Encoder.LONG.get(bytes, skip(8));
  }

  public long getVar() {
    long value = 0;
    int at = position;
    for (int shift = 0; shift < 64; shift += 7) {
      if (at >= end) {
        throw new MalformedException("the input ends early");
      }
      byte next = bytes[at++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        position = at;
        return value;
      }
    }
    throw new MalformedException("a number runs past 64 bits");
  }

  /** A variable-length value from 0 to {@link Integer#MAX_VALUE}. */
  public int getVarInt() {
    long value = getVar();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedException(value + " is out of range");
    }
    return (int) value;
  }

  public long getSigned() {
    long value = getVar();
    return (value >>> 1) ^ -(value & 1);
  }

  /** The number of items that follow, each of which takes at least a byte. */
  public int getCount() {
    int count = getVarInt();
    if (count > remaining()) {
      throw new MalformedException(count + " items cannot fit in " + remaining() + " bytes");
    }
    return count;
  }

  void limitLists(int items) {
    mostItems = items;
  }

  /** As {@link #getCount}, for items that each become an object. */
  int getListSize() {
    int count = getCount();
    if (count > mostItems) {
      throw new MalformedException("a list of " + count + " is over the limit of " + mostItems);
    }
    return count;
  }

  public byte[] getBytes() {
    int from = skip(getCount());
    return Arrays.copyOfRange(bytes, from, position);
  }

  /**
   * A frame that was gathered from pieces. It may go on with so many bytes that only {@link
   * #getTail} can read, and that are null if they were dropped.
   */
  static Decoder ofPieces(byte[] head, byte @Nullable [] tail, int tailBytes) {
    Decoder made = new Decoder(head);
    made.isLent = false;
    made.tail = tail;
    made.tailBytes = tailBytes;
    return made;
  }

  /** Whether the array may be used again, so that what is kept of it must be copied. */
  public boolean isLent() {
    return outer == null ? isLent : outer.isLent();
  }

  /** Reads what {@link Encoder#putTail} wrote. It is null if the receiver had no room for it. */
  public byte @Nullable [] getTail() {
    if (tailBytes > 0) {
      Decoder ahead = fork();
      if (ahead.getVar() == tailBytes && ahead.remaining() == 0) {
        position = end;
        tailBytes = 0;
        return tail;
      }
    }
    return getBytes();
  }

  public String getString() {
    int from = skip(getCount());
    return new String(bytes, from, position - from, StandardCharsets.UTF_8);
  }

  /** Passes over a length and so many bytes, and returns a decoder of those. */
  Decoder getSized() {
    int count = getVarInt();
    boolean hasTail = tailBytes > 0 && count == remaining() + tailBytes;
    count -= hasTail ? tailBytes : 0;
    Decoder part = new Decoder(bytes, skip(count), count);
    if (hasTail) {
      part.tail = tail;
      part.tailBytes = tailBytes;
      tailBytes = 0;
    }
    part.outer = this;
    part.mostItems = mostItems;
    return part;
  }

  /** A value read earlier from the same input, such as a frame, of which later ones omit parts. */
  public @Nullable Object precedent() {
    return outer == null ? precedent : outer.precedent();
  }

  public void setPrecedent(Object read) {
    if (outer == null) {
      precedent = read;
    } else {
      outer.setPrecedent(read);
    }
  }

  /** Passes over bytes, and returns the position of the first. */
  public int skip(int count) {
    if (count < 0 || count > end - position) {
      throw new MalformedException("the input ends early");
    }
    position += count;
    return position - count;
  }

  /** Another decoder that goes on from here by itself. */
  public Decoder fork() {
    return new Decoder(bytes, position, remaining());
  }

  /** The array that positions refer to. */
  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }
}
