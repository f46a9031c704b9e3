package dev.understudy.cli.cluster;

import dev.understudy.cli.support.Failure;
import dev.understudy.process.options.StoreKind;
import dev.understudy.runtime.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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
      requireRocksDbFinds(root.toString(), ChildArguments.OF_LOCALE);
      options.add("-Djava.library.path=" + extractRocksDb(shared));
    }
    return options;
  }

  /** It spells paths in UTF-8, whatever the locale. */
  static void requireRocksDbFinds(String path, Charset ofLocale) {
    if (!Arrays.equals(path.getBytes(ofLocale), path.getBytes(StandardCharsets.UTF_8))) {
      throw new Failure(
          "the disk store cannot open %s in a %s locale: choose a path in ASCII"
              .formatted(path, ofLocale));
    }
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
