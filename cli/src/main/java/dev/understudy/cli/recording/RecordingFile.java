package dev.understudy.cli.recording;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.io.BufferedInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The format of a recording: a line that names it, and then blocks, each after its length and
 * checksum. The first holds the {@link Setup}, and the others hold whole events.
 */
final class RecordingFile {
  static final String SUFFIX = ".recording";

  private static final byte[] HEAD = "Understudy recording 1\n".getBytes(StandardCharsets.US_ASCII);
  private static final int FRAME_BYTES = 12;

  private RecordingFile() {}

  static OutputStream create(Path file) throws IOException {
    OutputStream out = new FileOutputStream(Files.createFile(file).toFile());
    out.write(HEAD);
    return out;
  }

  static void append(OutputStream out, byte[] block, int length) throws IOException {
    int digest = (int) Tape.digest(0, block, length);
    out.write(new Encoder(FRAME_BYTES).putInt(length).putInt(~length).putInt(digest).toBytes());
    out.write(block, 0, length);
  }

  static InputStream open(Path file) throws IOException {
    InputStream in = new BufferedInputStream(Files.newInputStream(file));
    if (!Arrays.equals(in.readNBytes(HEAD.length), HEAD)) {
      in.close();
      throw new IllegalArgumentException(file + " is not a recording that this build can read");
    }
    return in;
  }

  /** Null at the end, where a process that was killed may have left a part of a block. */
  static byte @Nullable [] next(InputStream in, Path file) throws IOException {
    Decoder frame = new Decoder(in.readNBytes(FRAME_BYTES));
    if (frame.remaining() < FRAME_BYTES) {
      return null;
    }
    int length = frame.getInt();
    if (length >= 0 && frame.getInt() == ~length) {
      byte[] block = in.readNBytes(length);
      if (block.length < length) {
        return null;
      } else if (frame.getInt() == (int) Tape.digest(0, block)) {
        return block;
      }
    }
    throw new IllegalArgumentException(file + " is damaged: a block fails its checksum");
  }
}
