package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayTest {
  @TempDir private Path scratch;

  private Run run(Object... arguments) throws IOException {
    return Run.start(scratch, arguments);
  }

  @AfterEach
  void stop() throws Exception {
    run("cluster", "down", "--dir", scratch.resolve("cluster")).exits(0);
  }

  @Test
  void aStoppedNodeIsReplayedThroughAChosenWriteAndLeftUntouched() throws Exception {
    Path cluster = scratch.resolve("cluster");
    Path node = cluster.resolve("node-1");
    String address =
        run("cluster", "up", "--dir", cluster, "--managers=1", "--partitions=1", "--small")
            .exits(0);
    String id = run("call", "--cluster", address, "--new-id").exits(0);
    run("call", "--cluster", address, "append", "alice", "one").exits(0);
    run("call", "--cluster", address, "--id", id, "append", "alice", "two").exits(0);
    run("call", "--cluster", address, "append", "alice", "three").exits(0);
    run("replay", "--dir", node, "--partition=0").refuses(2, "a node is running");
    stop();
    List<String> before = files(node);

    List<String> lines =
        run("replay", "--dir", node, "--partition=0", "--to", id, "unread", "alice")
            .exits(0)
            .lines()
            .toList();
    assertEquals(3, lines.size());
    assertTrue(lines.get(1).endsWith("\"args\":[\"alice\",\"two\"],\"result\":2}"), lines.get(1));
    assertEquals("{\"result\":2}", lines.get(2));
    run("replay", "--dir", node, "--partition=0", "--to=99").refuses(2, "the log ends at");
    run("replay", "--dir", node, "--partition=7").refuses(2, "has no partition 7");
    assertEquals(before, files(node));
  }

  private static List<String> files(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.map(file -> file + " " + file.toFile().lastModified()).sorted().toList();
    }
  }
}
