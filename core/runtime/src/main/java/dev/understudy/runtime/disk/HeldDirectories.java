package dev.understudy.runtime.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Gives paths that lead to one directory for good, whatever is mounted over it or above it. */
final class HeldDirectories {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

  /**
   * None is ever closed. Its number would go to another file, while native threads still use the
   * path.
   */
  private static final List<FileChannel> HELD = new CopyOnWriteArrayList<>();

  private HeldDirectories() {}

  /**
   * Java does not tell a descriptor's number, so it is searched for. Hence no other thread may have
   * the directory open meanwhile.
   *
   * @param fileKey of the directory that is meant, in case the path leads elsewhere already
   */
  static Path hold(Path directory, Object fileKey) throws IOException {
    HELD.add(FileChannel.open(directory));
    try (Stream<Path> descriptors = Files.list(DESCRIPTORS)) {
      return descriptors
          .filter(descriptor -> leadsTo(descriptor, fileKey))
          .findFirst()
          .orElseThrow(() -> new IOException(DESCRIPTORS + " does not show it"));
    }
  }

  private static boolean leadsTo(Path descriptor, Object fileKey) {
    try {
      return fileKey.equals(DataDirectory.fileKeyOf(descriptor));
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }
}
