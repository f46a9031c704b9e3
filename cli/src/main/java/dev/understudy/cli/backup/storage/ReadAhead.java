package dev.understudy.cli.backup.storage;

import dev.understudy.cli.backup.storage.Pieces.Piece;
import dev.understudy.process.support.Waiting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;

/** Reads an archive from its start, many objects at once, since it has one for every second. */
final class ReadAhead extends InputStream {
  private static final int MOST_OBJECTS = 64;
  private static final long ENOUGH_BYTES = Versions.PIECE_BYTES;

  private final Bucket bucket;
  private final ArrayDeque<Piece> unasked;
  private final ArrayDeque<FutureTask<byte[]>> asked = new ArrayDeque<>();
  private long askedBytes;
  private ByteArrayInputStream current = new ByteArrayInputStream(new byte[0]);

  ReadAhead(Bucket bucket, List<Piece> pieces) {
    this.bucket = bucket;
    unasked = new ArrayDeque<>(pieces);
  }

  @Override
  public int read() throws IOException {
    return current().read();
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    return length == 0 ? 0 : current().read(into, offset, length);
  }

  private ByteArrayInputStream current() throws IOException {
    if (current.available() == 0) {
      askMore();
      if (!asked.isEmpty()) {
        byte[] next = Pieces.await(asked.remove());
        askedBytes -= next.length;
        current = new ByteArrayInputStream(next);
      }
    }
    return current;
  }

  private void askMore() {
    while (!unasked.isEmpty() && asked.size() < MOST_OBJECTS && askedBytes < ENOUGH_BYTES) {
      Piece piece = unasked.remove();
      FutureTask<byte[]> reading =
          new FutureTask<>(() -> bucket.get(piece.key(), 0, Math.toIntExact(piece.bytes())));
      asked.add(reading);
      askedBytes += piece.bytes();
      var unused = Waiting.inBackground("read-ahead", Executors.callable(reading));
    }
  }
}
