package dev.understudy.protocol.wire;

import java.util.zip.CRC32C;

/** The checksum of every format: CRC-32C. */
public final class Checksums {
  private Checksums() {}

  public static int of(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** Also covers where the bytes belong, so that whole bytes in the wrong place fail it too. */
  public static int placed(byte[] bytes, int offset, int length, long place) {
    return of(bytes, offset, length) ^ Long.hashCode(place);
  }

  /** The same of all that follows a position in an encoder. */
  public static int placed(Encoder out, int from, long place) {
    CRC32C crc = new CRC32C();
    out.feed(crc, from);
    return (int) crc.getValue() ^ Long.hashCode(place);
  }
}
