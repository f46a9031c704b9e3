package dev.understudy.process.recording;

import java.io.BufferedInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The format of a recording: a line that names it, and then {@link Blocks}. The first holds the
 * {@link Setup}, and the others hold whole events.
 */
public final class RecordingFile {
  public static final String SUFFIX = ".recording";

  private static final byte[] HEAD = "Understudy recording 2\n".getBytes(StandardCharsets.US_ASCII);

  private RecordingFile() {}

  static OutputStream create(Path file) throws IOException {
    OutputStream out = new FileOutputStream(Files.createFile(file).toFile());
    out.write(HEAD);
    return out;
  }

  static InputStream open(Path file) throws IOException {
    InputStream in = new BufferedInputStream(Files.newInputStream(file));
    if (!Arrays.equals(in.readNBytes(HEAD.length), HEAD)) {
      in.close();
      throw new IllegalArgumentException(file + " is not a recording that this build can read");
    }
    return in;
  }
}
