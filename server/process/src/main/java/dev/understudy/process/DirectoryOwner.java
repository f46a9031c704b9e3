package dev.understudy.process;

import dev.understudy.process.options.StoreKind;
import dev.understudy.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Says whose a process's directory is. Each loop's log names its own cluster and node; this catches
 * what no single loop can see, such as a manager started on a node's directory, or fewer loops.
 */
final class DirectoryOwner {
  private static final String FILE = "process.txt";

  private DirectoryOwner() {}

  static void claim(Path directory, String identity) throws IOException {
    Path file = directory.resolve(FILE);
    String owner = read(directory);
    if (withAsciiDigits(owner).equals(identity)) {
      return;
    } else if (!owner.isEmpty()) {
      throw new IllegalArgumentException(
          "the data directory %s belongs to \"%s\", not to \"%s\": use the same options as before, or another --dir. If %s is damaged, delete it"
              .formatted(directory, owner, identity, FILE));
    }
    // A power loss empties a file that was copied and never synced. The logs say what else it took.
    DurableFiles.createDirectories(directory);
    DurableFiles.replace(file, (identity + "\n").getBytes(StandardCharsets.UTF_8));
  }

  static boolean isClaimed(Path directory) throws IOException {
    return !read(directory).isEmpty();
  }

  static boolean saysMemory(Path directory) throws IOException {
    return read(directory).endsWith("--store " + StoreKind.MEMORY);
  }

  private static String read(Path directory) throws IOException {
    Path file = directory.resolve(FILE);
    return DurableFiles.exists(file)
        ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8).trim()
        : "";
  }

  /** Earlier releases wrote the number of loops in the digits of their locale. */
  private static String withAsciiDigits(String text) {
    return Pattern.compile("\\p{Nd}")
        .matcher(text)
        .replaceAll(digit -> Integer.toString(Integer.parseInt(digit.group())));
  }
}
