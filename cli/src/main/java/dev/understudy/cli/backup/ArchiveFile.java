package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.process.support.Blocks;
import dev.understudy.runtime.disk.DurableFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An archive that is open for appending, with the file that tells its end. */
final class ArchiveFile implements AutoCloseable {
  private static final int WRITE_BYTES = 256 << 10;

  private final Path path;
  private final Path endFile;
  private final FileChannel channel;
  private final OutputStream out;
  private final Object identity;
  private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();

  /** What follows a write that has failed would be at the wrong place. */
  private @Nullable IOException failure;

  /** Drops what follows that end. */
  ArchiveFile(BackupDirectory directory, BackupManifest backup, Archive.End end)
      throws IOException {
    path = directory.archive(backup);
    endFile = directory.archiveEnd(backup);
    channel =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
            BackupDirectory.PRIVATE);
    out = Channels.newOutputStream(channel);
    identity = Files.getAttribute(path, "fileKey");
    channel.truncate(end.bytes());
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
        unwritten.writeTo(out);
      }
    } catch (IOException failed) {
      failure = failed;
    }
    unwritten.reset();
    if (failure != null) {
      throw failure;
    }
  }

  /** A file that was moved or deleted would go on taking blocks, which no restore could find. */
  void sync(Archive.End end) throws IOException {
    write();
    channel.force(true);
    if (!DurableFiles.exists(path)
        || !identity.equals(Files.getAttribute(path, "fileKey"))
        || channel.size() < end.bytes()) {
      throw new Failure(path + " was moved, deleted or shortened");
    }
    ByteArrayOutputStream framed = new ByteArrayOutputStream();
    byte[] block = Archive.END.toBytes(end);
    Blocks.append(framed, block, block.length);
    DurableFiles.replace(endFile, framed.toByteArray(), BackupDirectory.PRIVATE);
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
