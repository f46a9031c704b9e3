package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.understudy.process.support.Waiting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A disk store that goes by its path would write into a volume that is mounted there, in the moment
 * before the node stops. With nothing at the path the node runs on, so this is no race.
 */
class MovedDirectoryTest {
  @TempDir private Path scratch;

  @Test
  void aDiskStoreFlushesIntoTheDirectoryThatItStartedOn() throws Exception {
    OneNode cluster = new OneNode(scratch, "cluster");
    Path loop = cluster.directory.resolve("node-0/loop-0");
    Path moved = loop.resolveSibling("moved");
    try {
      cluster.up("--store=disk", "--set=segment_bytes=128KB", "--set=checkpoint_bytes=128KB");
      Files.move(loop, moved);
      // Together they ask for a flush. One larger write would be read back from the moved log.
      for (int write = 0; write < 2; write++) {
        cluster.run("call", "append", "ann", "x".repeat(100_000)).exits(0);
      }

      while (!hasTable(moved)) {
        assertFalse(
            Files.readString(cluster.directory.resolve("logs/node-0.log")).contains("cannot be flushed"));
        Waiting.millis(50);
      }
    } finally {
      cluster.down();
    }
  }

  private static boolean hasTable(Path directory) throws Exception {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.anyMatch(file -> file.toString().contains("store-runs-"));
    }
  }
}
