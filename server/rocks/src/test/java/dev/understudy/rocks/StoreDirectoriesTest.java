package dev.understudy.rocks;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreDirectoriesTest {
  @TempDir Path loop;

  @Test
  void aDirectoryOfTheFirstReleaseKeepsItsOneStore() throws IOException {
    Path store = Files.createDirectory(loop.resolve("store"));
    assertEquals(List.of(store), StoreDirectories.in(loop, 4));
  }

  @Test
  void anyStoreThatIsLeftFixesTheNumber() throws IOException {
    Files.createDirectory(loop.resolve("store-damaged-1"));
    List<Path> made = StoreDirectories.in(loop, 3);
    assertEquals(3, made.size());
    Files.createDirectory(made.get(1));
    assertEquals(made, StoreDirectories.in(loop, 1));
  }

  @Test
  void storesOfDifferentNodesAreRefused() throws IOException {
    Files.createDirectory(loop.resolve("store"));
    Files.createDirectory(loop.resolve("store-0-of-2"));
    assertThrows(IllegalArgumentException.class, () -> StoreDirectories.in(loop, 2));
  }

  @Test
  void aLoopThatCannotBeLookedAtIsNotTakenForANewOne(@TempDir Path node) throws IOException {
    Path broken = Files.createSymbolicLink(node.resolve("loop-0"), Path.of("loop-0"));
    assertThrows(UncheckedIOException.class, () -> StoreDirectories.in(broken, 2));
  }
}
