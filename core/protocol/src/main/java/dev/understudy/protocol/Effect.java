package dev.understudy.protocol;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import java.util.Arrays;

/**
 * What became of a write on the primary. Replicas apply this, and do not run the write.
 *
 * @param result what the caller is told, once the entry is committed
 * @param bytes holds the row changes, from the offset on for that length
 */
public record Effect(Kind kind, byte[] result, byte[] bytes, int offset, int length) {
  /** No write may change more, so that its entry fits in a frame with its command and result. */
  public static final int MAX_CHANGE_BYTES = 16 << 20;

  private static final byte[] NO_CHANGES = {};

  /** Whether the write ran, or why not. The log holds the ordinal. */
  public enum Kind {
    /** Its result is remembered under its id. A call that was dropped has no changes. */
    RAN(Status.OK),
    REPEATED(Status.OK),
    EXPIRED(Status.EXPIRED),
    REFUSED(Status.OVERLOADED);

    private static final Kind[] ALL = values();

    private final Status status;

    Kind(Status status) {
      this.status = status;
    }
  }

  /** An effect that changes no row. */
  public Effect(Kind kind, byte[] result) {
    this(kind, result, NO_CHANGES, 0, 0);
  }

  public Status status() {
    return kind.status;
  }

  /** Whether the other has the same result and changes. */
  public boolean matches(Effect other) {
    return kind == other.kind
        && Arrays.equals(result, other.result)
        && Arrays.equals(
            bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
  }

  void encode(Encoder out) {
    out.putByte(kind.ordinal()).putBytes(result).putVar(length).putShared(bytes, offset, length);
  }

  /** Decodes an effect whose changes stay in the decoder's array. */
  static Effect view(Decoder in) {
    Kind kind = Records.choose(Kind.ALL, in.getByte());
    byte[] result = in.getBytes();
    int length = in.getCount();
    return new Effect(kind, result, in.array(), in.skip(length), length);
  }

  static void skip(Decoder in) {
    Records.choose(Kind.ALL, in.getByte());
    in.skip(in.getCount());
    in.skip(in.getCount());
  }

  @Override
  public String toString() {
    return kind + " (" + length + " bytes of changes)";
  }
}
