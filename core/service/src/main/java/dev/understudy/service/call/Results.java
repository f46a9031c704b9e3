package dev.understudy.service.call;

import dev.understudy.api.ServiceException;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.Misuse;
import dev.understudy.service.encoding.Scalars;
import dev.understudy.service.encoding.Strings;
import dev.understudy.service.schema.Shape;
import java.util.Objects;

/** The encoding of what a method returned or threw. */
public final class Results {
  private static final int RETURNED = 0;
  private static final int THREW = 1;
  private static final int MAX_DETAIL_CHARS = 4096;

  private Results() {}

  /** Starts a result, which the returned value should follow. */
  static Encoder returned(Encoder out) {
    return out.putByte(RETURNED);
  }

  static byte[] threw(Throwable thrown) {
    String detail = hasStableMessage(thrown) ? Objects.toString(thrown.getMessage(), "") : "";
    return threw(thrown.getClass().getName(), detail);
  }

  static byte[] threw(String type, String detail) {
    return new Encoder(64)
        .putByte(THREW)
        .putString(type)
        .putString(detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS)))
        .toBytes();
  }

  /**
   * HotSpot throws these without their message once the code is hot, so replicas would disagree on
   * the result.
   */
  private static boolean hasStableMessage(Throwable thrown) {
    return !(thrown instanceof NullPointerException
        || thrown instanceof ArithmeticException
        || thrown instanceof ArrayIndexOutOfBoundsException
        || thrown instanceof ArrayStoreException
        || thrown instanceof ClassCastException);
  }

  /** How much of a result comes before an exception's message. */
  public static int lengthWithoutMessage(byte[] result) {
    if (result.length == 0 || result[0] != THREW) {
      return result.length;
    }
    Decoder in = new Decoder(result, 1, result.length - 1);
    in.skip(in.getCount());
    return in.position();
  }

  static boolean wasReturned(byte[] result) {
    return result[0] == RETURNED;
  }

  /** The same result, as releases that could not send half a surrogate pair gave it. */
  public static byte[] asEarlierReleases(Shape shape, byte[] result) {
    try {
      if (wasReturned(result)) {
        shape.walk(open(result), Results::requireWhole);
      }
      return result;
    } catch (IllegalArgumentException bad) {
      return threw(Misuse.inResult(bad));
    }
  }

  private static void requireWhole(Shape.Kind kind, Decoder in) {
    if (kind == Shape.Kind.STRING) {
      Strings.requireWhole(Strings.read(in));
    } else {
      Scalars.skip(kind, in);
    }
  }

  /** The returned value's bytes. Throws {@link ServiceException} if the method threw. */
  public static Decoder open(byte[] result) {
    Decoder in = new Decoder(result);
    if (in.getByte() == THREW) {
      throw new ServiceException(in.getString(), in.getString());
    }
    return in;
  }
}
