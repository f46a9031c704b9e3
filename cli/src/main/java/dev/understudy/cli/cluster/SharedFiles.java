package dev.understudy.cli.cluster;

import dev.understudy.process.options.StoreKind;
import dev.understudy.runtime.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.rocksdb.util.Environment;

/** Files that a machine's processes map into memory together, instead of each having a copy. */
final class SharedFiles {
  private SharedFiles() {}

  /** Makes what is missing, and returns the JVM options that use it. */
  static List<String> prepare(Path root, Launch launch) throws IOException {
    List<String> options = new ArrayList<>();
    Path shared = Files.createDirectories(root.resolve("shared"));
    if (launch.store() == StoreKind.DISK) {
      options.add("-Djava.library.path=" + extractRocksDb(shared));
    }
    return options;
  }

  /** Left to itself, each process would unpack this into /tmp, and leave it there when killed. */
  private static Path extractRocksDb(Path shared) throws IOException {
    String name = Environment.getJniLibraryFileName("rocksdb");
    var resource =
        Objects.requireNonNull(Environment.class.getResource("/" + name), name).openConnection();
    Path directory =
        Files.createDirectories(shared.resolve("rocksdb-" + resource.getContentLengthLong()));
    if (directory.resolve(name).toFile().length() != resource.getContentLengthLong()) {
      try (InputStream in = resource.getInputStream()) {
        DurableFiles.replace(directory.resolve(name), in.readAllBytes());
      }
    }
    return directory;
  }
}
