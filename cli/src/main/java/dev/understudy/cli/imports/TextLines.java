package dev.understudy.cli.imports;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** The lines of a plain or gzipped file, in UTF-8 or, after its mark, UTF-16. */
final class TextLines implements Closeable {
  /** A longer line is cut just beyond this, since a file may be one line of any size. */
  static final int MOST_CHARS = 32 << 20;

  private static final int BUFFER_SIZE = 1 << 16;

  /** Stands for bytes that are no text. No argument may hold it, so its line is bad. */
  private static final String HALF_A_PAIR = "\uD800";

  private final Reader reader;
  private final char[] buffer = new char[BUFFER_SIZE];
  private String block = "";
  private int position;

  /** That of the last line, or 0. */
  private char ending;

  TextLines(Path file) throws IOException {
    InputStream stored = new BufferedInputStream(Files.newInputStream(file), BUFFER_SIZE);
    try {
      // The JDK's reader takes a damaged header of a later part for the end of the file.
      InputStream in =
          firstTwoBytes(stored) == GZIPInputStream.GZIP_MAGIC
              ? new BufferedInputStream(new GzipCompressorInputStream(stored, true), BUFFER_SIZE)
              : stored;
      int mark = firstTwoBytes(in);
      reader =
          new InputStreamReader(
              in,
              (mark == 0xFEFF || mark == 0xFFFE ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8)
                  .newDecoder()
                  .onMalformedInput(CodingErrorAction.REPLACE)
                  .replaceWith(HALF_A_PAIR));
    } catch (IOException unread) {
      stored.close();
      throw unread;
    }
  }

  private static int firstTwoBytes(InputStream in) throws IOException {
    in.mark(2);
    int both = in.read() | in.read() << 8;
    in.reset();
    return both;
  }

  /** Null at the end. Files that were joined may have a byte order mark on any line. */
  @Nullable String next() throws IOException {
    StringBuilder line = null;
    while (position < block.length() || fill()) {
      int from = position;
      while (position < block.length() && buffer[position] != '\n' && buffer[position] != '\r') {
        position++;
      }
      boolean isWhole = position < block.length();
      String piece = block.substring(from, position);
      boolean endsEarlierLine = ending == '\r' && piece.isEmpty() && buffer[position] == '\n';
      ending = isWhole ? buffer[position++] : 0;
      if (line == null && isWhole) {
        if (!endsEarlierLine) {
          return withoutMark(piece);
        }
      } else {
        line = line == null ? new StringBuilder() : line;
        line.append(piece, 0, Math.min(piece.length(), MOST_CHARS + 2 - line.length()));
        if (isWhole) {
          break;
        }
      }
    }
    return line == null ? null : withoutMark(line.toString());
  }

  private static String withoutMark(String line) {
    return line.startsWith("\uFEFF") ? line.substring(1) : line;
  }

  private boolean fill() throws IOException {
    block = new String(buffer, 0, Math.max(0, reader.read(buffer)));
    position = 0;
    return !block.isEmpty();
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
