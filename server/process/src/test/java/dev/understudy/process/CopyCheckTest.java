package dev.understudy.process;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.raft.Raft;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyCheckTest {
  private static final String RECORD = Raft.STOP_RECORD + "1f";

  @TempDir Path parent;
  private Path original;

  @BeforeEach
  void stopCleanly() throws IOException {
    original = Files.createDirectory(parent.resolve("raft"));
    CopyCheck.seal(original);
    Files.createFile(original.resolve(RECORD));
  }

  @Test
  void theDirectoryItselfKeepsItsRecordEvenIfItIsRenamed() throws IOException {
    assertTrue(keepsItsRecord(original));
    assertTrue(keepsItsRecord(Files.move(original, parent.resolve("moved"))));
  }

  @Test
  void aCopyLosesIt() throws IOException {
    Path copy = Files.createDirectory(parent.resolve("copy"));
    try (Stream<Path> files = Files.list(original)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()), COPY_ATTRIBUTES);
      }
    }
    assertFalse(keepsItsRecord(copy));
  }

  @Test
  void soDoesOneWhoseSealIsDamaged() throws IOException {
    Files.write(original.resolve("anchor-seal"), new byte[] {-1, -1});
    assertFalse(keepsItsRecord(original));
  }

  private static boolean keepsItsRecord(Path directory) throws IOException {
    CopyCheck.forgetStopIfCopied(directory);
    return Files.exists(directory.resolve(RECORD));
  }
}
