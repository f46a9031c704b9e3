package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.schema.Shape;

/** The framing of fields in order, which records and argument lists share. */
public final class Tuples {
  private Tuples() {}

  /** Leaves room for a record's length, and returns where its fields start. */
  public static int begin(Encoder out) {
    return out.putInt(0).length();
  }

  public static void finish(Encoder out, int start) {
    out.setInt(start - Integer.BYTES, out.length() - start);
  }

  /** Reads a record's length, and returns where its fields end. */
  public static int readEnd(Decoder in) {
    int length = in.getInt();
    if (length < 0 || length > in.remaining()) {
      throw new MalformedException("a record is longer than its input");
    }
    return in.position() + length;
  }

  /** Whether the next field was written. Only an optional one may be missing. */
  public static boolean has(Shape field, Decoder in, int end) {
    if (in.position() < end) {
      return true;
    } else if (field.isOptional()) {
      return false;
    }
    throw new MalformedException("a value of type " + field + " is missing");
  }

  public static void checkEnd(Decoder in, int end) {
    if (in.position() != end) {
      throw new MalformedException("it has a field or argument that is not known");
    }
  }

  /** Passes over the fields that a later version added. */
  public static void skipRest(Decoder in, int end) {
    in.skip(end - in.position());
  }
}
