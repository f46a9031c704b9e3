package dev.understudy.runtime.disk;

import static java.nio.file.StandardOpenOption.READ;

import dev.understudy.runtime.SetupException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.util.Objects;

/** Makes directories and whole files that survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** A new directory, like a new file, survives a power loss only once its parent is synced. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      sync(parent);
    }
  }

  /** After a power loss the file has its old contents or all of the new, never a part. */
  public static void replace(Path file, byte[] contents, FileAttribute<?>... attributes)
      throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    Files.deleteIfExists(draft);
    sync(Files.write(Files.createFile(draft, attributes), contents));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** {@link Files#exists} also says no if the disk fails, and a caller may then overwrite data. */
  public static boolean exists(Path path) {
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException absent) {
      return false;
    } catch (IOException failure) {
      throw new SetupException("cannot look at " + path + ": " + failure, failure);
    }
  }

  /** Syncs a file, or the names in a directory. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
