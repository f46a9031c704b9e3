package dev.understudy.service;

import java.util.SplittableRandom;

/** Changes encoded values a little, and keeps their lengths, so that they hash to other buckets. */
final class Disguise {
  private final SplittableRandom random;

  Disguise(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Takes the bytes of one value without parts. A constant or a boolean stays as it is. */
  void alter(Shape.Kind kind, byte[] bytes, int start, int end) {
    int bits = random.nextInt(16);
    switch (kind) {
      // The lowest bit of a number's first byte is its sign.
      case SHORT, INT, LONG -> {
        bytes[start] ^= (byte) (bits << 1);
        // A key may be a quotient, such as a day. The last byte stays, and with it the magnitude.
        for (int at = start + 1; at < end - 1; at++) {
          bytes[at] ^= (byte) random.nextInt(128);
        }
      }
      case BYTE, CHAR -> bytes[start] ^= (byte) bits;
      case FLOAT, DOUBLE -> bytes[start + 1] ^= (byte) bits;
      case STRING, BYTES -> bytes[end - 1] ^= (byte) (end - start > 1 ? bits : 0);
      case UUID -> bytes[end - 1] = (byte) Character.forDigit(bits, 16);
      case DECIMAL -> bytes[end - 1] = (byte) Character.forDigit(bits % 10, 10);
      case INSTANT -> bytes[end - 2] = (byte) Character.forDigit(bits % 10, 10);
      default -> {}
    }
  }
}
