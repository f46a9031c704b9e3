package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.service.call.CommandHeader;
import dev.understudy.service.call.Results;
import dev.understudy.service.encoding.Scalars;
import dev.understudy.service.encoding.Tuples;
import dev.understudy.service.encoding.ValueCodec;
import dev.understudy.service.schema.Shape;

/** What the converter of released heap data must know of this package. Nothing else uses it. */
public final class ReleasedEncodings {
  private ReleasedEncodings() {}

  /** How much of a result its digest covers: of an exception, only the class. */
  public static int digestedLength(byte[] result) {
    return Results.lengthWithoutMessage(result);
  }

  /** A result as the releases before 0.4 gave it. */
  public static byte[] earlierResult(Shape shape, byte[] result) {
    return Results.asEarlierReleases(shape, result);
  }

  /** How many bytes of a command come before its arguments. */
  public static int headingLength(byte[] command) {
    Decoder in = new Decoder(command);
    CommandHeader.read(in);
    return in.position();
  }

  /** Whether a service's field holds something that the framework gave it. */
  public static boolean isOffered(Object value) {
    return value instanceof WriteContext || value instanceof ValueCodec;
  }

  /** Reads the start of a record, and returns where it ends. */
  public static int enterRecord(Decoder in) {
    return Tuples.readEnd(in);
  }

  public static boolean hasField(Shape field, Decoder in, int end) {
    return Tuples.has(field, in, end);
  }

  public static void skipScalar(Shape.Kind kind, Decoder in) {
    Scalars.skip(kind, in);
  }
}
