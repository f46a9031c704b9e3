package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.cli.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FewerLoopsTest {
  @TempDir private Path scratch;
  private final int port = FreePorts.firstOf(3);
  private final String manager = "127.0.0.1:" + port;

  private Run node(int loops) throws IOException {
    return Run.start(
            scratch,
            "node",
            "--id=0",
            "--rack=0",
            "--dir",
            scratch.resolve("with-" + loops),
            "--port",
            port + 1,
            "--loops=" + loops,
            "--managers=" + manager,
            "--store=memory")
        .awaitOutput("is ready");
  }

  @Test
  void aNodeThatReturnsEmptyWithFewerLoopsLeavesNoneBehind() throws Exception {
    try (Run leader =
        Run.start(
            scratch,
            "manager",
            "--id=0",
            "--dir",
            scratch.resolve("manager"),
            "--port",
            port,
            "--managers=" + manager,
            "--init",
            "--nodes=3",
            "--partitions=1")) {
      leader.awaitOutput("is ready");
      node(2).close();
      try (Run returned = node(1)) {
        Run status = Run.start(scratch, "status", "--cluster", manager, "--nodes", "--json");
        assertEquals(1, status.json().get("node_list").size(), "loops of " + returned.process());
      }
    }
  }
}
