package dev.understudy.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.runtime.disk.DataDirectory;
import dev.understudy.runtime.disk.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A volume that is mounted late puts another directory at the path of a running process's. */
class ReplacedDirectoryTest {
  @TempDir private Path scratch;

  private Path data() {
    return scratch.resolve("data");
  }

  private void mountOver() throws IOException {
    Path volume = Files.createDirectory(scratch.resolve("volume"));
    Files.writeString(volume.resolve("identity"), "the volume's");
    Files.writeString(volume.resolve("draft"), "the volume's");
    Files.move(data(), scratch.resolve("hidden"));
    Files.move(volume, data());
  }

  @Test
  void nothingInTheOtherDirectoryIsTouched() throws IOException {
    try (Storage storage = DataDirectory.lock(data())) {
      mountOver();

      assertThrows(Halt.class, () -> storage.open("new"));
      assertThrows(Halt.class, () -> storage.openSequential("new"));
      assertThrows(Halt.class, () -> storage.rename("draft", "identity"));
      assertThrows(Halt.class, () -> storage.delete("identity"));
      assertThrows(Halt.class, storage::syncDirectory);
    }
    try (var files = Files.list(data())) {
      assertEquals(
          List.of("draft", "identity"),
          files.map(file -> file.getFileName().toString()).sorted().toList());
    }
  }

  /** A disk store opens its files by itself, and the check may come too late for that. */
  @Test
  void aHeldDirectoryIsReachedWhateverIsAtItsPath() throws IOException {
    try (DataDirectory directory = DataDirectory.lock(data())) {
      Path table = directory.hold().resolve("identity");
      mountOver();

      Files.writeString(table, "the store's");

      assertEquals("the store's", Files.readString(scratch.resolve("hidden/identity")));
      assertEquals("the volume's", Files.readString(data().resolve("identity")));
      assertEquals(
          "cannot write " + data().resolve("identity"),
          directory.withPlainPaths("cannot write " + table));
    }
  }

  @Test
  void oneThatWasNotLockedIsNotHeld() throws IOException {
    try (DataDirectory directory = DataDirectory.lock(data())) {
      mountOver();

      assertThrows(SetupException.class, directory::hold);
    }
  }

  @Test
  void anIdleProcessStopsToo() throws Exception {
    CompletableFuture<Throwable> stop = new CompletableFuture<>();
    try (RealEnvironment unused =
        RealEnvironment.start(
            new RuntimeOptions("node", null, data(), Security.LOOPBACK, 0, stop::complete))) {
      mountOver();

      assertTrue(String.valueOf(stop.get(1, TimeUnit.MINUTES)).contains("is no longer"));
    }
  }
}
