package dev.understudy.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class BootFilesTest {
  @TempDir(factory = OnTmpfs.class)
  Path tmpfs;

  private Path disk;
  private BootFiles files;
  private Path directory;

  static final class OnTmpfs implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "understudy-test");
    }
  }

  @BeforeEach
  void makeDirectory() throws IOException {
    files = new BootFiles(tmpfs);
    disk = tmpfs.resolve("disk");
    directory = Files.createDirectories(disk.resolve("node"));
  }

  @Test
  void theLastStoreOutlivesItsProcessAndOneThatStoredNothing() throws IOException {
    assertEquals("", run(directory, "first", "second", "3rd"));
    assertEquals("3rd", run(directory));
    assertEquals("3rd", run(directory));
    assertEquals("", run(Files.createDirectory(disk.resolve("copy"))));
    files.forget(disk);
    assertEquals("", run(directory));
  }

  @Test
  void damageToAnyByteNeverGivesAnOlderStore() throws IOException {
    run(directory, "old", "new");
    Path file = stored().get(0);
    byte[] intact = Files.readAllBytes(file);
    for (int bit = 0; bit < 8 * intact.length; bit += bit < 8 ? 1 : 7) {
      byte[] damaged = intact.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(file, damaged);
      assertEquals("", run(directory).replace("new", ""));
    }
  }

  @Test
  void aFileThatWasDeletedUnderItsProcessGivesNothing() throws IOException {
    try (MappedMemory memory = files.open(directory, "node:0")) {
      memory.store(new byte[] {1}, 1);
      Files.delete(stored().get(0));
      memory.store(new byte[] {2}, 1);
    }
    assertEquals("", run(directory));
  }

  @Test
  void nothingIsTakenFromAWriterThatStillRuns() throws IOException {
    try (MappedMemory memory = files.open(directory, "node:0")) {
      memory.store(new byte[] {1}, 1);
      assertThrows(IOException.class, () -> run(directory));
    }
    assertEquals("", run(directory));
  }

  @Test
  void aPlaceThatOthersCanWriteOrThatIsNoTmpfsIsRefused() throws IOException {
    run(directory, "proof");
    Files.setPosixFilePermissions(
        stored().get(0).getParent(), PosixFilePermissions.fromString("rwxrwxrwx"));
    assertThrows(IOException.class, () -> run(directory));
    for (Path place : List.of(Path.of("/proc"), tmpfs.resolve("missing"))) {
      assertThrows(IOException.class, () -> new BootFiles(place).open(directory, "node:0"));
    }
  }

  @Test
  void theFileOfADeletedDirectoryGoesAtTheNextStart() throws IOException {
    Path gone = Files.createDirectory(disk.resolve("gone"));
    run(gone, "proof");
    Files.delete(gone);
    run(directory, "proof");
    assertEquals(1, stored().size());
  }

  @Test
  void aDirectoryOnAVolumeThatIsOutOfSightKeepsItsFile() throws IOException {
    run(directory, "proof");
    // As another container sees it: the path leads into a different file system.
    Path aside = Files.move(disk, tmpfs.resolve("aside"));
    Files.createSymbolicLink(disk, Path.of("/proc"));
    run(Files.createDirectory(tmpfs.resolve("neighbour")));
    Files.delete(disk);
    Files.move(aside, disk);
    assertEquals("proof", run(directory));
  }

  /** Lives one process's life, and gives what it found. */
  private String run(Path owner, String... stores) throws IOException {
    try (MappedMemory memory = files.open(owner, "node:0")) {
      for (String text : stores) {
        memory.store(text.getBytes(UTF_8), text.length());
      }
      return new String(memory.atStart(), UTF_8);
    }
  }

  private List<Path> stored() throws IOException {
    try (Stream<Path> all = Files.walk(tmpfs)) {
      return all.filter(Files::isRegularFile).toList();
    }
  }
}
