package dev.understudy.runtime.faults;

import dev.understudy.runtime.disk.Storage;
import java.io.IOException;
import java.util.Arrays;

/**
 * A sequential file that can tell what a write is about to replace. It reads well ahead, since a
 * direct write empties the page cache around it, and a read before each would double its time.
 */
final class ReadableSequential implements Storage.Handle {
  private static final int AHEAD_BYTES = 256 << 10;

  private final Storage.Handle writer;
  private final Storage.Handle reader;

  /** The file's bytes from {@link #aheadAt} on, without the zeros that may follow a write. */
  private byte[] ahead = new byte[0];

  private long aheadAt;

  ReadableSequential(Storage.Handle writer, Storage.Handle reader) {
    this.writer = writer;
    this.reader = reader;
  }

  @Override
  public byte[] read(long position, int length) throws IOException {
    if (!holds(position, length)) {
      ahead = reader.read(position, Math.max(length, AHEAD_BYTES));
      aheadAt = position;
    }
    int from = (int) (position - aheadAt);
    return Arrays.copyOfRange(ahead, from, Math.min(ahead.length, from + length));
  }

  @Override
  public void write(long position, byte[] bytes, int length) throws IOException {
    writer.write(position, bytes, length);
    if (holds(position, length)) {
      System.arraycopy(bytes, 0, ahead, (int) (position - aheadAt), length);
    } else {
      ahead = new byte[0];
    }
  }

  private boolean holds(long position, int length) {
    return position >= aheadAt && position + length <= aheadAt + ahead.length;
  }

  @Override
  public void sync() throws IOException {
    writer.sync();
  }

  @Override
  public void close() throws IOException {
    reader.close();
    writer.close();
  }
}
