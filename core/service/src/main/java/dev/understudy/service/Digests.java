package dev.understudy.service;

import java.util.zip.CRC32C;

/** Sums up results so that replicas that are alike in all that matters agree. */
public final class Digests {
  private Digests() {}

  /** Of an exception only the class counts, as a message may name an object or differ by JDK. */
  public static int ofResult(byte[] result) {
    return checksum(result, 0, Results.lengthWithoutMessage(result));
  }

  static int checksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
