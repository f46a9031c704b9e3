package dev.understudy.cli.backup.storage;

import dev.understudy.cli.backup.storage.Pieces.Piece;
import java.io.IOException;
import java.io.InputStream;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Files as objects that never change: {@code files/NAME.TERM-RANDOM.OFFSET}. The last of a file is
 * written last, and its key ends with {@code .end}.
 */
final class Versions {
  static final String FOLDER = "files/";

  /** A failed upload repeats no more, and needs no multipart upload that could be left behind. */
  static final int PIECE_BYTES = 16 << 20;

  private static final Pattern KEY =
      Pattern.compile(FOLDER + "([^/]+)\\.([0-9a-f]{8}-[0-9a-f]{16})\\.([0-9a-f]{16})(\\.end)?");
  private static final SecureRandom RANDOM = new SecureRandom();

  /** One writing of a file. */
  record Version(String name, String id, List<Piece> pieces) {
    long term() {
      return termOf(id);
    }
  }

  private Versions() {}

  static long termOf(String id) {
    return Long.parseLong(id, 0, 8, 16);
  }

  /** The version that an object is of, or empty if it is no such object. */
  static String idOf(String key) {
    Matcher parts = KEY.matcher(key);
    return parts.matches() ? parts.group(2) : "";
  }

  /** Takes so many bytes, of which there is at least one. */
  static Version write(Bucket bucket, long term, String name, InputStream in, long bytes)
      throws IOException {
    String id = "%08x-%016x".formatted(term, RANDOM.nextLong());
    List<Piece> pieces = new ArrayList<>();
    for (long offset = 0; offset < bytes; offset += PIECE_BYTES) {
      byte[] piece = in.readNBytes(PIECE_BYTES);
      String key =
          "%s%s.%s.%016x%s"
              .formatted(FOLDER, name, id, offset, offset + PIECE_BYTES < bytes ? "" : ".end");
      bucket.put(key, piece);
      pieces.add(new Piece(key, offset, piece.length));
    }
    return new Version(name, id, pieces);
  }

  /** By id, those that lack no piece. */
  static Map<String, Version> list(Bucket bucket) throws IOException {
    Map<String, List<Piece>> begun = new HashMap<>();
    Map<String, Version> whole = new HashMap<>();
    for (Bucket.Listed each : bucket.list(FOLDER)) {
      Matcher parts = KEY.matcher(each.key());
      if (parts.matches()) {
        List<Piece> pieces = begun.computeIfAbsent(parts.group(2), absent -> new ArrayList<>(1));
        long offset = Long.parseLong(parts.group(3), 16);
        if (offset == (pieces.isEmpty() ? 0 : pieces.get(pieces.size() - 1).end())) {
          pieces.add(new Piece(each.key(), offset, each.bytes()));
          if (parts.group(4) != null) {
            whole.put(parts.group(2), new Version(parts.group(1), parts.group(2), pieces));
          }
        }
      }
    }
    return whole;
  }
}
