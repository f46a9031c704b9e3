package dev.understudy.cli.backup.storage;

import dev.understudy.cli.support.Failure;
import dev.understudy.runtime.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory on this machine. */
public record LocalStorage(Path root) implements Storage {
  /** A backup has all of a cluster's data, so its files are for their owner alone. */
  public static final FileAttribute<?> PRIVATE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private static final long SYNC_PAUSE_MILLIS = 250;

  @Override
  public Path beginWriting() throws IOException {
    DurableFiles.createDirectories(root);
    return Files.createDirectories(
        incoming(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private Path incoming() {
    return root.resolve("incoming");
  }

  @Override
  public boolean exists(Path file) {
    return DurableFiles.exists(file);
  }

  @Override
  public long size(Path file) throws IOException {
    return Files.size(file);
  }

  @Override
  public List<Path> list() throws IOException {
    try (Stream<Path> all = Files.list(root)) {
      return all.toList();
    }
  }

  @Override
  public InputStream open(Path file, long offset) throws IOException {
    return Channels.newInputStream(FileChannel.open(file).position(offset));
  }

  @Override
  public Path local(Path file) {
    return file;
  }

  @Override
  public Object identityOf(Path manifest) throws IOException {
    return Files.getAttribute(manifest, "fileKey");
  }

  @Override
  public void put(Path draft, Path file) throws IOException {
    DurableFiles.sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void sync() throws IOException {
    DurableFiles.sync(root);
  }

  @Override
  public void replace(Path manifest, byte[] bytes) throws IOException {
    DurableFiles.replace(manifest, bytes, PRIVATE);
  }

  @Override
  public void commit(Path manifest, byte[] bytes, Set<Path> files) throws IOException {
    sync();
    replace(manifest, bytes);
  }

  @Override
  public void remove(Path manifest) throws IOException {
    Files.delete(manifest);
  }

  @Override
  public void giveUpAllBut(Set<Path> kept, Predicate<String> isOfABackup) throws IOException {
    deleteAllBut(kept, isOfABackup);
  }

  @Override
  public void deleteAllBut(Set<Path> kept, Predicate<String> isOfABackup) throws IOException {
    for (Path file : list()) {
      if (!kept.contains(file) && isOfABackup.test(file.getFileName().toString())) {
        Files.delete(file);
      }
    }
  }

  @Override
  public Appender append(Path archive, Path endFile, long bytes) throws IOException {
    unshare(archive);
    FileChannel channel =
        FileChannel.open(
            archive, Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND), PRIVATE);
    Object identity = identityOf(archive);
    channel.truncate(bytes);
    return new Appender() {
      @Override
      public void write(byte[] more) throws IOException {
        Channels.newOutputStream(channel).write(more);
      }

      /** A file that was moved or deleted would go on taking blocks that no restore could find. */
      @Override
      public void sync(long length, byte[] end) throws IOException {
        channel.force(true);
        if (!exists(archive) || !identity.equals(identityOf(archive)) || channel.size() < length) {
          throw new Failure(archive + " was moved, deleted or shortened");
        }
        replace(endFile, end);
      }

      @Override
      public long pauseMillis() {
        return SYNC_PAUSE_MILLIS;
      }

      @Override
      public void close() throws IOException {
        channel.close();
      }
    };
  }

  /**
   * Replaces a file that has other links by a copy, since another generation may need all of it.
   */
  private void unshare(Path file) throws IOException {
    if (exists(file) && (Integer) Files.getAttribute(file, "unix:nlink") > 1) {
      put(
          Files.copy(file, incoming().resolve("archive"), StandardCopyOption.REPLACE_EXISTING),
          file);
      sync();
    }
  }

  @Override
  public Duration verifyPause() {
    return Duration.ofSeconds(10);
  }

  @Override
  public void verify(Set<Path> files) {
    for (Path each : files) {
      if (!exists(each)) {
        throw new Failure(each + " is missing");
      }
    }
  }

  @Override
  public @Nullable Closeable tryToRead(Path manifest) throws IOException {
    return tryLock(manifest, true);
  }

  @Override
  public @Nullable Closeable tryToReplace(Path manifest) throws IOException {
    return tryLock(manifest, false);
  }

  /**
   * The lock is on the manifest, which even a directory that cannot be written has. Closing any
   * other descriptor of that file would end the lock, so the holder must read the manifest first.
   */
  private @Nullable Closeable tryLock(Path manifest, boolean shared) throws IOException {
    // Generations made by `cp -al` share the file, so each directory locks a byte of its own.
    long place = (Long) Files.getAttribute(root, "unix:ino") & Integer.MAX_VALUE;
    FileChannel channel =
        FileChannel.open(manifest, shared ? StandardOpenOption.READ : StandardOpenOption.WRITE);
    if (channel.tryLock(Integer.MAX_VALUE + place, 1, shared) == null) {
      channel.close();
      return null;
    }
    return channel;
  }

  @Override
  public void close() {}
}
