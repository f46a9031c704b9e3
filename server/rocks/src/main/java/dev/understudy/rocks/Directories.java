package dev.understudy.rocks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What RocksDB leaves to its caller about its own directory. */
final class Directories {
  private static final int PROBE_BYTES = 1 << 20;

  private Directories() {}

  static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  /** Whether a new file can be written and synced there. */
  static boolean takesFiles(Path directory) {
    try (FileChannel probe =
        FileChannel.open(
            directory.resolve("probe"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      probe.write(ByteBuffer.allocate(PROBE_BYTES));
      probe.force(true);
      return probe.size() == PROBE_BYTES;
    } catch (IOException failure) {
      return false;
    }
  }

  /**
   * Whether the file that lists the tables cannot be found. RocksDB reports that as a failing disk,
   * or takes the store for a new one and deletes its tables.
   */
  static boolean hasLostManifest(Path directory) throws IOException {
    List<String> names = names(directory);
    if (!names.contains("CURRENT")) {
      return !tables(directory).isEmpty();
    }
    String manifest = Files.readString(directory.resolve("CURRENT"), StandardCharsets.ISO_8859_1);
    return !names.contains(manifest.strip());
  }

  /** The names of the tables that are there, listed or not. */
  static List<String> tables(Path directory) throws IOException {
    return names(directory).stream().filter(name -> name.endsWith(".sst")).toList();
  }

  private static List<String> names(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  /** Renames a directory to the first free name beside it. It may hold a partition's last copy. */
  static void setAside(Path directory) throws IOException {
    Files.move(directory, freeNameBeside(directory));
  }

  /** Puts a mended store in the place of the damaged one, if there is a mended one. */
  static void takeReplacement(Path directory, Path replacement) throws IOException {
    List<String> present = names(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    if (present.contains(replacement.getFileName().toString())) {
      if (present.contains(directory.getFileName().toString())) {
        setAside(directory);
      }
      Files.move(replacement, directory);
    }
  }

  /** Keeps a store as it is now under such a name, and also leaves it in place. */
  static Path linkAside(Path directory) throws IOException {
    Path aside = Files.createDirectory(freeNameBeside(directory));
    for (String name : names(directory)) {
      // RocksDB never changes these in place once it has been opened again.
      if (name.matches(".*\\.sst|CURRENT|MANIFEST-.*|OPTIONS-.*")) {
        Files.createLink(aside.resolve(name), directory.resolve(name));
      }
    }
    sync(aside);
    sync(aside.resolve(".."));
    return aside;
  }

  static void delete(Path directory) throws IOException {
    for (String name : names(directory)) {
      Files.delete(directory.resolve(name));
    }
    Files.delete(directory);
  }

  private static Path freeNameBeside(Path directory) {
    for (int number = 1; ; number++) {
      Path aside = directory.resolveSibling(directory.getFileName() + "-damaged-" + number);
      if (!Files.exists(aside)) {
        return aside;
      }
    }
  }
}
