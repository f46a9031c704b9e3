package dev.understudy.raft;

import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The unit of both of a manager's files: magic, checksum, length, format version, then a record.
 * The checksum also covers the frame's position, so a frame is valid only where it was written.
 */
final class Frame {
  static final int FORMAT_VERSION = 3;

  private static final int MAGIC = 0x54465255;
  private static final int CHECKSUM_AT = 4;
  private static final int LENGTH_AT = 8;
  private static final int HEADER_BYTES = 16;

  /** A valid frame's record, and the frame's length. */
  record Found<T>(T value, int length) {}

  private Frame() {}

  static <T> byte[] encode(Codec<T> codec, T value, long position) {
    Encoder out = new Encoder(512).putInt(MAGIC).putInt(0).putInt(0).putInt(FORMAT_VERSION);
    codec.encode(value, out);
    out.setInt(LENGTH_AT, out.length());
    out.setInt(CHECKSUM_AT, checksum(out.array(), 0, out.length(), position));
    return out.toBytes();
  }

  /** The frame at an offset of these bytes, which was read from that position; null if invalid. */
  static <T> @Nullable Found<T> decode(Codec<T> codec, byte[] bytes, int offset, long position) {
    int available = bytes.length - offset;
    if (available < HEADER_BYTES || bytes[offset] != (byte) MAGIC) {
      return null;
    }
    Decoder header = new Decoder(bytes, offset, HEADER_BYTES);
    int magic = header.getInt();
    int checksum = header.getInt();
    int length = header.getInt();
    int version = header.getInt();
    if (magic != MAGIC
        || length < HEADER_BYTES
        || length > available
        || checksum != checksum(bytes, offset, length, position)) {
      return null;
    }
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IllegalStateException(
          "this manager directory has format %d, and this release reads up to %d"
              .formatted(version, FORMAT_VERSION));
    }
    byte[] body = Arrays.copyOfRange(bytes, offset + HEADER_BYTES, offset + length);
    body = version == 1 ? ReleasedFormats.firstRecord(body) : body;
    return new Found<>(codec.decode(new Decoder(body)), length);
  }

  private static int checksum(byte[] bytes, int offset, int length, long position) {
    return Checksums.placed(bytes, offset + LENGTH_AT, length - LENGTH_AT, position);
  }
}
