package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import java.util.zip.CRC32C;

/** Sums up results and states so that replicas that are alike in all that matters agree. */
public final class Digests {
  private Digests() {}

  /** Of an exception only the class counts, as a message may name an object or differ by JDK. */
  public static int ofResult(byte[] result) {
    return checksum(result, 0, Results.lengthWithoutMessage(result));
  }

  /**
   * The order in a list does not count: a service may save a hash table as one, and equal tables
   * list their entries in different orders.
   */
  static long ofState(Shape shape, Decoder in) {
    long digest = 0;
    switch (shape.kind()) {
      case RECORD -> {
        int end = Tuples.readEnd(in);
        for (int i = 0; i < shape.parts().size() && Tuples.has(shape.part(i), in, end); i++) {
          digest = mix(digest + ofState(shape.part(i), in));
        }
      }
      case OPTIONAL -> digest = in.getBoolean() ? ofState(shape.part(0), in) : 0;
      case LIST, SET, MAP -> {
        for (int left = in.getCount(); left > 0; left--) {
          long item = 0;
          for (Field part : shape.parts()) {
            item = mix(item + ofState(part.shape(), in));
          }
          digest += item;
        }
      }
      default -> {
        int start = in.position();
        Scalars.skip(shape.kind(), in);
        digest = checksum(in.array(), start, in.position() - start);
      }
    }
    return mix(digest);
  }

  private static int checksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private static long mix(long value) {
    long mixed = (value + 1) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }
}
