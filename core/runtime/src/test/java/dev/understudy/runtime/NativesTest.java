package dev.understudy.runtime;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NativesTest {
  /** A directory with something in it stands for a mapped file, which NFS and FUSE keep. */
  @Test
  void aLibraryIsLoadedEvenIfItsCopyCannotBeDeleted() throws IOException {
    List<Path> kept = new ArrayList<>();
    Natives.load(
        "a library",
        directory -> {
          kept.addAll(List.of(directory.resolve("in/use"), directory.resolve("in"), directory));
          assertTrue(kept.get(0).toFile().mkdirs());
        });
    for (Path each : kept) {
      Files.delete(each);
    }
  }
}
