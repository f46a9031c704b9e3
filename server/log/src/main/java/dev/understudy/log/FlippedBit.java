package dev.understudy.log;

/**
 * Finds the one wrong bit that explains a failed CRC32C. The checksum is linear, so the difference
 * between the stored and the computed value depends only on that bit's distance from the end.
 */
final class FlippedBit {
  private static final int POLYNOMIAL = 0x82F63B78;

  private FlippedBit() {}

  /** The bit's number among that many bytes, lowest bit first, or -1 if no single bit will do. */
  static long locate(int checksumDifference, int length) {
    int difference = POLYNOMIAL;
    for (long bit = 8L * length - 1; bit >= 0; bit--) {
      if (difference == checksumDifference) {
        return bit;
      }
      difference = (difference >>> 1) ^ (-(difference & 1) & POLYNOMIAL);
    }
    return -1;
  }
}
