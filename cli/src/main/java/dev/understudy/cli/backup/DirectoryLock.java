package dev.understudy.cli.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a finished backup from being replaced while it is read. The lock is on its manifest, which
 * even a directory that cannot be written has. Closing any other descriptor of that file would end
 * the lock, so the holder must read the manifest first.
 */
final class DirectoryLock implements AutoCloseable {
  private final FileChannel manifest;

  private DirectoryLock(FileChannel manifest) {
    this.manifest = manifest;
  }

  /** Null while the backup is being replaced. */
  static @Nullable DirectoryLock tryToRead(BackupDirectory directory) throws IOException {
    return attempt(directory, true);
  }

  /** Null while the backup is being read. */
  static @Nullable DirectoryLock tryToReplace(BackupDirectory directory) throws IOException {
    return attempt(directory, false);
  }

  private static @Nullable DirectoryLock attempt(BackupDirectory directory, boolean shared)
      throws IOException {
    // Generations made by `cp -al` share the file, so each directory locks a byte of its own.
    long place = (Long) Files.getAttribute(directory.path(), "unix:ino") & Integer.MAX_VALUE;
    FileChannel manifest =
        FileChannel.open(
            directory.finished(), shared ? StandardOpenOption.READ : StandardOpenOption.WRITE);
    if (manifest.tryLock(Integer.MAX_VALUE + place, 1, shared) == null) {
      manifest.close();
      return null;
    }
    return new DirectoryLock(manifest);
  }

  @Override
  public void close() throws IOException {
    manifest.close();
  }
}
