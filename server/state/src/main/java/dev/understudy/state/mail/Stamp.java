package dev.understudy.state.mail;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.nio.ByteBuffer;

/**
 * Orders the messages from one partition to another. Terms rise through failovers and recoveries,
 * so a stamp is never used twice.
 *
 * @param restores how many it has come through. A new cluster's terms start low, so a stamp with
 *     more of them is the earlier one.
 * @param index that of the write which sent it
 * @param ordinal counts that write's messages for one partition
 */
public record Stamp(int restores, long term, long index, int ordinal) implements Comparable<Stamp> {
  /** Before that of any message. */
  public static final Stamp NONE = new Stamp(Integer.MAX_VALUE, 0, 0, 0);

  static final Stamp LAST = new Stamp(0, Long.MAX_VALUE, 0, 0);
  static final int BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  public Stamp plus(int messages) {
    return new Stamp(restores, term, index, ordinal + messages);
  }

  Stamp restored() {
    return hasTermOf(NONE) ? this : new Stamp(restores + 1, term, index, ordinal);
  }

  boolean hasTermOf(Stamp other) {
    return term == other.term && restores == other.restores;
  }

  public boolean isAfter(Stamp other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Stamp other) {
    if (restores != other.restores) {
      return Integer.compare(other.restores, restores);
    } else if (term != other.term) {
      return Long.compare(term, other.term);
    }
    return index == other.index
        ? Integer.compare(ordinal, other.ordinal)
        : Long.compare(index, other.index);
  }

  public void encode(Encoder out) {
    out.putVar(restores).putVar(term).putVar(index).putVar(ordinal);
  }

  public static Stamp decode(Decoder in) {
    return new Stamp(in.getVarInt(), in.getVar(), in.getVar(), in.getVarInt());
  }

  /** The bytes sort as the stamps do. */
  ByteBuffer put(ByteBuffer out) {
    return out.putInt(Integer.MAX_VALUE - restores).putLong(term).putLong(index).putInt(ordinal);
  }

  static Stamp get(ByteBuffer in) {
    return new Stamp(Integer.MAX_VALUE - in.getInt(), in.getLong(), in.getLong(), in.getInt());
  }
}
