package dev.understudy.cli.backup;

import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.process.support.Blocks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An archive that is open for appending, with the file that tells its end. */
final class ArchiveFile implements AutoCloseable {
  private static final int WRITE_BYTES = 256 << 10;

  private final Storage.Appender appender;
  private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();

  /** What follows a write that has failed would be at the wrong place. */
  private @Nullable IOException failure;

  /** Drops what follows that end. */
  ArchiveFile(BackupDirectory directory, BackupManifest backup, Archive.End end)
      throws IOException {
    appender =
        directory
            .storage()
            .append(directory.archive(backup), directory.archiveEnd(backup), end.bytes());
    sync(end);
  }

  /** Returns the bytes that it takes. */
  synchronized int append(byte[] block) throws IOException {
    Blocks.append(unwritten, block, block.length);
    if (unwritten.size() >= WRITE_BYTES) {
      write();
    }
    return Blocks.HEADER_BYTES + block.length;
  }

  private synchronized void write() throws IOException {
    try {
      if (failure == null) {
        appender.write(unwritten.toByteArray());
      }
    } catch (IOException failed) {
      failure = failed;
    }
    unwritten.reset();
    if (failure != null) {
      throw failure;
    }
  }

  void sync(Archive.End end) throws IOException {
    write();
    ByteArrayOutputStream framed = new ByteArrayOutputStream();
    byte[] block = Archive.END.toBytes(end);
    Blocks.append(framed, block, block.length);
    appender.sync(end.bytes(), framed.toByteArray());
  }

  long pauseMillis() {
    return appender.pauseMillis();
  }

  @Override
  public void close() throws IOException {
    appender.close();
  }
}
