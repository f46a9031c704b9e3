package dev.understudy.rocks;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** What RocksDB leaves to its caller about its own directory. */
final class Directories {
  private Directories() {}

  static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  /** Renames a directory to the first free name beside it. It may hold a partition's last copy. */
  static void setAside(Path directory) throws IOException {
    for (int number = 1; ; number++) {
      Path aside = directory.resolveSibling(directory.getFileName() + "-damaged-" + number);
      if (!Files.exists(aside)) {
        Files.move(directory, aside);
        return;
      }
    }
  }
}
