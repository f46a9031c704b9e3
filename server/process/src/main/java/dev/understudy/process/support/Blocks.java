package dev.understudy.process.support;

import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Blocks of any size in a file, each after its length, that length's complement and a checksum. */
public final class Blocks {
  public static final int HEADER_BYTES = 12;

  private Blocks() {}

  public static void append(OutputStream out, byte[] block, int length) throws IOException {
    out.write(
        new Encoder(HEADER_BYTES)
            .putInt(length)
            .putInt(~length)
            .putInt(Checksums.of(block, 0, length))
            .toBytes());
    out.write(block, 0, length);
  }

  /** Null at the end, where a process that was killed may have left a part of a block. */
  public static byte @Nullable [] next(InputStream in, Path file) throws IOException {
    Decoder header = new Decoder(in.readNBytes(HEADER_BYTES));
    if (header.remaining() < HEADER_BYTES) {
      return null;
    }
    int length = header.getInt();
    if (length >= 0 && header.getInt() == ~length) {
      byte[] block = in.readNBytes(length);
      if (block.length < length) {
        return null;
      } else if (header.getInt() == Checksums.of(block, 0, length)) {
        return block;
      }
    }
    throw new IllegalArgumentException(file + " is damaged: a block fails its checksum");
  }
}
