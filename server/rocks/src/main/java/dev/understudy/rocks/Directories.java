package dev.understudy.rocks;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What RocksDB leaves to its caller about its own directory. */
final class Directories {
  private Directories() {}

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

  static List<String> names(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  /** Renames a directory to the first free name beside it. It may hold a partition's last copy. */
  static Path setAside(Path directory) throws IOException {
    return Files.move(directory, freeNameBeside(directory));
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
