package dev.understudy.state.rows;

import dev.understudy.api.Text;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.Objects;

/** Walks the {@link Changes} of a write where they lie, and is itself the present one. */
public final class ChangeCursor {
  /** Those that follow are in the group that its key names. */
  public static final int GROUP = 0;

  public static final int PUT = 1;
  public static final int DELETE = 2;

  /** Its value is the last key of the range. */
  public static final int DELETE_RANGE = 3;

  /** Has the keys. */
  public final byte[] bytes;

  public int kind;
  public int keyAt;
  public int keyLength;

  public byte[] valueBytes;
  public int valueAt;
  public int valueLength;

  private final Write write;
  private final Decoder in;

  ChangeCursor(Write write, byte[] bytes, int offset, int length) {
    this.write = write;
    this.bytes = bytes;
    valueBytes = bytes;
    in = new Decoder(bytes, offset, length);
  }

  /** Stands before the first change of an entry whose write ran. */
  public static ChangeCursor of(Entry entry) {
    Effect effect = Objects.requireNonNull(entry.effect());
    Write write = Objects.requireNonNullElse(entry.write(), Changes.NO_WRITE);
    return new ChangeCursor(write, effect.bytes(), effect.offset(), effect.length());
  }

  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    kind = in.getByte();
    keyLength = in.getCount();
    keyAt = in.skip(keyLength);
    if (kind == PUT) {
      readValue();
    } else if (kind == DELETE_RANGE) {
      readPiece(in.getCount() << 1);
    } else if (kind > DELETE_RANGE) {
      throw new MalformedException("a row change of the unknown kind " + kind);
    }
    return true;
  }

  public byte[] key() {
    return Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
  }

  public Text value() {
    return Text.view(valueBytes, valueAt, valueLength);
  }

  int compareKey(byte[] other) {
    return Arrays.compareUnsigned(bytes, keyAt, keyAt + keyLength, other, 0, other.length);
  }

  int compareValue(byte[] other) {
    return Arrays.compareUnsigned(
        valueBytes, valueAt, valueAt + valueLength, other, 0, other.length);
  }

  private void readValue() {
    int length = in.getVarInt();
    readPiece(in.getVarInt());
    if (valueLength == length) {
      return;
    }
    byte[] whole = new byte[length];
    System.arraycopy(valueBytes, valueAt, whole, 0, valueLength);
    for (int at = valueLength; at < length; at += valueLength) {
      readPiece(in.getVarInt());
      System.arraycopy(valueBytes, valueAt, whole, at, valueLength);
    }
    valueBytes = whole;
    valueAt = 0;
    valueLength = length;
  }

  /** The lowest bit of its head says whether it is a quote from the command. */
  private void readPiece(int head) {
    valueLength = head >>> 1;
    if ((head & 1) == 0) {
      valueBytes = bytes;
      valueAt = in.skip(valueLength);
    } else {
      valueBytes = write.bytes();
      valueAt = write.offset() + in.getVarInt();
      Objects.checkFromIndexSize(valueAt, valueLength, valueBytes.length);
    }
  }
}
