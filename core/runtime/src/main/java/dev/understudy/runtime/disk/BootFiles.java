package dev.understudy.runtime.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/**
 * The files behind {@link dev.understudy.env.BootMemory}: one for each data directory, in a private
 * folder on a tmpfs. The process that maps a file holds a lock on it.
 */
public final class BootFiles {
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  /** Ends the name of the link, beside each file, to its directory. */
  private static final String LINK = ".directory";

  /** Ends the name of another, which holds the identity of the volume that the directory is on. */
  private static final String VOLUME = ".volume";

  private final Path tmpfs;

  BootFiles(Path tmpfs) {
    this.tmpfs = tmpfs;
  }

  public static BootFiles ofThisMachine() {
    return new BootFiles(Path.of("/dev/shm"));
  }

  /**
   * Maps the memory of a directory that this process has locked.
   *
   * @param loop tells apart containers that share the tmpfs and call their directories alike
   */
  public MappedMemory open(Path directory, String loop) throws IOException {
    Path folder = privateFolder();
    Path owner = directory.toRealPath();
    String name = UUID.nameUUIDFromBytes((loop + " " + owner).getBytes(UTF_8)).toString();
    removeOrphans(folder);
    Path path = folder.resolve(name);
    Files.deleteIfExists(volumeLinkOf(path));
    Files.createSymbolicLink(volumeLinkOf(path), volumeOf(owner));
    if (!Files.isSymbolicLink(linkOf(path))) {
      Files.createSymbolicLink(linkOf(path), owner);
    }
    FileChannel file = FileChannel.open(path, CREATE, READ, WRITE);
    try {
      // A writer that still runs would go on past whatever is read here.
      if (!tryLock(file)) {
        throw new IOException("another process still runs on a copy of " + owner);
      }
      // Touching a mapped page that a full tmpfs has no room for would kill the process.
      if (file.size() < MappedMemory.BYTES) {
        Channels.newOutputStream(file).write(new byte[MappedMemory.BYTES]);
      }
      return MappedMemory.in(file);
    } catch (IOException failure) {
      file.close();
      remove(path);
      throw failure;
    }
  }

  /** Does to the directories at or under a path what a reboot would. */
  public void forget(Path directories) {
    try {
      if (Files.exists(directories) && Files.isReadable(folder())) {
        Path top = directories.toRealPath();
        for (Path file : filesOf(folder(), (unused, owner) -> owner.startsWith(top))) {
          remove(file);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Anyone may write to the tmpfs, so the folder must be shown to be this user's alone. */
  private Path privateFolder() throws IOException {
    if (!isTmpfs(tmpfs)) {
      throw new IOException(tmpfs + " is not a tmpfs, so it might outlive a reboot");
    }
    Path folder = Files.createDirectories(folder(), PosixFilePermissions.asFileAttribute(PRIVATE));
    if (!Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS).equals(userId())
        || !Files.getPosixFilePermissions(folder, NOFOLLOW_LINKS).equals(PRIVATE)) {
      throw new IOException(folder + " is open to other users");
    }
    return folder;
  }

  /** Goes by the device. The JDK goes by the path, and so can name a mount that another hides. */
  private static boolean isTmpfs(Path path) throws IOException {
    long device = (long) Files.getAttribute(path, "unix:dev");
    String number = (device >> 8 & 0xFFF) + ":" + ((device & 0xFF) | (device >> 12 & 0xFFFFFF00L));
    return Files.readAllLines(Path.of("/proc/self/mountinfo"), ISO_8859_1).stream()
        .anyMatch(mount -> mount.split(" ", -1)[2].equals(number) && mount.contains(" - tmpfs "));
  }

  private Path folder() throws IOException {
    return tmpfs.resolve("understudy-" + userId());
  }

  private static Object userId() throws IOException {
    return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  /** Deletes the files whose directory and process are both gone. */
  private static void removeOrphans(Path folder) throws IOException {
    for (Path file : filesOf(folder, BootFiles::wasDeleted)) {
      try (FileChannel orphan = FileChannel.open(file, CREATE, WRITE)) {
        if (tryLock(orphan)) {
          remove(file);
        }
      }
    }
  }

  /** Another container's directory is missing here too, but so is the volume that it is on. */
  private static boolean wasDeleted(Path file, Path owner) throws IOException {
    return Files.notExists(owner)
        && Files.readSymbolicLink(volumeLinkOf(file)).equals(volumeOf(owner));
  }

  /** The device and inode of the folder at which the path, as far as it exists, is mounted. */
  private static Path volumeOf(Path path) throws IOException {
    Path top = path;
    while (!Files.exists(top)) {
      top = Objects.requireNonNull(top.getParent());
    }
    Object device = Files.getAttribute(top, "unix:dev");
    for (Path above = top.getParent();
        above != null && Files.getAttribute(above, "unix:dev").equals(device);
        above = above.getParent()) {
      top = above;
    }
    return Path.of(device + ":" + Files.getAttribute(top, "unix:ino"));
  }

  private interface Choice {
    boolean takes(Path file, Path owner) throws IOException;
  }

  private static List<Path> filesOf(Path folder, Choice choice) throws IOException {
    List<Path> files = new ArrayList<>();
    try (var links = Files.newDirectoryStream(folder, "*" + LINK)) {
      for (Path link : links) {
        try {
          Path file = folder.resolve(link.getFileName().toString().replace(LINK, ""));
          if (choice.takes(file, Files.readSymbolicLink(link))) {
            files.add(file);
          }
        } catch (NoSuchFileException removedMeanwhile) {
          // Every process that starts removes orphans.
        }
      }
    }
    return files;
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  private static void remove(Path file) throws IOException {
    Files.deleteIfExists(file);
    Files.deleteIfExists(linkOf(file));
    Files.deleteIfExists(volumeLinkOf(file));
  }

  private static Path volumeLinkOf(Path file) {
    return file.resolveSibling(file.getFileName() + VOLUME);
  }

  private static Path linkOf(Path file) {
    return file.resolveSibling(file.getFileName() + LINK);
  }
}
