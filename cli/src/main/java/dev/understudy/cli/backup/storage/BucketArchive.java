package dev.understudy.cli.backup.storage;

import dev.understudy.cli.backup.storage.Control.Log;
import dev.understudy.cli.backup.storage.Control.Span;
import dev.understudy.cli.backup.storage.Pieces.Piece;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An archive as objects, one or more for each sync: {@code logs/NAME.TERM.OFFSET}. */
final class BucketArchive implements Storage.Appender {
  static final String FOLDER = "logs/";
  static final Pattern KEY = Pattern.compile(FOLDER + "([^/]+)\\.([0-9a-f]{8})\\.[0-9a-f]{16}");

  private static final int MOST_UNSENT_BYTES = 256 << 20;

  /** Each sync costs two requests. */
  private static final long PAUSE_MILLIS = 1000;

  private final Bucket bucket;
  private final Control control;
  private final String name;
  private final String endName;
  private final long term;
  private final List<Span> spans = new ArrayList<>();
  private ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private long sentBytes;

  BucketArchive(Bucket bucket, Control control, String name, String endName, long bytes) {
    this.bucket = bucket;
    this.control = control;
    this.name = name;
    this.endName = endName;
    term = control.state().term();
    sentBytes = bytes;
    Log earlier = control.state().archives().get(name);
    if (earlier != null) {
      earlier.spans().stream().filter(span -> span.offset() < bytes).forEach(spans::add);
    }
    spans.add(new Span(term, bytes));
  }

  /** As far as none is missing. */
  static List<Piece> piecesOf(Bucket bucket, String name, Log log) throws IOException {
    Sizes sizes = new Sizes(bucket, FOLDER + name + ".");
    List<Piece> pieces = new ArrayList<>();
    long offset = 0;
    for (int at = 0; at < log.spans().size(); at++) {
      long end = at + 1 < log.spans().size() ? log.spans().get(at + 1).offset() : log.bytes();
      while (offset < end) {
        String key = keyOf(name, log.spans().get(at).term(), offset);
        long bytes = Math.min(end - offset, sizes.of(key));
        if (bytes == 0) {
          return pieces;
        }
        pieces.add(new Piece(key, offset, bytes));
        offset += bytes;
      }
    }
    return pieces;
  }

  /** Whether an object is of an earlier term, and of none of that state's archives. */
  static boolean isLeftOver(String key, Control.State state, Predicate<String> isOfABackup) {
    Matcher parts = KEY.matcher(key);
    return parts.matches()
        && isOfABackup.test(parts.group(1))
        && Long.parseLong(parts.group(2), 16) < state.term()
        && !state.archives().containsKey(parts.group(1));
  }

  private static String keyOf(String name, long term, long offset) {
    return "%s%s.%08x.%016x".formatted(FOLDER, name, term, offset);
  }

  @Override
  public synchronized void write(byte[] bytes) throws IOException {
    if (unsent.size() > MOST_UNSENT_BYTES) {
      throw new IOException(bucket + " does not take the log as fast as it grows");
    }
    unsent.write(bytes);
  }

  private synchronized byte[] takeUnsent() {
    byte[] taken = unsent.toByteArray();
    unsent = new ByteArrayOutputStream();
    return taken;
  }

  @Override
  public void sync(long bytes, byte[] end) throws IOException {
    byte[] all = takeUnsent();
    for (int from = 0; from < all.length; from += Versions.PIECE_BYTES) {
      byte[] piece =
          Arrays.copyOfRange(all, from, Math.min(all.length, from + Versions.PIECE_BYTES));
      bucket.put(keyOf(name, term, sentBytes), piece);
      sentBytes += piece.length;
    }
    if (sentBytes < bytes) {
      throw new IOException("an earlier upload to " + bucket + " has failed");
    }
    control.change(
        state -> {
          Map<String, Log> archives = new HashMap<>(state.archives());
          archives.put(name, new Log(spans, bytes, endName, end));
          return state.withArchives(archives);
        });
  }

  @Override
  public long pauseMillis() {
    return PAUSE_MILLIS;
  }

  @Override
  public void close() {}
}
