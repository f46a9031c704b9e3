package dev.understudy.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.runtime.disk.DataDirectory;
import dev.understudy.runtime.tls.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that cannot be looked at is not missing. A link to itself fails so on every machine. */
class FailedStatTest {
  @TempDir private Path directory;

  private Path spoil(String name) throws IOException {
    return Files.createSymbolicLink(directory.resolve(name), Path.of(name));
  }

  @Test
  void aDataDirectoryWithSuchAFileIsRefused() throws IOException {
    spoil("log-0000000001");
    assertThrows(SetupException.class, () -> DataDirectory.lock(directory));
  }

  @Test
  void keysAreNotMadeOverSuchAnAuthority() throws IOException {
    spoil(Tls.AUTHORITY + ".pem");
    assertThrows(
        SetupException.class,
        () -> Keys.generate(directory, List.of("localhost"), Duration.ofDays(1), 1, 1));
    assertEquals(1, directory.toFile().list().length);
  }
}
