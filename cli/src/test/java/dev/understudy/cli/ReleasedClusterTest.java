package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The directory of a cluster that commit 6bfe78a ran on RocksDB, with a log of 64 KiB. Each of six
 * users got 300 messages. One node was stopped before the last ten, and the rest killed after them.
 * A manager keeps its address, so the test needs ports 9740 to 9743.
 */
class ReleasedClusterTest {
  @TempDir private Path scratch;

  @AfterEach
  void stop() throws Exception {
    Run.start(scratch, "cluster", "down", "--dir", scratch.resolve("cluster")).exits(0);
  }

  @Test
  void itOpensWhole() throws Exception {
    String address = Run.start(scratch, "cluster", "up", "--dir", unpack()).exits(0);
    List<Run> reads = new ArrayList<>();
    for (int user = 0; user < 6; user++) {
      reads.add(Run.start(scratch, "call", "--cluster", address, "list", "u" + user, 1000));
    }
    for (int user = 0; user < reads.size(); user++) {
      String prefix = "u" + user + " ";
      assertEquals(
          IntStream.range(0, 300).mapToObj(age -> prefix + (300 - age)).toList(),
          new ObjectMapper().readTree(reads.get(user).exits(0)).findValuesAsText("body"));
    }
    assertEquals(
        "301", Run.start(scratch, "call", "--cluster", address, "append", "u0", "new").exits(0));
  }

  private Path unpack() throws IOException {
    return Zips.unpack("/left-by-6bfe78a.zip", scratch.resolve("cluster"));
  }
}
