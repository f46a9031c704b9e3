package dev.understudy.process;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryOwnerTest {
  /** Some file systems keep the length of a file whose contents were never synced. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void oneThatAPowerLossHasEmptiedIsWrittenAgain(int zeros, @TempDir Path directory)
      throws IOException {
    Files.write(directory.resolve("process.txt"), new byte[zeros]);
    DirectoryOwner.claim(directory, "node:0");
    assertThrows(IllegalArgumentException.class, () -> DirectoryOwner.claim(directory, "node:1"));
  }
}
