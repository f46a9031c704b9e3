package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.cli.cluster.FreePorts;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another cluster has taken the ports of one that is down. */
class ForeignClusterTest {
  @TempDir private Path scratch;

  @Test
  void commandsForTheDirectoryDoNotReachIt() throws Exception {
    int port = FreePorts.firstOf(2);
    OneNode stopped = new OneNode(scratch, "stopped").up("--port", port);
    stopped.down();
    ClusterFile before = ClusterFile.read(stopped.directory);
    OneNode other = new OneNode(scratch, "other").up("--port", port);
    try {
      Run.start(scratch, "cluster", "replace-manager", "--dir", stopped.directory, "manager:0")
          .refuses(1, stopped.address().substring(0, stopped.address().indexOf('@')));

      assertEquals(before, ClusterFile.read(stopped.directory));
    } finally {
      other.down();
    }
  }
}
